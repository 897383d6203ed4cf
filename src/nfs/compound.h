#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "nfs/directory_changes.h"
#include "nfs/export_view.h"
#include "nfs/lock_waiters.h"
#include "nfs/mutation_timeouts.h"
#include "nfs/node_services.h"
#include "nfs/retry.h"
#include "nfs/session_cache.h"
#include "nfs/wire/call.h"

namespace reelfs::nfs {

using UsageReader = std::function<Task<Result<FileSystemUsage>>()>;

// What the compounds of one lane share.
struct LaneServices {
  gateway::Gateway& gateway;
  ShardRouter& router;
  UsageReader read_usage;
  NodeServices& node;
  BackChannels back_channels;
  LockWaiters lock_waiters{gateway, back_channels};
  gateway::GroupResolver groups{node.name_service_pool, node.look_up_groups};
  SessionCache sessions{router, node.slot_epochs};
  DirectoryChanges directory_changes{gateway, router};
  ExportViewCache export_views;
  MutationTimeouts mutation_timeouts;
};

// The current or the saved file of a compound.
struct SelectedFile {
  FileHandle handle;
  std::optional<NfsStateId> state;
  // From this compound's last read or mutation of the inode.
  std::optional<Attributes> attributes;
  // Empty for a pseudo-directory, and after a refusal.
  gateway::Authorization authorization;
};

// One operation sends up to four mutations. Each has a request slot of its own, because a shard
// keeps only the last reply of a slot, and a resend needs all of them.
enum class OperationPhase : uint8_t { kPrepare, kExecute, kSettle, kFinish };

// The state of one execution of a COMPOUND, on which its operations work.
class Compound {
 public:
  Compound(LaneServices& services, ExportViewCache::Peer& peer, ConnectionId connection,
           Bytes record, CompoundCall call);
  Compound(const Compound&) = delete;
  Compound& operator=(const Compound&) = delete;
  ~Compound() {
    if (claim_) claim_->slot->start_time.reset();
  }

  // Returns the complete reply, or the transient error that prevents any reply.
  Task<Result<std::string>> execute_operations();

  [[nodiscard]] LaneServices& get_services() const { return services_; }
  [[nodiscard]] const ClusterMap& get_map() const { return services_.router.get_map(); }
  [[nodiscard]] const ExportView& get_exports() const { return *exports_; }
  [[nodiscard]] const std::string& get_peer_address() const { return peer_.address; }
  [[nodiscard]] uint32_t get_minor_version() const { return call_.minor_version; }
  [[nodiscard]] ConnectionId get_connection() const { return connection_; }
  // Includes a pause of the lane during which the request waited in its socket.
  [[nodiscard]] Duration get_age() const { return get_loop().get_time() - arrival_time_; }
  // An operation appends its result. If it fails, that is discarded, except for a LockConflict.
  [[nodiscard]] XdrEncoder& get_output() { return output_; }
  // Returns `part` of the call's record without a copy.
  [[nodiscard]] Bytes share_bytes(std::string_view part) const {
    return record_.get_slice(part.data() - record_.data(), part.size());
  }

  // Executes SEQUENCE. The methods down to record_first_result require that it has succeeded.
  Task<Status> enter_session(SequenceOperation operation);
  [[nodiscard]] CachedSession& get_session() const { return *claim_->session; }
  [[nodiscard]] SessionId get_client() const { return get_session().get_record().id.client; }
  [[nodiscard]] bool may_be_resend() const { return claim_->may_be_resend; }
  [[nodiscard]] bool follows_other_lane() const { return claim_->follows_other_lane; }
  // See home::SizeRefresh.
  [[nodiscard]] bool refreshes_sizes() const {
    return get_session().is_linux() && get_map().feature_version >= kFeatureVersion5;
  }
  // Makes the client bind a connection to the back channel.
  void report_missing_back_channel() {
    output_.replace_integer(sequence_flags_offset_, SequenceOperation::kBackChannelIsDown);
  }
  // The bytes that the reply may still grow by.
  [[nodiscard]] size_t get_remaining_reply_size() const;
  // Is the same in every execution of the compound. Several mutations of one phase have rising
  // values of `index`, and only the last one's reply is kept. Discards cached attributes.
  RequestId make_request_id(OperationPhase phase, uint32_t index = 0);
  // Returns the request id with `number` of those that no operation of the compound has, for a last
  // operation that needs more than its own. Returns nothing beyond their count.
  [[nodiscard]] std::optional<RequestId> find_spare_request_id(uint32_t number) const;
  template <typename Request>
  Task<Result<typename Request::Response>> call_home(Request request) {
    return call_shard(services_.router, get_home_shard(get_client()), std::move(request));
  }
  // Logs a CLOSE at the home shard, or awaits it if that has started with the preceding GETATTR.
  Task<Result<home::CloseOpenResponse>> log_close(const NfsStateId& state);
  // True if an operation after the running one may change something.
  [[nodiscard]] bool has_later_mutation() const { return index_ < last_mutation_index_; }
  [[nodiscard]] bool has_later_operation(Opcode opcode) const;
  // True if the operation before the running one is WRITE, ALLOCATE or DEALLOCATE.
  [[nodiscard]] bool follows_content_change() const;
  // Returns the `result` of the first execution of the compound that came this far.
  template <typename T>
  Task<Result<T>> record_first_result(Result<T> result,
                                      OperationPhase phase = OperationPhase::kPrepare) {
    if (metadata::has_transient_error(result)) co_return result;
    co_return metadata::decode_reply<T>(co_await call_home(
        home::PinResultRequest{make_request_id(phase), metadata::encode_reply(result)}));
  }

