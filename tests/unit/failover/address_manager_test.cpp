#include "failover/address_manager.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <spdlog/spdlog.h>

#include "support/simulated_test.h"

namespace reelfs::failover {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kNodeCount = 3;
constexpr uint32_t kAddressCount = 6;
// Its candidates are the nodes 0, 1 and 2, in this order.
constexpr Ipv4Address kAddress{0};
constexpr ClientConnection kConnection{Ipv4Address(99), 700, 2049};
constexpr Ipv4Address kRouter{98};
constexpr Duration kSettleTime = AddressManager::kEligibilityDelay + 2s;

ClusterMap make_map(size_t node_count, size_t nodes_per_domain = 1) {
  ClusterMap map;
  map.feature_version = kNewestFeatureVersion;
  for (NodeId node; node.value < node_count; node = node.get_next()) {
    map.nodes.push_back({node, fmt::format("node{}:1", node),
                         fmt::format("rack{}", node.value / nodes_per_domain)});
  }
  return map;
}

class FakeHostNetwork final : public HostNetwork {
 public:
  explicit FakeHostNetwork(Simulator& simulator) : simulator_(simulator) {}

  Status add_address(Ipv4Address address, std::chrono::seconds lifetime) override {
    if (is_failing) return make_error(ErrorCode::kIoError);
    expiry_times[address] = simulator_.get_time() + lifetime;
    return {};
  }
  Status remove_address(Ipv4Address address) override {
    expiry_times.erase(address);
    return {};
  }
  Status announce_address(Ipv4Address address,
                          std::span<const ClientConnection> connections) override {
    announced_addresses.insert(address);
    tickled_connections.insert(connections.begin(), connections.end());
    return {};
  }
  std::vector<Ipv4Address> probe_hosts(ProbeProtocol protocol,
                                       std::span<const Ipv4Address> hosts) override {
    const bool is_answered = reaches_clients && protocol == answered_protocol;
    std::vector<Ipv4Address> answered_hosts;
    std::ranges::copy_if(hosts, std::back_inserter(answered_hosts), [&](Ipv4Address host) {
      return is_answered && !unreachable_hosts.contains(host) &&
             (protocol == ProbeProtocol::kIcmp || !find_router(host));
    });
    return std::exchange(answered_hosts_[protocol], std::move(answered_hosts));
  }
  std::optional<Ipv4Address> find_router(Ipv4Address host) override {
    return host == router ? std::nullopt : router;
  }
  [[nodiscard]] bool has_address(Ipv4Address address) const {
    const auto found = expiry_times.find(address);
    return found != expiry_times.end() && found->second > simulator_.get_time();
  }

  bool is_failing = false;
  bool reaches_clients = true;
  // If set, every other host is behind it.
  std::optional<Ipv4Address> router;
  std::set<Ipv4Address> unreachable_hosts;
  std::optional<ProbeProtocol> answered_protocol = ProbeProtocol::kIcmp;
  std::map<Ipv4Address, Duration> expiry_times;
  std::set<Ipv4Address> announced_addresses;
  std::set<ClientConnection> tickled_connections;
  std::set<Ipv4Address> closed_addresses;

 private:
  Simulator& simulator_;
  std::map<ProbeProtocol, std::vector<Ipv4Address>> answered_hosts_;
};

struct ManagedNode {
  ManagedNode(Process& process, NodeId node, const std::shared_ptr<FakeHostNetwork>& network,
              const ClusterObserver& cluster)
      : endpoint(process.get_network(), {.lane = LaneIndex()}),
        manager(
            {{kAddress, Ipv4Address(1), Ipv4Address(2), Ipv4Address(3), Ipv4Address(4),
              Ipv4Address(5)},
             network},
            node, endpoint, process.create_worker_pool("failover", 1),
            [network](Ipv4Address address) {
              network->closed_addresses.insert(address);
              return []() -> Task<> { co_return; }();
            },
            cluster, make_map(kNodeCount)) {
    EXPECT_TRUE(is_ok(process.get_network().listen_on(fmt::format("node{}:1", node))));
    manager.set_quorum(true);
  }
  ~ManagedNode() { endpoint.cancel_handlers(); }

