#include "client/client.h"

#include <algorithm>

#include "client/failover_call.h"
#include "protocol/inode_operations.h"
#include "protocol/session_operations.h"
#include "runtime/test_hooks.h"

namespace reelfs::client {
namespace {

// Under overload every request is slow. Scaling the hedge delay with the average latency keeps
// hedges from multiplying that load.
constexpr int kHedgeLatencyFactor = 4;
constexpr int kLatencyAverageWeight = 16;
constexpr int kBulkHedgeDelayFactor = 2;
// TCP repairs a lost segment after 200 ms or more. Failing a connection for that would send its
// whole window again, which adds to the congestion that caused the loss.
constexpr int kBulkSilenceTimeoutFactor = 4;
// One gateway lane encrypts each written byte twice, which would limit a stream to a fraction of
// the disks' rate. This many gateways serve a session's bulk transfers, each on its own connection.
constexpr uint64_t kStripeCount = 6;
constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kNodeDirectoryRefreshInterval = 60s;
// The controller moves busy leaders, and a wrong prediction loads the former leader. So a client
// also refreshes after this many direct requests per shard, which bounds the relative cost.
constexpr size_t kDirectRequestsPerShardAndRefresh = 16;
constexpr Duration kMinimumRefreshInterval = 1s;

// Returns a delay between `delay` and 1.5 times `delay`, so that clients do not act in step.
Duration add_jitter(Duration delay) {
  return delay + Duration(get_loop().generate_random() % (delay.count() / 2 + 1));
}

}  // namespace

Client::Client(Network& network, ClientOptions options)
    : options_(std::move(options)),
      endpoint_(network, {.silence_timeout = options_.silence_timeout}),
      bulk_endpoint_(network,
                     {.silence_timeout = kBulkSilenceTimeoutFactor * options_.silence_timeout}),
      selector_(options_.addresses, options_.preferred_address),
      own_route_{.seed = get_loop().generate_random()},
      metadata_budget_(options_.metadata_cache_bytes),
      write_budget_(options_.write_buffer_bytes),
      read_caches_(options_.read_ahead_bytes) {}

Task<Status> Client::discover_nodes(std::optional<Duration> timeout) {
  if (has_node_directory_) co_return Status();
  CO_RETURN_IF_ERROR(co_await fetch_node_directory(timeout));
  if (!std::exchange(has_node_directory_, true)) scope_.spawn_task(refresh_node_directory());
  co_return Status();
}

Route Client::create_route() {
  if (route_count_++ == 0) return own_route_;
  return {.seed = get_loop().generate_random()};
}

void Client::plant_new_identity(RequestId& id) {
  // A slot that the session does not use, so that only the duplicate execution is planted.
  if (is_bug_planted("client.new_identity_on_resend")) {
    id.slot = SlotIndex((id.slot.value + kMaximumSlotCount / 2) % kMaximumSlotCount);
  }
}

void Client::count_forwarded_request() {
  if (!direct_routing_threshold_) return;
  if (const TimePoint now = get_loop().get_time(); now >= window_end_time_) {
    window_end_time_ = now + 1s;
    window_request_count_ = 0;
  }
  // So many routes have connections to most lanes anyway.
  const bool has_many_routes = route_count_ >= cluster_lane_count_;
  is_routing_direct_ = ++window_request_count_ >= *direct_routing_threshold_ || has_many_routes ||
                       should_force_path("client.route_directly");
}

ShardId Client::locate_entry(const EntryName& entry, bool is_mutation) {
  const auto [shard, is_layout_due] =
      locator_.locate_entry(entry, is_mutation, get_loop().get_time());
  if (is_layout_due) scope_.spawn_task(fetch_layout(entry.directory));
  return shard;
}

// The gateways of a hot read are the leaders' lanes of consecutive shards, which all clients derive
// from the key.
std::optional<ShardId> Client::locate_read(ShardId shard, uint32_t read_hash) {
  const size_t lane_index = locator_.find_leader(shard).value_or(0) * metadata_lane_count_ +
                            shard.value % metadata_lane_count_;
  const size_t gateway_count = hot_reads_.count_read(read_hash, lane_index, cluster_lane_count_);
  if (gateway_count == 0) return shard;
  if (gateway_count >= std::min(cluster_lane_count_, locator_.get_shard_count()))
    return std::nullopt;
  return ShardId((read_hash + get_loop().generate_random() % gateway_count) %
                 locator_.get_shard_count());
}

// A new file is on the shard of its entry, so it reveals a split at no cost.
void Client::check_prediction(const CreateRequest& request, ShardId shard,
                              const CreateResponse& response) {
  if (response.was_created && response.attributes.type == FileType::kRegular &&
      get_home_shard(response.attributes.inode) != shard &&
      locator_.record_misprediction(request.entry.directory, get_loop().get_time())) {
    scope_.spawn_task(fetch_layout(request.entry.directory));
  }
}

Task<> Client::fetch_layout(InodeId directory) {
  const auto [fetch, is_new] = layout_fetches_.try_emplace(directory);
  if (!is_new) co_return;
  fetch->second.remaining_mutation_count = locator_.get_mutation_limit(directory);
  Result<DirectoryLayout> layout =
      co_await call(own_route_, GetDirectoryLayoutRequest{directory}, kProbeTimeout);
  if (layout) locator_.store_layout(directory, std::move(*layout));
  WaitList& waiting_mutations = fetch->second.waiting_mutations;
  if (layout && !waiting_mutations.is_empty()) locator_.double_mutation_limit(directory);
  waiting_mutations.notify_all();
  layout_fetches_.erase(fetch);
}

WaitList* Client::try_admit_mutation(InodeId directory) {
  const auto fetch = layout_fetches_.find(directory);
  if (fetch == layout_fetches_.end()) return nullptr;
  if (fetch->second.remaining_mutation_count == 0 || should_force_path("client.wait_for_layout"))
    return &fetch->second.waiting_mutations;
  --fetch->second.remaining_mutation_count;
  return nullptr;
}

size_t Client::select_first_node(Route& route, CallTraits traits) {
  if (traits.shard && remaining_direct_request_count_ > 0) {
    if (--remaining_direct_request_count_ == 0) node_directory_due_.notify_all();
  }
  const std::optional<size_t> leader =
      traits.shard ? locator_.find_leader(*traits.shard) : std::nullopt;
  return leader && !selector_.is_suspected(*leader) ? *leader : selector_.select_first_node(route);
}

Task<Status> Client::run_attempts(Route& route, CallTraits traits, std::optional<Duration> timeout,
                                  AttemptFunction attempt) {
  const uint64_t stripe = traits.is_bulk ? traits.offset / kMaximumTransferSize % kStripeCount : 0;
  Route stripe_route{.seed = route.seed + stripe};
  FailoverCall call(*this, stripe == 0 ? route : stripe_route, traits, attempt);
  TimePoint now = get_loop().get_time();
  const TimePoint start_time = now;
  while (true) {
    Duration delay = call.start_due_attempt(now);
    if (timeout) delay = std::min(delay, *timeout - (now - start_time));
    if (!call.has_final_reply()) co_await call.wait_for_outcome(delay);
    if (call.has_final_reply()) co_return Status();
    now = get_loop().get_time();
    if (timeout && now - start_time >= *timeout) co_return make_error(call.get_last_error());
    // The credentials belong to another cluster, so retries cannot succeed.
    if (!has_node_directory_ && are_all_seeds_untrusted(route, traits))
      co_return make_error(call.get_last_error());
  }
}

bool Client::are_all_seeds_untrusted(const Route& route, CallTraits traits) {
  return !options_.addresses.empty() &&
         std::ranges::all_of(options_.addresses, [&](const std::string& address) {
           return get_channel(address, route, traits).is_peer_untrusted();
         });
}

rpc::Channel& Client::get_channel(const std::string& address, const Route& route,
                                  CallTraits traits) {
  const uint64_t lane_key = traits.shard ? traits.shard->value : route.seed;
  const uint64_t lane = traits.is_bulk && data_lane_count_ > 0
                            ? metadata_lane_count_ + route.seed % data_lane_count_
                            : lane_key % metadata_lane_count_;
  return (traits.is_bulk ? bulk_endpoint_ : endpoint_)
      .get_channel(address, LaneIndex(static_cast<uint16_t>(lane)),
                   traits.is_bulk ? rpc::TrafficClass::kBulk : rpc::TrafficClass::kMetadata);
}

Duration Client::get_minimum_hedge_delay(CallTraits traits) const {
  return options_.minimum_hedge_delay * (traits.is_bulk ? kBulkHedgeDelayFactor : 1);
}

Duration Client::get_hedge_delay(CallTraits traits) const {
  return traits.server_wait +
         std::max(get_minimum_hedge_delay(traits),
                  kHedgeLatencyFactor * average_latencies_[traits.is_bulk ? 1 : 0]);
}

void Client::record_latency(CallTraits traits, Duration latency) {
  Duration& average = average_latencies_[traits.is_bulk ? 1 : 0];
  average += (latency - average) / kLatencyAverageWeight;
}

void Client::suspect_node(size_t node_index) {
  if (const auto duration = selector_.suspect_node(node_index, get_loop().get_time())) {
    record_coverage("client.suspected_node");
    scope_.spawn_task(probe_until_restored(node_index, *duration));
  }
}

Task<> Client::probe_until_restored(size_t node_index, Duration initial_delay) {
  co_await sleep_for(add_jitter(initial_delay));
  while (selector_.is_member(node_index)) {
    // The probe is a read that needs a quorum, so a node in a minority fails it.
    const auto reply = co_await call_node(selector_.get_address(node_index),
                                          CheckAccessRequest{.inode = kRootInode}, kProbeTimeout);
    if (reply || !is_transient(reply.error().code)) break;
    co_await sleep_for(add_jitter(kProbeInterval));
  }
  selector_.restore_node(node_index, get_loop().get_time());
}

Task<Status> Client::fetch_node_directory(std::optional<Duration> timeout) {
  CO_ASSIGN_OR_RETURN(const NodeDirectory directory,
                      co_await call(own_route_, ListNodesRequest(), timeout));
  if (options_.discovers_nodes && !directory.addresses.empty()) {
    selector_.set_members(directory.addresses);
  }
  metadata_lane_count_ = std::max<uint16_t>(directory.metadata_lane_count, 1);
  data_lane_count_ = directory.data_lane_count;
  if (options_.discovers_nodes && options_.preferred_address.empty() &&
      !directory.leader_indexes.empty()) {
    cluster_lane_count_ = directory.addresses.size() * metadata_lane_count_;
    direct_routing_threshold_ = options_.direct_routing_rate * cluster_lane_count_;
    locator_.set_directory(directory, selector_);
  }
  // All features come with one feature version, which never decreases.
  if (!features_.has_wide_times) {
    const auto features = co_await call(own_route_, GetClusterFeaturesRequest(), timeout);
    if (features && features->has_wide_times) features_ = *features;
  }
  co_return Status();
}

Task<> Client::refresh_node_directory() {
  while (true) {
    co_await sleep_for(kMinimumRefreshInterval);
    remaining_direct_request_count_ =
        kDirectRequestsPerShardAndRefresh * locator_.get_shard_count();
    co_await node_directory_due_.wait_for(add_jitter(kNodeDirectoryRefreshInterval));
    // After a failure the known directory stays in use.
    static_cast<void>(co_await fetch_node_directory(kNodeDirectoryRefreshInterval));
  }
}

}  // namespace reelfs::client
