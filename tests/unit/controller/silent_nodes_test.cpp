#include "controller/health/silent_nodes.h"

#include <gtest/gtest.h>

namespace reelfs::controller {
namespace {

TEST(SilentNodeDetectorTest, ListsANodeFromItsSecondObserverUntilItsNextReport) {
  const ClusterMap map{.nodes = {{NodeId(0)}, {NodeId(1)}, {NodeId(2)}}};
  const TimePoint now;
  SilentNodeDetector detector(1s);
  detector.record_silence(NodeId(0), NodeId(1), now);
  detector.record_silence(NodeId(0), NodeId(1), now);
  EXPECT_TRUE(detector.list_silent_nodes(map, now).empty());
  detector.record_silence(NodeId(0), NodeId(2), now);
  EXPECT_EQ(detector.list_silent_nodes(map, now + 1500ms), std::vector{NodeId(0)});
  detector.record_report(NodeId(0), now + 1500ms);
  EXPECT_TRUE(detector.list_silent_nodes(map, now + 1500ms).empty());
}

}  // namespace
}  // namespace reelfs::controller
