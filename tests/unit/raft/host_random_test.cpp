#include <gmock/gmock.h>

#include <numeric>

#include "unit/raft/host_cluster.h"
#include "unit/raft/seed_range.h"

namespace reelfs::raft {
namespace {

// Runs proposals and reads on several groups while machines, disks and the network fail.
class HostExplorer {
 public:
  explicit HostExplorer(uint64_t seed, std::string_view planted_bug = "")
      : seed_(seed),
        cluster_(kNodeCount, seed),
        random_(cluster_.get_simulator().get_random()),
        // A wiped disk is a voter that is gone, so a reboot beside it may need an administrator.
        wipes_disks_(seed % 4 == 0),
        moves_groups_(seed % 3 == 0) {
    for (size_t node = 0; node < kNodeCount; ++node) copy_image(node);
    for (const size_t voter_count : {3, 3, 5}) {
      shards_.emplace_back(shards_.size());
      cluster_.bootstrap_group(shards_.back(), choose_nodes(voter_count));
    }
    cluster_.get_simulator().get_hooks().set_random_paths_enabled(true);
    cluster_.get_simulator().get_hooks().plant_bug(planted_bug);
  }

  HostCluster& get_cluster() { return cluster_; }

  void run_faults() {
    for (int count = 0; count < 40 && cluster_.get_violation().empty(); ++count) {
      inject_fault(random_.generate_below(kNodeCount));
      run_load(random_.choose_value<Duration>({5ms, 100ms, 400ms, 1200ms}));
    }
  }

  // Returns a description of the groups that do not recover, or an empty string.
  std::string recover_cluster() {
    cluster_.get_simulator().get_hooks().disarm_crash_point();
    end_faults();
    cluster_.get_network().set_conditions({});
    for (const ShardId shard : shards_) {
      if (!cluster_.commit_payload(shard, "last") ||
          !cluster_.run_until([&] { return cluster_.has_converged(shard); })) {
        return describe_group(shard);
      }
    }
    return "";
  }

 private:
  static constexpr size_t kNodeCount = 5;

  std::vector<size_t> choose_nodes(size_t count) {
    std::vector<size_t> nodes(kNodeCount);
    std::iota(nodes.begin(), nodes.end(), 0);
    for (size_t& node : nodes) std::swap(node, random_.choose_element(nodes));
    nodes.resize(count);
    return nodes;
  }

  void run_load(Duration duration) {
    Simulator& simulator = cluster_.get_simulator();
    const bool is_idle = random_.generate_bool(0.2);
    for (const Duration end = simulator.get_time() + duration; simulator.get_time() < end;) {
      const ShardId shard = random_.choose_element(shards_);
      for (size_t node = 0; node < kNodeCount && !is_idle; ++node) act_on_replica(node, shard);
      simulator.run_for(random_.generate_duration(0ms, 10ms));
    }
  }

  void act_on_replica(size_t node, ShardId shard) {
    ListStateMachine* replica = cluster_.find_replica(node, shard);
    if (replica == nullptr || !replica->get_group().is_leader()) return;
    const uint64_t choice = random_.generate_below(200);
    if (choice == 0) {
      cluster_.call_on_node(
          node, [&] { static_cast<void>(replica->get_group().transfer_leadership(std::nullopt)); });
    } else if (choice == 1 && moves_groups_) {
      static_cast<void>(
          cluster_.set_target_nodes(node, shard, choose_nodes(random_.generate_between(3, 5))));
    } else if (choice < 80) {
      cluster_.start_read(node, shard);
    } else {
      cluster_.propose_payload(node, shard, fmt::format("{:100}", ++proposal_count_));
    }
  }

  void inject_fault(size_t node) {
    SimulatedHost& machine = cluster_.get_machine(node);
    SimulatedHost& other =
        cluster_.get_machine((node + random_.generate_between(1, 4)) % kNodeCount);
    if (!cluster_.is_running(node)) return cluster_.start_node(node);
    switch (random_.generate_below(16)) {
      case 0:
        return machine.kill_process();
      case 1:
        return wipes_disks_ ? machine.kill_process() : machine.cut_power();
      case 2:
        return machine.get_process()->set_paused(true);
      case 3:
        return machine.set_disk_stalled(true);
      case 4:
        return cluster_.get_network().isolate_host(machine);
      case 5:
        return cluster_.get_network().block_link(machine, other);
      case 6:
        return cluster_.get_network().set_conditions(choose_conditions());
      case 7:
        return copy_image(node);
      case 8:
        return lose_disk_content(node);
      case 9:
        return cluster_.get_simulator().get_hooks().arm_crash_point("");
      case 10:
        return machine.set_disk_latency(random_.choose_value<Duration>({300us, 5ms, 40ms}));
      case 11:
        return crash_all_nodes();
      default:
        end_faults();
    }
  }

