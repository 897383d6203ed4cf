#include <gmock/gmock.h>

#include "cli/monitoring/metrics.h"
#include "cli/monitoring/status_page.h"

namespace reelfs::cli {
namespace {

TEST(MonitoringTest, MetricsHaveOneSamplePerReplica) {
  controller::NodeStatus status{.request_count = 42};
  status.replicas.push_back({.group = {.shard = ShardId(5)}, .is_serving = true});
  status.replicas.push_back({.group = {.shard = kControllerShard}});
  const std::string text = format_metrics(status);
  EXPECT_THAT(text, testing::HasSubstr("\nreelfs_requests_total 42\n"));
  EXPECT_THAT(text, testing::HasSubstr("\nreelfs_shard_serving{shard=\"5\"} 1\n"));
  EXPECT_THAT(text, testing::HasSubstr("\nreelfs_shard_serving{shard=\"controller\"} 0\n"));
}

TEST(MonitoringTest, StatusPageEscapesAdministratorText) {
  const ClusterMap map{.nodes = {{NodeId(0), "a:1", "<b>rack & \"row\""}}};
  EXPECT_THAT(format_status_page({}, &map),
              testing::HasSubstr("<td>&lt;b&gt;rack &amp; &quot;row&quot;</td>"));
}

TEST(MonitoringTest, StatusPageLeadsWithLeaderlessShards) {
  const ClusterMap map;
  controller::NodeStatus status;
  status.replicas.resize(2);
  EXPECT_THAT(format_status_page(status, &map),
              testing::HasSubstr("<h1>Node 0: 2 of its shards have no leader</h1>"));
  EXPECT_THAT(format_status_page(status, nullptr),
              testing::HasSubstr("waiting for the cluster map"));
}

}  // namespace
}  // namespace reelfs::cli
