#include "runtime/disk_monitor.h"

#include <gtest/gtest.h>

namespace reelfs {
namespace {

class DiskMonitorTest : public testing::Test {
 protected:
  // Finishes one write of each of `durations` in every tick.
  void advance_time(Duration time, const std::vector<Duration>& durations = {}) {
    for (; time > 0s; time -= DiskMonitor::kTickInterval) {
      for (const Duration duration : durations) {
        monitor_.finish_operation(monitor_.begin_operation(), DiskOperationKind::kWrite, duration);
      }
      monitor_.advance_tick();
    }
  }

  DiskMonitor monitor_;
};

TEST_F(DiskMonitorTest, SustainedLatencyIsSlowDespiteManyCacheHits) {
  std::vector<Duration> durations(1000, 10us);
  durations.emplace_back(150ms);
  advance_time(3s, durations);
  advance_time(1s, {1ms});
  advance_time(3s, durations);
  EXPECT_EQ(monitor_.get_condition(), DiskCondition::kHealthy);
  advance_time(1s, durations);
  EXPECT_EQ(monitor_.get_report().cause, "writes took 140 ms");
  advance_time(DiskMonitor::kHoldTime - 1s, {1ms});
  EXPECT_EQ(monitor_.get_condition(), DiskCondition::kSlow);
  advance_time(1s, {1ms});
  EXPECT_EQ(monitor_.get_condition(), DiskCondition::kHealthy);
}

TEST_F(DiskMonitorTest, DiskThatIsAsSlowAsItsPeersIsHealthy) {
  advance_time(5s, {400ms});
  EXPECT_EQ(monitor_.get_condition(), DiskCondition::kSlow);
  monitor_.set_peer_latencies({.write = 300ms});
  static_cast<void>(monitor_.begin_operation());
  advance_time(1s, {400ms});
  EXPECT_EQ(monitor_.get_condition(), DiskCondition::kHealthy);
  advance_time(1s, {400ms});
  EXPECT_EQ(monitor_.get_condition(), DiskCondition::kStalled);
}

TEST_F(DiskMonitorTest, OneOverdueOperationIsAStall) {
  const DiskMonitor::Tick start_tick = monitor_.begin_operation();
  advance_time(500ms, {1ms});
  EXPECT_EQ(monitor_.get_condition(), DiskCondition::kHealthy);
  EXPECT_TRUE(monitor_.has_recent_delay());
  advance_time(100ms, {1ms});
  EXPECT_EQ(monitor_.get_condition(), DiskCondition::kStalled);
  monitor_.finish_operation(start_tick, DiskOperationKind::kRead, 600ms);
  advance_time(100ms);
  EXPECT_EQ(monitor_.get_condition(), DiskCondition::kSlow);
  advance_time(DiskMonitor::kStallHoldTime);
  EXPECT_EQ(monitor_.get_condition(), DiskCondition::kHealthy);
  EXPECT_TRUE(monitor_.has_recent_delay());
  advance_time(1s);
  EXPECT_FALSE(monitor_.has_recent_delay());
}

TEST_F(DiskMonitorTest, ErrorOutranksFullnessAndExpiresUnlessItIsPermanent) {
  monitor_.set_full(true);
  monitor_.record_error("EIO");
  EXPECT_EQ(monitor_.get_condition(), DiskCondition::kFailing);
  advance_time(DiskMonitor::kHoldTime);
  EXPECT_EQ(monitor_.get_condition(), DiskCondition::kFull);
  monitor_.record_permanent_error("corruption");
  monitor_.record_error("EIO");
  advance_time(10min);
  EXPECT_EQ(monitor_.get_report(), (DiskReport{DiskCondition::kFailing, {}, "corruption"}));
}

TEST_F(DiskMonitorTest, IdleDiskReportsNoLatency) {
  advance_time(1s, {2ms});
  EXPECT_EQ(monitor_.get_report().latencies, DiskLatencies{.write = 2ms});
  advance_time(10s);
  EXPECT_EQ(monitor_.get_report().latencies, DiskLatencies());
}

}  // namespace
}  // namespace reelfs
