#include "failover/address_manager.h"

#include <spdlog/spdlog.h>

#include "runtime/future.h"

namespace reelfs::failover {
namespace {

constexpr Duration kUpdateInterval = 50ms;
constexpr Duration kRenewalInterval = 500ms;
// The channel detects a dead or silent neighbor while a request waits.
constexpr Duration kReportWaitTime = 5s;
constexpr Duration kReportTimeout = 2 * kReportWaitTime;
constexpr Duration kPollRetryDelay = 100ms;
constexpr Duration kConfirmationTimeout = 500ms;
// Announcements repeat at growing intervals until a frozen holder has surely lost the address,
// because until then its kernel answers ARP requests. Afterwards they are rare, without tickle
// ACKs.
constexpr Duration kTakeoverDuration = 3 * AddressManager::kAddressLifetime;
constexpr Duration kMinimumAnnouncementInterval = 100ms;
constexpr Duration kMaximumAnnouncementInterval = 600ms;
constexpr Duration kSteadyAnnouncementInterval = 30s;
// The time for every node to learn a new ring, or for a started node to become eligible.
constexpr Duration kRingChangeDelay = 3s;
constexpr Duration kHostWarningInterval = 10s;
constexpr Duration kClientProbeInterval = 1s;
// 198.51.100.1 is reserved for documentation (RFC 5737), so only a default route leads to it.
constexpr Ipv4Address kDistantHost{0xc6336401};

// ARP cannot reach a host behind a router, so the router answers for it.
std::vector<Ipv4Address> probe_next_hops(HostNetwork& network,
                                         const std::vector<Ipv4Address>& hosts) {
  std::map<Ipv4Address, std::vector<Ipv4Address>> hosts_by_next_hop;
  for (const Ipv4Address host : hosts)
    hosts_by_next_hop[network.find_router(host).value_or(host)].push_back(host);
  std::vector<Ipv4Address> next_hops;
  next_hops.reserve(hosts_by_next_hop.size());
  for (const auto& entry : hosts_by_next_hop) next_hops.push_back(entry.first);
  std::vector<Ipv4Address> answered_hosts;
  for (const Ipv4Address next_hop : network.probe_hosts(ProbeProtocol::kArp, next_hops)) {
    answered_hosts.push_back(next_hop);
    std::ranges::copy(hosts_by_next_hop[next_hop], std::back_inserter(answered_hosts));
  }
  return answered_hosts;
}

}  // namespace

AddressManager::AddressManager(Options options, NodeId node, rpc::Endpoint& endpoint,
                               WorkerPool& pool, CloseConnections close_connections,
                               ClusterObserver cluster, const ClusterMap& map)
    : options_(std::move(options)),
      node_(node),
      endpoint_(endpoint),
      pool_(pool),
      close_connections_(std::move(close_connections)),
      cluster_(std::move(cluster)) {
  endpoint_.register_handler<GetHolderReportRequest>(
      PeerRole::kNode,
      [this](GetHolderReportRequest request, rpc::CallContext) { return get_report(request); });
  publish_report();
  set_map(map);
  tasks_.spawn_task(run_updates());
  tasks_.spawn_task(probe_clients(ProbeProtocol::kIcmp, reachability_, report_.reachability));
  tasks_.spawn_task(
      probe_clients(ProbeProtocol::kArp, arp_reachability_, report_.arp_reachability));
}

void AddressManager::set_map(const ClusterMap& map) {
  feature_version_ = map.feature_version;
  Ring ring(map);
  if (ring == ring_) return;
  const std::vector<NodeId> nodes = ring.list_neighbors(node_);
  ring_ = std::move(ring);
  std::erase_if(neighbors_,
                [&](const auto& entry) { return std::ranges::count(nodes, entry.first) == 0; });
  for (const NodeId node : nodes) {
    Neighbor& neighbor = neighbors_[node];
    if (neighbor.channel != nullptr) continue;
    neighbor.channel = &endpoint_.get_channel(map.find_node(node)->address, LaneIndex(),
                                              rpc::TrafficClass::kConsensus);
    neighbor.tasks.spawn_task(watch_neighbor(neighbor));
    neighbor.tasks.spawn_task(watch_through_relays(node, neighbor));
  }
}

void AddressManager::set_quorum(bool has_quorum) {
  if (has_quorum == quorum_start_time_.has_value()) return;
  quorum_start_time_ = has_quorum ? std::optional(get_loop().get_time()) : std::nullopt;
}

void AddressManager::set_connections(ConnectionTable connections) {
  for (AddressReport& report : report_.addresses) {
    std::vector<ClientConnection>& current = connections[report.address];
    std::ranges::sort(current);
    if (!report.is_held || report.connections == current) continue;
    report.connections = std::move(current);
    publish_report();
  }
}

std::vector<Ipv4Address> AddressManager::list_held_addresses() const {
  std::vector<Ipv4Address> addresses;
  addresses.reserve(held_addresses_.size());
  for (const auto& [address, held] : held_addresses_) addresses.push_back(address);
  return addresses;
}

Task<Result<std::optional<HolderReport>>> AddressManager::get_report(
    GetHolderReportRequest request) {
  if (const std::optional<NodeId> node = std::exchange(request.relay_target, {})) {
    const auto target = neighbors_.find(*node);
    if (target == neighbors_.end() || !target->second.answers_directly)
      co_return make_error(ErrorCode::kUnavailable, "node {} is not a reachable neighbor", *node);
    co_return co_await target->second.channel->call(request, kReportTimeout);
  }
  if (request.should_wait && request.known_version == report_.version) {
    co_await report_changes_.wait_for(kReportWaitTime);
  }
  co_return request.known_version == report_.version ? std::nullopt : std::optional(report_);
}

void AddressManager::publish_report() {
  report_.version = get_loop().generate_random();
  report_changes_.notify_all();
}

AddressReport& AddressManager::get_own_report(Ipv4Address address) {
  const auto found = std::ranges::find(report_.addresses, address, &AddressReport::address);
  return found != report_.addresses.end() ? *found : report_.addresses.emplace_back(address);
}

Task<> AddressManager::watch_neighbor(Neighbor& neighbor) {
  while (true) {
    co_await poll_neighbor(neighbor, neighbor.answers_directly);
    if (!neighbor.answers_directly) co_await sleep_for(kPollRetryDelay);
  }
}

// Without this, both ends of a failed link would hold an address. No takeover waits for a relay.
Task<> AddressManager::watch_through_relays(NodeId node, Neighbor& neighbor) {
  NodeId relay_node = node;
  while (true) {
    if (!neighbor.answers_through_relay) co_await sleep_for(kPollRetryDelay);
    auto relay = neighbor.answers_through_relay ? neighbors_.lower_bound(relay_node)
                                                : neighbors_.upper_bound(relay_node);
    if (relay == neighbors_.end()) relay = neighbors_.begin();
    relay_node = relay->first;
    Result<std::optional<HolderReport>> response = make_error(ErrorCode::kUnavailable);
    if (!neighbor.answers_directly && relay->second.answers_directly &&
        feature_version_ >= kFeatureVersion5) {
      const uint64_t known_version = neighbor.report ? neighbor.report->version : 0;
      response = co_await relay->second.channel->call(
          GetHolderReportRequest{known_version, neighbor.answers_through_relay, node},
          kReportTimeout);
    }
    // A direct response may be newer.
    const bool is_accepted = response && !neighbor.answers_directly;
    if (is_accepted && *response) accept_report(neighbor, std::move(**response));
    if (std::exchange(neighbor.answers_through_relay, is_accepted) || is_accepted)
      neighbor_changes_.notify_all();
  }
}

// Returns true if the neighbor answered, even if only that it has no floating addresses configured.
Task<bool> AddressManager::poll_neighbor(Neighbor& neighbor, bool should_wait) {
  const uint64_t known_version = neighbor.report ? neighbor.report->version : 0;
  auto response = co_await neighbor.channel->call(
      GetHolderReportRequest{known_version, should_wait}, kReportTimeout);
  neighbor.answers_directly = response.has_value();
  if (response) neighbor.answers_through_relay = false;
  if (response && *response) accept_report(neighbor, std::move(**response));
  neighbor_changes_.notify_all();
  co_return response || !is_transient(response.error().code);
}

// A takeover is noticed even if it has ended, as after a short pause of this process. The sockets
// from before it must close: a client reconnects from the same port, and such a socket would
// neither accept the segments of the client's newer connection nor reset it.
void AddressManager::accept_report(Neighbor& neighbor, HolderReport report) {
  for (auto& [address, held] : held_addresses_) {
    const AddressReport* const current = report.find_address(address);
    if (current == nullptr) continue;
    held.connections_to_tickle.insert(current->connections.begin(), current->connections.end());
    if (!neighbor.report) continue;
    const AddressReport* const previous = neighbor.report->find_address(address);
    held.is_superseded |= previous == nullptr || previous->takeover_id != current->takeover_id;
  }
  neighbor.report = std::move(report);
}

// A node that was just cut off sees its neighbors fail before it misses its quorum, and must not
// take their addresses. Returns true if a majority of the neighborhood, or of the shards, answers
// now.
Task<bool> AddressManager::confirm_connectivity() {
  if (neighbors_.empty()) co_return true;
  const auto missing_count = std::make_shared<size_t>((neighbors_.size() + 1) / 2);
  const Future<bool> majority;
  const auto count_answer = [](Task<bool> poll, std::shared_ptr<size_t> count,
                               Future<bool> future) -> Task<> {
    if (co_await poll && --*count == 0 && !future.is_ready()) future.set_value(true);
  };
  for (auto& [node, neighbor] : neighbors_) {
    neighbor.tasks.spawn_task(
        count_answer(poll_neighbor(neighbor, /*should_wait=*/false), missing_count, majority));
  }
  if (co_await majority.wait_for(kUpdateInterval)) co_return true;
  TaskScope confirmation;
  confirmation.spawn_task(
      count_answer(cluster_.confirm_quorum(), std::make_shared<size_t>(1), majority));
  co_return co_await majority.wait_for(kConfirmationTimeout - kUpdateInterval);
}

Task<> AddressManager::probe_clients(ProbeProtocol protocol, ReachabilityMonitor& monitor,
                                     ClientReachability& reported) {
  const auto list_reports = [this] {
    std::vector<const HolderReport*> reports;
    for (const auto& [node, neighbor] : neighbors_) {
      if (neighbor.is_reachable() && neighbor.report) reports.push_back(&*neighbor.report);
    }
    return reports;
  };
  while (true) {
    co_await sleep_for(kClientProbeInterval);
    if (!monitor.has_known_hosts()) {
      auto find_router = [host = options_.host_network] { return host->find_router(kDistantHost); };
      if (const auto router = co_await run_blocking(pool_, std::move(find_router)))
        monitor.set_initial_host(*router);
    }
    // ARP requests are broadcasts, so they are sent only while pings get no answer.
    const bool needs_sample =
        protocol == ProbeProtocol::kIcmp || !report_.reachability.silent_hosts.empty();
    std::vector<Ipv4Address> hosts =
        monitor.select_probed_hosts(report_, list_reports(), needs_sample);
    const bool detects_partial_loss =
        protocol == ProbeProtocol::kIcmp && feature_version_ >= kFeatureVersion5;
    if (detects_partial_loss) {
      std::ranges::copy(partial_loss_.select_probed_hosts(report_, list_reports()),
                        std::back_inserter(hosts));
      std::ranges::sort(hosts);
      hosts.erase(std::ranges::unique(hosts).begin(), hosts.end());
    }
    auto probe_hosts = [host = options_.host_network, protocol, hosts = std::move(hosts)] {
      return protocol == ProbeProtocol::kArp ? probe_next_hops(*host, hosts)
                                             : host->probe_hosts(protocol, hosts);
    };
    const std::vector<Ipv4Address> answered_hosts =
        co_await run_blocking(pool_, std::move(probe_hosts));
    const ClientReachability current = monitor.finish_round(answered_hosts, list_reports());
    if (std::exchange(reported, current) != current) publish_report();
    if (report_.can_hold_addresses() && monitor.has_lost_clients()) {
      spdlog::warn("NFS clients such as {} answer another node, but not this one",
                   format_ipv4_address(current.silent_hosts.front()));
    }
    if (detects_partial_loss)
      record_partial_loss(partial_loss_.finish_round(answered_hosts, list_reports()));
  }
}

void AddressManager::record_partial_loss(const ClientReachability& reachability) {
  if (std::exchange(report_.partial_reachability, reachability) != reachability) publish_report();
  if (const auto host = partial_loss_.find_lost_host(); host && report_.is_eligible) {
    spdlog::warn("the NFS client {} answers another node, but not this one",
                 format_ipv4_address(*host));
  }
}

// Only this task adds and removes elements of held_addresses_.
Task<> AddressManager::run_updates() {
  while (true) {
    const bool can_hold = !reachability_.has_lost_clients() &&
                          !arp_reachability_.has_lost_clients() && quorum_start_time_ &&
                          get_loop().get_time() >= *quorum_start_time_ + kEligibilityDelay;
    const bool is_fallback = can_hold && partial_loss_.find_lost_host();
    if (report_.can_hold_addresses() != can_hold || report_.is_fallback != is_fallback) {
      report_.is_eligible = can_hold && !is_fallback;
      report_.is_fallback = is_fallback;
      publish_report();
    }
    co_await release_addresses();
    co_await take_addresses();
    co_await renew_addresses();
    co_await repeat_announcements();
    co_await neighbor_changes_.wait_for(kUpdateInterval);
  }
}

bool AddressManager::is_responsible(Ipv4Address address) const {
  return std::ranges::count(ring_->list_candidates(address), node_) > 0 ||
         ring_->find_first_running_node(address, cluster_.is_node_silent) == node_;
}

// A holder keeps an address until a better candidate has it, so that no connection is refused.
bool AddressManager::should_hold(Ipv4Address address) const {
  if (!report_.can_hold_addresses()) return false;
  const bool is_held = held_addresses_.contains(address);
  const std::vector<NodeId> candidates = ring_->list_candidates(address);
  if (std::ranges::count(candidates, node_) == 0) {
    return is_responsible(address) ||
           (is_held && get_loop().get_time() <
                           held_addresses_.at(address).responsibility_time + kRingChangeDelay);
  }
  bool is_earlier = true;
  for (const NodeId node : candidates) {
    if (node == node_) {
      is_earlier = false;
      continue;
    }
    const Neighbor& other = neighbors_.at(node);
    if (!other.is_reachable() || !other.report) continue;
    const bool is_better = report_.is_fallback ? is_earlier || other.report->is_eligible
                                               : is_earlier && !other.report->is_fallback;
    if (is_better &&
        (is_held ? other.report->is_holding(address) : other.report->can_hold_addresses()))
      return false;
  }
  return true;
}

Task<> AddressManager::release_addresses() {
  for (const Ipv4Address address : list_held_addresses()) {
    HeldAddress& held = held_addresses_.at(address);
    if (is_responsible(address)) held.responsibility_time = get_loop().get_time();
    if (!held.is_superseded && should_hold(address)) continue;
    spdlog::info("releasing the floating address {}", format_ipv4_address(address));
    held_addresses_.erase(address);
    get_own_report(address).is_held = false;
    // Normally the connections close silently, after the removal, and the next holder resets them
    // when it is ready. It may not know them after a ring change, or if it is cut off.
    if (std::ranges::count(ring_->list_candidates(address), node_) == 0 ||
        std::ranges::any_of(neighbors_,
                            [](const auto& entry) { return !entry.second.is_reachable(); })) {
      co_await close_connections_(address);
    }
    co_await call_host([address](HostNetwork& host) { return host.remove_address(address); });
    co_await close_connections_(address);
    publish_report();
  }
}

Task<> AddressManager::take_addresses() {
  const auto should_take = [this](Ipv4Address address) {
    return !held_addresses_.contains(address) && should_hold(address);
  };
  if (std::ranges::none_of(options_.addresses, should_take)) co_return;
  if (!co_await confirm_connectivity()) co_return;
  for (const Ipv4Address address : options_.addresses) {
    if (should_take(address)) co_await take_address(address);
  }
}

Task<> AddressManager::take_address(Ipv4Address address) {
  if (!co_await add_address(address)) co_return;
  spdlog::info("took the floating address {}", format_ipv4_address(address));
  const TimePoint now = get_loop().get_time();
  HeldAddress& held =
      held_addresses_[address] = {.takeover_time = now, .renewal_time = now + kRenewalInterval};
  AddressReport& own = get_own_report(address);
  held.connections_to_tickle.insert(own.connections.begin(), own.connections.end());
  for (const auto& [node, neighbor] : neighbors_) {
    const AddressReport* const other =
        neighbor.report ? neighbor.report->find_address(address) : nullptr;
    if (other == nullptr) continue;
    held.connections_to_tickle.insert(other->connections.begin(), other->connections.end());
  }
  own.is_held = true;
  own.takeover_id = get_loop().generate_random();
  publish_report();
  co_await announce_address(address, held);
}

Task<> AddressManager::renew_addresses() {
  for (auto& [address, held] : held_addresses_) {
    if (get_loop().get_time() < held.renewal_time) continue;
    held.renewal_time = get_loop().get_time() + kRenewalInterval;
    co_await add_address(address);
  }
}

// A node that was cut off must not call the clients back from the next holder.
Task<> AddressManager::repeat_announcements() {
  const auto is_due = [now = get_loop().get_time()](const auto& entry) {
    return now >= entry.second.announcement_time;
  };
  if (std::ranges::none_of(held_addresses_, is_due) || !co_await confirm_connectivity()) co_return;
  for (auto& entry : held_addresses_) {
    if (!is_due(entry) || entry.second.is_superseded) continue;
    co_await announce_address(entry.first, entry.second);
  }
}

// After a failure the node is not eligible for a while, so that the other candidates take over.
Task<bool> AddressManager::add_address(Ipv4Address address) {
  const bool is_added = co_await call_host(
      [address](HostNetwork& host) { return host.add_address(address, kAddressLifetime); });
  if (!is_added) quorum_start_time_.reset();
  co_return is_added;
}

Task<> AddressManager::announce_address(Ipv4Address address, HeldAddress& held) {
  const TimePoint now = get_loop().get_time();
  const Duration age = now - held.takeover_time;
  if (age < kTakeoverDuration) {
    held.announcement_time =
        now + std::clamp(age, kMinimumAnnouncementInterval, kMaximumAnnouncementInterval);
  } else {
    held.announcement_time = now + kSteadyAnnouncementInterval;
    held.connections_to_tickle.clear();
  }
  const std::vector connections(held.connections_to_tickle.begin(),
                                held.connections_to_tickle.end());
  co_await call_host([address, connections](HostNetwork& host) {
    return host.announce_address(address, connections);
  });
}

Task<bool> AddressManager::call_host(std::function<Status(HostNetwork&)> function) {
  const Status status = co_await run_blocking(
      pool_,
      [host = options_.host_network, function = std::move(function)] { return function(*host); });
  if (!status && get_loop().get_time() >= next_warning_time_) {
    next_warning_time_ = get_loop().get_time() + kHostWarningInterval;
    spdlog::warn("{}", describe_error(status.error()));
  }
  co_return status.has_value();
}

}  // namespace reelfs::failover
