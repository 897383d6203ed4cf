#include "controller/health/disk_states.h"

#include <gtest/gtest.h>

namespace reelfs::controller {
namespace {

TEST(DiskFailureTest, SlowDiskStaysFailedOnlyWhileItsStallsRecur) {
  NodeStatus status;
  std::map<DiskId, DiskFailure> failures;
  const auto report = [&](Duration time, DiskCondition condition) {
    status.disk_report.condition = condition;
    record_disk_failures(status, TimePoint() + time, failures);
  };
  for (Duration time = 0s; time <= 60s; time += 5s) {
    report(time, DiskCondition::kStalled);
    report(time + 2s, DiskCondition::kSlow);
    ASSERT_EQ(failures.size(), 1);
  }
  report(75s, DiskCondition::kSlow);
  EXPECT_TRUE(failures.empty());
}

}  // namespace
}  // namespace reelfs::controller
