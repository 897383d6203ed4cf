#include "gateway/native_front_end.h"

#include "gateway/client_access.h"
#include "protocol/export_operations.h"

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
Task<Result<Response>> return_result(Result<Response> result) {
  co_return result;
}

template <typename Response>
Task<Result<Response>> convert_response(ClientAccess access, Task<Result<Response>> task) {
  Result<Response> response = co_await task;
  if (response) access.convert_response(*response);
  co_return response;
}

template <typename Response>
Task<Result<Response>> clamp_response_times(Task<Result<Response>> task) {
  Result<Response> response = co_await task;
  if (!response) co_return response;
  visit_response_attributes(*response, [](Attributes& attributes) {
    attributes.access_time = clamp_to_wall_time(attributes.access_time);
    attributes.modification_time = clamp_to_wall_time(attributes.modification_time);
  });
  co_return response;
}

Task<Result<ClusterFeatures>> get_cluster_features(const ShardRouter& router) {
  const FeatureVersion version = router.get_map().feature_version;
  co_return ClusterFeatures{.has_wide_times = version >= kFeatureVersion2,
                            .has_held_directories = version >= kFeatureVersion2,
                            .has_leases = version >= kFeatureVersion2,
                            .upload_size = select_upload_size(router.get_map())};
}

Task<Result<ObsoletePollRequest::Response>> answer_obsolete_poll(bool is_final) {
  if (!is_final) co_await sleep_for(ObsoletePollRequest::kMaximumWait);
  co_return ObsoletePollRequest::Response();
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
    if (access != nullptr && is_snapshot_directory(get_read_directory(get_operation(request))))
      return execute_confined_request(gateway, std::move(request), access->get_export_root());
  }
  return gateway.execute_request(std::move(request));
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
  return gateway.renew_lease(request, std::move(send_recalls));
}

Task<Result<Attributes>> read_exported_parent(Gateway& gateway, InodeId inode,
                                              InodeId export_root) {
  const auto read_attributes = [&gateway](InodeId directory) {
    return gateway.execute_request(GetAttributesRequest{directory});
  };
  CO_ASSIGN_OR_RETURN(const Attributes child, co_await read_attributes(inode));
  if (child.type != FileType::kDirectory) co_return make_error(ErrorCode::kNotDirectory);
  CO_ASSIGN_OR_RETURN(const bool is_exported,
                      co_await is_inside_export(child.parent, export_root, read_attributes));
  if (!is_exported) co_return make_error(ErrorCode::kStaleInode);
  co_return co_await read_attributes(child.parent);
}

auto start_request(Gateway& gateway, GetParentRequest request, const ClientAccess* access,
                   rpc::CallContext /*call*/) {
  return read_exported_parent(gateway, request.inode,
                              access != nullptr ? access->get_export_root() : kRootInode);
}

