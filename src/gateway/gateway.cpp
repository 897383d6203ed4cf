#include "gateway/gateway.h"

namespace reelfs::gateway {
namespace {

constexpr int kSessionPlacementAttemptCount = 8;

}  // namespace

Gateway::Gateway(ShardRouter& router, metadata::DirectoryRouter& directory_router,
                 chunk::ChunkClient& chunk_client, const metadata::Options& options)
    : router_(router),
      directory_router_(directory_router),
      lease_broker_(router, options),
      reader_(router, directory_router, lease_broker_, map_lease_),
      data_path_(router, chunk_client, options.files) {
  // It names no inode and no session, so no export applies to it.
  router.get_endpoint().register_handler<GetSnapshotEpochRequest>(
      PeerRole::kClient, [this](GetSnapshotEpochRequest request, rpc::CallContext) {
        return execute_request(request);
      });
}

template <typename Request>
Task<Result<typename Request::Response>> Gateway::forward_to_partition(Request request) {
  CO_RETURN_IF_ERROR(check_common_fields(request));
  if constexpr (requires { check_arguments(request); })
    CO_RETURN_IF_ERROR(check_arguments(request));
  const InodeId directory = request.entry.directory;
  const NameHash hash = compute_name_hash(router_.get_map(), request.entry.name);
  co_return co_await directory_router_.call_partition(directory, hash, std::move(request));
}

Task<Result<Attributes>> Gateway::execute_request(LookupRequest request) {
  CO_RETURN_IF_ERROR(check_common_fields(request));
  co_return co_await reader_.look_up_entry(std::move(request));
}

Task<Result<CreateResponse>> Gateway::execute_request(CreateRequest request) {
  const SessionId session = request.id.session;
  const uint8_t access_mask = request.open_access_mask;
  if (request.umasked_bits != 0) {
    const Status support = co_await check_acl_support();
    if (metadata::has_transient_error(support)) co_return make_error(support.error());
    if (!support) request.umasked_bits = 0;
  }
  CO_ASSIGN_OR_RETURN(CreateResponse response, co_await forward_to_partition(std::move(request)));
  Attributes& attributes = response.attributes;
  // That spares a change of its attributes the read of its type.
  if (attributes.type != FileType::kDirectory)
    authorizer_.get_cache().record_non_directory(attributes.inode);
  if (!response.was_created) {
    co_await refresh_attributes(attributes);
  } else if (attributes.type == FileType::kRegular && access_mask != 0) {
    response.token = issue_open_token(router_.get_map(), session, attributes.inode, access_mask);
  }
  co_return response;
}

Task<Result<Attributes>> Gateway::execute_request(LinkRequest request) {
  return forward_to_partition(std::move(request));
}

Task<Result<rpc::Empty>> Gateway::execute_request(RemoveRequest request) {
  return forward_to_partition(std::move(request));
}

Task<Result<rpc::Empty>> Gateway::execute_request(RenameRequest request) {
  return forward_to_partition(std::move(request));
}

Task<Result<rpc::Empty>> Gateway::execute_request(RemoveExpectedDirectoryRequest request) {
  return forward_to_partition(std::move(request));
}

Task<Result<rpc::Empty>> Gateway::execute_request(ReplaceExpectedDirectoryRequest request) {
  CO_RETURN_IF_ERROR(check_name(request.source.name));
  co_return co_await forward_to_partition(std::move(request));
}

Task<Result<rpc::Empty>> Gateway::execute_request(ReplaceExpectedFileRequest request) {
  CO_RETURN_IF_ERROR(check_name(request.source.name));
  CO_RETURN_IF_ERROR(co_await check_acl_support());
  co_return co_await forward_to_partition(std::move(request));
}

Task<Result<ReadDirectoryResponse>> Gateway::execute_request(ReadDirectoryRequest request) {
  CO_RETURN_IF_ERROR(check_common_fields(request));
  co_return co_await reader_.read_directory(std::move(request));
}

Task<Result<DirectoryLayout>> Gateway::execute_request(GetDirectoryLayoutRequest request) {
  co_return co_await directory_router_.read_layout(request.inode);
}

Task<Result<Attributes>> Gateway::execute_request(GetAttributesRequest request) {
  co_return co_await reader_.read_attributes(request.inode);
}

Task<Result<Attributes>> Gateway::execute_request(SetAttributesRequest request) {
  CO_RETURN_IF_ERROR(check_arguments(request));
  if (request.access_acl || request.default_acl || request.loss_mark)
    CO_RETURN_IF_ERROR(co_await check_acl_support());
  CO_ASSIGN_OR_RETURN(Attributes attributes, co_await forward_request(std::move(request)));
  if (attributes.has_partial_times) co_await refresh_attributes(attributes);
  co_return attributes;
}

Task<Result<rpc::Empty>> Gateway::execute_request(CheckAccessRequest request) {
  if ((request.access_mask & kAccessWrite) != 0) CO_RETURN_IF_ERROR(check_is_live(request.inode));
  CO_RETURN_IF_ERROR(check_common_fields(request));
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await reader_.read_partial_attributes(request.inode));
  CO_RETURN_IF_ERROR(check_access(request.credentials, get_permissions(attributes), attributes.type,
                                  request.access_mask));
  co_return rpc::Empty();
}

