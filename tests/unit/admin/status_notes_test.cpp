// Conditions that cost no redundancy, but that `status` must name.
#include <gmock/gmock.h>

#include "support/cluster_test.h"

namespace reelfs::admin {
namespace {

using testing::HasSubstr;

class StatusNotesTest : public ClusterTest {
 protected:
  StatusNotesTest() {
    simulation::ClusterOptions options = make_options(3);
    options.data_disk_count = 1;
    start_cluster(options);
    status_ = collect_status();
  }

  [[nodiscard]] std::string format_changed_status() const {
    return format_status_text(evaluate_status(status_.map, status_.nodes, {}));
  }

  ClusterStatus status_;
};

TEST_F(StatusNotesTest, NamesABackgroundTaskThatFailsRepeatedly) {
  status_.nodes[1]->replicas.front().task_failure = "usage report: too large";
  EXPECT_THAT(format_changed_status(),
              HasSubstr("a background task fails repeatedly: usage report: too large"));
}

TEST_F(StatusNotesTest, NamesTheUnreadableRangesOfANodeThatIsBeingDrained) {
  status_.nodes[1]->disk_usage.has_unread_range = true;
  status_.nodes[1]->data_disks.front().usage.has_unread_range = true;
  EXPECT_THAT(format_changed_status(), testing::Not(HasSubstr("unreadable range")));
  auto map = std::make_shared<ClusterMap>(*status_.map);
  map->nodes[1].state = NodeState::kDraining;
  status_.map = map;
  const std::string text = format_changed_status();
  EXPECT_THAT(text, HasSubstr("the disk of node 1 (node1:7000) has an unreadable range"));
  EXPECT_THAT(text, HasSubstr(") of node 1 (node1:7000) has an unreadable range"));
}

}  // namespace
}  // namespace reelfs::admin
