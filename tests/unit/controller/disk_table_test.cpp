#include "controller/health/disk_table.h"

#include <gtest/gtest.h>

namespace reelfs::controller {
namespace {

NodeStatus make_disk_status(uint32_t node, DiskReport report,
                            const std::vector<DiskReport>& data_disks = {}) {
  NodeStatus status{.node = NodeId(node), .disk_report = std::move(report)};
  for (const DiskReport& data_disk : data_disks)
    status.data_disks.push_back(
        {.index = DiskIndex(status.data_disks.size() + 1), .report = data_disk});
  return status;
}

TEST(DiskTableTest, SummaryOmitsTheRecipientIdleDisksAndOldReports) {
  DiskTable table(4s);
  const TimePoint now(100s);
  EXPECT_TRUE(table.record_report(make_disk_status(0, {DiskCondition::kSlow, {3s, 150ms}}), now));
  EXPECT_FALSE(table.record_report(make_disk_status(1, {.latencies = {.write = 1ms}}), now));
  table.record_report(make_disk_status(2, {}), now);
  table.record_report(make_disk_status(3, {DiskCondition::kFailing, {1us, 1us}}), now - 4s);
  const DiskSummary summary = table.summarize_disks(NodeId(0), now);
  EXPECT_EQ(summary.peer_latencies, DiskLatencies{.write = 1ms});
  EXPECT_EQ(summary.unhealthy_disks, (UnhealthyDisks{{{NodeId(0)}, DiskCondition::kSlow}}));
  EXPECT_EQ(table.summarize_disks(NodeId(2), now).peer_latencies.write, 1ms);
}

TEST(DiskTableTest, DisksAreComparedWithTheirOwnKind) {
  DiskTable table(4s);
  const TimePoint now(100s);
  const DiskReport flash{.latencies = {.write = 1ms}};
  EXPECT_TRUE(
      table.record_report(make_disk_status(0, flash, {{}, {DiskCondition::kStalled}}), now));
  table.record_report(make_disk_status(1, flash, {{.latencies = {.write = 80ms}}}), now);
  table.record_report(make_disk_status(2, {.latencies = {.write = 50ms}}), now);
  table.record_report(make_disk_status(3, {.latencies = {.write = 60ms}}), now);
  const DiskSummary summary = table.summarize_disks(NodeId(0), now);
  EXPECT_EQ(summary.peer_latencies.write, 1ms);
  EXPECT_EQ(summary.data_disk_peer_latencies.write, 80ms);
  EXPECT_EQ(summary.unhealthy_disks,
            (UnhealthyDisks{{{NodeId(0), DiskIndex(2)}, DiskCondition::kStalled}}));
  EXPECT_EQ(table.summarize_disks(NodeId(2), now).peer_latencies.write, 60ms);
}

TEST(DiskTableTest, DataDisksShareTheFaultsOfTheMetadataDisk) {
  DiskTable table(4s);
  const TimePoint now(100s);
  table.record_report(make_disk_status(0, {DiskCondition::kStalled}, {{}}), now);
  table.record_report(make_disk_status(1, {DiskCondition::kFull}, {{}}), now);
  const UnhealthyDisks disks = table.summarize_disks(NodeId(0), now).unhealthy_disks;
  EXPECT_TRUE(disks.contains({NodeId(0), DiskIndex(1)}));
  EXPECT_FALSE(disks.contains({NodeId(1), DiskIndex(1)}));
}

}  // namespace
}  // namespace reelfs::controller
