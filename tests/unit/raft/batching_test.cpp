// Followers that a commit does not need get their entries in batches. All times are virtual.
#include <gmock/gmock.h>

#include <numeric>

#include "unit/raft/host_cluster.h"

namespace reelfs::raft {
namespace {

struct Load {
  uint32_t group_count = 1;
  Duration entry_interval = 1ms;
  int reads_per_entry = 0;
  Duration disk_latency = 300us;
  // Per operation, with five voters.
  double packet_limit = 0;
  // The forced path that turns off the mechanism under test.
  const char* disabling_path = "raft.send_to_all_voters";
};

void PrintTo(const Load& load, std::ostream* stream) {  // NOLINT(readability-identifier-naming)
  *stream << fmt::format("groups_{}_interval_{}us_reads_{}_disk_{}us", load.group_count,
                         load.entry_interval / 1us, load.reads_per_entry, load.disk_latency / 1us);
}

// Returns the packets that the leader of all groups sends and receives per entry or read.
double measure_packets_per_operation(bool is_mechanism_enabled, const Load& load, uint64_t seed) {
  constexpr int kEntryCount = 2000;
  constexpr size_t kVoterCount = 5;
  HostCluster cluster(kVoterCount, seed);
  Simulator& simulator = cluster.get_simulator();
  simulator.get_hooks().set_path_probability(load.disabling_path, is_mechanism_enabled ? 0 : 1);
  std::vector<size_t> nodes(kVoterCount);
  std::iota(nodes.begin(), nodes.end(), 0);
  for (uint32_t shard = 0; shard < load.group_count; ++shard)
    cluster.bootstrap_group(ShardId(shard), nodes);
  for (const size_t node : nodes) cluster.get_machine(node).set_disk_latency(load.disk_latency);
  PacketQueue& queue = cluster.get_machine(0).get_packet_queue();
  queue.set_costs({.packet = 1us});
  const int period = 1 + load.reads_per_entry;
  // Batching starts after a tick with many entries.
  const auto warm_up_entry_count = static_cast<int>(200ms / load.entry_interval);
  uint64_t start_count = 0;
  for (int index = -warm_up_entry_count * period; index < kEntryCount * period; ++index) {
    if (index == 0) start_count = queue.get_packet_count();
    const ShardId shard(simulator.get_random().generate_below(load.group_count));
    if (index % period == 0) {
      cluster.propose_payload(0, shard, "entry");
    } else {
      cluster.start_read(0, shard);
    }
    simulator.run_for(
        simulator.get_random().generate_duration({}, 2 * load.entry_interval / period));
  }
  return static_cast<double>(queue.get_packet_count() - start_count) / (kEntryCount * period);
}

using PacketCountTest = testing::TestWithParam<Load>;

// The means over several seeds do not depend on the sequence of random numbers.
TEST_P(PacketCountTest, FiveVotersStayBelowThePacketLimitOnlyWithTheMechanism) {
  constexpr int kSeedCount = 4;
  double disabled = 0;
  double enabled = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    disabled += measure_packets_per_operation(/*is_mechanism_enabled=*/false, GetParam(), seed);
    enabled += measure_packets_per_operation(/*is_mechanism_enabled=*/true, GetParam(), seed);
  }
  fmt::print("packets per operation: disabled={:.2f} enabled={:.2f}\n", disabled / kSeedCount,
             enabled / kSeedCount);
  EXPECT_LT(enabled / kSeedCount, GetParam().packet_limit);
  EXPECT_GT(disabled / kSeedCount, GetParam().packet_limit);
}

INSTANTIATE_TEST_SUITE_P(
    , PacketCountTest,
    testing::Values(Load{.packet_limit = 4.2},
                    Load{.group_count = 4, .entry_interval = 100us, .packet_limit = 1.5},
                    Load{.group_count = 4, .reads_per_entry = 5, .packet_limit = 3.4},
                    Load{.disk_latency = 8ms,
                         .packet_limit = 1.1,
                         .disabling_path = "raft.send_without_holding"},
                    Load{.group_count = 4,
                         .entry_interval = 200us,
                         .reads_per_entry = 5,
                         .packet_limit = 1.05,
                         .disabling_path = "raft.send_without_holding"}),
    testing::PrintToStringParamName());

class BatchingTest : public testing::Test {
 protected:
  static constexpr ShardId kShard{7};

  BatchingTest() { cluster_.bootstrap_group(kShard, {0, 1, 2, 3, 4}); }
  void TearDown() override { EXPECT_EQ(cluster_.get_violation(), ""); }

  // Commits entries until the leader batches, and returns the followers that hold the last one.
  std::vector<size_t> find_quorum_followers() {
    const Duration end_time = cluster_.get_simulator().get_time() + 200ms;
    while (cluster_.get_simulator().get_time() < end_time)
      EXPECT_TRUE(cluster_.commit_payload(kShard, "warm-up"));
    std::vector<size_t> nodes = find_holders_of_new_entry();
    // A tick has sent a batch.
    for (int count = 0; count < 2 && nodes.size() > 2; ++count) nodes = find_holders_of_new_entry();
    EXPECT_EQ(nodes.size(), 2);
    return nodes;
  }

  std::vector<size_t> find_holders_of_new_entry() {
    EXPECT_TRUE(cluster_.commit_payload(kShard, "entry"));
    cluster_.get_simulator().run_for(2ms);
    const GroupStatus status = cluster_.get_status(0, kShard);
    std::vector<size_t> nodes;
    for (const FollowerStatus& follower : status.followers) {
      if (follower.match_index == status.commit_index) nodes.push_back(follower.member.node.value);
    }
    return nodes;
  }

  HostCluster cluster_{5};
};

TEST_F(BatchingTest, QuietGroupSendsEachEntryToAllFollowers) {
  find_quorum_followers();
  cluster_.get_simulator().run_for(110ms);
  for (int count = 0; count < 3; ++count) EXPECT_EQ(find_holders_of_new_entry().size(), 4);
}

TEST_F(BatchingTest, CommitDoesNotWaitForATickWhenBothQuorumFollowersDie) {
  for (const size_t node : find_quorum_followers()) cluster_.get_machine(node).cut_power();
  EXPECT_TRUE(cluster_.commit_payload(kShard, "hedged", 4ms));
  for (int count = 0; count < 100; ++count)
    EXPECT_TRUE(cluster_.commit_payload(kShard, "entry", 2ms));
}

TEST_F(BatchingTest, SlowQuorumFollowerDelaysOneCommit) {
  cluster_.get_machine(find_quorum_followers().at(0)).set_disk_latency(20ms);
  EXPECT_TRUE(cluster_.commit_payload(kShard, "hedged", 4ms));
  for (int count = 0; count < 100; ++count)
    EXPECT_TRUE(cluster_.commit_payload(kShard, "entry", 2ms));
}

TEST_F(BatchingTest, EveryVoterHoldsAnEntryAfterOneTick) {
  find_quorum_followers();
  cluster_.get_simulator().run_for(55ms);
  const GroupStatus status = cluster_.get_status(0, kShard);
  EXPECT_THAT(status.followers,
              testing::Each(testing::Field(&FollowerStatus::match_index, status.commit_index)));
}

TEST_F(BatchingTest, LastHolderOfAnEntryReplacesAKilledLeaderAtOnce) {
  cluster_.get_machine(find_quorum_followers().at(0)).kill_process();
  cluster_.get_machine(0).kill_process();
  EXPECT_TRUE(cluster_.commit_payload(kShard, "entry", 300ms));
}

}  // namespace
}  // namespace reelfs::raft