// `call` is valid only until the handler returns.
Result<RootSquashing> get_root_squashing(const ClusterMap& map, rpc::CallContext call) {
  if (call.identity->role != PeerRole::kClient) return RootSquashing();
  const Result<ClientAccess>& access = get_client_access(map, call);
  if (!access) return make_error(access.error());
  return RootSquashing{access->squashes_root(), !call.identity->export_path.empty()};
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

// The export may have allowed another copy of `request`, so its record decides the reply.
template <Mutation Request, typename Response = typename Request::Response>
Task<Result<Response>> refuse_mutation(const ShardRouter& router, Gateway& gateway,
                                       PeerIdentity identity, Result<ClientAccess> refusing_access,
                                       Request request, Error error) {
  const Result<InodeId> root =
      co_await find_export_root(gateway, refusing_access, identity.export_path);
  if (!root) co_return make_error(is_transient(root.error().code) ? root.error() : error);
  const ClientAccess access = ClientAccess::create_for_root(router.get_map(), identity, *root);
  if (!access.admit_request(request)) co_return make_error(std::move(error));
  // With a false hint, the request could run at a shard that lacks its record.
  request.id.prior_owner.reset();
  CO_RETURN_IF_ERROR(co_await gateway.execute_request(metadata::RefuseRequest{
      request.id, metadata::get_mutation_target(request), std::move(error)}));
  Task<Result<Response>> replay = gateway.execute_request(request);
  if (!request.proofs.accepts_wide_times) replay = clamp_response_times(std::move(replay));
  if (access.is_confined()) replay = convert_response(access, std::move(replay));
  co_return co_await replay;
}

template <typename Request, typename Response = typename Request::Response>
Task<Result<Response>> serve_request(const ShardRouter& router, Gateway& gateway, Request&& request,
                                     rpc::CallContext call) {
  using Operation = std::remove_cvref_t<decltype(get_operation(request))>;
  constexpr bool kCreatesSession = std::is_same_v<Request, CreateSessionRequest>;
  // These are not operations of applications.
  constexpr bool kManagesLeases = requires(Operation operation) { operation.holder; };
  if constexpr (kCreatesSession) request.credential = *call.identity;
  if constexpr (requires { request.lock; }) {
    if (request.lock.process_id == kNfsProcessId) request.lock.process_id = kUnknownProcessId;
  }
  const ClientAccess* access = nullptr;
  if (call.identity->role == PeerRole::kClient) {
    const Result<ClientAccess>& cached = get_client_access(router.get_map(), call);
    if constexpr (Mutation<Request>) {
      Status status = cached ? cached->check_write_access(request) : make_error(cached.error());
      if (!status) {
        return refuse_mutation(router, gateway, *call.identity, cached,
                               std::forward<Request>(request), std::move(status.error()));
      }
    }
    if (!cached) return return_error<Response>(cached.error());
    access = &*cached;
    if (Status status = access->admit_request(request); !status) {
      return return_error<Response>(std::move(status.error()));
    }
  }
  ActivityMeter& meter = gateway.get_meter();
  if constexpr (!kManagesLeases)
    meter.count_request(get_operation(request), call.identity->name, *call.peer_address);
  [[maybe_unused]] bool clamps_times = false;
  if constexpr (ResponseWithAttributes<Response>) clamps_times = !request.proofs.accepts_wide_times;
  Task<Result<Response>> task =
      start_request(gateway, std::forward<Request>(request), access, call);
  if constexpr (ResponseWithAttributes<Response>) {
    if (clamps_times) task = clamp_response_times(std::move(task));
  }
  if constexpr (!kManagesLeases) task = meter.measure_call(Operation::kMethod, std::move(task));
  if (access == nullptr || (!kCreatesSession && !access->is_confined())) return task;
  return convert_response(*access, std::move(task));
}

template <typename... Requests>
void register_requests(ShardRouter& router, Gateway& gateway) {
  (router.get_endpoint().register_handler<Requests>(
       PeerRole::kClient,
       [&router, &gateway](Requests request, rpc::CallContext call) {
         return serve_request(router, gateway, std::move(request), call);
       }),
   ...);
}

}  // namespace

void register_native_front_end(ShardRouter& router, Gateway& gateway) {
  router.get_endpoint().register_handler<ObsoletePollRequest>(
      PeerRole::kClient, [](const ObsoletePollRequest& request, rpc::CallContext) {
        return answer_obsolete_poll(request.is_final);
      });
  router.get_endpoint().register_handler<GetClusterFeaturesRequest>(
      PeerRole::kClient, [&router](GetClusterFeaturesRequest, rpc::CallContext) {
        return get_cluster_features(router);
      });
  router.get_endpoint().register_handler<GetRootSquashingRequest>(
      PeerRole::kClient, [&router](GetRootSquashingRequest, rpc::CallContext call) {
        return return_result(get_root_squashing(router.get_map(), call));
      });
  register_requests<
      LookupRequest, CreateRequest, LinkRequest, RemoveRequest, RenameRequest,
      RemoveExpectedDirectoryRequest, ReplaceExpectedDirectoryRequest, ReadDirectoryRequest,
      GetDirectoryLayoutRequest, GetAttributesRequest, SetAttributesRequest, CheckAccessRequest,
      ReadSymlinkRequest, GetExtendedAttributeRequest, ListExtendedAttributesRequest,
      SetExtendedAttributeRequest, OpenRequest, ReadRequest, WriteRequest, LocateDataRequest,
      UploadRequest, AllocateRequest, SeekRequest, SetLockRequest, TestLockRequest,
      CreateSessionRequest, KeepAliveRequest, CloseSessionRequest, RenewLeaseRequest,
      AcknowledgeRecallsRequest, LeasedRequest<LookupRequest>, LeasedRequest<GetAttributesRequest>,
      LeasedRequest<ReadDirectoryRequest>, GetParentRequest>(router, gateway);
}

}  // namespace reelfs::gateway
