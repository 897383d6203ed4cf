#include "fuse/moved_directory.h"

#include "fuse/directory_attributes.h"

namespace reelfs::fuse {
namespace {

Task<RelocationOutcome> wait_for_relocation(Request& request, InodeId inode, bool may_hold_lock) {
  DirectoryRelocator& relocator = request.get_state().relocator;
  return relocator.wait_for_outcome(relocator.relocate_directory(inode, request.read_credentials()),
                                    may_hold_lock);
}

Status reply_to_first_attempt(Request& request, const KernelName& name,
                              const Attributes& attributes) {
  MountState& state = request.get_state();
  const std::optional<KernelNodeId> id = state.nodes.expect_location(attributes.inode, name);
  if (id && state.nodes.may_be_ancestor(*id, name.parent)) {
    state.lookups.record_reply(request.get_thread_id(), DirectoryReply::kWithoutNode);
    return make_error(ErrorCode::kStaleInode);
  }
  state.lookups.record_reply(request.get_thread_id(), DirectoryReply::kMovedNode);
  request.reply_with_unlisted_entry(name, attributes);
  return {};
}

Task<> reply_to_last_attempt(Request& request, const KernelName& name, const Attributes& attributes,
                             const SystemCall& call) {
  MountState& state = request.get_state();
  const InodeId inode = attributes.inode;
  const Credentials credentials = request.read_credentials();
  const bool may_be_in_place =
      state.nodes.find_directory(name) == state.nodes.find_directory(inode);
  const std::optional<KernelNodeId> id = state.nodes.expect_location(inode, name);
  RelocationOutcome outcome = RelocationOutcome::kFailed;
  if (!id || may_be_in_place) {
    outcome = co_await wait_for_relocation(request, inode, /*may_hold_lock=*/true);
  } else if (!call.releases_directories()) {
    outcome = co_await state.relocator.move_to_parent(*id, credentials);
  }
  const bool is_in_place =
      outcome == RelocationOutcome::kRelocated && !state.nodes.needs_move(inode, name.parent);
  const bool must_move_itself = outcome == RelocationOutcome::kUnreachable && !call.is_rename() &&
                                id && !state.nodes.may_be_ancestor(*id, name.parent);
  if (is_in_place || must_move_itself) {
    state.lookups.record_reply(request.get_thread_id(), DirectoryReply::kNodeInPlace);
    request.reply_with_unlisted_entry(name, attributes);
  } else {
    state.lookups.record_reply(request.get_thread_id(), DirectoryReply::kWithoutNode);
    request.reply_with_alias(name, attributes);
  }
  // Replaces the alias, or the temporary name if the reply has only confirmed a dentry.
  if (!is_in_place || !may_be_in_place) state.relocator.relocate_directory(inode, credentials);
}

// The two lookups of an invisible caller's rename must not give one node; see lookup_history.h.
// Such a caller holds the parent's lock, so reply_to_last_attempt gives it an alias.
bool has_other_name(const NodeTable& nodes, InodeId inode, const KernelName& name) {
  const std::optional<KernelNodeId> id = nodes.find_directory(inode);
  return id && nodes.find_directory_state(*id)->location != name;
}

// True if `call` holds no lock for the request on `node` that follows its `lookup` of a directory.
bool is_unlocked_request(const SystemCall& call, const RecentLookups::Lookup& lookup,
                         KernelNodeId node, bool is_getattr) {
  if (call.is_rename()) return is_getattr && !lookup.is_second_name;
  if (call.is_removal()) return is_getattr && node != lookup.name.parent;
  return call.unlocks_after_lookup();
}

}  // namespace

Task<Status> reply_with_directory(Request& request, const KernelName& name,
                                  const Attributes& attributes) {
  MountState& state = request.get_state();
  const pid_t thread_id = request.get_thread_id();
  const bool needs_move = state.nodes.needs_move(attributes.inode, name.parent);
  if (state.nodes.is_alias(name.parent)) {
    follow_alias(request, attributes.inode, name);
    request.reply_with_unlisted_entry(name, attributes);
  } else if (!request.is_caller_visible() &&
             (needs_move || has_other_name(state.nodes, attributes.inode, name))) {
    co_await reply_to_last_attempt(request, name, attributes, SystemCall());
  } else if (!needs_move) {
    state.lookups.record_reply(thread_id, DirectoryReply::kNodeInPlace);
    request.reply_with_entry(name, attributes);
  } else {
    const SystemCall call(co_await read_system_call(thread_id));
    if (call.is_repeatable() && !state.lookups.is_retried_call(thread_id, call))
      co_return reply_to_first_attempt(request, name, attributes);
    co_await reply_to_last_attempt(request, name, attributes, call);
  }
  co_return Status();
}

Task<Status> refuse_lookup(Request& request, const KernelName& name) {
  MountState& state = request.get_state();
  const std::optional<KernelNodeId> id = state.nodes.find_directory(name);
  Result<Attributes> attributes = make_error(ErrorCode::kAccessDenied);
  if (id && request.is_caller_visible() && request.get_primary_credentials().user == kRootUser)
    attributes = co_await read_directory_permissions(request, *id);
  if (!attributes || state.nodes.find_directory(name) != id ||
      state.nodes.needs_move(attributes->inode, name.parent)) {
    state.lookups.record_failed_lookup(request.get_thread_id(), name);
    co_return make_error(ErrorCode::kAccessDenied);
  }
  if (co_await state.lookups.record_lookup(request.get_thread_id(), name, *attributes))
    co_return make_error(ErrorCode::kAccessDenied);
  state.lookups.record_reply(request.get_thread_id(), DirectoryReply::kRefusedNode);
  // The kernel must not cache the node, because its getattr is refused.
  request.get_validation().needs_every_getattr = true;
  request.reply_with_unlisted_entry(name, *attributes);
  co_return Status();
}

Task<Status> finish_directory_lookup(Request& request, KernelNodeId node, std::string_view name) {
  MountState& state = request.get_state();
  const pid_t thread_id = request.get_thread_id();
  const std::optional<RecentLookups::Lookup> lookup =
      state.lookups.take_directory_lookup(thread_id);
  if (!lookup || !request.is_caller_visible()) co_return Status();
  if (const std::optional<KernelNodeId> id = state.nodes.find_directory(lookup->inode))
    std::erase(state.nodes.get_directory(*id).recent_threads, thread_id);
  if (lookup->directory_reply == DirectoryReply::kRefusedNode) {
    if (request.get_inode(node) != lookup->inode) co_return Status();
    co_return make_error(ErrorCode::kAccessDenied);
  }
  // The reply has only invalidated the dentry of another directory.
  if (lookup->name.parent == node && lookup->name.name == name) co_return Status();
  const bool was_in_place = lookup->directory_reply == DirectoryReply::kNodeInPlace;
  // Otherwise another thread may have moved the dentry before this one processed its reply.
  if (was_in_place && !state.nodes.needs_move(lookup->inode, lookup->name.parent))
    co_return Status();

  const SystemCall call(co_await read_system_call(thread_id));
  const bool has_node = lookup->directory_reply != DirectoryReply::kWithoutNode;
  const bool has_entered =
      has_node && request.get_inode(node) == lookup->inode && !call.is_rename();
  const bool was_retried = state.lookups.is_retried_call(thread_id, call);
  if (!has_entered && !was_retried)
    state.lookups.record_retry(thread_id, call, call.is_removal() ? lookup->name.name : "");
  const bool may_hold_lock = !is_unlocked_request(call, *lookup, node, name.empty());
  if (was_in_place || (was_retried && may_hold_lock)) co_return Status();
  co_await wait_for_relocation(request, lookup->inode, may_hold_lock);
  co_return Status();
}

void record_displacement(Request& request, KernelNodeId id, const KernelName& name) {
  const KernelNode* node = request.get_state().nodes.find_node(id);
  if (node == nullptr) return;
  node->directory->add_recent_thread(request.get_thread_id());
  if (node->directory->location != name)
    request.get_state().relocator.relocate_directory(node->inode, request.read_credentials());
}

void reply_with_temporary_alias(Request& request, const KernelName& name,
                                const Attributes& attributes) {
  MountState& state = request.get_state();
  Credentials credentials = request.read_credentials();
  state.nodes.remove_name(name);
  const bool has_node = state.nodes.expect_location(attributes.inode, name).has_value();
  request.reply_with_alias(name, attributes);
  if (has_node) state.relocator.relocate_directory(attributes.inode, std::move(credentials));
}

void follow_alias(Request& request, InodeId inode, const KernelName& name) {
  MountState& state = request.get_state();
  const std::optional<KernelNodeId> id = state.nodes.expect_location(inode, name);
  if (id && !state.nodes.get_directory(*id).former_locations.empty())
    state.relocator.relocate_directory(inode, request.read_credentials());
}

}  // namespace reelfs::fuse
