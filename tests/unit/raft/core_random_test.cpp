#include <gmock/gmock.h>

#include "base/check.h"
#include "unit/raft/core_cluster.h"
#include "unit/raft/seed_range.h"

namespace reelfs::raft {
namespace {

// Without pauses all nodes tick at one rate, so no election lasts long enough to span another.
// kEnabled has fewer other faults, which would end most paused elections.
enum class Pauses : uint8_t { kDisabled, kEnabled, kEnabledWithAllFaults };

// With kFrequent, every seed changes members, the seeds 0 and 1 modulo 8 without transitions, and
// disks are also replaced.
enum class MemberChanges : uint8_t { kOccasional, kFrequent };

// Interleaves single events and faults at random. Packets stay in flight for any length of time.
class CoreExplorer {
 public:
  CoreExplorer(uint64_t seed, Pauses pauses, std::string_view planted_bug = "",
               MemberChanges changes = MemberChanges::kOccasional)
      : voter_count_(seed % 2 == 0 ? 3 : 5),
        replaces_disks_(changes == MemberChanges::kFrequent),
        changes_members_(replaces_disks_ || seed % 3 == 0),
        pauses_(pauses),
        restored_disk_limit_(changes_members_ || (pauses == Pauses::kEnabled && seed % 8 != 1)
                                 ? 1
                                 : voter_count_ / 2),
        cluster_(voter_count_, voter_count_ + (changes_members_ ? 2 : 0), seed,
                 restored_disk_limit_),
        random_(cluster_.get_random()),
        fault_probability_(random_.choose_value({0.002, 0.01, 0.03}) /
                           (pauses == Pauses::kEnabled ? 5 : 1)),
        images_(cluster_.get_node_count()) {
    cluster_.get_hooks().set_random_paths_enabled(true);
    cluster_.get_hooks().plant_bug(planted_bug);
    cluster_.get_hooks().set_path_probability("raft.skip_absent_voter_wait", 0.7);
    // Creates the configurations that a log of release 0.3.0 can have.
    if (planted_bug.empty() && replaces_disks_ && seed % 8 <= 1)
      cluster_.get_hooks().plant_bug("raft.skip_transitions");
  }

  CoreCluster& get_cluster() { return cluster_; }

  void run_steps(int step_count) {
    for (; step_count > 0 && cluster_.get_violation().empty(); --step_count) {
      const size_t node = random_.generate_below(cluster_.get_node_count());
      std::erase_if(rolled_back_nodes_, [this](size_t restored) {
        return cluster_.get_disk(restored).hard_state.is_verified;
      });
      if (pauses_ != Pauses::kDisabled) inject_pause_fault(node);
      if (node == paused_node_) continue;
      if (replaces_disks_) inject_membership_fault(node);
      if (random_.generate_bool(fault_probability_)) {
        inject_fault(node);
      } else if (random_.generate_bool(0.8)) {
        random_.generate_bool(0.6) ? deliver_random_packet() : cluster_.complete_write(node);
      } else if (cluster_.is_leader(node) && random_.generate_bool()) {
        act_as_leader(node);
      } else {
        cluster_.tick_node(node);
      }
    }
  }

  // Returns true if a new entry reaches every voter after the faults have ended.
  bool recover_group() {
    resume_paused_node();
    cluster_.connect_all();
    for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
      if (!cluster_.is_running(node)) cluster_.start_node(node);
    }
    return cluster_.run_until([this] {
      const std::optional<size_t> leader = cluster_.find_leader();
      if (!leader) return false;
      const GroupStatus status = cluster_.get_core(*leader).get_status();
      return status.configuration.voters.size() == status.configuration.target_nodes.size() &&
             status.configuration.learners.empty() &&
             status.commit_index == status.last_position.index &&
             std::ranges::all_of(status.followers, [&](const FollowerStatus& follower) {
               return follower.is_verified && follower.match_index == status.commit_index;
             });
    });
  }

 private:
  void deliver_random_packet() {
    std::deque<CoreCluster::Packet>& packets = cluster_.get_packets();
    if (packets.empty()) return;
    const size_t index = random_.generate_bool(0.1) ? random_.generate_below(packets.size()) : 0;
    CoreCluster::Packet packet = std::move(packets[index]);
    packets.erase(packets.begin() + static_cast<ptrdiff_t>(index));
    if (random_.generate_bool(0.05)) delayed_packets_.push_back(packet);
    if (random_.generate_bool(0.03) && !delayed_packets_.empty()) {
      packet = random_.choose_element(delayed_packets_);
    }
    if (should_pause_recipient(packet)) paused_node_ = packet.recipient;
    if (packet.sender == paused_node_ || packet.recipient == paused_node_) {
      if (packet.sender == paused_node_) paused_packets_.push_back(std::move(packet));
      return;
    }
    cluster_.deliver_packet(std::move(packet));
  }

