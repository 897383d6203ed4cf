#include "gateway/native/native_front_end.h"

#include "gateway/access/client_access.h"
#include "gateway/native/acl_stripping.h"
#include "gateway/native/directory_name.h"
#include "protocol/export_operations.h"
#include "protocol/snapshot_operations.h"
#include "topology/revocation_query.h"

namespace reelfs::gateway {
namespace {

struct CachedAccess {
  MapVersion map_version;
  Result<ClientAccess> access;
};

const Result<ClientAccess>& get_client_access(const ClusterMap& map, rpc::CallContext call) {
  const auto* cached = std::any_cast<CachedAccess>(call.connection_state);
  if (cached == nullptr || cached->map_version != map.version) {
    cached = &call.connection_state->emplace<CachedAccess>(
        map.version, ClientAccess::create_access(map, *call.identity, *call.peer_address));
  }
  return cached->access;
}

template <typename Response>
Task<Result<Response>> return_error(Error error) {
  co_return make_error(std::move(error));
}

template <typename Response>
Task<Result<Response>> convert_response(ClientAccess access, Task<Result<Response>> task) {
  Result<Response> response = co_await task;
  if (response) access.convert_response(*response);
  co_return response;
}

template <typename Response>
Task<Result<Response>> convert_for_previous_release(Task<Result<Response>> task) {
  Result<Response> response = co_await task;
  if (response) strip_response_acls(*response);
  if constexpr (std::is_same_v<Response, OpenResponse>) {
    if (response) response->lacks_extended_attributes = false;
  }
  co_return response;
}

Task<Result<ClusterFeatures>> get_cluster_features(const ShardRouter& router,
                                                   rpc::CallContext call) {
  const FeatureVersion version = router.get_map().feature_version;
  const bool has_fingerprint =
      version >= kFeatureVersion4 && call.transport_version >= kTransportVersion2;
  co_return ClusterFeatures{
      .has_wide_times = true,
      .has_held_directories = true,
      .has_leases = true,
      .upload_size = select_upload_size(router.get_map()),
      .fingerprint = has_fingerprint ? static_cast<uint32_t>(router.get_map().cluster_id.value) : 0,
      .has_acls = version >= kFeatureVersion5 && !call.is_from_previous_release()};
}

// Returns the part of a request that is measured.
template <typename Request>
const auto& get_operation(const Request& request) {
  if constexpr (requires { request.read_request; }) {
    return request.read_request;
  } else {
    return request;
  }
}

InodeId get_read_directory(const LookupRequest& request) { return request.entry.directory; }
InodeId get_read_directory(const ReadDirectoryRequest& request) { return request.directory; }

template <typename Request>
auto execute_confined_request(Gateway& gateway, Request request, InodeId export_root) {
  return gateway.execute_request(ConfinedRequest<Request>{std::move(request), export_root});
}

// No lease covers a `.snapshot` directory.
template <typename Request, typename Response = LeasedResponse<typename Request::Response>>
Task<Result<Response>> execute_confined_request(Gateway& gateway, LeasedRequest<Request> request,
                                                InodeId export_root) {
  CO_ASSIGN_OR_RETURN(auto value, co_await execute_confined_request(
                                      gateway, std::move(request.read_request), export_root));
  co_return Response{.read_response = std::move(value)};
}

template <typename Request>
auto start_request(Gateway& gateway, Request request, [[maybe_unused]] const ClientAccess* access,
                   rpc::CallContext /*call*/) {
  if constexpr (requires { get_read_directory(get_operation(request)); }) {
    if (is_snapshot_directory(get_read_directory(get_operation(request)))) {
      return execute_confined_request(gateway, std::move(request),
                                      access != nullptr ? access->get_export_root() : kRootInode);
    }
  }
  return gateway.execute_request(std::move(request));
}

Task<Result<RecallBatch>> omit_registration(Task<Result<RecallBatch>> renewal) {
  Result<RecallBatch> batch = co_await renewal;
  if (batch) batch->registration.reset();
  co_return batch;
}

auto start_request(Gateway& gateway, RenewLeaseRequest request, const ClientAccess* access,
                   rpc::CallContext call) {
  auto send_recalls = [access = access != nullptr ? std::optional(*access) : std::nullopt,
                       path = call.reply_path != nullptr ? *call.reply_path
                                                         : rpc::ReplyPath()](RecallBatch recalls) {
    if (access) access->convert_response(recalls);
    // The next renewal returns the recalls of a lost message.
    static_cast<void>(path.try_send_message(recalls));
  };
  auto renewal = gateway.get_broker().renew_lease(request, std::move(send_recalls));
  if (call.is_from_previous_release()) return omit_registration(std::move(renewal));
  return renewal;
}

TimePoint find_earliest_confirmation(Authorizer& authorizer, rpc::CallContext call) {
  return authorizer.get_cache().use_recent_confirmation(call.clock_agreement_time);
}

enum class InodeKind : uint8_t { kDirectory, kFile, kUnknown };

// The shard answers for a removed inode. A snapshot is checked when it is entered.
Task<Status> check_inode_is_exported(Authorizer& authorizer, const ClientAccess& access,
                                     InodeId inode, InodeKind kind, rpc::CallContext call) {
  const bool is_file = kind == InodeKind::kFile;
  if (is_snapshot_inode(inode) && (is_file || !is_snapshot_directory(inode))) co_return Status();
  const ExportSet& exports = access.get_exports();
  const TimePoint earliest_confirmation = find_earliest_confirmation(authorizer, call);
  Task<Result<Authorization>> search =
      is_file ? authorizer.authorize_file(exports, inode, {access.get_export_root()},
                                          earliest_confirmation)
              : authorizer.authorize_directory(exports, inode, earliest_confirmation);
  const Result<Authorization> authorization = co_await search;
  if (has_error(authorization, is_file ? ErrorCode::kStaleInode : ErrorCode::kNotDirectory)) {
    if (kind != InodeKind::kUnknown) co_return Status();
    co_return co_await check_inode_is_exported(authorizer, access, inode, InodeKind::kFile, call);
  }
  CO_RETURN_IF_ERROR(authorization);
  if (!authorization->is_empty()) co_return Status();
  co_return make_error(ErrorCode::kStaleInode, "inode {} has left the export", inode);
}

// For a special file or a symbolic link, whose token serves only as `open_proof`.
Task<Result<OpenResponse>> open_without_rights(Gateway& gateway, SessionId session, InodeId inode) {
  CO_ASSIGN_OR_RETURN(Attributes attributes,
                      co_await gateway.execute_request(GetAttributesRequest{inode}));
  if (attributes.type == FileType::kRegular || attributes.type == FileType::kDirectory)
    co_return make_error(ErrorCode::kInvalidArgument);
  if (attributes.link_count == 0) co_return make_error(ErrorCode::kStaleInode);
  co_return OpenResponse{std::move(attributes),
                         gateway.get_authorizer().issue_open_proof(session, inode)};
}

// The open's own read names a directory of the file, which the export cache usually has. The open
// has no effect, so its response is discarded if the file is outside the export.
Task<Result<OpenResponse>> open_exported_file(Gateway& gateway, OpenRequest request,
                                              ClientAccess access, rpc::CallContext call) {
  Authorizer& authorizer = gateway.get_authorizer();
  const InodeId inode = request.inode;
  if (authorizer.is_admitted_by_token(request))
    co_return co_await gateway.execute_request(std::move(request));
  const std::optional<EntryName> found_entry = std::exchange(request.found_entry, std::nullopt);
  const SessionId session = request.session;
  const bool accepts_any_type =
      request.access_mask == 0 && gateway.get_feature_version() >= kFeatureVersion5;
  InodeId directory;
  Result<OpenResponse> response = co_await gateway.execute_request(std::move(request), &directory);
  if (accepts_any_type && has_error(response, ErrorCode::kInvalidArgument))
    response = co_await open_without_rights(gateway, session, inode);
  if (is_snapshot_inode(inode) || metadata::has_transient_error(response)) co_return response;
  if (directory != InodeId()) {
    const Result<Authorization> authorization = co_await authorizer.authorize_directory(
        access.get_exports(), directory, find_earliest_confirmation(authorizer, call));
    if (authorization && !authorization->is_empty()) co_return response;
  }
  if (response && found_entry) {
    authorizer.get_link_hints().record_entry(response->attributes, access.get_export_root(),
                                             *found_entry);
  }
  CO_RETURN_IF_ERROR(
      co_await check_inode_is_exported(authorizer, access, inode, InodeKind::kFile, call));
  co_return response;
}

auto start_request(Gateway& gateway, OpenRequest request, const ClientAccess* access,
                   rpc::CallContext call) {
  if (access == nullptr || !access->is_confined())
    return gateway.execute_request(std::move(request));
  return open_exported_file(gateway, std::move(request), *access, call);
}

ExportSet get_peer_exports(const ClientAccess* access) {
  if (access != nullptr) return access->get_exports();
  ExportSet exports;
  exports.add_export({kRootInode, kUnrestrictedRules});
  return exports;
}

Task<Result<Attributes>> read_exported_parent(Gateway& gateway, InodeId inode, ExportSet exports) {
  CO_ASSIGN_OR_RETURN(const Attributes child,
                      co_await gateway.execute_request(GetAttributesRequest{inode}));
  if (child.type != FileType::kDirectory) co_return make_error(ErrorCode::kNotDirectory);
  const Result<Authorization> authorization = co_await gateway.get_authorizer().authorize_directory(
      exports, child.parent, get_loop().get_time());
  if (!has_error(authorization, ErrorCode::kNotDirectory)) CO_RETURN_IF_ERROR(authorization);
  if (!authorization || authorization->is_empty()) co_return make_error(ErrorCode::kStaleInode);
  co_return co_await gateway.execute_request(GetAttributesRequest{child.parent});
}

auto start_request(Gateway& gateway, GetParentRequest request, const ClientAccess* access,
                   rpc::CallContext /*call*/) {
  return read_exported_parent(gateway, request.inode, get_peer_exports(access));
}

Task<Result<FindDirectoryNameResponse>> find_exported_name(Gateway& gateway,
                                                           FindDirectoryNameRequest request,
                                                           ExportSet exports) {
  CO_ASSIGN_OR_RETURN(const Attributes parent,
                      co_await read_exported_parent(gateway, request.inode, std::move(exports)));
  co_return co_await find_directory_name(gateway, std::move(request), parent);
}

auto start_request(Gateway& gateway, FindDirectoryNameRequest request, const ClientAccess* access,
                   rpc::CallContext /*call*/) {
  if (access != nullptr && access->squashes_root() && !access->is_confined()) {
    return return_error<FindDirectoryNameResponse>(
        make_error(ErrorCode::kAccessDenied,
                   "no capability proves that the client has reached inode {}", request.inode)
            .value());
  }
  return find_exported_name(gateway, std::move(request), get_peer_exports(access));
}

Task<Result<OpenDirectoryResponse>> open_directory(Gateway& gateway, OpenDirectoryRequest request,
                                                   Capability listing_capability) {
  CO_RETURN_IF_ERROR(co_await gateway.execute_request(
      CheckAccessRequest{std::move(request.credentials), request.directory, kAccessRead}));
  co_return OpenDirectoryResponse{listing_capability};
}

auto start_request(Gateway& gateway, OpenDirectoryRequest request, const ClientAccess* access,
                   rpc::CallContext /*call*/) {
  const Capability capability =
      access != nullptr ? access->compute_listing_capability(request.directory) : Capability();
  return open_directory(gateway, std::move(request), capability);
}

Task<Result<RootSquashing>> get_root_squashing(const ShardRouter& router, Gateway& gateway,
                                               rpc::CallContext call) {
  if (call.identity->role != PeerRole::kClient) co_return RootSquashing();
  const bool has_export = !call.identity->export_path.empty();
  if (has_export) CO_RETURN_IF_ERROR(co_await gateway.get_map_lease().ensure_validity());
  const Result<ClientAccess>& access = get_client_access(router.get_map(), call);
  if (!access) co_return make_error(access.error());
  co_return RootSquashing{access->squashes_root(), has_export};
}

// A client without an export is taken to have had the directory that is now at its path.
Task<Result<InodeId>> find_export_root(Gateway& gateway, const Result<ClientAccess>& access,
                                       const std::string& path) {
  if (access) co_return access->get_export_root();
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> names, split_export_path(path));
  InodeId root = kRootInode;
  for (const std::string& name : names) {
    CO_ASSIGN_OR_RETURN(const Attributes child,
                        co_await gateway.execute_request(LookupRequest{{}, {root, name}}));
    root = child.inode;
  }
  co_return root;
}

// Returns the directory that was exported at the client's path when it got the capabilities of
// `request`, unless those are valid for `access`.
template <Mutation Request>
std::optional<InodeId> find_former_root(const ClusterMap& map, const PeerIdentity& identity,
                                        const Result<ClientAccess>& access,
                                        const Request& request) {
  const auto has_valid_capabilities = [&](InodeId root) {
    const ClientAccess candidate = ClientAccess::create_for_root(map, identity, root);
    Request copy = request;
    return candidate.matches_root_capability(request) && candidate.admit_request(copy).has_value();
  };
  if (std::ranges::count(map.former_exports, identity.export_path, &FormerExport::path) == 0 ||
      (access && has_valid_capabilities(access->get_export_root()))) {
    return std::nullopt;
  }
  std::optional<InodeId> root;
  for (const FormerExport& former : map.former_exports) {
    if (former.path == identity.export_path && has_valid_capabilities(former.root))
      root = former.root;
  }
  return root;
}

// Succeeds if another copy of the admitted `request` has succeeded, whose reply it then replays.
template <Mutation Request>
Task<Status> record_refusal(Gateway& gateway, Request& request, Error error) {
  // With a false hint, the request could run at a shard that lacks its record.
  request.id.prior_owner.reset();
  return gateway.get_authorizer().record_refusal(
      {request.id, metadata::get_mutation_target(request), std::move(error)});
}

// The export may have allowed another copy of `request`, so its record decides the reply.
template <Mutation Request, typename Response = typename Request::Response>
Task<Result<Response>> refuse_mutation(const ShardRouter& router, Gateway& gateway,
                                       PeerIdentity identity, Result<ClientAccess> refusing_access,
                                       Request request, Error error) {
  const std::optional<InodeId> former_root =
      find_former_root(router.get_map(), identity, refusing_access, request);
  Result<InodeId> root = former_root.value_or(InodeId());
  if (!former_root)
    root = co_await find_export_root(gateway, refusing_access, identity.export_path);
  if (!root) co_return make_error(is_transient(root.error().code) ? root.error() : error);
  const ClientAccess access = ClientAccess::create_for_root(router.get_map(), identity, *root);
  if (!access.admit_request(request)) co_return make_error(std::move(error));
  CO_RETURN_IF_ERROR(co_await record_refusal(gateway, request, std::move(error)));
  Task<Result<Response>> replay = gateway.execute_request(request);
  if (access.is_confined()) replay = convert_response(access, std::move(replay));
  co_return co_await replay;
}

// The requests that read the content of a directory, or change one.
template <typename Request>
concept DirectoryRequest = requires(Request request) { get_operation(request).entry; } ||
                           requires(Request request) { get_operation(request).directory; } ||
                           std::is_same_v<Request, SetAttributesRequest> ||
                           std::is_same_v<Request, GetExtendedAttributeRequest> ||
                           std::is_same_v<Request, ListExtendedAttributesRequest> ||
                           std::is_same_v<Request, SetExtendedAttributeRequest>;

// The requests that can give access to the content of a file without an open token, except
// OpenRequest, which open_exported_file checks.
template <typename Request>
concept FileRequest = std::is_same_v<Request, LinkRequest> || requires(Request request) {
  request.token;
  request.credentials;
};

// Returns the field with the file whose links must be in the export. An open token keeps its
// rights. The requests for the locks of an open file have none, so they need only the capability.
template <typename Request>
const InodeId* find_unopened_file([[maybe_unused]] const Request& request) {
  if constexpr (std::is_same_v<Request, SetAttributesRequest>) {
    if (!request.size) return nullptr;
  }
  if constexpr (requires { request.token; }) {
    if (request.token) return nullptr;
  }
  if constexpr (FileRequest<Request>) return &request.inode;
  return nullptr;
}

// Fails if an inode of the admitted `request` has been moved out of the export.
template <typename Request>
Task<Status> check_inodes_are_exported(Gateway& gateway, const Request& request,
                                       const ClientAccess& access, rpc::CallContext call) {
  if constexpr (requires { request.token; }) {
    if (request.token) co_return Status();
  }
  InodeKind other_kind = InodeKind::kDirectory;
  if constexpr (requires { request.open_proof; }) {
    if (gateway.get_authorizer().is_open_proven(request.inode, request.open_proof) &&
        find_unopened_file(request) == nullptr) {
      co_return Status();
    }
    // An open descriptor keeps its rights, also where the client cannot prove the open.
    if (gateway.get_feature_version() >= kFeatureVersion5 && !call.is_from_previous_release() &&
        needs_export_check(request)) {
      other_kind = InodeKind::kUnknown;
    }
  }
  std::set<std::pair<InodeId, InodeKind>> inodes;
  visit_request_inodes(request, [&](const InodeId& inode, Capability /*capability*/) {
    inodes.emplace(inode, &inode == find_unopened_file(request) ? InodeKind::kFile : other_kind);
  });
  for (const auto& [inode, kind] : inodes) {
    CO_RETURN_IF_ERROR(
        co_await check_inode_is_exported(gateway.get_authorizer(), access, inode, kind, call));
  }
  co_return Status();
}

struct SnapshotReference {
  SnapshotTag tag;
  SnapshotEpoch epoch;
  // The home shard of the requested inode.
  ShardId shard;
};

// Returns the error for a snapshot that this node's confirmed map lacks. That map can precede the
// snapshot's creation, but every shard has recorded the attempt before any map lists the snapshot.
Task<Error> explain_unknown_snapshot(Gateway& gateway, SnapshotReference snapshot) {
  const Result<SnapshotEpoch> epoch =
      co_await gateway.execute_request(GetSnapshotEpochRequest{snapshot.shard, snapshot.tag});
  if (!epoch && is_transient(epoch.error().code)) co_return epoch.error();
  const bool may_exist = epoch && *epoch != SnapshotEpoch() &&
                         (snapshot.epoch == SnapshotEpoch() || snapshot.epoch == *epoch) &&
                         !gateway.has_snapshot_epoch_ended(*epoch);
  co_return Error{may_exist ? ErrorCode::kUnavailable : ErrorCode::kStaleInode};
}

// The shard of a snapshot's inode can have an older map than this node.
template <typename Response>
Task<Result<Response>> execute_if_snapshot_exists(Gateway& gateway, SnapshotReference snapshot,
                                                  Task<Result<Response>> task) {
  CO_RETURN_IF_ERROR(co_await gateway.get_map_lease().confirm_map());
  if (!gateway.has_snapshot(snapshot.tag, snapshot.epoch))
    co_return make_error(co_await explain_unknown_snapshot(gateway, snapshot));
  co_return co_await task;
}

// Returns a snapshot that `request` reads, and that this node's map lacks.
template <typename Request>
std::optional<SnapshotReference> find_unknown_snapshot([[maybe_unused]] const Gateway& gateway,
                                                       [[maybe_unused]] const Request& request) {
  std::optional<SnapshotReference> unknown;
  if constexpr (!Mutation<Request> && requires { request.capabilities; }) {
    visit_request_inodes(request, [&](InodeId inode, Capability /*capability*/) {
      if (!is_snapshot_inode(inode) || is_snapshot_directory(inode)) return;
      const SnapshotReference snapshot{get_snapshot_tag(inode),
                                       SnapshotEpoch(request.capabilities.snapshot_epoch),
                                       get_home_shard(inode)};
      if (!gateway.has_snapshot(snapshot.tag, snapshot.epoch)) unknown = snapshot;
    });
  }
  return unknown;
}

// `access` is null for an administrator or a node.
template <typename Request, typename Response = typename Request::Response>
Task<Result<Response>> execute_admitted_request(Gateway& gateway, Request&& request,
                                                const ClientAccess* access, rpc::CallContext call) {
  using Operation = std::remove_cvref_t<decltype(get_operation(request))>;
  constexpr bool kCreatesSession = std::is_same_v<Request, CreateSessionRequest>;
  // These are not operations of applications.
  constexpr bool kManagesLeases = requires(Operation operation) { operation.holder; };
  if constexpr (requires { request.credential; }) request.credential = *call.identity;
  if constexpr (requires { request.lock; }) {
    if (request.lock.process_id == kNfsProcessId) request.lock.process_id = kUnknownProcessId;
  }
  ActivityMeter& meter = gateway.get_meter();
  if constexpr (!kManagesLeases)
    meter.count_request(get_operation(request), call.identity->name, *call.peer_address);
  const auto unknown_snapshot = find_unknown_snapshot(gateway, get_operation(request));
  Task<Result<Response>> task =
      start_request(gateway, std::forward<Request>(request), access, call);
  if (unknown_snapshot)
    task = execute_if_snapshot_exists(gateway, *unknown_snapshot, std::move(task));
  if constexpr (!kManagesLeases) task = meter.measure_call(Operation::kMethod, std::move(task));
  if (access == nullptr || (!kCreatesSession && !access->is_confined())) return task;
  return convert_response(*access, std::move(task));
}

template <typename Request, typename Response = typename Request::Response>
Task<Result<Response>> execute_inside_export(Gateway& gateway, Request request, ClientAccess access,
                                             rpc::CallContext call) {
  Status status = co_await check_inodes_are_exported(gateway, request, access, call);
  if constexpr (Mutation<Request>) {
    if (has_error(status, ErrorCode::kStaleInode))
      status = co_await record_refusal(gateway, request, status.error());
  }
  CO_RETURN_IF_ERROR(status);
  co_return co_await execute_admitted_request(gateway, std::move(request), &access, call);
}

// These concern only the sender's own locks, so they need no export.
template <typename Request>
bool is_lock_release([[maybe_unused]] const Request& request) {
  if constexpr (std::is_same_v<Request, SetLockRequest>) {
    return request.lock.type == LockType::kUnlock && request.lock.session == request.id.session &&
           request.inode != kRootInode;
  } else {
    return std::is_same_v<Request, CloseSessionRequest>;
  }
}

template <typename Request, typename Response = typename Request::Response>
Task<Result<Response>> admit_and_execute(const ShardRouter& router, Gateway& gateway,
                                         Request&& request, rpc::CallContext call) {
  if (call.identity->role != PeerRole::kClient)
    return execute_admitted_request(gateway, std::forward<Request>(request), nullptr, call);
  std::optional<Result<ClientAccess>> release_access;
  if (is_lock_release(request))
    release_access = ClientAccess::create_for_root(router.get_map(), *call.identity, kRootInode);
  const Result<ClientAccess>& access =
      release_access ? *release_access : get_client_access(router.get_map(), call);
  if constexpr (Mutation<Request>) {
    Status status = access ? access->check_write_access(request) : make_error(access.error());
    if (status && access->is_confined() &&
        find_former_root(router.get_map(), *call.identity, access, request))
      status = make_error(ErrorCode::kStaleInode, "another directory is exported at {}",
                          call.identity->export_path);
    if (!status) {
      return refuse_mutation(router, gateway, *call.identity, access,
                             std::forward<Request>(request), std::move(status.error()));
    }
  }
  if (!access) return return_error<Response>(access.error());
  if (Status status = access->admit_request(request); !status) {
    return return_error<Response>(std::move(status.error()));
  }
  if constexpr (DirectoryRequest<Request> || FileRequest<Request>) {
    if (access->is_confined() &&
        (DirectoryRequest<Request> || find_unopened_file(request) != nullptr))
      return execute_inside_export(gateway, std::forward<Request>(request), *access, call);
  }
  return execute_admitted_request(gateway, std::forward<Request>(request), &*access, call);
}

template <typename Request, typename Response = typename Request::Response>
Task<Result<Response>> confirm_map_and_execute(const ShardRouter& router, Gateway& gateway,
                                               Request request, rpc::CallContext call) {
  CO_RETURN_IF_ERROR(co_await gateway.get_map_lease().ensure_validity());
  // The connection was admitted by an earlier map, and gives the resend its final error.
  if (is_revoked(router.get_map().revocations, *call.identity))
    co_return make_error(ErrorCode::kUnavailable);
  co_return co_await admit_and_execute(router, gateway, std::move(request), call);
}

// These read and change nothing in the file system. The home shard ends a revoked client's session.
template <typename Request>
concept MaintenanceRequest =
    std::is_same_v<Request, KeepAliveRequest> || std::is_same_v<Request, CloseSessionRequest> ||
    std::is_same_v<Request, RenewLeaseRequest> || std::is_same_v<Request, ReleaseLeaseRequest> ||
    std::is_same_v<Request, AcknowledgeRecallsRequest>;

template <typename Request, typename Response = typename Request::Response>
Task<Result<Response>> serve_request(const ShardRouter& router, Gateway& gateway, Request&& request,
                                     rpc::CallContext call) {
  MapLease& lease = gateway.get_map_lease();
  const bool needs_lease = !MaintenanceRequest<Request> || !call.identity->export_path.empty();
  if (needs_lease ? lease.check_validity() : lease.was_confirmed())
    return admit_and_execute(router, gateway, std::forward<Request>(request), call);
  return confirm_map_and_execute(router, gateway, std::forward<Request>(request), call);
}

Task<Result<std::vector<Revocation>>> list_revocations(const ShardRouter& router, Gateway& gateway,
                                                       ListRevocationsRequest request) {
  // A revoked node fails here, because it receives no further map.
  CO_RETURN_IF_ERROR(co_await gateway.get_map_lease().ensure_validity());
  const std::vector<Revocation>& revocations = router.get_map().revocations;
  co_return revocations.size() > request.known_count ? revocations : std::vector<Revocation>();
}

void send_avoidance_notice(const ShardRouter& router, Duration duration, rpc::CallContext call) {
  const NodeInfo* node = router.get_map().find_node(router.get_own_node());
  if (node == nullptr || call.reply_path == nullptr || call.is_from_previous_release()) return;
  // The next request repeats a lost notice.
  static_cast<void>(call.reply_path->try_send_message(AvoidNodeNotice{node->address, duration}));
}

template <typename... Requests>
void register_requests(ShardRouter& router, Gateway& gateway) {
  (router.get_endpoint().register_handler<Requests>(
       PeerRole::kClient,
       [&router, &gateway](Requests request, rpc::CallContext call) {
         if (const Duration duration = gateway.get_avoidance_duration(); duration > Duration())
           send_avoidance_notice(router, duration, call);
         auto task = serve_request(router, gateway, std::move(request), call);
         if (call.is_from_previous_release()) return convert_for_previous_release(std::move(task));
         return task;
       }),
   ...);
}

}  // namespace

