#include "controller/capacity/returning_space.h"

#include <gtest/gtest.h>

#include "unit/controller/map_fixtures.h"

namespace reelfs::controller {
namespace {

// Five nodes of one rack, all of them full, and one chunk group on the first three.
class ReturningSpaceTest : public testing::Test {
 protected:
  static constexpr uint64_t kMemberBytes = uint64_t{20} << 20;

  ReturningSpaceTest() {
    map_.chunk_groups = {{.members = {NodeId(0), NodeId(1), NodeId(2)}}};
    for (const NodeInfo& node : map_.nodes) {
      statuses_.push_back({.node = node.id, .disk_usage = {.total_bytes = uint64_t{1} << 30}});
      if (node.id.value < 3) statuses_.back().chunk_groups = {{ChunkGroupId(0), kMemberBytes}};
    }
  }

  void add_garbage(size_t node_index, uint64_t byte_count) {
    statuses_[node_index].disk_usage.segment_bytes = byte_count;
  }
  std::vector<bool> forecast_writable_nodes() {
    std::vector<const NodeStatus*> statuses;
    statuses.reserve(statuses_.size());
    for (const NodeStatus& status : statuses_) statuses.push_back(&status);
    const TargetTable targets(map_, statuses);
    ReturningSpace space;
    space.record_targets(map_, targets, TimePoint());
    const TargetTable forecast = space.add_to_targets(map_, targets, TimePoint());
    std::vector<bool> writable_nodes;
    for (const TargetStatus& status : forecast.list_targets())
      writable_nodes.push_back(!status.is_full());
    return writable_nodes;
  }

  ClusterMap map_ = create_initial_map(make_specification(5, /*rack_size=*/5)).value();
  std::vector<NodeStatus> statuses_;
};

TEST_F(ReturningSpaceTest, GarbageOfAnotherMemberRelievesNoDisk) {
  add_garbage(1, 10 * kMemberBytes);
  EXPECT_EQ(forecast_writable_nodes(), std::vector({false, true, false, false, false}));
}

TEST_F(ReturningSpaceTest, GarbageCountsOnceForTheMembersThatFit) {
  add_garbage(4, kMemberBytes + kMinimumWritableBytes);
  EXPECT_EQ(forecast_writable_nodes(), std::vector({true, false, false, false, true}));
}

TEST_F(ReturningSpaceTest, MoveFreesItsSourceOnlyIfItsDestinationHasSpace) {
  map_.chunk_groups[0].members = {NodeId(1), NodeId(2), NodeId(3)};
  map_.chunk_groups[0].leaving_members = {NodeId(0)};
  EXPECT_FALSE(forecast_writable_nodes()[0]);
  statuses_[3].disk_usage.available_bytes = 2 * kMemberBytes;
  EXPECT_TRUE(forecast_writable_nodes()[0]);
}

}  // namespace
}  // namespace reelfs::controller