  // A node pauses just before the response that might decide its election or its first commit.
  bool should_pause_recipient(const CoreCluster::Packet& packet) {
    if (pauses_ == Pauses::kDisabled || paused_node_ || !cluster_.is_running(packet.recipient))
      return false;
    const Core& core = cluster_.get_core(packet.recipient);
    const bool is_verified = core.get_hard_state().is_verified;
    if (core.get_role() == Role::kLeader) return !is_verified && random_.generate_bool(0.1);
    return core.get_role() == Role::kCandidate && packet.message.term == core.get_term() &&
           random_.generate_bool(is_verified ? 0.05 : 0.35);
  }

  // Concentrates faults on the steps at which a configuration is uncommitted.
  void inject_membership_fault(size_t node) {
    const std::optional<size_t> leader = cluster_.find_leader();
    if (!leader) return;
    const LogState& log = cluster_.get_core(*leader).get_log();
    if (log.get_configuration().voters != log.get_configuration_at(log.get_commit_index()).voters) {
      if (random_.generate_bool(0.03))
        random_.generate_bool() ? block_random_links() : inject_fault(node);
    } else if (rolled_back_nodes_.empty() && random_.generate_bool(0.0005)) {
      cluster_.replace_disk(node);
      images_[node] = {};
      // A packet does not name the disks of its ends.
      const auto involves_node = [node](const CoreCluster::Packet& packet) {
        return packet.sender == node || packet.recipient == node;
      };
      std::erase_if(cluster_.get_packets(), involves_node);
      std::erase_if(delayed_packets_, involves_node);
    }
  }

  void inject_pause_fault(size_t node) {
    if (paused_node_) {
      if (node != paused_node_ && random_.generate_bool(0.003)) resume_beside_restored_disk(node);
    } else if (random_.generate_bool(0.005)) {
      cluster_.connect_all();
    } else if (cluster_.is_leader(node) && rolled_back_nodes_.empty() &&
               random_.generate_bool(0.02)) {
      restart_group(node);
    }
  }

  // The unverified `rebooted_node` campaigns first.
  void restart_group(size_t rebooted_node) {
    cluster_.connect_all();
    cluster_.drain_events();
    for (size_t node = 0; node < cluster_.get_node_count(); ++node) cluster_.start_node(node);
    cluster_.reboot_node(rebooted_node);
    for (TickCount tick = 0; tick < kElectionJitterTicks; ++tick) cluster_.tick_node(rebooted_node);
    for (size_t count = 2 * cluster_.get_packets().size(); count > 0; --count)
      deliver_random_packet();
  }

  void resume_beside_restored_disk(size_t restored_node) {
    roll_back_disk(restored_node);
    std::set<size_t> side;
    for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
      if (node == restored_node || node == paused_node_ || random_.generate_bool(0.3))
        side.insert(node);
    }
    cluster_.set_filter([side](const CoreCluster::Packet& packet) {
      return side.contains(packet.sender) == side.contains(packet.recipient);
    });
    resume_paused_node();
  }

  void resume_paused_node() {
    paused_node_.reset();
    for (CoreCluster::Packet& packet : std::exchange(paused_packets_, {})) {
      cluster_.get_packets().push_front(std::move(packet));
    }
  }

  void act_as_leader(size_t node) {
    Leader& leader = *cluster_.get_core(node).get_leader();
    const uint64_t choice = random_.generate_below(40);
    if (choice == 0) {
      static_cast<void>(leader.start_transfer(std::nullopt));
    } else if (choice < 3 && changes_members_) {
      static_cast<void>(leader.set_target_nodes(choose_target_nodes()));
    } else if (choice < 10) {
      cluster_.send_snapshots(node);
    } else if (choice < 22) {
      cluster_.start_read(node);
    } else if (choice < 24) {
      leader.suspend_batching();
    } else {
      cluster_.propose_entry(node, std::to_string(++proposal_count_));
    }
    cluster_.flush_node(node);
  }

  std::vector<NodeId> choose_target_nodes() {
    std::set<NodeId> nodes;
    // A group of fewer than three voters tolerates no rollback.
    const size_t count = random_.generate_between(3, cluster_.get_node_count());
    while (nodes.size() < count) nodes.emplace(random_.generate_below(cluster_.get_node_count()));
    return {nodes.begin(), nodes.end()};
  }

