#include "fuse/nodes/found_attributes.h"

#include "fuse/kernel/request.h"

namespace reelfs::fuse {
namespace {

// A call can end without its getattr.
constexpr size_t kMaximumFoundFileCount = 1024;

}  // namespace

Task<> FoundAttributes::record_lookup(Request& request, const Attributes& attributes) {
  client::Session& session = *request.get_session();
  lookups_.erase(attributes.inode);
  // Only the name of a regular file never has a timeout, so each later call looks it up again.
  if (attributes.type != FileType::kRegular || session.has_cached_attributes(attributes.inode) ||
      session.is_inode_open(attributes.inode))
    co_return;
  const pid_t thread_id = request.get_thread_id();
  SystemCall call = co_await request.get_state().lookups.obtain_system_call(thread_id);
  if (call.may_keep_hidden_reference()) co_return;
  if (lookups_.size() >= kMaximumFoundFileCount) lookups_.clear();
  lookups_.insert_or_assign(attributes.inode, Lookup{thread_id, std::move(call), attributes});
}

Task<std::optional<Attributes>> FoundAttributes::take_attributes(Request& request,
                                                                 KernelNodeId id) {
  MountState& state = request.get_state();
  const InodeId inode = request.get_inode(id);
  const pid_t thread_id = request.get_thread_id();
  if (!lookups_.contains(inode)) co_return std::nullopt;
  const SystemCall call = co_await state.lookups.obtain_system_call(thread_id);
  auto lookup = lookups_.extract(inode);
  // Through a descriptor or a mount point, a later call with equal arguments needs no lookup.
  if (!lookup || lookup.mapped().thread_id != thread_id || lookup.mapped().call != call ||
      request.get_session()->is_inode_open(inode) ||
      state.nodes.get_node(id).may_have_hidden_reference)
    co_return std::nullopt;
  co_return std::move(lookup.mapped().attributes);
}

}  // namespace reelfs::fuse