  NetworkConditions choose_conditions() {
    return {.maximum_delay = random_.choose_value<Duration>({250us, 10ms}),
            .loss_probability = random_.choose_value({0.0, 0.02, 0.2}),
            .duplication_probability = random_.choose_value({0.0, 0.1}),
            .reorder_probability = random_.choose_value({0.0, 0.1}),
            .reset_probability = random_.choose_value({0.0, 0.002}),
            .maximum_reorder_delay = random_.choose_value<Duration>({5ms, 2s})};
  }

  void copy_image(size_t node) {
    images_[node] = cluster_.get_machine(node).get_data_disk().copy_image();
  }

  void crash_all_nodes() {
    for (size_t node = 0; node < kNodeCount; ++node) {
      if (!cluster_.is_running(node)) continue;
      SimulatedHost& machine = cluster_.get_machine(node);
      wipes_disks_ ? machine.kill_process() : machine.cut_power();
    }
    end_faults();
  }

  // Only one disk at a time may have lost data that its groups have not restored.
  void lose_disk_content(size_t node) {
    if (has_lost_content_) {
      const std::string failure = recover_cluster();
      REELFS_CHECK(failure.empty(), "{}\n{}", failure, describe_seed(seed_));
      // Lets the replicas sync their verified flags.
      cluster_.get_simulator().run_for(500ms);
    }
    has_lost_content_ = true;
    cluster_.get_machine(node).cut_power();
    cluster_.get_machine(node).get_data_disk().restore_image(wipes_disks_ ? DiskImage()
                                                                          : images_[node]);
    cluster_.start_node(node);
  }

  void end_faults() {
    cluster_.get_network().heal_partitions();
    for (size_t node = 0; node < kNodeCount; ++node) {
      SimulatedHost& machine = cluster_.get_machine(node);
      machine.set_disk_stalled(false);
      if (!cluster_.is_running(node)) cluster_.start_node(node);
      machine.get_process()->set_paused(false);
    }
  }

  std::string describe_group(ShardId shard) {
    std::string text = fmt::format("shard_id={} did not recover", shard);
    for (size_t node = 0; node < kNodeCount; ++node) {
      if (cluster_.find_replica(node, shard) == nullptr) continue;
      const GroupStatus status = cluster_.get_status(node, shard);
      text +=
          fmt::format("\nnode={} role={} term={} verified={} last={}/{} applied={} voters:", node,
                      static_cast<int>(status.role), status.term, status.is_verified,
                      status.last_position.term, status.last_position.index, status.applied_index);
      for (const Member voter : status.configuration.voters) text += fmt::format(" {}", voter.node);
    }
    return text;
  }

  uint64_t seed_;
  HostCluster cluster_;
  Random& random_;
  bool wipes_disks_;
  bool moves_groups_;
  bool has_lost_content_ = false;
  std::vector<ShardId> shards_;
  std::array<DiskImage, kNodeCount> images_;
  uint64_t proposal_count_ = 0;
};

TEST(HostRandomTest, GroupsStaySafeUnderFaultsAndRecoverAfterThem) {
  for (const uint64_t seed : get_test_seeds(12)) {
    SCOPED_TRACE(describe_seed(seed));
    HostExplorer explorer(seed);
    explorer.run_faults();
    const std::string failure = explorer.recover_cluster();
    ASSERT_EQ(explorer.get_cluster().get_violation(), "");
    ASSERT_TRUE(failure.empty()) << failure;
  }
}

TEST(HostRandomTest, SameSeedGivesTheSameExecution) {
  const auto compute_digest = [] {
    HostExplorer explorer(3);
    explorer.run_faults();
    return explorer.get_cluster().get_simulator().get_trace_digest();
  };
  EXPECT_EQ(compute_digest(), compute_digest());
}

TEST(HostRandomTest, SkippedReadIndexIsDetected) {
  std::string violation;
  for (uint64_t seed = 1; seed <= 50 && violation.empty(); ++seed) {
    HostExplorer explorer(seed, "raft.skip_read_index");
    explorer.run_faults();
    violation = explorer.get_cluster().get_violation();
  }
  EXPECT_THAT(violation, testing::HasSubstr("stale read"));
}

}  // namespace
}  // namespace reelfs::raft