  void inject_fault(size_t node) {
    switch (random_.generate_below(12)) {
      case 0:
        return cluster_.stop_node(node);
      case 1:
        return cluster_.reboot_node(node);
      case 2:
      case 3:
        return cluster_.start_node(node);
      case 4:
        images_[node] = cluster_.get_disk(node);
        return;
      case 5:
        return roll_back_disk(node);
      case 6:
        return block_random_links();
      case 7:
        return cluster_.connect_all();
      case 8:
        if (cluster_.is_running(node)) cluster_.compact_log(node);
        return;
      case 9:
        if (!cluster_.is_running(node)) return;
        cluster_.get_core(node).suspect_leader();
        return cluster_.flush_node(node);
      default:
        for (size_t other = 0; other < cluster_.get_node_count(); ++other) {
          if (!cluster_.is_running(other)) cluster_.start_node(other);
        }
    }
  }

  // Only a minority may have lost data at any time.
  void roll_back_disk(size_t node) {
    if (!rolled_back_nodes_.contains(node) && rolled_back_nodes_.size() >= restored_disk_limit_)
      return;
    rolled_back_nodes_.insert(node);
    cluster_.restore_disk(node, images_[node]);
  }

  void block_random_links() {
    const size_t node_count = cluster_.get_node_count();
    const uint64_t blocked_links = random_.generate_bits() & random_.generate_bits();
    const uint64_t sides = random_.generate_bits();
    const bool is_partition = random_.generate_bool();
    cluster_.set_filter([=](const CoreCluster::Packet& packet) {
      if (is_partition) return ((sides >> packet.sender) & 1) == ((sides >> packet.recipient) & 1);
      return ((blocked_links >> ((packet.sender * node_count) + packet.recipient)) & 1) == 0;
    });
  }

  size_t voter_count_;
  bool replaces_disks_;
  bool changes_members_;
  Pauses pauses_;
  size_t restored_disk_limit_;
  CoreCluster cluster_;
  Random& random_;
  double fault_probability_;
  std::vector<CoreCluster::Disk> images_;
  std::set<size_t> rolled_back_nodes_;
  std::vector<CoreCluster::Packet> delayed_packets_;
  std::optional<size_t> paused_node_;
  // What the paused node had not sent yet.
  std::vector<CoreCluster::Packet> paused_packets_;
  uint64_t proposal_count_ = 0;
};

constexpr int kExplorationStepCount = 20'000;

void explore_seeds(Pauses pauses) {
  for (const uint64_t seed : get_test_seeds(60)) {
    SCOPED_TRACE(describe_seed(seed));
    CoreExplorer explorer(seed, pauses);
    explorer.run_steps(kExplorationStepCount);
    const bool has_recovered = explorer.recover_group();
    ASSERT_EQ(explorer.get_cluster().get_violation(), "");
    ASSERT_TRUE(has_recovered);
  }
}

TEST(CoreRandomTest, GroupStaysSafeUnderFaultsAndRecoversAfterThem) {
  explore_seeds(Pauses::kDisabled);
}

TEST(CoreRandomTest, GroupStaysSafeWhenElectionsPause) { explore_seeds(Pauses::kEnabled); }

TEST(CoreRandomTest, GroupStaysSafeWhenElectionsPauseAmongFrequentFaults) {
  explore_seeds(Pauses::kEnabledWithAllFaults);
}

// A group that has lost a disk may need a forced recovery after a reboot, so this checks only
// safety.
TEST(CoreRandomTest, GroupStaysSafeWhenFaultsInterruptMemberChanges) {
  for (const uint64_t seed : get_test_seeds(60)) {
    CoreExplorer explorer(seed, Pauses::kDisabled, "", MemberChanges::kFrequent);
    explorer.run_steps(kExplorationStepCount);
    ASSERT_EQ(explorer.get_cluster().get_violation(), "") << describe_seed(seed);
  }
}

// Raft's own invariant checks may end the process before the explorer reports a violation.
void abort_on_first_violation(std::string_view planted_bug, Pauses pauses) {
  const uint64_t seed_count = pauses == Pauses::kEnabled ? 1000 : 300;
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    CoreExplorer explorer(seed, pauses, planted_bug);
    explorer.run_steps(kExplorationStepCount);
    const std::string& violation = explorer.get_cluster().get_violation();
    REELFS_CHECK(violation.empty(), "{}", violation);
  }
}

TEST(CoreRandomDeathTest, PlantedBugsAreDetected) {
  for (const char* bug : {"raft.acknowledge_before_sync", "raft.commit_without_majority",
                          "raft.trust_restored_disk"}) {
    EXPECT_DEATH(abort_on_first_violation(bug, Pauses::kDisabled),
                 "committed|two leaders|stale read")
        << bug;
  }
}

TEST(CoreRandomDeathTest, TrustingJointVotesIsDetected) {
  EXPECT_DEATH(abort_on_first_violation("raft.trust_joint_votes", Pauses::kEnabled),
               "committed|two leaders|stale read");
}

}  // namespace
}  // namespace reelfs::raft
