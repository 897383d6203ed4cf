// The connections of one event loop to a cluster, and failover between its nodes.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/cache/memory_budget.h"
#include "client/file/read_cache.h"
#include "client/file/upload_window.h"
#include "client/routing/failover_call.h"
#include "client/routing/node_pool.h"
#include "client/routing/request_router.h"
#include "protocol/lease_operations.h"
#include "protocol/snapshot_operations.h"
#include "runtime/task_scope.h"
#include "runtime/test_hooks.h"

namespace reelfs::client {

class FenceTable;

// Sessions of one Client share its connections; give a session its own Client for its own
// connections. Construct and use it on one event loop. It must outlive its sessions.
class Client {
 public:
  Client(Network& network, ClientOptions options);

  // Sends `request` through as many nodes as it takes to get a reply that is not transient, so the
  // request must be safe to repeat. Returns a transient error only after `timeout`.
  template <typename Request>
  Task<Result<typename Request::Response>> call(Route& route, Request request,
                                                std::optional<Duration> timeout = std::nullopt);

  // Sends `request` once, to the node at `address`, and returns whatever happens.
  template <typename Request>
  Task<Result<typename Request::Response>> call_node(const std::string& address, Request request,
                                                     Duration timeout) {
    const CallTraits traits = get_call_traits(request);
    capabilities_->attach_capabilities(request);
    return nodes_.get_channel(address, own_route_, traits).call(std::move(request), timeout);
  }

  // Learns the nodes and lanes of the cluster, unless they are known, and keeps them current.
  Task<Status> discover_nodes(std::optional<Duration> timeout = std::nullopt);

  // Returns the route of a new session. The first shares the connections of the client's own calls.
  Route create_route();
  // Returns `route`, changed so that bulk transfers go first to the node at `holder_address`.
  [[nodiscard]] Route make_holder_route(Route route, const std::string& holder_address) const;
  // Returns the address of the node that forwards the requests of `route`.
  [[nodiscard]] const std::string& get_current_address(Route& route) const {
    return nodes_.get_selector().get_address(nodes_.get_selector().select_first_node(route));
  }

  [[nodiscard]] const ClientOptions& get_options() const { return options_; }
  [[nodiscard]] NodePool& get_nodes() { return nodes_; }
  // See ClusterFeatures::fingerprint.
  [[nodiscard]] uint32_t get_cluster_fingerprint() const { return cluster_fingerprint_; }
  // Returns ClusterFeatures::has_acls, and asks a node unless that is known to be true.
  Task<bool> confirm_acl_support();
  // True once a node has reported feature version 5.
  [[nodiscard]] bool may_send_write_times() const { return has_acl_support_; }
  [[nodiscard]] bool may_send_open_hints() const { return has_acl_support_; }
  // See ClusterFeatures::upload_size.
  [[nodiscard]] uint32_t get_upload_size() const {
    return upload_size_ != 0 ? upload_size_ : kMaximumTransferSize;
  }
  void set_upload_size(uint32_t upload_size) { upload_size_ = upload_size; }
  [[nodiscard]] RequestRouter& get_router() { return router_; }
  [[nodiscard]] CapabilityTable& get_capabilities() { return *capabilities_; }
  // `table` may be null, which is the default.
  void set_fence_table(FenceTable* table) { fence_table_ = table; }
  [[nodiscard]] FenceTable* get_fence_table() const { return fence_table_; }
  [[nodiscard]] MemoryBudget& get_write_budget() { return write_budget_; }
  [[nodiscard]] UploadWindow& get_upload_window() { return upload_window_; }
  [[nodiscard]] ReadCachePool& get_read_caches() { return read_caches_; }

  [[nodiscard]] MemoryBudget& get_metadata_budget() { return metadata_budget_; }
  // Counts the batches that directory readers are fetching.
  [[nodiscard]] MemoryBudget& get_listing_budget() { return listing_budget_; }
  // Each gets the recalls that a gateway sends for its epoch.
  [[nodiscard]] auto& get_recall_listeners() { return recall_listeners_; }

 private:
  // Four full batches of DirectoryReader.
  static constexpr size_t kMaximumFetchedEntryCount = size_t{4} << 16;

  // Bounds an attempt through a node that answers probes but not the request.
  static constexpr Duration kAttemptTimeout = 30s;