void register_native_front_end(ShardRouter& router, Gateway& gateway) {
  router.get_endpoint().register_handler<GetClusterFeaturesRequest>(
      PeerRole::kClient, [&router](GetClusterFeaturesRequest, rpc::CallContext call) {
        return get_cluster_features(router, call);
      });
  router.get_endpoint().register_handler<GetRootSquashingRequest>(
      PeerRole::kClient, [&router, &gateway](GetRootSquashingRequest, rpc::CallContext call) {
        return get_root_squashing(router, gateway, call);
      });
  router.get_endpoint().register_handler<ListRevocationsRequest>(
      PeerRole::kClient, [&router, &gateway](ListRevocationsRequest request, rpc::CallContext) {
        return list_revocations(router, gateway, request);
      });
  register_requests<
      LookupRequest, CreateRequest, LinkRequest, RemoveRequest, RenameRequest,
      RemoveExpectedDirectoryRequest, ReplaceExpectedDirectoryRequest, ReadDirectoryRequest,
      GetDirectoryLayoutRequest, GetAttributesRequest, SetAttributesRequest, CheckAccessRequest,
      ReadSymlinkRequest, GetExtendedAttributeRequest, ListExtendedAttributesRequest,
      SetExtendedAttributeRequest, OpenRequest, ReadRequest, WriteRequest, LocateDataRequest,
      UploadRequest, AllocateRequest, SeekRequest, SetLockRequest, TestLockRequest,
      CreateSessionRequest, KeepAliveRequest, CloseSessionRequest, AdoptSessionRequest,
      RenewLeaseRequest, AcknowledgeRecallsRequest, ReleaseLeaseRequest,
      LeasedRequest<LookupRequest>, LeasedRequest<GetAttributesRequest>,
      LeasedRequest<ReadDirectoryRequest>, GetParentRequest, FindDirectoryNameRequest,
      OpenDirectoryRequest, ReplaceExpectedFileRequest>(router, gateway);
}

}  // namespace reelfs::gateway
