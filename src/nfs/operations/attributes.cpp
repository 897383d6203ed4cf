#include "gateway/quota_view.h"
#include "nfs/acl_translation.h"
#include "nfs/attribute_codec.h"
#include "nfs/operations/operations.h"

namespace reelfs::nfs {
namespace {

// Appends a fattr4 of the current file.
Task<Status> encode_current_attributes(Compound& compound, Bitmap requested, XdrEncoder& encoder,
                                       bool has_intermediate_change = false) {
  CO_ASSIGN_OR_RETURN(const FileHandle handle, compound.get_current_handle());
  if (requested.has_any_of(kWriteOnlyAttributes)) co_return make_error(NfsStatus::kInvalidArgument);
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await compound.read_current_attributes());
  CO_ASSIGN_OR_RETURN(const FileSystemUsage usage, co_await read_usage_for(compound, requested));
  uint32_t minor_version = compound.get_minor_version();
  // Linux needs the type of the change attribute to order concurrent replies. With minor version 1
  // it does not request that, but decodes it in the reply that has the transfer limits.
  if (requested.has_attribute(Attribute::kWriteSizeLimit) &&
      compound.get_session().accepts_change_type()) {
    requested =
        requested & get_supported_attributes(std::exchange(minor_version, kExtendedMinorVersion),
                                             compound.get_map().feature_version);
    requested.add_attribute(Attribute::kChangeType);
  }
  encode_attributes(
      encoder, requested,
      {compound.get_map(), handle, attributes, usage, minor_version, has_intermediate_change});
  co_return Status();
}

// Fails with `failure` unless the equality of `list` and the current values is `expects_equal`.
Task<Status> compare_attributes(Compound& compound, const AttributeList& list, bool expects_equal,
                                NfsStatus failure) {
  CO_RETURN_IF_ERROR(compound.get_current_handle());
  if (list.attributes.has_any_of(~get_supported_attributes(compound.get_minor_version(),
                                                           compound.get_map().feature_version))) {
    co_return make_error(NfsStatus::kAttributeNotSupported);
  }
  if (list.attributes.has_attribute(Attribute::kReadError)) {
    co_return make_error(NfsStatus::kInvalidArgument);
  }
  std::string actual;
  XdrEncoder encoder(actual);
  CO_RETURN_IF_ERROR(co_await encode_current_attributes(compound, list.attributes, encoder));
  if ((actual == encode_xdr(list)) != expects_equal) co_return make_error(failure);
  co_return Status();
}

// FreeBSD sets the source's access time to the server's time before each COPY, although the user
// may lack the permission for that. A read never changes the access time.
bool is_access_time_of_copy(const Compound& compound, const AttributeList& list) {
  return list.attributes == Bitmap{Attribute::kSetAccessTime} &&
         list.values == encode_xdr(std::optional<Timestamp>()) &&
         compound.has_later_operation(Opcode::kCopy);
}

// False if the current file is `.snapshot/NAME`, and its ancestors of that time exclude the caller.
// LOOKUP checks the same, but a client shares the names that it has cached between its users.
Task<Result<bool>> may_enter_snapshot(Compound& compound) {
  const SelectedFile& file = *compound.current_file;
  const InodeId inode = file.handle.inode;
  if (is_snapshot_directory(inode) || get_live_inode(inode) != file.handle.snapshot_origin)
    co_return true;
  const Credentials credentials = compound.get_credentials();
  const Status status = co_await retry_transient_errors([&] {
    return compound.get_services().gateway.get_namespace_reader().check_snapshot_path(
        credentials, inode, compound.get_export_root());
  });
  if (metadata::has_transient_error(status)) co_return make_error(status.error());
  co_return status.has_value();
}

Task<> run_owner_lookup(NodeServices& node, OwnerKind kind, std::string name,
                        Future<Result<uint32_t>> id) {
  auto resolve_name = [lookup = node.look_up_owner, kind, name = std::move(name)] {
    return resolve_owner_name(lookup, kind, name);
  };
  id.set_value(co_await run_blocking(node.name_service_pool, std::move(resolve_name)));
}

Task<Result<uint32_t>> resolve_owner(Compound& compound, OwnerKind kind, std::string_view name) {
  constexpr Duration kOwnerLookupTimeout = 2s;
  const Future<Result<uint32_t>> answer;
  TaskScope lookup;
  lookup.spawn_task(
      run_owner_lookup(compound.get_services().node, kind, std::string(name), answer));
  if (co_await answer.wait_for(kOwnerLookupTimeout)) {
    Result<uint32_t> id = answer.take_ready_value();
    if (id || find_nfs_status(id.error()) != NfsStatus::kDelay) co_return id;
  }
  // After NFS4ERR_DELAY the client sends a new request, although this one may have been applied.
  if (compound.may_be_resend()) co_return make_error(ErrorCode::kUnavailable);
  co_return make_error(NfsStatus::kDelay);
}

// The name service may answer another copy of the request differently.
template <typename Id>
Task<Status> assign_owner(Compound& compound, OwnerKind kind, std::string_view name,
                          std::optional<Id>& owner) {
  if (name.empty()) co_return Status();
  Status status =
      (co_await resolve_owner(compound, kind, name)).map([&](uint32_t id) { owner = Id(id); });
  if (metadata::has_transient_error(status)) co_return status;
  compound.defer_refusal(std::move(status));
  co_return Status();
}

// Replaces the names in `aces` by numbers.
Task<Status> resolve_principals(Compound& compound, std::vector<Ace>& aces) {
  std::map<std::pair<OwnerKind, std::string>, uint32_t> ids;
  for (Ace& ace : aces) {
    if (!has_named_principal(ace)) continue;
    const OwnerKind kind =
        (ace.flags & Ace::kIdentifiesGroup) != 0 ? OwnerKind::kGroup : OwnerKind::kUser;
    const auto [position, is_new] = ids.try_emplace({kind, ace.principal});
    if (is_new) {
      CO_ASSIGN_OR_RETURN(position->second, co_await resolve_owner(compound, kind, ace.principal));
    }
    ace.principal = std::to_string(position->second);
  }
  co_return Status();
}

// Defers a refusal, like assign_owner.
Task<Status> assign_acls(Compound& compound, std::vector<Ace> aces, SetAttributesRequest& request) {
  const Status status = co_await resolve_principals(compound, aces);
  if (metadata::has_transient_error(status)) co_return status;
  compound.defer_refusal(status);
  compound.defer_refusal(
      convert_to_posix_acls(aces, compound.current_file->handle.type).map([&](PosixAcls acls) {
        request.access_acl = std::move(acls.access_acl);
        request.default_acl = std::move(acls.default_acl);
      }));
  co_return Status();
}

Task<Result<AttributeChanges>> resolve_attribute_changes(Compound& compound,
                                                         const AttributeList& list) {
  CO_ASSIGN_OR_RETURN(AttributeChanges changes, decode_attribute_changes(list));
  SetAttributesRequest& request = changes.request;
  CO_RETURN_IF_ERROR(
      co_await assign_owner(compound, OwnerKind::kUser, changes.user_name, request.user));
  CO_RETURN_IF_ERROR(
      co_await assign_owner(compound, OwnerKind::kGroup, changes.group_name, request.group));
  if (changes.acl) CO_RETURN_IF_ERROR(co_await assign_acls(compound, *changes.acl, request));
  co_return changes;
}

}  // namespace

