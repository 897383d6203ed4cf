#include "controller/health/unreachable_nodes.h"

#include "controller/requests.h"
#include "rpc/relay.h"
#include "support/simulated_test.h"

namespace reelfs::controller {
namespace {

struct Version4RelayRequest {
  std::string address;
  MethodId method;
  Bytes payload;
  Duration timeout{};
};

class ProbedNode {
 public:
  ProbedNode(Network& network, const std::string& address, int& probe_count)
      : endpoint_(network, {.lane = LaneIndex(), .own_address = address}) {
    endpoint_.register_handler<GetSupportedVersionRequest>(
        PeerRole::kClient, [&probe_count](auto, auto) {
          ++probe_count;
          return []() -> Task<Result<FeatureVersion>> { co_return kNewestFeatureVersion; }();
        });
    EXPECT_TRUE(is_ok(network.listen_on(address)));
  }

 private:
  rpc::Endpoint endpoint_;
};

class UnreachableNodeDetectorTest : public SimulatedTest {
 protected:
  UnreachableNodeDetectorTest() {
    for (NodeId node; node.value < 2; node = node.get_next()) {
      SimulatedHost& host = simulator_.create_host(fmt::format("node{}", node));
      map_.nodes.push_back({node, host.get_name() + ":7000"});
      SimulatedProcess& process = host.start_process();
      process.create_object<ProbedNode>(process.get_network(), map_.nodes.back().address,
                                        probe_count_);
    }
  }

  // Returns the number of relayed calls in one round. The second has needs_new_connection.
  Task<int> count_probes(FeatureVersion version) {
    map_.feature_version = version;
    const ClusterMapHolder map_holder(std::make_shared<ClusterMap>(map_));
    ShardRouter router(endpoint_, map_holder, NodeId(0));
    const ControllerOptions options;
    UnreachableNodeDetector detector(router, options);
    co_await sleep_for(options.dead_node_timeout);
    co_await detector.probe_nodes(map_.nodes);
    co_return std::exchange(probe_count_, 0);
  }

  int probe_count_ = 0;
  ClusterMap map_;
  rpc::Endpoint endpoint_{simulator_.get_test_process().get_network(), {}};
};

CO_TEST_F(UnreachableNodeDetectorTest, RequestsNoNewConnectionBelowFeatureVersion5) {
  EXPECT_EQ(co_await count_probes(kFeatureVersion4), 1);
  EXPECT_EQ(co_await count_probes(kFeatureVersion5), 2);
  rpc::RelayRequest request{.timeout = 1s};
  EXPECT_EQ(encode_value(request), encode_value(Version4RelayRequest{.timeout = 1s}));
  request.needs_new_connection = true;
  EXPECT_FALSE(decode_value<Version4RelayRequest>(encode_value(request)).has_value());
}

}  // namespace
}  // namespace reelfs::controller
