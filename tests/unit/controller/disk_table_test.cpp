#include "controller/disk_table.h"

#include <gtest/gtest.h>

namespace reelfs::controller {
namespace {

TEST(DiskTableTest, SummaryOmitsTheRecipientIdleDisksAndOldReports) {
  DiskTable table(4s);
  const TimePoint now(100s);
  EXPECT_TRUE(table.record_report(NodeId(0), {DiskCondition::kSlow, {3s, 150ms}}, now));
  EXPECT_FALSE(table.record_report(NodeId(1), {.latencies = {.write = 1ms}}, now));
  table.record_report(NodeId(2), {}, now);
  table.record_report(NodeId(3), {DiskCondition::kFailing, {1us, 1us}}, now - 4s);
  const DiskSummary summary = table.summarize_disks(NodeId(0), now);
  EXPECT_EQ(summary.peer_latencies, DiskLatencies{.write = 1ms});
  EXPECT_EQ(summary.unhealthy_disks, (UnhealthyDisks{{NodeId(0), DiskCondition::kSlow}}));
  EXPECT_EQ(table.summarize_disks(NodeId(2), now).peer_latencies.write, 1ms);
}

}  // namespace
}  // namespace reelfs::controller
