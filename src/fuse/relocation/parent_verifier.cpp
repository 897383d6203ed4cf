#include "fuse/relocation/parent_verifier.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "fuse/caller/kernel_stack.h"
#include "fuse/kernel/kernel_request.h"
#include "fuse/relocation/cached_references.h"
#include "fuse/relocation/moved_directory.h"
#include "fuse/relocation/required_getattr.h"

namespace reelfs::fuse {
namespace {

// These end the wait of a caller that may hold a lock which the relocation needs. After ESTALE, the
// kernel releases its locks and repeats the call.
constexpr Duration kMinimumLockTimeout = 5ms;
constexpr Duration kMaximumLockTimeout = 5s;
// These apply to callers that cannot be told apart, whose repeated call can time out too.
constexpr Duration kUnknownCallLockTimeout = 100ms;
constexpr Duration kInvisibleRetryLockTimeout = 2s;
// Only threads that were killed during a walk leave their entries behind.
constexpr size_t kMaximumThreadCount = 4096;

// Returns InodeId() if `directory` was reclaimed before the mount saw its final parent.
Task<Result<InodeId>> read_current_parent(client::Session& session, KernelDirectory& directory) {
  const DirectoryLink link = get_known_link(directory);
  const Result<Attributes> found = co_await look_up_as_reader(session, link.entry);
  if (found && found->inode == link.inode) co_return link.entry.directory;
  const Result<Attributes> attributes = co_await session.get_attributes(link.inode);
  if (has_error(attributes, ErrorCode::kStaleInode)) co_return directory.final_parent;
  if (attributes) directory.record_final_parent(*attributes);
  co_return attributes.map(&Attributes::parent);
}

// Returns the nodes other than those of `current_parent` under which the kernel may have `id`.
std::vector<KernelNodeId> list_former_parents(NodeTable& nodes, KernelNodeId id,
                                              InodeId current_parent) {
  const KernelDirectory& directory = nodes.get_directory(id);
  std::vector<KernelNodeId> parents = {directory.location.parent};
  for (const KernelName& name : directory.former_locations) parents.push_back(name.parent);
  std::erase_if(parents, [&](KernelNodeId parent) {
    return nodes.find_node(parent) == nullptr || nodes.get_node(parent).inode == current_parent;
  });
  return parents;
}

// True if `call` cannot use any of `parents` without a request for it.
Task<bool> is_use_observable(Request& request, const SystemCall& call,
                             const std::vector<KernelNodeId>& parents) {
  if (!call.sends_final_getattr() && (call.is_stat() || call.may_keep_hidden_reference()))
    co_return false;
  for (const KernelNodeId parent : parents) {
    if (parent == kRootNode || co_await may_be_mount_point(request, parent)) co_return false;
  }
  co_return true;
}

}  // namespace

Task<Status> ParentVerifier::verify_parent(Request& request, KernelNodeId id) {
  const pid_t thread_id = request.get_thread_id();
  const auto found_link = found_links_.extract(thread_id);
  // The request keeps the node.
  KernelDirectory& directory = state_.nodes.get_directory(id);
  const bool is_retry = expected_retries_.erase(std::pair(thread_id, id)) > 0;
  const uint64_t getattr_index = is_retry ? 0 : directory.getattr_count++;
  const DirectoryLink link = get_known_link(directory);
  if (link.inode == kRootInode || is_snapshot_inode(link.inode)) co_return Status();
  const bool was_found = found_link && found_link.mapped().link.inode == link.inode &&
                         found_link.mapped().link.entry.directory == link.entry.directory &&
                         directory.attribute_timeout_end < found_link.mapped().time;
  if (is_dentry_confirmed(id) &&
      (was_found || request.get_session()->get_cache().has_parent(link.inode, link.entry))) {
    co_return Status();
  }
  if (is_own_thread(thread_id)) co_return Status();

  const SystemCall call = co_await state_.lookups.obtain_system_call(thread_id);
  const KernelStack stack(call.is_known() ? read_kernel_stack(thread_id) : "");
  if (stack.is_getattr_outside_walk()) co_return Status();
  CO_ASSIGN_OR_RETURN(const InodeId parent,
                      co_await read_current_parent(*request.get_session(), directory));
  if (parent == directory.parent_inode && is_dentry_confirmed(id)) co_return Status();
  const bool is_parent_known = parent != InodeId();
  std::optional<Duration> lock_timeout;
  if (!stack.is_path_walk() && !call.sends_final_getattr()) {
    const Duration retry_timeout =
        thread_id == 0 ? kInvisibleRetryLockTimeout : kMaximumLockTimeout;
    lock_timeout =
        is_retry ? retry_timeout : select_lock_timeout(thread_id, call, id, getattr_index);
  }
  if (is_parent_known) {
    CO_ASSIGN_OR_RETURN(const bool has_moved, co_await move_dentry(request, id, lock_timeout));
    if (has_moved) co_return Status();
  }

  // Paths without `..` stay usable if the next request can tell them apart.
  std::vector<KernelNodeId> parents = list_former_parents(state_.nodes, id, parent);
  const bool needs_retry = !is_retry && lock_timeout && *lock_timeout <= Duration();
  if (needs_retry || state_.relocator.may_be_renamed(id) ||
      !co_await is_use_observable(request, call, parents)) {
    // The repeated call begins without locks, and gets the longer timeout.
    state_.lookups.forget_lookups(thread_id);
    if (expected_retries_.size() >= kMaximumThreadCount) expected_retries_.clear();
    expected_retries_.emplace(thread_id, id);
    // Every other name in a removed directory gives ENOENT.
    co_return make_error(!is_parent_known && stack.is_path_walk() ? ErrorCode::kNotFound
                                                                  : ErrorCode::kStaleInode);
  }
  for (const KernelNodeId former_parent : parents) co_await require_getattr(request, former_parent);
  former_parents_[thread_id] = std::move(parents);
  co_return Status();
}

Status ParentVerifier::admit_request(const char* request) {
  if (former_parents_.empty()) return {};
  const fuse_in_header header = parse_request_header(request);
  const auto position = former_parents_.find(static_cast<pid_t>(header.pid));
  if (position == former_parents_.end()) return {};
  const bool is_refused = std::ranges::count(position->second, KernelNodeId(header.nodeid)) > 0;
  // Other requests can come from a read-ahead or a security module, before the walk continues.
  if (is_refused || header.opcode == FUSE_GETATTR || header.opcode == FUSE_LOOKUP)
    former_parents_.erase(position);
  return is_refused ? make_error(ErrorCode::kStaleInode) : Status();
}

Task<bool> ParentVerifier::precedes_unleased_search(Request& request, DirectoryLink link) {
  NodeTable& nodes = request.get_state().nodes;
  if (is_snapshot_inode(link.inode) ||
      request.get_session()->get_cache().has_parent(link.inode, link.entry)) {
    co_return false;
  }
  const std::optional<KernelNodeId> id = nodes.find_directory(link.inode);
  // A cached directory can have become a mount point without a request.
  if (id &&
      (nodes.get_directory(*id).may_be_mount_point || nodes.get_node(*id).has_had_entry_timeout))
    co_return false;
  co_return KernelStack(co_await read_sleeping_stack(request.get_thread_id())).is_path_walk();
}

void ParentVerifier::record_found_link(pid_t thread_id, FoundLink link) {
  if (found_links_.size() >= kMaximumThreadCount) found_links_.clear();
  found_links_.insert_or_assign(thread_id, std::move(link));
}

bool ParentVerifier::is_dentry_confirmed(KernelNodeId id) const {
  return state_.nodes.get_directory(id).former_locations.empty() &&
         !state_.relocator.may_be_renamed(id);
}

void ParentVerifier::record_reply(KernelNodeId id) {
  if (KernelNode* node = state_.nodes.find_node(id)) node->directory->getattr_count = 0;
}

// Under a directory's lock, the kernel looks a name up and then checks the right to change it. An
// open with O_CREAT checks that first.
Duration ParentVerifier::select_lock_timeout(pid_t thread_id, const SystemCall& call,
                                             KernelNodeId id, uint64_t getattr_index) {
  if (thread_id != 0) {
    if (call.may_have_create_flag() || state_.lookups.get_last_parent(thread_id) == id ||
        state_.lookups.has_looked_up_two_names(thread_id)) {
      return kMinimumLockTimeout;
    }
    if (call.is_decoded()) return kMaximumLockTimeout;
  }
  // The holder's getattr is probably among the first after the last reply.
  Duration timeout = kUnknownCallLockTimeout;
  for (; getattr_index > 0 && timeout < kMaximumLockTimeout; --getattr_index) timeout *= 2;
  return std::min(timeout, kMaximumLockTimeout);
}

Task<Result<bool>> ParentVerifier::move_dentry(Request& request, KernelNodeId id,
                                               std::optional<Duration>& lock_timeout) {
  const size_t holder_count = lock_timeout ? 1 : 0;
  waiting_lock_holder_count_ += holder_count;
  const absl::Cleanup end_wait = [&] { waiting_lock_holder_count_ -= holder_count; };
  const Future<RelocationOutcome> relocation = state_.relocator.relocate_node(id);
  // A wait for the servers does not count, so a failover causes no error.
  while (lock_timeout && !co_await relocation.wait_for(kMinimumLockTimeout)) {
    if (state_.relocator.may_wait_for_lock()) *lock_timeout -= kMinimumLockTimeout;
    if (*lock_timeout <= Duration()) co_return false;
  }
  CO_RETURN_IF_ERROR(co_await wait_for_relocation(request, relocation));
  co_return co_await relocation.get_value() == RelocationOutcome::kRelocated;
}

}  // namespace reelfs::fuse
