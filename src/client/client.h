// The connections of one event loop to a cluster, and failover between its nodes.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/hot_read_detector.h"
#include "client/leader_locator.h"
#include "client/memory_budget.h"
#include "client/node_selector.h"
#include "client/proof_table.h"
#include "client/read_cache.h"
#include "client/transfer_limiter.h"
#include "protocol/data_operations.h"
#include "protocol/lock_operations.h"
#include "rpc/endpoint.h"
#include "runtime/task_scope.h"
#include "runtime/test_hooks.h"

namespace reelfs::client {

struct ClientOptions {
  // At least one node. The others are discovered.
  std::vector<std::string> addresses;
  // The node to use whenever it works. By default the client chooses.
  std::string preferred_address;
  // False to use only the addresses above.
  bool discovers_nodes = true;
  // Each session uses one lane, which forwards, until the client sends this many requests in one
  // second per metadata lane of the cluster, or has had as many sessions as there are lanes. From
  // then on requests go straight to the leader of their shard, which takes a connection to each
  // lane, unless an option above restricts the nodes.
  size_t direct_routing_rate = 32;
  // Shown to administrators.
  std::string name;
  // A connection that is silent for this long, although it is probed, has failed.
  Duration silence_timeout = 250ms;
  // A request that takes this long, and much longer than usual, is also sent to another node.
  Duration minimum_hedge_delay = 250ms;
  // Limits on the memory of all sessions together.
  size_t write_buffer_bytes = size_t{256} << 20;
  size_t read_ahead_bytes = size_t{256} << 20;
  // Names, attributes and small files that are cached under leases. 0 disables the cache.
  size_t metadata_cache_bytes = size_t{256} << 20;
  // Clients of one thread and one export that pass inode numbers to each other share a table.
  std::shared_ptr<ProofTable> proofs;
  // How long the acknowledgment of a recall waits for a cache above the session to expire.
  Duration recall_delay{};
};

// What failover needs to know about a request.
struct CallTraits {
  bool is_bulk = false;
  // How long the server may delay the reply on purpose.
  Duration server_wait{};
  // Set if the request goes to the lane and, first, to the leader of this shard.
  std::optional<ShardId> shard;
  // The shard that probably executes the request, if one is predicted.
  std::optional<ShardId> executing_shard;
  // The file offset of a read or write. Bulk transfers are striped over gateways by it.
  uint64_t offset = 0;
  size_t transfer_size = 0;
};

// Larger reads and writes go to a data lane.
inline constexpr size_t kMaximumMetadataLaneTransfer = size_t{16} << 10;

template <typename Request>
CallTraits get_call_traits(const Request& /*request*/) {
  return {};
}
inline CallTraits get_call_traits(const ReadRequest& request) {
  return {.is_bulk = request.length > kMaximumMetadataLaneTransfer,
          .offset = request.offset,
          .transfer_size = request.length};
}
inline CallTraits get_call_traits(const WriteRequest& request) {
  return {.is_bulk = request.data.size() > kMaximumMetadataLaneTransfer,
          .offset = request.offset.value_or(0),
          .transfer_size = request.data.size()};
}
inline CallTraits get_call_traits(const TestLockRequest& request) {
  return {.server_wait = request.wait_timeout};
}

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
    proofs_->attach_proofs(request);
    return get_channel(address, own_route_, traits).call(std::move(request), timeout);
  }

  // Learns the nodes and lanes of the cluster, unless they are known, and keeps them current.
  Task<Status> discover_nodes(std::optional<Duration> timeout = std::nullopt);

  // Returns the route of a new session. The first shares the connections of the client's own calls.
  Route create_route();
  // Returns the address of the node that forwards the requests of `route`.
  [[nodiscard]] const std::string& get_current_address(Route& route) const {
    return selector_.get_address(selector_.select_first_node(route));
  }
  // Returns the shard to whose leader `request` goes, or nothing if its route's node forwards it.
  template <typename Request>
  std::optional<ShardId> locate_request(const Request& request);
  // Returns the shard that owns `entry` in the newest committed layout that the client knows.
  ShardId locate_entry(const EntryName& entry, bool is_mutation);
  // Returns nullptr if a mutation of `directory` may start. Otherwise the caller waits on the
  // result and asks again. A fetch of the layout lasts as long as a running split, and the home
  // shard would have to forward every mutation that is sent meanwhile.
  WaitList* try_admit_mutation(InodeId directory);

  [[nodiscard]] const ClientOptions& get_options() const { return options_; }
  [[nodiscard]] const ClusterFeatures& get_features() const { return features_; }
  [[nodiscard]] ProofTable& get_proofs() { return *proofs_; }
  [[nodiscard]] MemoryBudget& get_write_budget() { return write_budget_; }
  [[nodiscard]] ReadCachePool& get_read_caches() { return read_caches_; }

  [[nodiscard]] MemoryBudget& get_metadata_budget() { return metadata_budget_; }

 private:
  class FailoverCall;
  // Sends the request once. Succeeds if the reply is final, and otherwise returns the error.
  using AttemptFunction = absl::FunctionRef<Task<Status>(rpc::Channel&, bool is_resend)>;

  struct LayoutFetch {
    size_t remaining_mutation_count = 0;
    WaitList waiting_mutations;
  };

  // Bounds an attempt through a node that answers probes but not the request.
  static constexpr Duration kAttemptTimeout = 30s;

  template <typename Request>
  Task<Status> attempt_call(rpc::Channel& channel, Request request,
                            std::optional<Result<typename Request::Response>>& final_reply);
  static void plant_new_identity(RequestId& id);

  void count_forwarded_request();
  std::optional<ShardId> locate_read(ShardId shard, uint32_t read_hash);
  // Corrects the routing if `response` shows that `request` did not belong to `shard`.
  static void check_prediction(const auto& /*request*/, ShardId /*shard*/,
                               const auto& /*response*/) {}
  void check_prediction(const CreateRequest& request, ShardId shard,
                        const CreateResponse& response);
  Task<> fetch_layout(InodeId directory);
  size_t select_first_node(Route& route, CallTraits traits);

  Task<Status> run_attempts(Route& route, CallTraits traits, std::optional<Duration> timeout,
                            AttemptFunction attempt);
  bool are_all_seeds_untrusted(const Route& route, CallTraits traits);
  rpc::Channel& get_channel(const std::string& address, const Route& route, CallTraits traits);
  [[nodiscard]] Duration get_hedge_delay(CallTraits traits) const;
  [[nodiscard]] Duration get_minimum_hedge_delay(CallTraits traits) const;
  void record_latency(CallTraits traits, Duration latency);
  void suspect_node(size_t node_index);
  Task<> probe_until_restored(size_t node_index, Duration initial_delay);
  Task<Status> fetch_node_directory(std::optional<Duration> timeout);
  Task<> refresh_node_directory();

  ClientOptions options_;
  rpc::Endpoint endpoint_;
  rpc::Endpoint bulk_endpoint_;
  TransferLimiter transfer_limiter_;
  NodeSelector selector_;
  LeaderLocator locator_;
  std::map<InodeId, LayoutFetch> layout_fetches_;
  HotReadDetector hot_reads_;
  std::shared_ptr<ProofTable> proofs_ =
      options_.proofs ? options_.proofs : std::make_shared<ProofTable>();
  Route own_route_;
  size_t route_count_ = 0;
  bool is_routing_direct_ = false;
  // The requests per second that start direct routing, or nothing if it is not allowed.
  std::optional<size_t> direct_routing_threshold_;
  size_t window_request_count_ = 0;
  TimePoint window_end_time_;
  bool has_node_directory_ = false;
  ClusterFeatures features_;
  // Until node_directory_due_ is notified.
  size_t remaining_direct_request_count_ = 0;
  WaitList node_directory_due_;
  uint16_t metadata_lane_count_ = 1;
  uint16_t data_lane_count_ = 0;
  size_t cluster_lane_count_ = 1;
  // Moving averages, indexed by CallTraits::is_bulk.
  std::array<Duration, 2> average_latencies_{};
  // By node index and shard, for the requests that are routed directly.
  absl::flat_hash_map<std::pair<size_t, ShardId>, TimePoint> last_reply_times_;
  // By CallTraits::executing_shard.
  absl::flat_hash_map<ShardId, size_t> hedged_call_counts_;
  MemoryBudget metadata_budget_;
  MemoryBudget write_budget_;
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
  proofs_->attach_proofs(request);
  if constexpr (ResponseWithAttributes<typename Request::Response>) {
    request.proofs.accepts_wide_times = features_.has_wide_times;
  }
  if (!is_routing_direct_) count_forwarded_request();
  CallTraits traits = get_call_traits(request);
  if (!traits.is_bulk) traits.shard = locate_request(request);
  traits.executing_shard = traits.shard;
  if constexpr (Mutation<Request>) {
    if (!traits.shard) traits.executing_shard = request.id.prior_owner;
  }
  CO_RETURN_IF_ERROR(co_await run_attempts(route, traits, timeout, attempt));
  if (*final_reply) {
    proofs_->record_proofs(**final_reply);
    if constexpr (Mutation<Request>) {
      if (request.id.prior_owner) check_prediction(request, *request.id.prior_owner, **final_reply);
    }
  }
  co_return std::move(*final_reply);
}

