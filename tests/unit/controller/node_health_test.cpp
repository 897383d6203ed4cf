#include "controller/health/node_health.h"

#include <gtest/gtest.h>

namespace reelfs::controller {
namespace {

class NodeHealthTest : public testing::Test {
 protected:
  void record_samples(int sample_count, Duration lag, Duration peer_lag = {}) {
    for (int index = 0; index < sample_count; ++index) {
      now_ += 1s;
      classifier_.record_peers({peer_lag}, now_);
      classifier_.record_lag(lag, now_);
    }
  }
  [[nodiscard]] Duration get_hold_time() const { return classifier_.get_remaining_hold_time(now_); }

  NodeHealthClassifier classifier_;
  TimePoint now_;
};

TEST_F(NodeHealthTest, ThirdPauseDemotesAndEachDemotionDoublesTheHoldTime) {
  for (const Duration expected_time : {30s, 60s, 120s}) {
    record_samples(2, 200ms);
    EXPECT_EQ(get_hold_time(), 0s);
    record_samples(1, 200ms);
    EXPECT_EQ(get_hold_time(), expected_time);
    record_samples(200, 0ms);
  }
}

TEST_F(NodeHealthTest, LagThatThePeersShareDoesNotDemote) {
  record_samples(100, 500ms, 5s);
  EXPECT_EQ(get_hold_time(), 0s);
}

TEST_F(NodeHealthTest, LagAfterTheLastPeerReportDoesNotDemote) {
  record_samples(1, 0ms);
  for (int index = 0; index < 10; ++index) classifier_.record_lag(500ms, now_ += 1s);
  EXPECT_EQ(get_hold_time(), 0s);
}

TEST_F(NodeHealthTest, OnlyOneOfThreeNodesStaysDemoted) {
  const std::map<NodeId, NodeHealth> reports{
      {NodeId(0), {1s, true}}, {NodeId(1), {1s, true}}, {NodeId(2), {}}};
  for (const auto& [node, health] : reports)
    EXPECT_EQ(summarize_peer_health(reports, node, 3).is_demotion_limit_reached, node != NodeId(0));
}

}  // namespace
}  // namespace reelfs::controller
