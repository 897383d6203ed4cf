// The FUSE operations on directory entries.
#include <absl/cleanup/cleanup.h>

#include <span>

#include "fuse/caller/kernel_stack.h"
#include "fuse/kernel/conversions.h"
#include "fuse/nodes/handle_lookup.h"
#include "fuse/nodes/link_removal.h"
#include "fuse/nodes/open_retry.h"
#include "fuse/nodes/redundant_lookup.h"
#include "fuse/operations/dispatch.h"
#include "fuse/operations/publication.h"
#include "fuse/page_cache/file_growth.h"
#include "fuse/page_cache/size_refresh.h"
#include "fuse/permissions/search_check.h"
#include "fuse/relocation/moved_directory.h"
#include "protocol/conditional_operations.h"
#include "protocol/permissions.h"

namespace reelfs::fuse {
namespace {

// No signal ends a link, so its repetitions need a limit.
constexpr int kMaximumLinkAttemptCount = 64;

KernelName make_name(fuse_ino_t parent, const char* name) { return {KernelNodeId(parent), name}; }

bool is_relocator_request(fuse_req_t handle) {
  return get_mount_state(handle).relocator.is_walking_thread(fuse_req_ctx(handle)->pid);
}

Task<Status> reply_with_found_entry(Request& request, const KernelName& name,
                                    Result<Attributes> result) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes, convert_stale_to_not_found(std::move(result)));
  co_await announce_file_size(request, std::nullopt, attributes);
  // Another client can move a new directory, and a thread find it there, before mkdir has its
  // reply.
  if (request.get_state().nodes.needs_move(attributes.inode, name.parent)) {
    request.reply_with_alias(name, attributes);
  } else {
    request.reply_with_entry(name, attributes);
  }
  co_return Status();
}

// Answers a lookup of a moved directory's old `name` without detaching the mounts below it.
Task<bool> try_keep_moved_dentry(Request& request, const KernelName& name) {
  MountState& state = request.get_state();
  const std::optional<KernelNodeId> id = state.nodes.find_recent_directory(name);
  if (!id || state.nodes.is_alias(*id) ||
      state.nodes.get_directory(*id).last_relocation != RelocationOutcome::kRelocated) {
    co_return false;
  }
  const InodeId inode = request.get_inode(*id);
  if (!co_await try_defer_lookup_error(request, name, ErrorCode::kNotFound)) co_return false;
  state.relocator.relocate_directory(inode);
  co_return true;
}

Task<> detect_hidden_reference(Request& request) {
  const pid_t thread_id = request.get_thread_id();
  const SystemCall call = co_await request.get_state().lookups.obtain_system_call(thread_id);
  if (!call.may_keep_hidden_reference()) co_return;
  const bool is_intermediate =
      call.is_known() && KernelStack(co_await read_sleeping_stack(thread_id)).is_path_walk();
  request.expect_hidden_reference(call.may_lead_to_mount() && !is_intermediate);
}

// Records the lookup, and returns true if its reply must carry an alias. With one, the kernel would
// check the right to remove a name before a rename between two links, which has no effect.
Task<bool> needs_rename_alias(Request& request, const KernelName& name,
                              const Attributes& attributes) {
  LookupHistory& lookups = request.get_state().lookups;
  if (!co_await lookups.record_lookup(request.get_thread_id(), name, attributes)) co_return false;
  const std::optional<KernelName> source = lookups.find_other_link(request.get_thread_id());
  if (!source || !request.is_caller_visible() ||
      request.get_state().nodes.find_node(source->parent) == nullptr)
    co_return true;
  // Each rename advances the counter, so both names have then existed together.
  const Result<Attributes> current = co_await request.get_session()->lookup_entry(
      request.read_credentials(), request.get_entry(*source));
  co_return !current || current->inode != attributes.inode ||
      current->change_counter != attributes.change_counter;
}

