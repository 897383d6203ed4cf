#pragma once

#include "chunk/chunk_client.h"
#include "gateway/access/authorizer.h"
#include "gateway/access/open_token.h"
#include "gateway/activity_meter.h"
#include "gateway/data/data_path.h"
#include "gateway/lease/confirmed_reader.h"
#include "gateway/lease/lease_broker.h"
#include "gateway/namespace_reader.h"
#include "gateway/request_validation.h"
#include "metadata/options.h"
#include "protocol/conditional_operations.h"
#include "protocol/data_operations.h"
#include "protocol/inode_operations.h"
#include "protocol/lock_operations.h"
#include "protocol/namespace_operations.h"
#include "protocol/session_operations.h"
#include "protocol/snapshot_operations.h"

namespace reelfs::gateway {

// Turns one file system operation into shard and chunk requests, on one lane. It has no durable
// state, so any gateway can take a resend. Front ends translate their protocols to these calls.
//
// A transient error means that no quorum answered in time; the outcome of a mutation is then
// unknown.
class Gateway {
 public:
  Gateway(ShardRouter& router, metadata::DirectoryRouter& directory_router,
          chunk::ChunkClient& chunk_client, const metadata::Options& options);

  Task<Result<Attributes>> execute_request(LookupRequest request);
  Task<Result<CreateResponse>> execute_request(CreateRequest request);
  Task<Result<Attributes>> execute_request(LinkRequest request);
  Task<Result<rpc::Empty>> execute_request(RemoveRequest request);
  Task<Result<rpc::Empty>> execute_request(RenameRequest request);
  Task<Result<rpc::Empty>> execute_request(RemoveExpectedDirectoryRequest request);
  Task<Result<rpc::Empty>> execute_request(ReplaceExpectedDirectoryRequest request);
  Task<Result<rpc::Empty>> execute_request(ReplaceExpectedFileRequest request);
  Task<Result<ReadDirectoryResponse>> execute_request(ReadDirectoryRequest request);
  Task<Result<DirectoryLayout>> execute_request(GetDirectoryLayoutRequest request);
  Task<Result<Attributes>> execute_request(GetAttributesRequest request);
  Task<Result<Attributes>> execute_request(SetAttributesRequest request);
  Task<Result<rpc::Empty>> execute_request(CheckAccessRequest request);
  Task<Result<std::string>> execute_request(GetExtendedAttributeRequest request);
  Task<Result<std::vector<std::string>>> execute_request(ListExtendedAttributesRequest request);
  Task<Result<SetLockRequest::Response>> execute_request(SetLockRequest request);
  Task<Result<SnapshotEpoch>> execute_request(GetSnapshotEpochRequest request);
  // See DataPath::open_file.
  Task<Result<OpenResponse>> execute_request(OpenRequest request,
                                             InodeId* link_directory = nullptr);
  Task<Result<ReadResponse>> execute_request(ReadRequest request);
  Task<Result<WriteResponse>> execute_request(WriteRequest request);
  Task<Result<DataLocations>> execute_request(LocateDataRequest request) {
    return data_path_.locate_data(request);
  }
  Task<Result<UploadResponse>> execute_request(UploadRequest request) {
    return data_path_.upload_data(std::move(request));
  }
  Task<Result<CreateSessionResponse>> execute_request(CreateSessionRequest request);
  template <typename Request>
  Task<Result<typename Request::Response>> execute_request(ConfinedRequest<Request> request) {
    CO_RETURN_IF_ERROR(check_common_fields(request));
    co_return co_await reader_.read_snapshot_directory(std::move(request));
  }
  template <typename Request>
  Task<Result<LeasedResponse<typename Request::Response>>> execute_request(
      LeasedRequest<Request> request) {
    CO_RETURN_IF_ERROR(check_common_fields(request.read_request));
    if (request.options.directory_scope > LeaseScope::kPath) {
      co_return make_error(ErrorCode::kInvalidArgument, "directory_scope {} is unknown",
                           static_cast<int>(request.options.directory_scope));
    }
    co_return co_await reader_.read_with_lease(std::move(request));
  }
  // Equivalent to execute_request, and cheaper for a client that repeats its reads.
  template <typename Request>
  Task<Result<Attributes>> read_through_broker(Request request) {
    CO_RETURN_IF_ERROR(check_common_fields(request));
    co_return co_await confirmed_reader_.read_value({std::move(request)});
  }
  Task<Result<rpc::Empty>> execute_request(AcknowledgeRecallsRequest request) {
    lease_broker_.acknowledge_recalls(request);
    co_return rpc::Empty();
  }
  Task<Result<rpc::Empty>> execute_request(ReleaseLeaseRequest request) {
    return lease_broker_.forward_release(request);
  }
  [[nodiscard]] LeaseBroker& get_broker() { return lease_broker_; }
  // Unless `duration` is zero, native clients receive it in an AvoidNodeNotice.
  void set_avoidance_duration(Duration duration) { avoidance_duration_ = duration; }
  [[nodiscard]] Duration get_avoidance_duration() const { return avoidance_duration_; }

