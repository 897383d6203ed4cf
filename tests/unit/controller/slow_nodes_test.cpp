#include "controller/health/slow_nodes.h"

#include <gmock/gmock.h>

namespace reelfs::controller {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SlowNodeDetectorTest : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 12;

  // The nodes from 0 on report `latencies`, and the others `usual_latency`.
  std::set<NodeId> evaluate_latencies(const std::vector<Duration>& latencies,
                                      Duration usual_latency) {
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      detector_.record_latency(NodeId(node),
                               node < latencies.size() ? latencies[node] : usual_latency);
    }
    detector_.update_nodes(kNodeCount, now_);
    return detector_.list_slow_nodes();
  }

  SlowNodeDetector detector_;
  TimePoint now_;
};

TEST_F(SlowNodeDetectorTest, HoldsTheSlowestSixthUntilTheHoldTimeEnds) {
  EXPECT_THAT(evaluate_latencies({20ms, 40ms, 30ms}, 4ms), ElementsAre(NodeId(1), NodeId(2)));
  now_ += SlowNodeDetector::kHoldTime - 1s;
  EXPECT_THAT(evaluate_latencies({20ms}, 4ms), ElementsAre(NodeId(1), NodeId(2)));
  now_ += 1s;
  EXPECT_THAT(evaluate_latencies({20ms}, 4ms), ElementsAre(NodeId(0)));
}

TEST_F(SlowNodeDetectorTest, NewControllerLeaderDoesNotExtendAHold) {
  EXPECT_THAT(evaluate_latencies({20ms}, 4ms), ElementsAre(NodeId(0)));
  now_ += SlowNodeDetector::kHoldTime - 90s;
  const SlowNodeDetector::Holds holds = std::exchange(detector_, {}).list_holds(now_);
  detector_.restore_holds(holds, now_);
  EXPECT_THAT(evaluate_latencies({}, 4ms), ElementsAre(NodeId(0)));
  now_ += 90s;
  EXPECT_THAT(evaluate_latencies({}, 4ms), IsEmpty());
}

TEST_F(SlowNodeDetectorTest, IgnoresSmallExcessesHotLanesAndFewReports) {
  EXPECT_THAT(evaluate_latencies({9ms}, 4ms), IsEmpty());
  EXPECT_THAT(evaluate_latencies({1ms}, 100us), IsEmpty());
  detector_.record_latency(NodeId(0), 4ms);
  EXPECT_THAT(evaluate_latencies({40ms}, 4ms), IsEmpty());
  for (uint32_t node = 0; node < kNodeCount / 2; ++node) {
    detector_.record_latency(NodeId(node), node == 0 ? 40ms : 4ms);
  }
  detector_.update_nodes(kNodeCount, now_);
  EXPECT_THAT(detector_.list_slow_nodes(), IsEmpty());
}

}  // namespace
}  // namespace reelfs::controller
