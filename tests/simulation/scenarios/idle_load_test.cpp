// The background work of a cluster without client requests; see docs/sizing.md.
#include "admin/inspection.h"
#include "metadata/session/messages.h"
#include "simulation/scenarios/repair_fixture.h"

namespace reelfs::simulation {
namespace {

class IdleLoadTest : public RepairFixture {
 protected:
  // Requests and messages per node and second.
  using MethodRates = std::map<MethodId, double>;

  // A multiple of the period of the digest comparison.
  static constexpr Duration kMeasurementTime = 1min;

  static ClusterOptions make_idle_options(size_t machine_count, size_t disk_count) {
    ClusterOptions options = make_options(machine_count, disk_count);
    options.node.chunks.maintenance = {.scrub_period = 20s};
    return options;
  }

  MethodRates measure_rates(std::string_view label) {
    MethodRates rates;
    const auto divisor = static_cast<double>(cluster_->get_node_count() * (kMeasurementTime / 1s));
    const std::map<MethodId, uint64_t> initial_counts = count_calls();
    simulator_.run_for(kMeasurementTime);
    for (auto [method, count] : count_calls()) {
      if (initial_counts.contains(method)) count -= initial_counts.at(method);
      if (count > 0) rates[method] = static_cast<double>(count) / divisor;
    }
    fmt::print("{}: total={:.1f}", label, sum_rates(rates));
    for (const auto& [method, rate] : rates)
      fmt::print(" {}={:.2f}", admin::get_operation_name(method), rate);
    fmt::print("\n");
    return rates;
  }
  static double sum_rates(const MethodRates& rates) {
    double sum = 0;
    for (const auto& [method, rate] : rates) sum += rate;
    return sum;
  }

  // Fills up to `group_count` encoded groups, and returns the rate afterwards.
  double expect_rate_independent_of_chunks(size_t group_count) {
    // New chunks are checked once.
    constexpr Duration kSettleTime = 40s;
    simulator_.run_for(kSettleTime);
    MethodRates initial_rates = measure_rates("without fragments");
    for (const ChunkGroupInfo& group : map_.chunk_groups) {
      if (group.is_encoded() && filled_groups_.size() < group_count) fill_group(group);
    }
    simulator_.run_for(kSettleTime);
    uint64_t chunk_count = 0;
    const admin::ClusterStatus status = cluster_->collect_status().value();
    for (const auto& node : status.nodes) chunk_count += node->sum_disk_usage().chunk_count;
    const MethodRates rates = measure_rates(
        fmt::format("chunk_count={} group_count={}", chunk_count, map_.chunk_groups.size()));
    EXPECT_FALSE(filled_groups_.empty());
    // The periods of probes and reports have random parts.
    for (const auto& [method, rate] : rates)
      EXPECT_LE(rate, 1.25 * initial_rates[method] + 0.02) << admin::get_operation_name(method);
    return sum_rates(rates);
  }

  // Of the shards that are no home shards of sessions.
  uint64_t count_log_entries() {
    uint64_t count = 0;
    const admin::ClusterStatus status = cluster_->collect_status().value();
    for (const auto& node : status.nodes) {
      for (const controller::ReplicaStatus& replica : node->replicas) {
        if (replica.is_serving && replica.group.shard != kControllerShard &&
            replica.group.shard.value >= map_.session_shard_count)
          count += replica.group.commit_index.value;
      }
    }
    return count;
  }

 private:
  std::map<MethodId, uint64_t> count_calls() {
    std::map<MethodId, uint64_t> counts;
    size_t answer_count = 0;
    for (const NodeInfo& node : map_.nodes) {
      cluster_->get_node(node.id).collect_activity([&](const server::NodeActivity& activity) {
        for (const auto& [method, count] : activity.method_call_counts) counts[method] += count;
        ++answer_count;
      });
    }
    EXPECT_TRUE(simulator_.run_until([&] { return answer_count == map_.nodes.size(); }, 1s));
    return counts;
  }
};

TEST_F(IdleLoadTest, RequestRateDoesNotGrowWithTheChunks) {
  ClusterOptions options = make_idle_options(5, 2);
  options.specification.erasure_code = {2, 2};
  start_cluster(options, 200);
  expect_rate_independent_of_chunks(SIZE_MAX);
}

TEST_F(IdleLoadTest, EndOfSessionWithoutRowsCostsEachShardOneEntry) {
  constexpr size_t kSessionCount = 40;
  ClusterOptions options = make_idle_options(5, 0);
  options.specification.shards_per_node = 4;
  start_cluster(options, 0);
  // An idle shard logs some entries too.
  simulator_.run_for(1min);
  uint64_t initial_count = count_log_entries();
  simulator_.run_for(80s);
  const uint64_t idle_count = count_log_entries() - initial_count;
  initial_count += idle_count;
  for (size_t index = 0; index < kSessionCount; ++index) {
    TestClient client(*cluster_);
    ASSERT_TRUE(is_ok(client.run_task(client.get_session().close_session())));
    simulator_.run_for(1s);
  }
  simulator_.run_for(40s);
  // Each of four shards logs one fence per session, and may have one periodic entry more or fewer.
  const uint64_t entry_count = count_log_entries() - initial_count;
  EXPECT_GE(entry_count, idle_count + 4 * (kSessionCount - 1));
  EXPECT_LE(entry_count, idle_count + 4 * (kSessionCount + 1));
}

TEST_F(IdleLoadTest, UnlinkedOpenFileCausesFewPollsAndIsReclaimedAfterItsClose) {
  start_cluster(make_idle_options(5, 0), 0);
  TestClient client(*cluster_);
  client::Session& session = client.get_session();
  auto file = client.run_task(session.create_file({}, {kRootInode, "held"})).value();
  const InodeId inode = client.find_inode(kRootInode, "held");
  ASSERT_TRUE(is_ok(client.run_task(session.remove_entry({}, {kRootInode, "held"}))));
  const MethodId method = ShardRequest<metadata::session::CollectReportsRequest>::kMethod;
  const double initial_rate = measure_rates("after the unlink")[method];
  simulator_.run_for(4min);
  EXPECT_LT(measure_rates("later")[method], initial_rate / 5);
  EXPECT_EQ(client.get_attributes(inode).inode, inode);
  ASSERT_TRUE(is_ok(client.run_task(file->close_file())));
  client.get_process().get_main_loop().call_function([&] { file.reset(); });
  simulator_.run_for(50s);
  EXPECT_TRUE(has_error(client.run_task(session.get_attributes(inode)), ErrorCode::kStaleInode));
}

// Takes minutes and several GiB of memory.
TEST_F(IdleLoadTest, DISABLED_MachinesWith576Disks) {
  ClusterOptions options = make_idle_options(48, 12);
  options.rack_count = 6;
  options.has_host_domains = true;
  options.specification.shards_per_node = 8;
  options.specification.metadata_lane_count =
      controller::ClusterSpecification().metadata_lane_count;
  options.specification.chunk_groups_per_node = 8;
  options.node.chunks.maintenance.scrub_period = 1min;
  start_cluster(options, 20);
  EXPECT_LE(expect_rate_independent_of_chunks(SIZE_MAX), 500);
}

}  // namespace
}  // namespace reelfs::simulation
