#include <gmock/gmock.h>

#include "cli/monitoring/metrics.h"

namespace reelfs::cli {
namespace {

TEST(MonitoringTest, MetricsHaveOneSamplePerReplica) {
  controller::NodeStatus status{.request_count = 42};
  status.replicas.push_back({.group = {.shard = ShardId(5)}, .is_serving = true});
  status.replicas.push_back({.group = {.shard = kControllerShard}});
  const std::string text = format_metrics(status, std::nullopt, 0);
  EXPECT_THAT(text, testing::HasSubstr("\nreelfs_requests_total 42\n"));
  EXPECT_THAT(text, testing::HasSubstr("\nreelfs_shard_serving{shard=\"5\"} 1\n"));
  EXPECT_THAT(text, testing::HasSubstr("\nreelfs_shard_serving{shard=\"controller\"} 0\n"));
}

}  // namespace
}  // namespace reelfs::cli