Task<Result<AttributeChanges>> resolve_initial_attributes(Compound& compound,
                                                          const AttributeList& list) {
  // A second step would set the ACL, and the new inode would be accessible until then.
  if (list.attributes.has_attribute(Attribute::kAcl))
    co_return make_error(NfsStatus::kAttributeNotSupported);
  co_return co_await resolve_attribute_changes(compound, list);
}

Task<Result<FileSystemUsage>> read_usage_for(Compound& compound, Bitmap attributes) {
  if (!attributes.has_any_of(kUsageAttributes)) co_return FileSystemUsage();
  LaneServices& services = compound.get_services();
  CO_ASSIGN_OR_RETURN(const FileSystemUsage usage, co_await services.read_usage());
  if (!compound.current_file || compound.current_file->authorization.is_empty()) co_return usage;
  co_return co_await gateway::apply_export_quotas(
      services.router, services.gateway.get_namespace_reader(), compound.get_export_root(), usage);
}

Task<Status> execute_operation(Compound& compound, const AccessOperation& operation) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await compound.read_current_attributes());
  const bool is_directory = attributes.type == FileType::kDirectory;
  CO_ASSIGN_OR_RETURN(const bool is_reachable, co_await may_enter_snapshot(compound));
  AccessOperation::Response response;
  const auto evaluate_rights = [&](uint32_t rights, uint8_t access_mask) {
    rights &= operation.rights;
    response.supported_rights |= rights;
    if (rights != 0 && is_reachable && compound.check_access(attributes, access_mask))
      response.granted_rights |= rights;
  };
  constexpr uint32_t kWriteRights = AccessOperation::kModify | AccessOperation::kExtend;
  evaluate_rights(AccessOperation::kRead, kAccessRead);
  if (compound.get_minor_version() == kExtendedMinorVersion) {
    evaluate_rights(AccessOperation::kListExtendedAttributes, 0);
    evaluate_rights(AccessOperation::kReadExtendedAttribute, kAccessRead);
    evaluate_rights(AccessOperation::kWriteExtendedAttribute, kAccessWrite);
  }
  if (is_directory) {
    evaluate_rights(AccessOperation::kLookup, kAccessExecute);
    evaluate_rights(kWriteRights | AccessOperation::kDelete, kAccessWrite | kAccessExecute);
  } else {
    evaluate_rights(AccessOperation::kExecute, kAccessExecute);
    evaluate_rights(kWriteRights, kAccessWrite);
  }
  compound.get_output().write_values(response);
  co_return Status();
}