  rpc::Endpoint endpoint;
  AddressManager manager;
};

class AddressManagerTest : public SimulatedTest {
 protected:
  struct Machine {
    SimulatedHost* host = nullptr;
    std::shared_ptr<FakeHostNetwork> network;
    ManagedNode* node = nullptr;
  };

  AddressManagerTest() {
    spdlog::set_level(spdlog::level::off);
    for (size_t index = 0; index < kNodeCount; ++index) {
      machines_[index].host = &simulator_.create_host(fmt::format("node{}", index));
      start_node(index);
    }
    simulator_.run_for(kSettleTime);
    set_connection(0);
    for (const Machine& machine : machines_) {
      machine.network->announced_addresses.clear();
      machine.network->closed_addresses.clear();
    }
  }

  void start_node(size_t index) {
    Machine& machine = machines_[index];
    machine.network = std::make_shared<FakeHostNetwork>(simulator_);
    SimulatedProcess& process = machine.host->start_process();
    machine.node =
        &process.create_object<ManagedNode>(process, NodeId(index), machine.network, cluster_);
  }
  void call_manager(size_t index, std::function<void(AddressManager&)> function) {
    machines_[index].host->get_process()->get_main_loop().post_from_any_thread(
        [&manager = machines_[index].node->manager, function] { function(manager); });
    simulator_.run_for(10ms);
  }
  // Connects the hosts from 1000 on to the address of which node `index` is the first candidate.
  void connect_hosts(size_t index, uint32_t host_count) {
    ConnectionTable table;
    for (uint32_t host = 1000; host < 1000 + host_count; ++host)
      table[Ipv4Address(index)].push_back({Ipv4Address(host), 700, 2049});
    call_manager(index, [table](auto& manager) { manager.set_connections(table); });
  }
  void set_connection(size_t index) {
    call_manager(index,
                 [](auto& manager) { manager.set_connections({{kAddress, {kConnection}}}); });
  }
  void set_quorum(size_t index, bool has_quorum) {
    call_manager(index, [has_quorum](auto& manager) { manager.set_quorum(has_quorum); });
  }
  FakeHostNetwork& get_network(size_t index) { return *machines_[index].network; }
  std::vector<size_t> count_addresses() {
    std::vector<size_t> counts(kNodeCount);
    for (size_t index = 0; index < kNodeCount; ++index) {
      if (machines_[index].host->get_process() == nullptr) continue;
      for (uint32_t value = 0; value < kAddressCount; ++value) {
        counts[index] += get_network(index).has_address(Ipv4Address(value)) ? 1 : 0;
      }
    }
    return counts;
  }

