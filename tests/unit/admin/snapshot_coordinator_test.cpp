#include "controller/commands/snapshot_coordinator.h"

#include "support/cluster_test.h"

namespace reelfs::controller {
namespace {

// The coordinator has a map without shards, so thousands of snapshots are cheap.
class SnapshotCoordinatorTest : public ClusterTest {
 protected:
  SnapshotCoordinatorTest() {
    start_cluster(make_options(3));
    map_.feature_version = kNewestFeatureVersion;
    coordinator_.emplace(
        cluster_->get_admin_connection().get_router(),
        [this]() -> const ClusterMap& { return map_; },
        std::bind_front(&SnapshotCoordinatorTest::run_command, this),
        [](CommandId /*command*/) { return std::optional<Status>(); });
  }

  Task<Status> run_command(CommandId /*command*/, SnapshotCoordinator::MapChange change,
                           CommandStage /*stage*/) {
    co_return change(map_);
  }
  Status create_snapshot(const std::string& name, const std::string& schedule_name = {}) {
    return simulator_.run_task(coordinator_->create_snapshot({name}, schedule_name));
  }
  Status change_catalog(ChangeSnapshotsRequest request) {
    return simulator_.run_task(coordinator_->change_catalog(std::move(request)));
  }

  ClusterMap map_;
  const std::vector<SnapshotInfo>& snapshots_ = map_.snapshot_catalog.snapshots;
  std::optional<SnapshotCoordinator> coordinator_;
};

TEST_F(SnapshotCoordinatorTest, ReusesTheTagOfALongLivedSnapshotAfterAllOthers) {
  ASSERT_TRUE(is_ok(create_snapshot("monthly")));
  const SnapshotTag tag = snapshots_.back().tag;
  for (int round = 0; round < 2; ++round) {
    for (int count = 2; count < kSnapshotDirectoryTag.value; ++count) {
      ASSERT_TRUE(is_ok(create_snapshot("frequent")));
      ASSERT_NE(snapshots_.back().tag, tag);
      ASSERT_TRUE(is_ok(change_catalog({.deleted_snapshot = "frequent"})));
    }
    ASSERT_TRUE(is_ok(change_catalog({.deleted_snapshot = "monthly"})));
  }
  ASSERT_TRUE(is_ok(create_snapshot("last")));
  EXPECT_EQ(snapshots_.back().tag, tag);
}

TEST_F(SnapshotCoordinatorTest, ScheduleRotatesAtTheMaximumCount) {
  for (size_t index = 1; index < kMaximumSnapshotCount; ++index)
    ASSERT_TRUE(is_ok(create_snapshot(std::to_string(index))));
  ASSERT_TRUE(is_ok(change_catalog({.added_schedule = SnapshotSchedule{"often", 1min, 1}})));
  ASSERT_TRUE(is_ok(create_snapshot("often-1", "often")));
  EXPECT_TRUE(is_ok(create_snapshot("often-2", "often")));
  EXPECT_TRUE(has_error(create_snapshot("manual"), ErrorCode::kNoSpace));
  EXPECT_EQ(snapshots_.size(), kMaximumSnapshotCount);
  EXPECT_EQ(snapshots_.back().name, "often-2");
}

}  // namespace
}  // namespace reelfs::controller