  // The other requests go unchanged to the shard of their inode, or else of their session.
  template <typename Request>
  Task<Result<typename Request::Response>> execute_request(Request request) {
    return forward_request(std::move(request));
  }

  [[nodiscard]] FeatureVersion get_feature_version() const {
    return router_.get_map().feature_version;
  }

  // SnapshotEpoch() matches every epoch.
  [[nodiscard]] bool has_snapshot(SnapshotTag tag, SnapshotEpoch epoch) const {
    const auto& snapshots = router_.get_map().snapshot_catalog.snapshots;
    const auto snapshot = std::ranges::find(snapshots, tag, &SnapshotInfo::tag);
    return snapshot != snapshots.end() && (epoch == SnapshotEpoch() || epoch == snapshot->epoch);
  }
  [[nodiscard]] bool has_snapshot_epoch_ended(SnapshotEpoch epoch) const {
    return router_.get_map().snapshot_catalog.has_epoch_ended(epoch);
  }

  // Front ends measure the requests of their clients here.
  ActivityMeter& get_meter() { return meter_; }
  // Front ends apply the exports with these two.
  MapLease& get_map_lease() { return map_lease_; }
  Authorizer& get_authorizer() { return authorizer_; }

  NamespaceReader& get_namespace_reader() { return reader_; }

  // Fails with kNotSupported before feature version 5.
  Task<Status> check_acl_support();

 private:
  template <typename Request>
  Task<Result<typename Request::Response>> forward_request(Request request) {
    CO_RETURN_IF_ERROR(check_common_fields(request));
    ShardId shard;
    if constexpr (requires { request.inode; }) {
      shard = get_home_shard(request.inode);
    } else {
      shard = get_home_shard(request.session);
    }
    co_return co_await router_.call_leader(shard, std::move(request));
  }

  template <typename Request>
  Task<Result<typename Request::Response>> forward_to_partition(Request request);

  template <typename Request>
  Status check_common_fields(const Request& request) const {
    if constexpr (requires { request.id; }) {
      RETURN_IF_ERROR(check_request_id(request.id));
      if constexpr (requires { request.entry; })
        RETURN_IF_ERROR(check_is_live(request.entry.directory));
      if constexpr (requires { request.source; })
        RETURN_IF_ERROR(check_is_live(request.source.directory));
      if constexpr (requires { request.inode; }) RETURN_IF_ERROR(check_is_live(request.inode));
    }
    if constexpr (requires { request.credentials; })
      RETURN_IF_ERROR(check_credentials(request.credentials));
    if constexpr (requires { request.entry; }) RETURN_IF_ERROR(check_name(request.entry.name));
    if constexpr (requires { request.token; }) {
      RETURN_IF_ERROR(verify_open_token(router_.get_map(), request.inode, request.token));
    }
    return {};
  }

  static Status check_is_live(InodeId inode) {
    return is_snapshot_inode(inode) ? make_error(ErrorCode::kReadOnly) : Status();
  }
  // Replaces `attributes` by the current ones, if they can be read.
  Task<> refresh_attributes(Attributes& attributes);

  ShardRouter& router_;
  metadata::DirectoryRouter& directory_router_;
  LeaseBroker lease_broker_;
  MapLease map_lease_{router_};
  NamespaceReader reader_;
  Authorizer authorizer_{router_, directory_router_, reader_, lease_broker_, map_lease_};
  ConfirmedReader confirmed_reader_{router_, lease_broker_, reader_};
  DataPath data_path_;
  ActivityMeter meter_;
  Duration avoidance_duration_{};
};

}  // namespace reelfs::gateway