  bool do_shards_answer_ = false;
  ClusterObserver cluster_{
      [this] { return [](bool result) -> Task<bool> { co_return result; }(do_shards_answer_); },
      [](NodeId node) { return node.value >= kNodeCount; }};
  std::array<Machine, kNodeCount> machines_;
};

TEST_F(AddressManagerTest, AddressesOfKilledNodeScatterAndReturnWithoutGap) {
  EXPECT_THAT(count_addresses(), ElementsAre(2, 2, 2));
  machines_[0].host->kill_process();
  simulator_.run_for(100ms);
  EXPECT_THAT(count_addresses(), ElementsAre(0, 3, 3));
  EXPECT_THAT(get_network(1).tickled_connections, ElementsAre(kConnection));

  set_connection(1);
  start_node(0);
  EXPECT_FALSE(simulator_.run_until(
      [&] {
        return !get_network(0).has_address(kAddress) && !get_network(1).has_address(kAddress);
      },
      kSettleTime));
  EXPECT_THAT(count_addresses(), ElementsAre(2, 2, 2));
  EXPECT_THAT(get_network(0).tickled_connections, ElementsAre(kConnection));
  EXPECT_THAT(get_network(1).closed_addresses, ElementsAre(kAddress));
}

TEST_F(AddressManagerTest, FrozenNodeLosesAddressesAndClosesObsoleteConnectionsWhenItResumes) {
  for (const Duration pause : {Duration(800ms), Duration(20s)}) {
    get_network(0).closed_addresses.clear();
    get_network(0).announced_addresses.clear();
    machines_[0].host->get_process()->set_paused(true);
    simulator_.run_for(pause);
    EXPECT_THAT(count_addresses(), ElementsAre(pause < 1s ? 2 : 0, 3, 3));
    machines_[0].host->get_process()->set_paused(false);
    simulator_.run_for(1s);
    EXPECT_THAT(count_addresses(), ElementsAre(2, 2, 2));
    EXPECT_THAT(get_network(0).closed_addresses, Contains(kAddress));
    EXPECT_THAT(get_network(0).announced_addresses, Contains(kAddress));
  }
}

TEST_F(AddressManagerTest, IsolatedNodeAnnouncesNothingAndReleasesItsAddressesWithoutQuorum) {
  simulator_.get_network().isolate_host(*machines_[0].host);
  simulator_.run_for(1500ms);
  EXPECT_THAT(count_addresses(), ElementsAre(2, 3, 3));
  EXPECT_THAT(get_network(0).announced_addresses, IsEmpty());
  set_quorum(0, false);
  simulator_.run_for(600ms);
  EXPECT_THAT(count_addresses(), ElementsAre(0, 3, 3));
  EXPECT_THAT(get_network(0).closed_addresses, Contains(kAddress));

  simulator_.get_network().heal_partitions();
  set_quorum(0, true);
  simulator_.run_for(kSettleTime);
  EXPECT_THAT(count_addresses(), ElementsAre(2, 2, 2));
  EXPECT_THAT(get_network(1).closed_addresses, ElementsAre(kAddress));
}

TEST_F(AddressManagerTest, ReachableNodeWithoutQuorumPassesItsConnectionsToNextHolder) {
  set_quorum(0, false);
  simulator_.run_for(100ms);
  EXPECT_THAT(count_addresses(), ElementsAre(0, 3, 3));
  EXPECT_THAT(get_network(1).tickled_connections, ElementsAre(kConnection));
}

TEST_F(AddressManagerTest, NodeThatCannotRenewAddressesYieldsThem) {
  get_network(0).is_failing = true;
  simulator_.run_for(1s);
  EXPECT_THAT(count_addresses(), ElementsAre(0, 3, 3));
}

TEST_F(AddressManagerTest, NodeYieldsItsAddressesWhileOnlyItsNeighborsReachItsClients) {
  get_network(0).reaches_clients = false;
  simulator_.run_for(10s);
  EXPECT_THAT(count_addresses(), ElementsAre(0, 3, 3));
  EXPECT_THAT(get_network(1).tickled_connections, ElementsAre(kConnection));
  EXPECT_FALSE(simulator_.run_until([&] { return get_network(0).has_address(kAddress); }, 1min));

  get_network(0).reaches_clients = true;
  simulator_.run_for(kSettleTime);
  EXPECT_THAT(count_addresses(), ElementsAre(2, 2, 2));
}

TEST_F(AddressManagerTest, NodeYieldsItsAddressesIfItsUnreachableClientsIgnorePings) {
  for (const size_t node : {0, 1, 2}) get_network(node).answered_protocol = ProbeProtocol::kArp;
  simulator_.run_for(20s);
  EXPECT_THAT(count_addresses(), ElementsAre(2, 2, 2));
  get_network(0).reaches_clients = false;
  simulator_.run_for(10s);
  EXPECT_THAT(count_addresses(), ElementsAre(0, 3, 3));
  EXPECT_FALSE(simulator_.run_until([&] { return get_network(0).has_address(kAddress); }, 1min));
  get_network(0).reaches_clients = true;
  EXPECT_TRUE(
      simulator_.run_until([&] { return get_network(0).has_address(kAddress); }, kSettleTime));
}

TEST_F(AddressManagerTest, NodeYieldsItsAddressesWhileItCannotReachOneOfManyClients) {
  connect_hosts(0, 500);
  get_network(0).unreachable_hosts = {Ipv4Address(1250)};
  simulator_.run_for(35s);
  EXPECT_THAT(count_addresses(), ElementsAre(0, 3, 3));
  EXPECT_FALSE(simulator_.run_until([&] { return get_network(0).has_address(kAddress); }, 1min));
  get_network(0).unreachable_hosts.clear();
  simulator_.run_for(kSettleTime);
  EXPECT_THAT(count_addresses(), ElementsAre(2, 2, 2));
}

TEST_F(AddressManagerTest, ReportHasTheEncodingOfVersion4BelowFeatureVersion5) {
  struct Version4HolderReport {
    uint64_t version = 0;
    bool is_eligible = false;
    std::vector<AddressReport> addresses;
    ClientReachability reachability;
    ClientReachability arp_reachability;
  };
  rpc::Endpoint endpoint(simulator_.get_test_process().get_network(), {});
  const auto can_version_4_decode_reports = [&](FeatureVersion version) {
    ClusterMap map = make_map(kNodeCount);
    map.feature_version = version;
    for (const size_t node : {0, 1, 2})
      call_manager(node, [map](auto& manager) { manager.set_map(map); });
    connect_hosts(0, 10);
    get_network(0).unreachable_hosts = {Ipv4Address(1005)};
    simulator_.run_for(20s);
    return std::ranges::all_of(map.nodes, [&](const NodeInfo& node) {
      rpc::Channel& channel =
          endpoint.get_channel(node.address, LaneIndex(), rpc::TrafficClass::kConsensus);
      const auto report = simulator_.run_task(channel.call(GetHolderReportRequest(), 1s));
      return decode_value<Version4HolderReport>(encode_value(report.value().value())).has_value();
    });
  };
  EXPECT_TRUE(can_version_4_decode_reports(kFeatureVersion4));
  EXPECT_FALSE(can_version_4_decode_reports(kFeatureVersion5));
}

TEST_F(AddressManagerTest, ClientsThatNoNodeReachesMoveNoAddressAndHideNoOther) {
  connect_hosts(0, 200);
  for (uint32_t host = 1100; host < 1200; ++host) {
    for (const size_t node : {0, 1, 2}) get_network(node).unreachable_hosts.emplace(host);
  }
  EXPECT_FALSE(simulator_.run_until([&] { return !get_network(0).has_address(kAddress); }, 2min));
  get_network(0).unreachable_hosts.emplace(1050);
  simulator_.run_for(40s);
  EXPECT_THAT(count_addresses(), ElementsAre(0, 3, 3));
}

TEST_F(AddressManagerTest, EveryAddressKeepsAHolderIfEachNodeLosesAClient) {
  for (const size_t node : {0, 1, 2}) {
    connect_hosts(node, 10);
    get_network(node).unreachable_hosts.emplace(1000 + node);
  }
  const auto has_no_holder = [&] {
    return std::ranges::none_of(std::array<size_t, kNodeCount>{0, 1, 2}, [&](size_t node) {
      return get_network(node).has_address(kAddress);
    });
  };
  EXPECT_FALSE(simulator_.run_until(has_no_holder, 2min));
  EXPECT_THAT(count_addresses(), ElementsAre(2, 2, 2));
}

TEST_F(AddressManagerTest, NodeYieldsItsAddressesIfItLosesTheRouterOfClientsThatIgnorePings) {
  for (const size_t node : {0, 1, 2}) {
    get_network(node).answered_protocol = ProbeProtocol::kArp;
    get_network(node).router = kRouter;
  }
  simulator_.run_for(1min);
  EXPECT_THAT(count_addresses(), ElementsAre(2, 2, 2));
  get_network(0).reaches_clients = false;
  simulator_.run_for(10s);
  EXPECT_THAT(count_addresses(), ElementsAre(0, 3, 3));
}

TEST_F(AddressManagerTest, NodeYieldsItsAddressesIfItLosesItsRouterBeforeAnyClientHasConnected) {
  for (const Machine& machine : machines_) machine.host->kill_process();
  for (const size_t node : {0, 1, 2}) {
    start_node(node);
    get_network(node).router = kRouter;
  }
  get_network(0).reaches_clients = false;
  simulator_.run_for(15s);
  EXPECT_THAT(count_addresses(), ElementsAre(0, 3, 3));
  get_network(0).reaches_clients = true;
  simulator_.run_for(kSettleTime);
  EXPECT_THAT(count_addresses(), ElementsAre(2, 2, 2));
}

// The check is expected to fail, because no neighbor can confirm that such a client is running.
TEST_F(AddressManagerTest, KnownIssueNodeYieldsItsAddressesIfItsClientsAnswerNoProbe) {
  for (const size_t node : {0, 1, 2}) get_network(node).answered_protocol.reset();
  get_network(0).reaches_clients = false;
  simulator_.run_for(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_network(0).has_address(kAddress)), "has_address");
}