  template <typename Request>
  Task<Status> attempt_call(rpc::Channel& channel, Request request,
                            std::optional<Result<typename Request::Response>>& final_reply);
  static void plant_new_identity(RequestId& id);

  // Returns which of the connections of `route` a transfer uses.
  uint64_t select_stripe(Route& route, const CallTraits& traits);
  Task<Status> run_attempts(Route& route, CallTraits traits, std::optional<Duration> timeout,
                            AttemptFunction attempt);
  Task<Status> fetch_node_directory(std::optional<Duration> timeout);
  Task<> fetch_features(std::optional<Duration> timeout);
  Task<Status> fetch_revocations(std::optional<Duration> timeout);
  Task<> refresh_node_directory();

  ClientOptions options_;
  std::shared_ptr<CapabilityTable> capabilities_ =
      options_.capabilities ? options_.capabilities : std::make_shared<CapabilityTable>();
  FenceTable* fence_table_ = nullptr;
  NodePool nodes_;
  RequestRouter router_;
  FailoverState failover_;
  Route own_route_;
  bool has_node_directory_ = false;
  size_t revocation_count_ = 0;
  // After an upgrade it becomes true with the next node directory, or the first ACL in a response.
  bool has_acl_support_ = false;
  uint32_t cluster_fingerprint_ = 0;
  // 0 until a node has reported it.
  uint32_t upload_size_ = 0;
  absl::flat_hash_map<LeaseEpoch, std::function<void(const RecallBatch&)>> recall_listeners_;
  MemoryBudget metadata_budget_;
  MemoryBudget write_budget_;
  MemoryBudget listing_budget_{kMaximumFetchedEntryCount * sizeof(DirectoryEntry)};
  UploadWindow upload_window_;
  ReadCachePool read_caches_;
  TaskScope scope_;
};

template <typename Request>
Task<Result<typename Request::Response>> Client::call(Route& route, Request request,
                                                      std::optional<Duration> timeout) {
  std::optional<Result<typename Request::Response>> final_reply;
  const auto attempt = [&](rpc::Channel& channel, [[maybe_unused]] bool is_resend) {
    if constexpr (Mutation<Request>) {
      if (is_resend) plant_new_identity(request.id);
    }
    return attempt_call(channel, request, final_reply);
  };
  capabilities_->attach_capabilities(request);
  if constexpr (ResponseWithAttributes<typename Request::Response>) {
    request.capabilities.accepts_wide_times = true;
  }
  if constexpr (std::is_same_v<Request, CreateRequest>) {
    if (!has_acl_support_) request.umasked_bits = 0;
  }
  router_.count_request();
  CallTraits traits = get_call_traits(request);
  traits.accesses_file = FileAccess<Request>;
  if (!traits.is_bulk) traits.shard = router_.locate_request(request);
  CO_RETURN_IF_ERROR(co_await run_attempts(route, traits, timeout, attempt));
  if (*final_reply) {
    capabilities_->record_capabilities(**final_reply);
    if (!has_acl_support_) {
      visit_response_attributes(**final_reply, [this](const Attributes& attributes) {
        has_acl_support_ |= attributes.acls.get_entry_count() > 0;
      });
    }
    if constexpr (std::is_same_v<Request, CreateRequest>)
      router_.check_prediction(request, **final_reply);
    if constexpr (std::is_same_v<Request, GetSnapshotEpochRequest>) {
      if (has_acl_support_ && **final_reply != SnapshotEpoch())
        capabilities_->record_snapshot_epoch(request.tag, **final_reply);
    }
    if constexpr (std::is_same_v<Request, WriteRequest>) router_.record_write(request.inode);
    if constexpr (std::is_same_v<Request, RenameRequest>)
      router_.record_rename(request.source.directory);
  }
  co_return std::move(*final_reply);
}

template <typename Request>
Task<Status> Client::attempt_call(rpc::Channel& channel, Request request,
                                  std::optional<Result<typename Request::Response>>& final_reply) {
  const CallTraits traits = get_call_traits(request);
  auto reply = co_await (
      traits.is_bulk ? failover_.transfer_limiter.call(channel, std::move(request),
                                                       traits.transfer_size, kAttemptTimeout)
                     : channel.call(std::move(request), kAttemptTimeout));
  if (!reply && is_transient(reply.error().code)) co_return make_error(std::move(reply.error()));
  if (!final_reply) final_reply.emplace(std::move(reply));
  co_return Status();
}

}  // namespace reelfs::client