// A directory's times may be old, because the kernel sends a getattr before it returns them. Its
// permissions may not, because a concurrent check of another thread can use them.
Task<Status> serve_lookup(Request& request, KernelName name) {
  MountState& state = request.get_state();
  const absl::Cleanup record_reply = [&] { state.parent_verifier.record_reply(name.parent); };
  const TimePoint start_time = request.is_caller_visible() ? TimePoint() : get_loop().get_time();
  const std::optional<KernelNodeId> known_directory = state.nodes.find_directory(name);
  CO_RETURN_IF_ERROR(co_await finish_directory_lookup(request, name.parent, name.name));
  Result<Attributes> attributes = co_await resolve_lookup(request, name);
  if (has_error(attributes, ErrorCode::kAccessDenied)) {
    if (auto directory = co_await find_continuing_directory(request, name)) {
      if (co_await try_defer_lookup_error(request, name, ErrorCode::kAccessDenied))
        co_return Status();
      attributes = std::move(*directory);
    }
  }
  if (attributes || state.nodes.find_recent_directory(name))
    co_await detect_hidden_reference(request);
  if (attributes && attributes->type == FileType::kDirectory)
    co_await state.kernel_cache.prepare_directory_reply(attributes->inode, name);
  if (attributes && SnapshotEpochs::has_epoch(attributes->inode))
    co_await state.snapshot_epochs.refresh_epoch(*request.get_session(), attributes->inode);
  // A directory of a deleted snapshot was not empty.
  if (has_error(attributes, ErrorCode::kStaleInode) &&
      is_snapshot_inode(request.get_inode(name.parent)))
    co_return make_error(ErrorCode::kStaleInode);
  if (!attributes && !has_error(convert_stale_to_not_found(attributes), ErrorCode::kNotFound))
    co_return co_await refuse_lookup(request, name, attributes.error().code);
  if (!attributes && co_await try_keep_moved_dentry(request, name)) co_return Status();
  if (known_directory &&
      (!attributes || state.nodes.find_directory(attributes->inode) != known_directory)) {
    record_displacement(request, *known_directory, name);
  }
  if (!attributes) {
    state.lookups.record_failed_lookup(request.get_thread_id(), name);
    state.nodes.remove_name(name);
  } else if (co_await needs_rename_alias(request, name, *attributes) ||
             (!request.is_caller_visible() && co_await state.invisible_renames.record_lookup(
                                                  request, name, *attributes, start_time))) {
    reply_with_temporary_alias(request, name, *attributes);
    co_return Status();
  } else if (attributes->type == FileType::kDirectory) {
    const pid_t thread_id = request.get_thread_id();
    ParentVerifier::FoundLink found{{request.get_entry(name), attributes->inode},
                                    read_kernel_time()};
    const bool precedes_search =
        co_await ParentVerifier::precedes_unleased_search(request, found.link);
    CO_RETURN_IF_ERROR(co_await reply_with_directory(request, name, *attributes));
    if (precedes_search) state.parent_verifier.record_found_link(thread_id, std::move(found));
    co_return Status();
  }
  co_return co_await reply_with_found_entry(request, name, std::move(attributes));
}

// `mode` includes the file type.
Task<Status> serve_make_node(Request& request, KernelName name, mode_t mode, dev_t device_number,
                             std::string symlink_target) {
  CO_ASSIGN_OR_RETURN(const FileType type, convert_to_file_type(mode));
  co_return co_await reply_with_found_entry(
      request, name,
      co_await request.get_session()->create_entry(
          {.credentials = request.read_credentials(),
           .entry = request.get_entry(name),
           .type = type,
           .mode = static_cast<uint16_t>(mode & kModeMask & ~request.get_umask()),
           .device_number = device_number,
           .symlink_target = std::move(symlink_target),
           .umasked_bits = static_cast<uint16_t>(mode & request.get_umask())}));
}

Task<Result<Attributes>> create_link(Request& request, InodeId inode, const KernelName& name) {
  co_return convert_stale_to_not_found(co_await request.get_session()->link_inode(
      request.read_credentials(), inode, request.get_entry(name)));
}

