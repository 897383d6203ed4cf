// The FUSE operations on attributes, extended attributes and the whole file system.
#include <absl/cleanup/cleanup.h>
#include <sys/xattr.h>

#include "fuse/kernel/conversions.h"
#include "fuse/nodes/directory_attributes.h"
#include "fuse/nodes/open_retry.h"
#include "fuse/operations/dispatch.h"
#include "fuse/operations/implicit_truncation.h"
#include "fuse/page_cache/file_growth.h"
#include "fuse/page_cache/short_read.h"
#include "fuse/page_cache/size_refresh.h"
#include "fuse/page_cache/write_back.h"
#include "fuse/permissions/acl_attributes.h"
#include "fuse/permissions/squashed_access.h"
#include "fuse/permissions/withheld_acl.h"
#include "fuse/relocation/moved_directory.h"

namespace reelfs::fuse {
namespace {

// The server stores only this namespace. Refusing the others here saves a round trip for each of
// the kernel's and ls's queries for capabilities and labels.
Status check_attribute_namespace(std::string_view name) {
  if (!name.starts_with("user.")) return make_error(ErrorCode::kNotSupported);
  return {};
}

// A `capacity` of zero asks for the size of the value.
void reply_with_value(fuse_req_t handle, const Result<std::string>& value, size_t capacity) {
  if (!value) {
    fuse_reply_err(handle, convert_to_errno(value.error().code));
  } else if (capacity == 0) {
    fuse_reply_xattr(handle, value->size());
  } else if (value->size() > capacity) {
    fuse_reply_err(handle, ERANGE);
  } else {
    fuse_reply_buf(handle, value->data(), value->size());
  }
}

// The kernel follows a create with a permission check for no rights, which needs no round trip.
std::optional<Attributes> find_created_attributes(Request& request, KernelNodeId id) {
  KernelNode& node = request.get_state().nodes.get_node(id);
  if (node.creating_thread == 0 || node.creating_thread != request.get_thread_id())
    return std::nullopt;
  node.creating_thread = 0;
  return request.get_session()->find_open_attributes(node.inode);
}

// git and rsync rely on a modification time that does not change again without a new write.
Task<Result<Attributes>> read_committed_attributes(Request& request, KernelNodeId node) {
  const InodeId inode = request.get_inode(node);
  co_await request.get_session()->flush_inode(inode);
  co_return co_await request.get_session()->get_attributes(inode);
}

// The request on whose behalf the daemon opens the file can hold its pages and its inode lock.
Task<Status> serve_own_getattr(Request& request, KernelNodeId node) {
  std::optional<Attributes> attributes =
      request.get_session()->find_open_attributes(request.get_inode(node));
  // The kernel ignores the reply unless a read waits, so a clean file then needs no shard.
  if (!attributes || attributes->inode == InodeId() ||
      request.get_state().nodes.get_node(node).page_cache.has_waiting_read()) {
    CO_ASSIGN_OR_RETURN(attributes,
                        co_await request.get_session()->get_attributes(request.get_inode(node)));
  }
  prepare_lowering_reply(request.get_state(), node, *attributes);
  request.reply_with_attributes(node, *attributes);
  co_return Status();
}

// The kernel passes a handle when it needs only the size for a read or a seek, and none for stat.
Task<Status> serve_get_attributes(Request& request, KernelNodeId node, bool has_handle) {
  PermissionRefresher& refresher = request.get_state().permission_refresher;
  const pid_t thread_id = request.get_thread_id();
  if (!has_handle) CO_RETURN_IF_ERROR(co_await check_squashed_access(request, node));
  if (request.get_state().nodes.get_node(node).directory) {
    if (refresher.is_refreshing_thread(thread_id)) {
      CO_ASSIGN_OR_RETURN(const Attributes attributes,
                          co_await read_directory_permissions(request, node));
      request.reply_with_attributes(node, attributes);
      co_return Status();
    }
    if (const auto attributes = find_root_attributes_for_daemon(request, node)) {
      request.reply_with_attributes(node, *attributes);
      co_return Status();
    }
    CO_RETURN_IF_ERROR(co_await finish_directory_lookup(request, node, ""));
    CO_RETURN_IF_ERROR(co_await request.get_state().parent_verifier.verify_parent(request, node));
    CO_ASSIGN_OR_RETURN(const Attributes attributes,
                        co_await read_directory_attributes(request, node));
    // The servers have no permissions of a removed directory.
    if (attributes.link_count > 0)
      co_await refresher.refresh_if_changed(thread_id, node, attributes);
    request.reply_with_attributes(node, attributes);
    request.get_state().parent_verifier.record_reply(node);
    co_return Status();
  }
  CO_RETURN_IF_ERROR(co_await request.get_state().file_synchronizer.finish_create(node, thread_id));
  if (const std::optional<Attributes> attributes = find_created_attributes(request, node)) {
    co_await announce_file_size(request, node, *attributes);
    request.reply_with_attributes(node, *attributes);
    co_return Status();
  }
  if (!has_handle && is_own_thread(thread_id) && !refresher.is_refreshing_thread(thread_id)) {
    co_return co_await serve_own_getattr(request, node);
  }
  if (has_handle) {
    CO_ASSIGN_OR_RETURN(const Attributes attributes,
                        co_await request.get_session()->get_attributes(request.get_inode(node)));
    co_await announce_file_size(request, node, attributes);
    request.get_state().nodes.get_node(node).file_size.get_readers().add_thread(thread_id);
    request.reply_with_attributes(node, attributes);
    co_return Status();
  }
  co_await record_special_file_open(request, node);
  CO_ASSIGN_OR_RETURN(Attributes attributes, co_await read_committed_attributes(request, node));
  // tar takes a file without blocks for one hole.
  if (attributes.allocated_bytes == 0 && attributes.size > 0 &&
      may_have_dirty_pages(request.get_state(), node)) {
    attributes.allocated_bytes = std::min(attributes.size, get_page_size());
  }
  co_await refresher.refresh_if_changed(thread_id, node, attributes);
  co_await announce_file_size(request, node, attributes, /*may_wait=*/true);
  request.reply_with_attributes(node, attributes);
  co_return Status();
}

// The kernel applies the reply to a setattr unconditionally, under the inode lock.
void reply_to_setattr(Request& request, KernelNodeId node, const Attributes& attributes) {
  request.get_state().nodes.get_node(node).file_size.reset_possible_sizes(attributes.size);
  request.reply_with_attributes(node, attributes);
}

Task<Status> serve_size_setattr(Request& request, KernelNodeId node) {
  CO_ASSIGN_OR_RETURN(Attributes attributes,
                      co_await request.get_session()->get_attributes(request.get_inode(node)));
  attributes.size =
      co_await prepare_size_reply(request, node, attributes, /*holds_inode_lock=*/true);
  reply_to_setattr(request, node, attributes);
  co_return Status();
}

Task<Result<Attributes>> change_attributes(Request& request, KernelNodeId node,
                                           SetAttributesRequest changes,
                                           std::optional<HandleId> handle) {
  if (!handle) {
    const uint8_t access_mask = changes.size ? kAccessWrite : 0;
    // The servers accept no `open_proof` for a truncation.
    (changes.size ? changes.token : changes.open_proof) =
        co_await take_open_proof(request, node, access_mask);
    co_return co_await await_attribute_call(
        request, node, request.get_session()->set_attributes(std::move(changes)), access_mask);
  }
  CO_ASSIGN_OR_RETURN(const auto open, co_await request.obtain_file(*handle));
  // The handle can be in a newer session than the request was when it was checked.
  CO_RETURN_IF_ERROR(co_await request.get_state().lost_locks.check_change(request));
  co_return co_await open->file->set_attributes(std::move(changes));
}

Task<Status> serve_set_attributes(Request& request, KernelNodeId node, SetAttributesRequest changes,
                                  std::optional<HandleId> handle) {
  PageCacheState& page_cache = request.get_state().nodes.get_node(node).page_cache;
  const PageCacheState::LockHolder lock_holder(page_cache);
  page_cache.set_truncating(changes.size.has_value());
  const absl::Cleanup end_truncation = [&page_cache] { page_cache.set_truncating(false); };
  changes.credentials = request.read_credentials();
  changes.inode = request.get_inode(node);
  const bool truncates = changes.size.has_value();
  if (!truncates) handle.reset();
  // The write-back of an earlier munmap would replace the time.
  if (changes.modification_time) {
    CO_RETURN_IF_ERROR(co_await collect_invalidated_pages(request.get_state(), node));
  }
  if (handle)
    CO_RETURN_IF_ERROR(co_await exclude_implicit_truncation(request, node, *handle, changes));
  CO_ASSIGN_OR_RETURN(Attributes attributes,
                      co_await change_attributes(request, node, std::move(changes), handle));
  if (truncates) {
    co_await prepare_truncation_reply(request, node, attributes.size, /*holds_inode_lock=*/true);
  } else {
    attributes.size =
        co_await prepare_size_reply(request, node, attributes, /*holds_inode_lock=*/true);
  }
  reply_to_setattr(request, node, attributes);
  KernelPermissions& permissions = request.get_state().nodes.get_node(node).permissions;
  permissions.record_refresh(permissions.get_version());
  co_return Status();
}

Task<Status> serve_get_extended_attribute(Request& request, KernelNodeId node, std::string name,
                                          size_t capacity) {
  CO_RETURN_IF_ERROR(check_attribute_namespace(name));
  GetExtendedAttributeRequest query{request.read_credentials(), request.get_inode(node),
                                    std::move(name)};
  query.open_proof = co_await take_open_proof(request, node);
  CO_ASSIGN_OR_RETURN(
      const std::string value,
      co_await await_attribute_call(request, node, request.get_session()->call(std::move(query))));
  reply_with_value(request.take_handle(), value, capacity);
  co_return Status();
}

bool is_acl_withheld(const MountState& state, KernelNodeId node, AclKind kind) {
  const KernelDirectory* directory = state.nodes.find_directory_state(node);
  return kind == AclKind::kAccess && directory != nullptr && directory->withholds_acl;
}

Task<Status> serve_get_acl(Request& request, KernelNodeId node, AclKind kind, size_t capacity) {
  MountState& state = request.get_state();
  std::optional<Result<std::string>> value;
  if (is_acl_withheld(state, node, kind)) {
    CO_RETURN_IF_ERROR(co_await serve_acl_check(request, node));
    if (request.is_answered()) co_return Status();
    value = find_known_acl(state, node, kind);
  }
  if (!value) value = co_await read_current_acl(request, node, kind);
  if (is_acl_withheld(state, node, kind)) state.kernel.invalidate_attributes(node);
  reply_with_value(request.take_handle(), *value, capacity);
  co_return Status();
}

// Path walks send this request for most directories, so it rarely starts an operation.
void dispatch_get_acl(fuse_req_t handle, KernelNodeId node, AclKind kind, size_t capacity) {
  MountState& state = get_mount_state(handle);
  if (is_acl_withheld(state, node, kind)) {
    if (try_reply_to_acl_check(state, handle, node)) return;
  } else if (const auto value = find_known_acl(state, node, kind)) {
    reply_with_value(handle, *value, capacity);
    return;
  }
  dispatch_request(handle, serve_get_acl, node, kind, capacity);
}

Task<Status> serve_list_extended_attributes(Request& request, KernelNodeId node, size_t capacity) {
  const std::optional<OpenToken> proof = co_await take_open_proof(request, node);
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                      co_await await_attribute_call(
                          request, node,
                          request.get_session()->list_extended_attributes(
                              request.read_credentials(), request.get_inode(node), proof)));
  CO_ASSIGN_OR_RETURN(std::string list, co_await list_acl_names(request, node));
  for (const std::string& name : names) list.append(name).push_back('\0');
  reply_with_value(request.take_handle(), list, capacity);
  co_return Status();
}

Task<Status> serve_set_extended_attribute(Request& request, KernelNodeId node,
                                          SetExtendedAttributeRequest change) {
  CO_RETURN_IF_ERROR(check_attribute_namespace(change.name));
  change.credentials = request.read_credentials();
  change.inode = request.get_inode(node);
  change.open_proof = co_await take_open_proof(request, node);
  CO_RETURN_IF_ERROR(
      co_await await_attribute_call(request, node, request.get_session()->call(std::move(change))));
  co_return Status();
}

ExtendedAttributeMode convert_to_attribute_mode(int setxattr_flags) {
  if ((setxattr_flags & XATTR_CREATE) != 0) return ExtendedAttributeMode::kCreate;
  if ((setxattr_flags & XATTR_REPLACE) != 0) return ExtendedAttributeMode::kReplace;
  return ExtendedAttributeMode::kSet;
}

Task<Status> serve_get_usage(Request& request) {
  CO_ASSIGN_OR_RETURN(const FileSystemUsage usage,
                      co_await request.get_session()->call(GetUsageRequest()));
  const struct statvfs converted = convert_to_statvfs(usage);
  fuse_reply_statfs(request.take_handle(), &converted);
  co_return Status();
}

}  // namespace