  // Makes the running operation fail with `status`, if that is an error. The operation goes on to
  // its mutation, whose shard records the error, unless another copy of the request has a reply.
  void defer_refusal(Status status);
  // The caller becomes responsible for the deferred refusal.
  Status take_refusal() { return std::exchange(refusal_, {}); }
  // Returns `error`, unless a mutation follows. It is then deferred for each later operation,
  // except those that release state.
  Status refuse_access(Error error);

  template <typename Request>
  Task<Result<typename Request::Response>> call_gateway(Request request) {
    return forward_to_gateway(std::move(request));
  }
  template <Mutation Request>
  Task<Result<typename Request::Response>> call_gateway(Request request) {
    CO_RETURN_IF_ERROR(co_await admit_mutation(request.id, metadata::get_mutation_target(request)));
    co_return co_await forward_to_gateway(std::move(request));
  }

  // Fails with NFS4ERR_STALE if the file is outside the peer's exports.
  Task<Result<SelectedFile>> resolve_handle(FileHandle handle);
  // Makes `handle` the current file. Calls refuse_access if the peer may no longer use it.
  Task<Status> select_file(FileHandle handle);
  // Makes `handle`, which is from get_exports, the current file.
  void select_export_path(FileHandle handle, HandleVersion version);
  // Returns an entry of the current directory. The root of another export enters that export.
  [[nodiscard]] SelectedFile make_child_file(InodeId inode, FileType type) const;

  // Spares later requests with the handle of `child`, which is `name` in the current directory,
  // the search of its links.
  void record_child_name(const Attributes& child, std::string_view name) const;

  // These fail with NFS4ERR_NOFILEHANDLE, and the last two if the file has another type.
  Result<FileHandle> get_current_handle() const;
  Result<FileHandle> get_current_directory() const;
  Result<FileHandle> get_current_regular_file() const;
  // Returns complete attributes of the current file.
  Task<Result<Attributes>> read_current_attributes();
  // Replaces the special state id that stands for the current one.
  Result<NfsStateId> resolve_state(const NfsStateId& state) const;
  // Also fails unless the state belongs to the current file.
  Result<NfsStateId> resolve_file_state(const NfsStateId& state) const;

  // Returns the root of the innermost export around the current directory.
  [[nodiscard]] InodeId get_export_root() const;
  // As the client sent them.
  [[nodiscard]] const Credentials& get_principal() const { return call_.credentials; }
  // As the export of the current file maps them. Requires a current file.
  [[nodiscard]] Credentials get_credentials() const;
  // Fails with NFS4ERR_ROFS, also in a snapshot. Requires a current file.
  Status check_export_is_writable() const;
  // Checks the export and the permissions. `attributes` are of the current file or of its entry.
  Status check_access(const Attributes& attributes, uint8_t access_mask) const;
  // Adds the present rules of OpenState::authorizing_roots, which omit the export of the handle.
  Task<Status> add_open_rights(const home::OpenState& open, gateway::Authorization& authorization);

  std::optional<SelectedFile> current_file;
  std::optional<SelectedFile> saved_file;

 private:
  template <typename Request>
  Task<Result<typename Request::Response>> forward_to_gateway(Request request) {
    services_.gateway.get_meter().count_request(request, "nfs", peer_.address);
    return retry_transient_errors([&services = services_, request = std::move(request)] {
      gateway::Gateway& gateway = services.gateway;
      if constexpr (std::is_same_v<Request, LookupRequest> ||
                    std::is_same_v<Request, GetAttributesRequest>) {
        return gateway.get_meter().measure_call(Request::kMethod,
                                                gateway.read_through_broker(request));
      } else {
        return gateway.get_meter().measure_call(Request::kMethod, gateway.execute_request(request));
      }
    });
  }
  // Succeeds if the mutation may be sent: it is allowed, or it has a recorded success.
  Task<Status> admit_mutation(RequestId id, metadata::MutationTarget target);
  [[nodiscard]] bool is_destructive() const;
  [[nodiscard]] bool needs_announcement() const;
  Task<Status> log_pending_mutation(RequestId id, metadata::MutationTarget target);

