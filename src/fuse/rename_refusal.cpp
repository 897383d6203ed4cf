#include "fuse/rename_refusal.h"

#include "fuse/kernel_stack.h"

namespace reelfs::fuse {
namespace {

// Two inodes that are being written may never be found unchanged.
constexpr int kMaximumRoundCount = 8;

// Every link, unlink and rename advances the change time. So a name for which two lookups find one
// version has existed between them.
using EntryVersion = std::pair<InodeId, WallTime>;

// Returns true if `version` is unchanged.
bool update_version(EntryVersion& version, const Attributes& attributes) {
  const EntryVersion new_version{attributes.inode, attributes.change_time};
  return std::exchange(version, new_version) == new_version;
}

bool is_refused_by_kernel(const SystemCall& call, FileType source, FileType destination) {
  return call.renames_exclusively() ||
         (call.may_delete_directory() &&
          (source == FileType::kDirectory) != (destination == FileType::kDirectory));
}

bool may_be_in_use(Request& request, InodeId inode) {
  NodeTable& nodes = request.get_state().nodes;
  const std::optional<KernelNodeId> id = nodes.find_inode(inode);
  if (!id) return false;
  const KernelNode& node = nodes.get_node(*id);
  if (node.directory) return node.may_be_directory_in_use();
  return node.last_attributes || request.get_session()->is_inode_open(inode);
}

Task<Status> prevent_refusal(Request& request, const SystemCall& call, const KernelName& name,
                             Result<Attributes>& destination) {
  LookupHistory& lookups = request.get_state().lookups;
  const pid_t thread_id = request.get_thread_id();
  if (!KernelStack(co_await read_sleeping_stack(thread_id)).is_lookup_outside_walk()) {
    // An error makes the kernel drop its dentry before it repeats the lookup. That breaks getcwd
    // and detaches mounts.
    if (may_be_in_use(request, destination->inode)) co_return Status();
  } else if (!lookups.is_retried_call(thread_id, call)) {
    lookups.record_failed_lookup(thread_id, name);
    lookups.record_retry(thread_id, call, {name});
    co_return make_error(ErrorCode::kStaleInode);
  }
  destination = make_error(ErrorCode::kNotFound);
  co_return Status();
}

}  // namespace

Task<Status> confirm_rename_refusal(Request& request, const SystemCall& call,
                                    const KernelName& name, Result<Attributes>& destination) {
  MountState& state = request.get_state();
  const auto source = state.lookups.find_source_lookup(request.get_thread_id(), name);
  if (!source || state.nodes.find_node(source->name.parent) == nullptr) co_return Status();
  const auto is_refused = [&](FileType source_type) {
    return destination && is_refused_by_kernel(call, source_type, destination->type);
  };
  if (!is_refused(source->type)) co_return Status();

  const EntryName source_entry = request.get_entry(source->name);
  CO_RETURN_IF_ERROR(co_await request.load_groups());
  const auto lookup_entry = [&](const EntryName& entry) {
    return request.get_session()->lookup_entry(request.read_credentials(), entry,
                                               client::LookupDetail::kDirectoryPermissions);
  };
  EntryVersion source_version{source->inode, source->change_time};
  EntryVersion destination_version{destination->inode, destination->change_time};
  for (int round = 0; round < kMaximumRoundCount; ++round) {
    const Result<Attributes> current_source = co_await lookup_entry(source_entry);
    destination = co_await lookup_entry(request.get_entry(name));
    if (!is_refused(source->type)) break;
    if (!current_source || !is_refused(current_source->type))
      co_return co_await prevent_refusal(request, call, name, destination);
    if (update_version(source_version, *current_source) ||
        update_version(destination_version, *destination))
      break;
  }
  co_return Status();
}

}  // namespace reelfs::fuse
