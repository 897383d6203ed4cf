#include "client/routing/node_pool.h"

#include <algorithm>

#include "protocol/inode_operations.h"
#include "runtime/backoff.h"
#include "runtime/test_hooks.h"

namespace reelfs::client {
namespace {

// TCP repairs a lost segment after 200 ms or more. Failing a connection for that would send its
// whole window again, which adds to the congestion that caused the loss.
constexpr int kBulkSilenceTimeoutFactor = 4;
// A blocked call has up to three attempts, whose probes would otherwise be 24 packets per second.
constexpr Duration kProbePause = 750ms;
constexpr int kMaximumTimeoutFactor = 32;
constexpr int kTimeoutDecayDivisor = 8;
constexpr Duration kFirstProbeDelay = 250ms;
constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeTimeout = 1s;
// How long a node is suspected if it is not probed, unless is_using_fallback_node extends that.
constexpr Duration kUnprobedSuspicionDuration = 10s;
// Each suspicion moves the retries to one more node, which costs that node a handshake. Without a
// limit on their rate, the clients of a restarting cluster would connect to all of its nodes.
constexpr Duration kSuspicionInterval = 1s;
constexpr int kSuspicionBurstCount = 2;
// That rate is too low for a client whose session is at stake. In this part of an outage, it probes
// every node once per period, which is below the 7 s by which the expiry exceeds the promised 60 s.
constexpr Duration kSearchStartDelay = 40s;
constexpr Duration kSearchEndDelay = 90s;
constexpr Duration kSearchPeriod = 3s;
constexpr Duration kMinimumSearchInterval = 10ms;

// True while the home node of `route` is suspected and another node is not. Only suspicions advance
// the search for a reachable node, so ending them would restart it at the best ranks.
bool is_using_fallback_node(const NodeSelector& selector, const Route& route) {
  const size_t best_index = selector.select_node(route, {}).value_or(0);
  return !selector.is_suspected(best_index) && !selector.is_home_node(route, best_index);
}

}  // namespace

NodePool::NodePool(Network& network, const ClientOptions& options, CapabilityTable& capabilities)
    : options_(options),
      capabilities_(capabilities),
      endpoint_(network, {.silence_timeout = options.silence_timeout,
                          .probe_pause = kProbePause,
                          .on_late_answer = [this] { double_timeouts(); },
                          .on_overdue_handshake = [this] { start_waiting_for_handshakes(); }}),
      bulk_endpoint_(network,
                     {.silence_timeout = kBulkSilenceTimeoutFactor * options.silence_timeout}),
      selector_(options.addresses, options.preferred_address) {
  start_waiting_for_handshakes();
  for (rpc::Endpoint* endpoint : {&endpoint_, &bulk_endpoint_}) {
    endpoint->register_message_handler<AvoidNodeNotice>(
        PeerRole::kNode,
        [this](const AvoidNodeNotice& notice, rpc::CallContext) { avoid_node(notice); });
  }
}

void NodePool::set_directory(const NodeDirectory& directory) {
  if (options_.discovers_nodes && !directory.addresses.empty()) {
    selector_.set_members(directory.addresses);
  }
  metadata_lane_count_ = std::max<uint16_t>(directory.metadata_lane_count, 1);
  data_lane_count_ = directory.data_lane_count;
}

void NodePool::refuse_revoked_nodes(std::vector<Revocation> revocations) {
  std::ranges::sort(revocations);
  const auto check_server = [revocations =
                                 std::move(revocations)](const Connection& connection) -> Status {
    const PeerIdentity& identity = connection.get_peer_identity();
    if (!is_revoked(revocations, identity)) return {};
    return make_error(ErrorCode::kUnavailable, "the certificate of server '{}' is revoked",
                      identity.name);
  };
  endpoint_.set_admission_check(check_server);
  bulk_endpoint_.set_admission_check(check_server);
}

bool NodePool::are_all_seeds_untrusted(const Route& route, CallTraits traits) {
  return !options_.addresses.empty() &&
         std::ranges::all_of(options_.addresses, [&](const std::string& address) {
           return get_channel(address, route, traits).is_peer_untrusted();
         });
}

rpc::Channel& NodePool::get_channel(const std::string& address, const Route& route,
                                    CallTraits traits) {
  const uint64_t lane_key = traits.shard ? traits.shard->value : route.seed;
  const uint64_t lane = traits.is_bulk && data_lane_count_ > 0
                            ? metadata_lane_count_ + route.seed % data_lane_count_
                            : lane_key % metadata_lane_count_;
  return (traits.is_bulk ? bulk_endpoint_ : endpoint_)
      .get_channel(address, LaneIndex(static_cast<uint16_t>(lane)),
                   traits.is_bulk ? rpc::TrafficClass::kBulk : rpc::TrafficClass::kMetadata);
}

// Under overload every node seems silent. With fixed timeouts, the clients would discard each reply
// and open further connections, until nothing is served.
void NodePool::double_timeouts() {
  record_coverage("client.timeouts_doubled");
  endpoint_.set_silence_timeout(std::min(2 * endpoint_.get_silence_timeout(),
                                         kMaximumTimeoutFactor * options_.silence_timeout));
}

void NodePool::start_waiting_for_handshakes() {
  waits_for_handshakes_ = true;
  endpoint_.set_waits_for_accepted_connections(true);
}

void NodePool::adapt_timeouts(Duration sufficient_timeout) {
  // A slow first reply shows an overload before any timeout has opened another connection.
  if (std::exchange(waits_for_handshakes_, false)) {
    endpoint_.set_waits_for_accepted_connections(false);
    endpoint_.set_silence_timeout(std::clamp(sufficient_timeout, endpoint_.get_silence_timeout(),
                                             kMaximumTimeoutFactor * options_.silence_timeout));
  }
  const Duration timeout = endpoint_.get_silence_timeout();
  const Duration excess = timeout - std::max(sufficient_timeout, options_.silence_timeout);
  if (excess > Duration()) endpoint_.set_silence_timeout(timeout - excess / kTimeoutDecayDivisor);
}

// If every client probed every failed node, each node would get a handshake from every client in
// its first second after a restart.
void NodePool::suspect_node(size_t node_index, const Route& route) {
  if (selector_.is_suspected(node_index) || get_channel(node_index, route).is_connect_queued())
    return;
  const TimePoint now = get_loop().get_time();
  const bool requires_probe = uses_all_lanes_ || selector_.is_home_node(route, node_index);
  if (!requires_probe && suspicion_budget_time_ > now + kSuspicionBurstCount * kSuspicionInterval)
    return;
  selector_.set_suspected(node_index, true);
  record_coverage("client.suspected_node");
  if (!requires_probe)
    suspicion_budget_time_ = std::max(suspicion_budget_time_, now) + kSuspicionInterval;
  scope_.spawn_task(restore_node_later(node_index, route, requires_probe));
}

void NodePool::record_silence(const Route& route) {
  if (!outage_start_time_) outage_start_time_ = get_loop().get_time();
  if (is_search_due() && !std::exchange(is_searching_, true))
    scope_.spawn_task(search_reachable_node(route));
}

// With uses_all_lanes_, every suspected node is probed anyway.
bool NodePool::is_search_due() const {
  if (!outage_start_time_ || uses_all_lanes_) return false;
  const Duration duration = get_loop().get_time() - *outage_start_time_;
  return duration >= kSearchStartDelay && duration < kSearchEndDelay;
}

Task<> NodePool::search_reachable_node(Route route) {
  record_coverage("client.node_search_started");
  size_t node_index = get_loop().generate_random() % selector_.get_node_count();
  while (is_search_due()) {
    node_index = (node_index + 1) % selector_.get_node_count();
    if (selector_.is_member(node_index)) scope_.spawn_task(probe_node(node_index, route));
    co_await sleep_for(std::max(kSearchPeriod / static_cast<int64_t>(selector_.get_node_count()),
                                kMinimumSearchInterval));
    // The handshake may wait behind those of all other clients, and more would add to that.
    if (get_channel(node_index, route).is_handshake_pending()) co_await sleep_for(kProbeTimeout);
  }
  is_searching_ = false;
}

// A node that answers becomes the only one that is not suspected.
Task<> NodePool::probe_node(size_t node_index, Route route) {
  const auto reply =
      co_await get_channel(node_index, route).call(ListNodesRequest(), kProbeTimeout);
  if (!reply || !is_search_due()) co_return;
  record_answer();
  restore_node(node_index);
  for (size_t index = 0; index < selector_.get_node_count(); ++index) {
    if (index == node_index || selector_.is_suspected(index)) continue;
    selector_.set_suspected(index, true);
    scope_.spawn_task(restore_node_later(index, route, selector_.is_home_node(route, index)));
  }
}

void NodePool::avoid_node(const AvoidNodeNotice& notice) {
  const std::optional<size_t> node_index = selector_.find_node(notice.address);
  if (!node_index || selector_.is_avoided(*node_index)) return;
  record_coverage("client.avoided_node");
  selector_.set_avoided(*node_index, true);
  scope_.spawn_task(end_avoidance_later(*node_index, notice.duration));
  gateway_watchers_.notify_all();
}

Task<> NodePool::end_avoidance_later(size_t node_index, Duration delay) {
  co_await sleep_for(delay);
  selector_.set_avoided(node_index, false);
}

Task<> NodePool::restore_node_later(size_t node_index, Route route, bool requires_probe) {
  co_await sleep_for(add_jitter(requires_probe ? kFirstProbeDelay : kUnprobedSuspicionDuration));
  while (!requires_probe && selector_.is_suspected(node_index) && !uses_all_lanes_ &&
         is_using_fallback_node(selector_, route))
    co_await sleep_for(add_jitter(kUnprobedSuspicionDuration));
  while (requires_probe && selector_.is_suspected(node_index) && selector_.is_member(node_index)) {
    // The probe is a read that needs a quorum, so a node in a minority fails it.
    CheckAccessRequest request{.inode = kRootInode};
    capabilities_.attach_capabilities(request);
    const auto reply =
        co_await get_channel(node_index, route).call(std::move(request), kProbeTimeout);
    if (reply || !is_transient(reply.error().code)) break;
    co_await sleep_for(add_jitter(kProbeInterval));
  }
  restore_node(node_index);
}

}  // namespace reelfs::client