TEST_F(AddressManagerTest, NodeYieldsItsAddressesWhileNoClientIsConnected) {
  call_manager(0, [](auto& manager) { manager.set_connections({}); });
  simulator_.run_for(5s);
  get_network(0).reaches_clients = false;
  simulator_.run_for(1min);
  EXPECT_FALSE(get_network(0).has_address(kAddress));
  get_network(0).reaches_clients = true;
  simulator_.run_for(kSettleTime);
  EXPECT_THAT(count_addresses(), ElementsAre(2, 2, 2));
}

// The check is expected to fail, because without a router no node knows a host to probe.
TEST_F(AddressManagerTest, KnownIssueNodeYieldsItsAddressesBeforeAnyClientHasConnected) {
  for (const Machine& machine : machines_) machine.host->kill_process();
  for (const size_t node : {0, 1, 2}) start_node(node);
  get_network(0).reaches_clients = false;
  simulator_.run_for(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_network(0).has_address(kAddress)), "has_address");
}

TEST_F(AddressManagerTest, NodeWithoutConnectionsProbesTheClientsOfItsNeighbors) {
  get_network(2).reaches_clients = false;
  simulator_.run_for(10s);
  EXPECT_THAT(count_addresses(), ElementsAre(3, 3, 0));
}

TEST_F(AddressManagerTest, ClientsThatAnswerNoNodeMoveNoAddress) {
  for (const Machine& machine : machines_) machine.network->reaches_clients = false;
  simulator_.run_for(1min);
  EXPECT_THAT(get_network(0).closed_addresses, IsEmpty());
}