void add_attribute_operations(fuse_lowlevel_ops& operations) {
  operations.getattr = [](fuse_req_t handle, fuse_ino_t node, fuse_file_info* file) {
    KernelCache& kernel_cache = get_mount_state(handle).kernel_cache;
    if (kernel_cache.owns_thread(fuse_req_ctx(handle)->pid)) {
      kernel_cache.serve_getattr(handle, KernelNodeId(node));
      return;
    }
    dispatch_request(handle, serve_get_attributes, KernelNodeId(node), file != nullptr);
  };
  operations.setattr = [](fuse_req_t handle, fuse_ino_t node, struct stat* values, int field_mask,
                          fuse_file_info* file) {
    if (is_size_setattr(fuse_req_ctx(handle)->pid, field_mask)) {
      dispatch_request(handle, serve_size_setattr, KernelNodeId(node));
      return;
    }
    dispatch_request(handle, serve_set_attributes, KernelNodeId(node),
                     convert_to_changes(*values, field_mask),
                     file != nullptr ? std::optional(HandleId(file->fh)) : std::nullopt);
  };
  operations.getxattr = [](fuse_req_t handle, fuse_ino_t node, const char* name, size_t capacity) {
    if (const std::optional<AclKind> kind = find_acl_kind(name)) {
      dispatch_get_acl(handle, KernelNodeId(node), *kind, capacity);
      return;
    }
    dispatch_request(handle, serve_get_extended_attribute, KernelNodeId(node), std::string(name),
                     capacity);
  };
  operations.listxattr = [](fuse_req_t handle, fuse_ino_t node, size_t capacity) {
    dispatch_request(handle, serve_list_extended_attributes, KernelNodeId(node), capacity);
  };
  operations.setxattr = [](fuse_req_t handle, fuse_ino_t node, const char* name, const char* value,
                           size_t size, int flags) {
    if (const std::optional<AclKind> kind = find_acl_kind(name)) {
      dispatch_request(handle, serve_set_acl, KernelNodeId(node), *kind, std::string(value, size));
      return;
    }
    dispatch_request(handle, serve_set_extended_attribute, KernelNodeId(node),
                     SetExtendedAttributeRequest{.name = name,
                                                 .value = std::string(value, size),
                                                 .mode = convert_to_attribute_mode(flags)});
  };
  operations.removexattr = [](fuse_req_t handle, fuse_ino_t node, const char* name) {
    if (const std::optional<AclKind> kind = find_acl_kind(name)) {
      dispatch_request(handle, serve_set_acl, KernelNodeId(node), *kind, std::nullopt);
      return;
    }
    dispatch_request(
        handle, serve_set_extended_attribute, KernelNodeId(node),
        SetExtendedAttributeRequest{.name = name, .mode = ExtendedAttributeMode::kRemove});
  };
  operations.statfs = [](fuse_req_t handle, fuse_ino_t /*node*/) {
    dispatch_request(handle, serve_get_usage);
  };
}

}  // namespace reelfs::fuse