Task<Status> execute_operation(Compound& compound, const GetAttributesOperation& operation) {
  // Linux attributes the whole difference of the change attribute to its own change, and with the
  // final value would keep pages that another client has overwritten. With a lower one,
  // a delayed reply would lower the size. Other clients ask for all attributes here.
  const bool has_intermediate_change =
      compound.follows_content_change() && !operation.attributes.has_attribute(Attribute::kType);
  return encode_current_attributes(compound, operation.attributes, compound.get_output(),
                                   has_intermediate_change);
}

Task<Status> execute_operation(Compound& compound, const SetAttributesOperation& operation) {
  CO_ASSIGN_OR_RETURN(const FileHandle handle, compound.get_current_handle());
  if (is_access_time_of_copy(compound, operation.attributes)) {
    compound.get_output().write_values(Bitmap());
    co_return Status();
  }
  if (operation.attributes.attributes.has_attribute(Attribute::kModeAndUmask))
    co_return make_error(NfsStatus::kInvalidArgument);
  compound.defer_refusal(compound.check_export_is_writable());
  CO_ASSIGN_OR_RETURN(AttributeChanges changes,
                      co_await resolve_attribute_changes(compound, operation.attributes));
  SetAttributesRequest& request = changes.request;
  if (request.size) {
    CO_RETURN_IF_ERROR(check_is_regular_file(handle.type));
    CO_ASSIGN_OR_RETURN(request.token, co_await authorize_write(compound, operation.state));
    CO_RETURN_IF_ERROR(
        co_await fence_anonymous_write(compound, operation.state, /*is_truncation=*/true));
  }
  if (operation.attributes.attributes != Bitmap()) {
    request.id = compound.make_request_id(OperationPhase::kExecute);
    request.credentials = compound.get_credentials();
    request.inode = handle.inode;
    CO_ASSIGN_OR_RETURN(compound.current_file->attributes,
                        co_await compound.call_gateway(std::move(request)));
  }
  compound.get_output().write_values(operation.attributes.attributes);
  co_return Status();
}

Task<Status> execute_operation(Compound& compound, const VerifyOperation& operation) {
  return compare_attributes(compound, operation.attributes, true, NfsStatus::kNotSame);
}

Task<Status> execute_operation(Compound& compound, const VerifyDifferentOperation& operation) {
  return compare_attributes(compound, operation.attributes, false, NfsStatus::kSame);
}

}  // namespace reelfs::nfs