TEST_F(AddressManagerTest, NodeThatReachesTheShardsNeedsNoMajorityOfItsNeighbors) {
  do_shards_answer_ = true;
  machines_[0].host->kill_process();
  machines_[1].host->kill_process();
  simulator_.run_for(1s);
  EXPECT_THAT(count_addresses(), ElementsAre(0, 0, kAddressCount));
  EXPECT_THAT(get_network(2).tickled_connections, ElementsAre(kConnection));
}

TEST_F(AddressManagerTest, AddressesWhoseCandidatesHaveNeverRunKeepAHolder) {
  do_shards_answer_ = true;
  for (size_t index = 0; index < kNodeCount; ++index)
    call_manager(index, [](auto& manager) { manager.set_map(make_map(10)); });
  simulator_.run_for(10s);
  EXPECT_THAT(count_addresses(), ElementsAre(4, 1, 1));
}

// The check is expected to fail, because only the controller says which distant nodes are silent.
TEST_F(AddressManagerTest, KnownIssueAddressKeepsAHolderIfItsRunningCandidatesAreIneligible) {
  do_shards_answer_ = true;
  for (size_t index = 0; index < kNodeCount; ++index)
    call_manager(index, [](auto& manager) { manager.set_map(make_map(10)); });
  set_quorum(2, false);
  simulator_.run_for(1min);
  const Ipv4Address address(2);
  const bool has_holder =
      get_network(0).has_address(address) || get_network(1).has_address(address);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_holder), "has_holder");
}

