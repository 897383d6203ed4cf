#include "fuse/relocation/moved_directory.h"

#include "fuse/caller/kernel_stack.h"
#include "fuse/nodes/directory_attributes.h"
#include "fuse/relocation/cached_references.h"
#include "fuse/relocation/required_getattr.h"

namespace reelfs::fuse {
namespace {

// The node table lacks the location `name` if its parent has only an alias.
Future<RelocationOutcome> relocate_found_directory(MountState& state, InodeId inode,
                                                   const KernelName& name) {
  return state.relocator.relocate_directory(inode, state.nodes.has_other_location(inode, name)
                                                       ? RelocationScope::kPath
                                                       : RelocationScope::kDirectory);
}

// Answers the lookup of `name` with a new node, whose requests wait until the directory has been
// relocated. `attributes` can describe a symbolic link instead of the directory.
KernelNodeId reply_with_placeholder(Request& request, const KernelName& name,
                                    const Attributes& attributes) {
  MountState& state = request.get_state();
  const pid_t thread_id = request.get_thread_id();
  const KernelNodeId id = request.reply_with_alias(name, attributes);
  Future<RelocationOutcome> relocation = relocate_found_directory(state, attributes.inode, name);
  if (!state.lookups.has_found_rename_name(thread_id))
    state.placeholders.add_placeholder(id, {std::move(relocation), name.parent, thread_id});
  return id;
}

void reply_with_symlink_to_name(Request& request, const KernelName& name, InodeId inode) {
  // With fs.protected_symlinks, only its owner may follow a link in a sticky directory.
  const KernelNodeId id = reply_with_placeholder(request, name,
                                                 {.inode = inode,
                                                  .type = FileType::kSymlink,
                                                  .mode = ACCESSPERMS,
                                                  .user = request.get_primary_credentials().user,
                                                  .link_count = 1,
                                                  .size = name.name.size()});
  if (KernelNode* node = request.get_state().nodes.find_node(id))
    node->placeholder_target = std::make_unique<std::string>(name.name);
}

RelocationOutcome get_last_relocation(const NodeTable& nodes, InodeId inode) {
  const std::optional<KernelNodeId> id = nodes.find_directory(inode);
  return id ? nodes.find_directory_state(*id)->last_relocation : RelocationOutcome::kRelocated;
}

Task<Status> reply_with_moved_directory(Request& request, const KernelName& name,
                                        const Attributes& attributes) {
  MountState& state = request.get_state();
  const pid_t thread_id = request.get_thread_id();
  const InodeId inode = attributes.inode;
  const SystemCall call(co_await read_system_call(thread_id));
  const KernelStack stack(call.is_known() ? read_kernel_stack(thread_id) : "");
  const bool is_intermediate = stack.is_path_walk();
  const bool follows_symlink =
      call.follows_symlink(is_intermediate) &&
      co_await may_follow_symlinks(state.inspection_pool, thread_id, state.device);
  // Any other reply than the node would detach a dentry that is in place.
  co_await state.relocator.wait_for_confirmation(inode);
  const bool is_in_place =
      !state.nodes.needs_move(inode, name.parent) && !state.nodes.has_other_location(inode, name);
  const std::optional<KernelNodeId> id = state.nodes.expect_location(inode, name);
  if (is_in_place || !id) {
    state.lookups.record_reply(thread_id, DirectoryReply::kNodeInPlace);
    request.reply_with_unlisted_entry(name, attributes);
    co_return Status();
  }

  const RelocationOutcome last_relocation = get_last_relocation(state.nodes, inode);
  if (follows_symlink && last_relocation == RelocationOutcome::kRelocated) {
    reply_with_symlink_to_name(request, name, inode);
    co_return Status();
  }
  // If ESTALE only invalidates another dentry, lookup_open next sends a getattr under its lock.
  const bool may_keep_lock = call.may_have_create_flag() && !is_intermediate &&
                             !stack.is_atomic_open() && !stack.is_lookup_outside_walk();
  if (call.is_repeatable() && !may_keep_lock && !state.lookups.is_retried_call(thread_id, call) &&
      last_relocation != RelocationOutcome::kUnreachable) {
    co_await require_getattr(request, name.parent);
    state.lookups.record_reply(thread_id, DirectoryReply::kRetry,
                               /*ends_call=*/stack.is_lookup_outside_walk() && !call.is_rename());
    co_return make_error(ErrorCode::kStaleInode);
  }
  const bool has_moved =
      !call.releases_directories() && co_await state.relocator.try_move_to_parent(*id);
  const bool must_move_itself =
      get_last_relocation(state.nodes, inode) == RelocationOutcome::kUnreachable &&
      (!call.is_rename() || is_intermediate) && !state.nodes.may_be_ancestor(*id, name.parent);
  if ((has_moved && !state.nodes.needs_move(inode, name.parent)) || must_move_itself) {
    state.lookups.record_reply(thread_id, DirectoryReply::kNodeInPlace);
    request.reply_with_unlisted_entry(name, attributes);
    // Replaces the temporary name if the reply has only confirmed a dentry.
    state.relocator.relocate_directory(inode);
  } else {
    reply_with_placeholder(request, name, attributes);
  }
  co_return Status();
}

bool has_directory_in_use(NodeTable& nodes, const KernelName& name) {
  const std::optional<KernelNodeId> id = nodes.find_directory(name);
  return id && nodes.get_node(*id).may_be_directory_in_use();
}

// Without an attribute timeout, the parent's getattr would have refused a squashed root. A cached
// name would let it enter a mount point too.
bool may_have_passed_cached_parent(const Request& request, const KernelName& name, ErrorCode code) {
  const KernelDirectory* parent = request.get_state().nodes.find_directory_state(name.parent);
  return code == ErrorCode::kAccessDenied && request.get_primary_credentials().user == kRootUser &&
         parent != nullptr && parent->attribute_timeout_end > read_kernel_time() - kLeaseDuration;
}

// The kernel refuses a rename by its own ancestors of the two parents. No lookup has confirmed
// those above the directory `id`, at which a path starts.
Task<Status> follow_moves_before_rename(Request& request, KernelNodeId id) {
  MountState& state = request.get_state();
  const pid_t thread_id = request.get_thread_id();
  if (id == kRootNode || !state.nodes.get_node(id).may_be_directory_in_use() ||
      state.relocator.is_walking_thread(thread_id))
    co_return Status();
  const SystemCall call = co_await state.lookups.obtain_system_call(thread_id);
  if (!call.is_rename()) co_return Status();
  const KernelStack stack(read_kernel_stack(thread_id));
  if (!stack.is_path_walk()) {
    // The caller may hold locks. Without its stack, the directory can follow only in the
    // background.
    if (!stack.is_getattr_outside_walk()) request.record_hidden_reference(id);
    co_return Status();
  }
  for (const KernelNodeId ancestor : state.nodes.list_possible_ancestors(id)) {
    const KernelDirectory* directory = state.nodes.find_directory_state(ancestor);
    if (directory == nullptr || ancestor == kRootNode || state.nodes.is_alias(ancestor)) continue;
    const InodeId inode = directory->attributes.inode;
    const Result<Attributes> found =
        co_await look_up_as_reader(*request.get_session(), get_known_link(*directory).entry);
    const bool is_in_place =
        found ? found->inode == inode : has_error(found, ErrorCode::kAccessDenied);
    if (is_in_place && !state.nodes.has_former_location(inode)) continue;
    co_return co_await wait_for_relocation(request, state.relocator.relocate_directory(inode));
  }
  co_return Status();
}

}  // namespace

Task<Status> reply_with_directory(Request& request, const KernelName& name,
                                  const Attributes& attributes) {
  MountState& state = request.get_state();
  const InodeId inode = attributes.inode;
  if (state.nodes.is_alias(name.parent)) {
    const bool has_moved =
        state.nodes.has_other_location(inode, name) || state.nodes.has_former_location(inode);
    state.nodes.expect_location(inode, name);
    if (has_moved) {
      reply_with_placeholder(request, name, attributes);
    } else {
      request.reply_with_unlisted_entry(name, attributes);
    }
  } else if (state.nodes.needs_move(inode, name.parent) ||
             // The two lookups of an invisible caller's rename must not give one node; see
             // lookup_history.h. Such a caller holds the parent's lock, so it gets an alias.
             (!request.is_caller_visible() && state.nodes.has_other_location(inode, name))) {
    co_return co_await reply_with_moved_directory(request, name, attributes);
  } else {
    state.lookups.record_reply(request.get_thread_id(), DirectoryReply::kNodeInPlace);
    request.reply_with_entry(name, attributes);
  }
  co_return Status();
}

Task<bool> try_defer_lookup_error(Request& request, const KernelName& name, ErrorCode code) {
  MountState& state = request.get_state();
  const pid_t thread_id = request.get_thread_id();
  const SystemCall call = co_await state.lookups.obtain_system_call(thread_id);
  const std::optional<KernelNodeId> id = state.nodes.find_recent_directory(name);
  if (!id || !state.nodes.get_node(*id).may_be_directory_in_use() || !call.is_known())
    co_return false;
  const NodePin pin(state.nodes, *id);
  if (!call.sends_final_getattr() &&
      !KernelStack(co_await read_sleeping_stack(thread_id)).is_path_walk())
    co_return false;
  if (!may_have_passed_cached_parent(request, name, code) &&
      co_await may_be_mount_point(request, *id))
    co_return false;
  const Result<Attributes> attributes = co_await read_directory_permissions(request, *id);
  if (!attributes) co_return false;
  co_await require_getattr(request, *id);
  if (co_await state.lookups.record_lookup(thread_id, name, *attributes)) co_return false;
  if (state.nodes.find_directory(name) == id &&
      !state.nodes.needs_move(attributes->inode, name.parent)) {
    request.reply_with_unlisted_entry(name, *attributes);
  } else if (KernelStack(co_await read_sleeping_stack(thread_id)).is_revalidation()) {
    // The kernel would drop the dentry even after its relocation.
    request.reply_with_node(*id, *attributes);
  } else {
    co_return false;
  }
  state.lookups.record_refusal(thread_id, code);
  co_return true;
}

Task<Status> refuse_lookup(Request& request, const KernelName& name, ErrorCode code) {
  if (co_await try_defer_lookup_error(request, name, code)) co_return Status();
  request.get_state().lookups.forget_lookups(request.get_thread_id());
  if (!has_directory_in_use(request.get_state().nodes, name)) co_return make_error(code);
  if (code == ErrorCode::kAccessDenied && request.get_primary_credentials().user != kRootUser &&
      !has_search_capability(request.get_thread_id())) {
    co_return make_error(code);
  }
  request.abort_lookup();
  co_return Status();
}

Task<Status> finish_directory_lookup(Request& request, KernelNodeId node, std::string_view name) {
  MountState& state = request.get_state();
  const pid_t thread_id = request.get_thread_id();
  if (name.empty()) state.relocator.record_getattr(thread_id, node);
  const std::optional<RecentLookups::Lookup> lookup =
      state.lookups.take_directory_lookup(thread_id);
  if (!request.is_caller_visible()) co_return Status();
  if (lookup) {
    if (const std::optional<KernelNodeId> id = state.nodes.find_directory(lookup->inode))
      std::erase(state.nodes.get_directory(*id).recent_threads, thread_id);
    if (lookup->directory_reply == DirectoryReply::kRefusedNode) {
      if (request.get_inode(node) != lookup->inode) co_return Status();
      co_return make_error(lookup->refusal);
    }
    // The reply has only invalidated the dentry of another directory.
    if (lookup->name.parent == node && lookup->name.name == name) co_return Status();
    if (lookup->directory_reply == DirectoryReply::kRetry) {
      SystemCall call = co_await state.lookups.obtain_system_call(thread_id);
      state.lookups.record_retry(thread_id, std::move(call), *lookup);
    } else {
      state.lookups.end_retry_at(thread_id, lookup->name);
      if (lookup->is_rename_name || lookup->permissions) co_return Status();
    }
  }
  // The caller of a lookup may hold the parent's lock.
  if (!name.empty()) co_return Status();
  const InodeId moved_directory = state.lookups.take_moved_directory(thread_id);
  const bool begins_retry = lookup && lookup->directory_reply == DirectoryReply::kRetry;
  if (moved_directory == InodeId() ||
      (!begins_retry && !KernelStack(co_await read_sleeping_stack(thread_id)).is_path_walk())) {
    co_return co_await follow_moves_before_rename(request, node);
  }
  co_return co_await wait_for_relocation(
      request, state.relocator.relocate_directory(moved_directory, RelocationScope::kDirectory));
}

Task<Status> wait_for_relocation(Request& request, Future<RelocationOutcome> relocation) {
  co_await relocation.get_value();
  // The wait can outlast the session.
  CO_ASSIGN_OR_RETURN(auto session, co_await request.get_state().sessions.obtain_session());
  request.set_session(std::move(session));
  co_return Status();
}

void record_displacement(Request& request, KernelNodeId id, const KernelName& name) {
  const KernelNode* node = request.get_state().nodes.find_node(id);
  if (node == nullptr) return;
  node->directory->add_recent_thread(request.get_thread_id());
  if (node->directory->location != name)
    request.get_state().relocator.relocate_directory(node->inode);
}

void reply_with_temporary_alias(Request& request, const KernelName& name,
                                const Attributes& attributes) {
  MountState& state = request.get_state();
  state.nodes.remove_name(name);
  if (state.nodes.expect_location(attributes.inode, name)) {
    reply_with_placeholder(request, name, attributes);
  } else {
    request.reply_with_alias(name, attributes);
  }
}

void follow_alias(Request& request, InodeId inode, const KernelName& name) {
  MountState& state = request.get_state();
  const std::optional<KernelNodeId> id = state.nodes.expect_location(inode, name);
  if (id && !state.nodes.get_directory(*id).former_locations.empty())
    state.relocator.relocate_directory(inode);
}

}  // namespace reelfs::fuse