// The file `node` has lost its last link in the export since the kernel found it at `source`. No
// token admits a link, so this links the file that has that name now.
Task<Result<Attributes>> link_current_source(Request& request, KernelNodeId node,
                                             const KernelName& source, const KernelName& name) {
  const Credentials credentials = request.read_credentials();
  const EntryName entry = request.get_entry(source);
  const std::optional<Permissions> checked_permissions =
      request.get_state().nodes.get_node(node).permissions.get_last_permissions();
  Attributes refused;
  for (int attempt = 1; attempt < kMaximumLinkAttemptCount; ++attempt) {
    const auto found = co_await request.get_session()->lookup_entry(credentials, entry);
    if (!found || found->type != FileType::kRegular) break;
    if (found->inode == refused.inode && found->change_counter == refused.change_counter) break;
    // Only the kernel applies fs.protected_hardlinks.
    if (found->user != credentials.user && get_permissions(*found) != checked_permissions) break;
    CO_RETURN_IF_ERROR(co_await commit_before_rename(request, source, found->inode));
    Result<Attributes> linked = co_await create_link(request, found->inode, name);
    if (!has_error(linked, ErrorCode::kNotFound)) co_return linked;
    refused = *found;
  }
  co_return make_error(ErrorCode::kNotFound);
}

Task<Status> serve_link(Request& request, KernelNodeId node, KernelName name) {
  MountState& state = request.get_state();
  const InodeId inode = request.get_inode(node);
  const auto source = state.lookups.take_link_source(request.get_thread_id(), inode);
  CO_RETURN_IF_ERROR(co_await commit_before_link(request, node));
  Result<Attributes> linked = co_await create_link(request, inode, name);
  if (has_error(linked, ErrorCode::kNotFound) && source && is_file_below_export(request, node) &&
      SystemCall(co_await read_system_call(request.get_thread_id())).links_by_name() &&
      state.nodes.find_node(source->parent) != nullptr) {
    linked = co_await link_current_source(request, node, *source, name);
  }
  CO_ASSIGN_OR_RETURN(Attributes attributes, std::move(linked));
  attributes.size = co_await prepare_size_reply(request, std::nullopt, attributes,
                                                /*holds_inode_lock=*/attributes.inode == inode);
  request.reply_with_entry(name, attributes);
  co_return Status();
}

Task<Status> request_retry(Request& request, KernelName name) {
  co_await request.get_state().lookups.begin_retry(request.get_thread_id(), std::move(name.name));
  co_return make_error(ErrorCode::kStaleInode);
}

// Sends a change that deletes the directory `name` only if the kernel has found that one.
template <typename Change>
Task<Status> delete_expected_directory(Request& request, KernelName name, Change change) {
  const auto reply =
      convert_stale_to_not_found(co_await request.get_session()->call(std::move(change)));
  if (reply) co_return Status();
  if (!has_error(reply, ErrorCode::kAlreadyExists)) co_return make_error(reply.error());
  co_return co_await request_retry(request, std::move(name));
}

Task<Status> serve_remove(Request& request, KernelName name, RemoveKind kind) {
  const auto found = request.get_state().lookups.take_lookups(request.get_thread_id(), {&name});
  if (!found) co_return co_await request_retry(request, std::move(name));
  const RecentLookups& lookups = *found;
  const ResolvedName entry = lookups.resolve_name(name);
  const InodeId directory = entry.directory.value_or(InodeId());
  if (directory != InodeId() && kind == RemoveKind::kDirectory) {
    CO_RETURN_IF_ERROR(co_await delete_expected_directory(
        request, name,
        RemoveExpectedDirectoryRequest{.credentials = request.read_credentials(),
                                       .entry = request.get_entry(name),
                                       .expected_directory = directory}));
  } else {
    CO_RETURN_IF_ERROR(
        co_await run_link_removal(request, lookups.find_inode(name),
                                  request.get_session()->remove_entry(
                                      request.read_credentials(), request.get_entry(name), kind)));
  }
  request.get_state().nodes.apply_removal(entry);
  co_return Status();
}