template <typename Request>
std::optional<ShardId> Client::locate_request([[maybe_unused]] const Request& request) {
  if (!is_routing_direct_ || should_force_path("client.forward_request")) return std::nullopt;
  // On the direct connection it would wait behind the requests that it is meant to redirect.
  if (std::is_same_v<Request, GetDirectoryLayoutRequest>) return std::nullopt;
  if constexpr (Mutation<Request>) {
    if (request.id.prior_owner) return request.id.prior_owner;
  }
  std::optional<ShardId> shard;
  if constexpr (requires { request.entry; }) {
    shard = locate_entry(request.entry, Mutation<Request>);
  } else if constexpr (requires { request.inode; }) {
    shard = get_home_shard(request.inode);
  } else if constexpr (requires { request.directory; }) {
    shard = get_home_shard(request.directory);
  }
  const std::optional<uint32_t> read_hash = hash_mergeable_read(request);
  return shard && read_hash ? locate_read(*shard, *read_hash) : shard;
}

template <typename Request>
Task<Status> Client::attempt_call(rpc::Channel& channel, Request request,
                                  std::optional<Result<typename Request::Response>>& final_reply) {
  const CallTraits traits = get_call_traits(request);
  auto reply =
      co_await (traits.is_bulk ? transfer_limiter_.call(channel, std::move(request),
                                                        traits.transfer_size, kAttemptTimeout)
                               : channel.call(std::move(request), kAttemptTimeout));
  if (!reply && is_transient(reply.error().code)) co_return make_error(std::move(reply.error()));
  if (!final_reply) final_reply.emplace(std::move(reply));
  co_return Status();
}

}  // namespace reelfs::client