// No shard stores a `.snapshot` directory.
Task<Result<std::string>> Gateway::execute_request(GetExtendedAttributeRequest request) {
  if (is_snapshot_directory(request.inode)) co_return make_error(ErrorCode::kNoAttribute);
  co_return co_await forward_request(std::move(request));
}

Task<Result<std::vector<std::string>>> Gateway::execute_request(
    ListExtendedAttributesRequest request) {
  if (is_snapshot_directory(request.inode)) co_return std::vector<std::string>();
  co_return co_await forward_request(std::move(request));
}

// Nobody gets an exclusive lock in a snapshot, so the shared ones need no record.
Task<Result<SetLockRequest::Response>> Gateway::execute_request(SetLockRequest request) {
  if (is_snapshot_inode(request.inode) && request.lock.type != LockType::kExclusive)
    co_return std::nullopt;
  co_return co_await forward_request(request);
}

Task<Result<SnapshotEpoch>> Gateway::execute_request(GetSnapshotEpochRequest request) {
  co_return co_await router_.call_leader(request.shard, request);
}

Task<Result<OpenResponse>> Gateway::execute_request(OpenRequest request, InodeId* link_directory) {
  if ((request.access_mask & kAccessWrite) != 0) CO_RETURN_IF_ERROR(check_is_live(request.inode));
  CO_RETURN_IF_ERROR(check_common_fields(request));
  co_return co_await data_path_.open_file(std::move(request), link_directory);
}

Task<Result<ReadResponse>> Gateway::execute_request(ReadRequest request) {
  CO_RETURN_IF_ERROR(check_common_fields(request));
  co_return co_await data_path_.read_file(std::move(request));
}

Task<Result<WriteResponse>> Gateway::execute_request(WriteRequest request) {
  CO_RETURN_IF_ERROR(check_common_fields(request));
  if (router_.get_map().feature_version < kFeatureVersion5) request.times.reset();
  co_return co_await data_path_.write_file(std::move(request));
}

Task<Result<CreateSessionResponse>> Gateway::execute_request(CreateSessionRequest request) {
  // Copies of one request reach the same shard, unless the gateways differ on its reachability.
  const uint64_t seed =
      request.creation_id != 0 ? request.creation_id : get_loop().generate_random();
  ShardId shard;
  for (int attempt = 0; attempt < kSessionPlacementAttemptCount; ++attempt) {
    shard = ShardId((seed + attempt) % router_.get_map().session_shard_count);
    if (router_.is_shard_reachable(shard)) break;
  }
  return router_.call_leader(shard, std::move(request));
}

Task<Status> Gateway::check_acl_support() {
  // The sender may have learned the version from a node with a newer map.
  if (router_.get_map().feature_version < kFeatureVersion5)
    CO_RETURN_IF_ERROR(co_await map_lease_.confirm_map());
  if (router_.get_map().feature_version >= kFeatureVersion5) co_return Status();
  co_return make_error(
      ErrorCode::kNotSupported,
      "ACLs, loss marks and imports need feature version {}, and the cluster has {}",
      kFeatureVersion5, router_.get_map().feature_version);
}

Task<> Gateway::refresh_attributes(Attributes& attributes) {
  attributes = (co_await reader_.read_attributes(attributes.inode)).value_or(attributes);
}

}  // namespace reelfs::gateway