// True if a lookup of `name` would return the node of a directory, and no alias.
bool has_directory_at(NodeTable& nodes, const KernelName& name) {
  const std::optional<KernelNodeId> id = nodes.find_directory(name);
  return id && !nodes.is_alias(*id) && !nodes.needs_move(nodes.get_node(*id).inode, name.parent);
}

Task<Status> serve_rename(Request& request, KernelName source, KernelName destination,
                          unsigned flags) {
  const auto found =
      request.get_state().lookups.take_lookups(request.get_thread_id(), {&source, &destination});
  if (!found) co_return co_await request_retry(request, std::move(destination));
  const RecentLookups& lookups = *found;
  const InodeId directory = lookups.resolve_name(destination).directory.value_or(InodeId());
  CO_ASSIGN_OR_RETURN(const RenameMode mode, convert_to_rename_mode(flags));
  CO_ASSIGN_OR_RETURN(const InodeId source_inode,
                      co_await commit_before_rename(request, source, lookups.find_inode(source)));
  InodeId exchanged_inode;
  if (mode == RenameMode::kExchange) {
    CO_ASSIGN_OR_RETURN(
        exchanged_inode,
        co_await commit_before_rename(request, destination, lookups.find_inode(destination)));
  }
  // The kernel's lookups of one name have found two nodes. The rename would succeed and delete
  // nothing, but the kernel would disable the second one.
  if (mode == RenameMode::kReplace && source.name == destination.name &&
      request.get_inode(source.parent) == request.get_inode(destination.parent)) {
    if (directory != InodeId()) co_return co_await request_retry(request, destination);
    // The repeated call finds that node twice, and sends no rename.
    if (!request.is_caller_visible() && has_directory_at(request.get_state().nodes, destination))
      co_return make_error(ErrorCode::kStaleInode);
  }
  if (directory != InodeId() && mode == RenameMode::kReplace) {
    CO_RETURN_IF_ERROR(co_await delete_expected_directory(
        request, destination,
        ReplaceExpectedDirectoryRequest{.credentials = request.read_credentials(),
                                        .entry = request.get_entry(destination),
                                        .source = request.get_entry(source),
                                        .expected_directory = directory}));
  } else {
    CO_RETURN_IF_ERROR(co_await run_link_removal(
        request, mode == RenameMode::kReplace ? lookups.find_inode(destination) : InodeId(),
        request.get_session()->rename_entry(request.read_credentials(), request.get_entry(source),
                                            request.get_entry(destination), mode)));
  }
  request.get_state().nodes.apply_rename(lookups.resolve_name(source),
                                         lookups.resolve_name(destination),
                                         mode == RenameMode::kExchange);
  if (const auto file = request.get_state().nodes.find_file(source_inode))
    request.get_state().nodes.set_file_name(*file, destination);
  if (const auto file = request.get_state().nodes.find_file(exchanged_inode))
    request.get_state().nodes.set_file_name(*file, source);
  std::vector<KernelNodeId> moved_ids;
  for (const KernelName* name : {&source, &destination}) {
    const std::optional<KernelNodeId> id = request.get_state().nodes.find_directory(*name);
    if (id && source.parent != destination.parent) moved_ids.push_back(*id);
  }
  follow_alias(request, lookups.find_inode(source), destination);
  if (mode == RenameMode::kExchange) follow_alias(request, lookups.find_inode(destination), source);
  request.get_state().relocator.reply_to_rename(request, std::move(moved_ids));
  co_return Status();
}

Task<Status> serve_read_symlink(Request& request, KernelNodeId node) {
  if (const auto& target = request.get_state().nodes.get_node(node).placeholder_target) {
    fuse_reply_readlink(request.take_handle(), target->c_str());
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const std::string target,
                      co_await request.get_session()->read_symlink(request.get_inode(node)));
  fuse_reply_readlink(request.take_handle(), target.c_str());
  co_return Status();
}