  // Fails, or defers a refusal, if access_refusal_ applies to the operation at index_.
  Status admit_operation(Opcode opcode);
  // Returns nullptr unless the operation at index_ is a GETATTR, and the next one a CLOSE.
  [[nodiscard]] const CloseOperation* find_following_close() const;
  // Appends the status and the result of the operation at index_.
  Task<Status> execute_next_operation();
  Task<Status> resolve_groups();
  void start_following_close();
  [[nodiscard]] RequestId compute_request_id(uint32_t operation_index, OperationPhase phase,
                                             uint32_t index) const;
  Status check_position(Opcode opcode) const;
  Status check_reply_size(size_t added_size = 0) const;
  Task<Status> pin_resolution(Status status);

  // The results of the following methods are empty outside the peer's exports.
  Task<Result<gateway::Authorization>> authorize_directory(FileHandle handle);
  Task<Result<gateway::Authorization>> authorize_file(FileHandle handle);
  // Returns the export around a directory that is or was the root of one.
  Task<Result<gateway::Authorization>> authorize_former_root(InodeId export_root);
  // Authorizer::authorize_directory, with retries.
  Task<Result<gateway::Authorization>> search_exports(InodeId directory);
  // Returns the export of the open that `operations` use, normally without a request to a shard.
  Task<Result<gateway::Authorization>> authorize_transfer(FileHandle handle,
                                                          std::span<const Operation> operations);
  // Returns the rights of the client's opens of `handle`.
  Task<Result<gateway::Authorization>> authorize_opens(FileHandle handle);

  LaneServices& services_;
  ExportViewCache::Peer& peer_;
  // Both are set once the map is confirmed.
  std::shared_ptr<const ExportView> exports_;
  MapVersion exports_version_;
  ConnectionId connection_;
  Bytes record_;
  CompoundCall call_;
  uint32_t index_ = 0;
  // Both are 0 without a mutation.
  uint32_t first_mutation_index_ = 0;
  uint32_t last_mutation_index_ = 0;
  RequestDigest digest_ = compute_digest(call_);
  TimePoint start_time_ = get_loop().get_time();
  TimePoint arrival_time_ = services_.mutation_timeouts.estimate_arrival_time();
  // See RaisedTimeouts::record_reply.
  Duration earlier_peak_latency_{};
  Status access_refusal_;
  Status refusal_;
  // True if the last mutation was refused, but had succeeded earlier.
  bool has_recorded_success_ = false;
  std::optional<SlotClaim> claim_;
  bool should_cache_reply_ = false;
  size_t sequence_flags_offset_ = 0;
  // Set if an export needs them.
  gateway::ResolvedGroups resolved_groups_;
  std::string reply_;
  XdrEncoder output_{reply_};
  std::optional<Future<Result<home::CloseOpenResponse>>> started_close_;
  TaskScope tasks_;
};

template <typename T>
Task<> complete_future(Task<T> task, Future<T> future) {
  future.set_value(co_await task);
}

[[nodiscard]] Attributes make_pseudo_attributes(InodeId id, MapVersion version);
// Fails with NFS4ERR_NOTDIR or NFS4ERR_SYMLINK.
Status check_is_directory(FileType type);
// Fails with NFS4ERR_ISDIR, NFS4ERR_SYMLINK or NFS4ERR_WRONG_TYPE.
Status check_is_regular_file(FileType type);
// Returns the name as an entry of `directory`, or the protocol's error for an invalid name.
Result<EntryName> make_entry_name(const FileHandle& directory, std::string_view name);
[[nodiscard]] NfsStatus convert_to_nfs_status(const Error& error);
// Returns the status with which SEQUENCE reports `error`, if it concerns the slot as a whole.
[[nodiscard]] std::optional<NfsStatus> find_sequence_status(const Error& error);

template <typename T>
bool has_nfs_status(const Result<T>& result, NfsStatus status) {
  return !result && convert_to_nfs_status(result.error()) == status;
}

// True if `result` has an error with which an operation can be answered.
template <typename T>
bool is_final_refusal(const Result<T>& result) {
  return !result && !is_transient(result.error().code) && !find_sequence_status(result.error());
}

}  // namespace reelfs::nfs
