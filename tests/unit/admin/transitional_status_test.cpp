// The health of shards that are changing between three and five voters.
#include "admin/maintenance.h"
#include "support/cluster_test.h"

namespace reelfs::admin {
namespace {

class TransitionalStatusTest : public ClusterTest, public testing::WithParamInterface<bool> {
 protected:
  // Nodes 0 to 2 are the old voters if the parameter is true, and otherwise the new ones.
  ClusterStatus collect_transitional_status() {
    ClusterStatus status = collect_status();
    for (auto& node : status.nodes) {
      if (!node) continue;
      for (auto& replica : node->replicas) {
        raft::Configuration& configuration = replica.group.configuration;
        std::ranges::copy_if(configuration.voters,
                             std::back_inserter(GetParam() ? configuration.incoming_voters
                                                           : configuration.outgoing_voters),
                             [](raft::Member voter) { return voter.node > NodeId(2); });
      }
    }
    return evaluate_status(status.map, status.nodes, {});
  }
};

TEST_P(TransitionalStatusTest, IsNotHealthy) {
  start_cluster(make_options(5));
  EXPECT_EQ(collect_transitional_status().health, Health::kDegraded);
}

TEST_P(TransitionalStatusTest, SafeToStopRequiresBothMajorities) {
  start_cluster(make_options(5));
  cluster_->get_host(NodeId(0)).kill_process();
  simulator_.run_for(10s);
  ClusterStatus status = collect_transitional_status();
  status.chunk_groups.clear();
  EXPECT_TRUE(has_error(check_safe_to_stop(status, NodeId(1)), ErrorCode::kUnavailable));
  EXPECT_TRUE(is_ok(check_safe_to_stop(status, NodeId(4))));
}

INSTANTIATE_TEST_SUITE_P(GrowingOrShrinking, TransitionalStatusTest, testing::Bool());

}  // namespace
}  // namespace reelfs::admin