TEST_F(AddressManagerTest, NodesWithoutALinkBetweenThemHoldNoAddressTwice) {
  simulator_.get_network().partition_hosts({machines_[0].host}, {machines_[1].host});
  simulator_.run_for(3s);
  const auto has_changed = [&] { return count_addresses() != std::vector<size_t>{2, 2, 2}; };
  EXPECT_FALSE(simulator_.run_until(has_changed, 1min));
  simulator_.get_network().heal_partitions();
  EXPECT_FALSE(simulator_.run_until(has_changed, 20s));

  simulator_.get_network().partition_hosts({machines_[0].host}, {machines_[1].host});
  simulator_.run_for(3s);
  set_connection(0);
  get_network(1).tickled_connections.clear();
  machines_[0].host->kill_process();
  simulator_.run_for(100ms);
  EXPECT_THAT(count_addresses(), ElementsAre(0, 3, 3));
  EXPECT_THAT(get_network(1).tickled_connections, ElementsAre(kConnection));
}

TEST_F(AddressManagerTest, HealthyClusterMovesNoAddress) {
  simulator_.run_for(2min);
  EXPECT_THAT(count_addresses(), ElementsAre(2, 2, 2));
  for (const Machine& machine : machines_) {
    EXPECT_THAT(machine.network->closed_addresses, IsEmpty());
  }
}

TEST(Ipv4EndpointTest, ConnectionsOfBothSocketFamiliesAreParsed) {
  for (const char* text : {"0.0.0.99:700", "[::ffff:0.0.0.99]:700"}) {
    EXPECT_THAT(parse_ipv4_endpoint(text),
                testing::Optional(testing::FieldsAre(Ipv4Address(99), 700)));
  }
  EXPECT_FALSE(parse_ipv4_endpoint("[2001:db8::1]:700"));
}

TEST(RingTest, OnlyFirstRemainingNodeOfEachHostTakesPart) {
  ClusterMap map = make_map(2);
  map.nodes.push_back({NodeId(2), "node0:4"});
  map.nodes.push_back({NodeId(3), "node1:4"});
  map.nodes[1].state = NodeState::kRemoved;
  EXPECT_THAT(Ring(map).list_candidates(kAddress),
              testing::UnorderedElementsAre(NodeId(0), NodeId(3)));
  EXPECT_THAT(Ring(map).list_neighbors(NodeId(2)), IsEmpty());
}

TEST(RingTest, LargeClusterHasFewNeighborsAndSpreadsEachNodesAddressesOverOtherDomains) {
  constexpr size_t kLargeNodeCount = 48;
  constexpr size_t kNodesPerDomain = 8;
  const Ring ring(make_map(kLargeNodeCount, kNodesPerDomain));
  std::map<NodeId, std::set<NodeId>> first_successors;
  for (uint32_t value = 0; value < kLargeNodeCount * Ring::kMaximumSuccessorCount; ++value) {
    const std::vector<NodeId> candidates = ring.list_candidates(Ipv4Address(1000 + value));
    first_successors[candidates[0]].insert(candidates[1]);
    std::set<size_t> domains;
    for (const NodeId candidate : candidates) {
      domains.insert(candidate.value / kNodesPerDomain);
      std::vector<NodeId> neighborhood = ring.list_neighbors(candidate);
      EXPECT_EQ(neighborhood.size(), 2 * Ring::kMaximumSuccessorCount);
      neighborhood.push_back(candidate);
      EXPECT_THAT(candidates, testing::IsSubsetOf(neighborhood));
    }
    EXPECT_EQ(domains.size(), candidates.size());
  }
  EXPECT_EQ(first_successors.size(), kLargeNodeCount);
  for (const auto& [home, successors] : first_successors) {
    EXPECT_EQ(successors.size(), Ring::kMaximumSuccessorCount);
  }
}

}  // namespace
}  // namespace reelfs::failover