void forget_nodes(fuse_req_t handle, size_t count, fuse_forget_data* nodes) {
  MountState& state = get_mount_state(handle);
  for (const fuse_forget_data& node : std::span(nodes, count))
    state.nodes.forget_lookups(KernelNodeId(node.ino), node.nlookup);
  fuse_reply_none(handle);
}

}  // namespace

void add_namespace_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = [](fuse_req_t handle, fuse_ino_t parent, const char* name) {
    KernelCache& kernel_cache = get_mount_state(handle).kernel_cache;
    if (kernel_cache.owns_thread(fuse_req_ctx(handle)->pid)) {
      kernel_cache.serve_lookup(handle, make_name(parent, name));
    } else if (const auto node = parse_size_lookup(fuse_req_ctx(handle)->pid, name)) {
      dispatch_request(handle, serve_size_lookup, *node, std::string(name));
    } else if (is_handle_lookup(name)) {
      dispatch_request(handle, serve_handle_lookup, make_name(parent, name));
    } else if (is_relocator_request(handle)) {
      dispatch_request(handle, DirectoryRelocator::serve_lookup, make_name(parent, name));
    } else {
      kernel_cache.record_search(KernelNodeId(parent));
      dispatch_request(handle, serve_lookup, make_name(parent, name));
    }
  };
  operations.forget_multi = forget_nodes;
  operations.forget = [](fuse_req_t handle, fuse_ino_t node, uint64_t lookup_count) {
    fuse_forget_data forgotten_node{node, lookup_count};
    forget_nodes(handle, 1, &forgotten_node);
  };
  operations.mknod = [](fuse_req_t handle, fuse_ino_t parent, const char* name, mode_t mode,
                        dev_t device_number) {
    dispatch_request(handle, serve_make_node, make_name(parent, name), mode, device_number,
                     std::string());
  };
  operations.mkdir = [](fuse_req_t handle, fuse_ino_t parent, const char* name, mode_t mode) {
    dispatch_request(handle, serve_make_node, make_name(parent, name), S_IFDIR | mode, dev_t(),
                     std::string());
  };
  operations.symlink = [](fuse_req_t handle, const char* target, fuse_ino_t parent,
                          const char* name) {
    dispatch_request(handle, serve_make_node, make_name(parent, name), S_IFLNK | ACCESSPERMS,
                     dev_t(), std::string(target));
  };
  operations.link = [](fuse_req_t handle, fuse_ino_t node, fuse_ino_t parent, const char* name) {
    dispatch_request(handle, serve_link, KernelNodeId(node), make_name(parent, name));
  };
  operations.unlink = [](fuse_req_t handle, fuse_ino_t parent, const char* name) {
    dispatch_request(handle, serve_remove, make_name(parent, name), RemoveKind::kFile);
  };
  operations.rmdir = [](fuse_req_t handle, fuse_ino_t parent, const char* name) {
    dispatch_request(handle, serve_remove, make_name(parent, name), RemoveKind::kDirectory);
  };
  operations.rename = [](fuse_req_t handle, fuse_ino_t parent, const char* name,
                         fuse_ino_t new_parent, const char* new_name, unsigned flags) {
    if (is_relocator_request(handle)) {
      dispatch_request(handle, DirectoryRelocator::serve_rename, make_name(parent, name),
                       make_name(new_parent, new_name));
      return;
    }
    if (parent == new_parent)
      get_mount_state(handle).kernel_cache.record_publish(KernelNodeId(parent));
    dispatch_request(handle, serve_rename, make_name(parent, name), make_name(new_parent, new_name),
                     flags);
  };
  operations.readlink = [](fuse_req_t handle, fuse_ino_t node) {
    dispatch_request(handle, serve_read_symlink, KernelNodeId(node));
  };
}

}  // namespace reelfs::fuse
