// Compares View with std::map on a replicated shard under crashes, leader changes, lost disks,
// membership changes and snapshots.
#include <array>
#include <map>

#include "support/simulated_test.h"
#include "support/storage_node.h"

namespace reelfs::storage {
namespace {

constexpr ShardId kModelShard{3};
constexpr uint32_t kModelNodeCount = 4;
constexpr uint32_t kModelVoterCount = 3;
constexpr size_t kModelKeyCount = 60;
// Names the last step that wrote.
constexpr std::string_view kVersionKey = "\xffversion";

using ModelRows = std::map<std::string, std::string, std::less<>>;

// Every step that writes creates a version of the model from the version that it read. Proposals
// that never commit make dead branches.
class VersionedModel {
 public:
  // Returns the version that the step wrote, or else the one that it read.
  size_t run_step(View& view, uint64_t seed) {
    Random random(seed);
    const size_t parent = view.get_row<size_t>(kVersionKey).value_or(0);
    ModelRows rows = versions_.at(parent).rows;
    for (size_t count = random.generate_between(1, 8); count > 0; --count) {
      run_operation(view, random, rows);
    }
    if (random.generate_bool(0.2)) {
      view.discard_writes();
      return parent;
    }
    view.put_row(kVersionKey, versions_.size());
    versions_.push_back({parent, std::move(rows)});
    return versions_.size() - 1;
  }

  [[nodiscard]] size_t get_confirmed_version() const { return confirmed_version_; }

  // `oldest_allowed` was confirmed before the step began.
  void confirm_version(size_t version, size_t oldest_allowed) {
    EXPECT_TRUE(is_ancestor(oldest_allowed, version)) << "stale read or lost write";
    EXPECT_TRUE(
        is_ancestor(std::min(version, confirmed_version_), std::max(version, confirmed_version_)))
        << "confirmed steps diverge";
    confirmed_version_ = std::max(confirmed_version_, version);
  }

 private:
  struct Version {
    size_t parent = 0;
    ModelRows rows;
  };

  // Long keys share their first 16 bytes, and some keys differ only by trailing zeros.
  static std::string generate_key(Random& random) {
    const size_t index = random.generate_below(kModelKeyCount);
    return std::string(index % 2 == 0 ? 0 : 17, '\x90') + std::to_string(index / 3) +
           std::string(index % 3, '\0');
  }

  static void run_operation(View& view, Random& random, ModelRows& rows) {
    const std::string key = generate_key(random);
    const std::string value(random.generate_below(40), static_cast<char>(random.generate_bits()));
    switch (random.generate_below(5)) {
      case 0: {
        const std::optional<Bytes> actual = view.get_value(key);
        EXPECT_EQ(actual, rows.contains(key) ? std::optional(Bytes(rows[key])) : std::nullopt);
        break;
      }
      case 1:
        check_scan(view, rows, key, generate_key(random), random.generate_between(1, 12));
        break;
      case 2:
        view.erase_row(key);
        rows.erase(key);
        break;
      default:
        if (random.generate_bool() && !rows.contains(key)) {
          view.insert_value(key, Bytes(value));
        } else {
          view.put_value(key, Bytes(value));
        }
        rows[key] = value;
    }
  }

  static void check_scan(View& view, const ModelRows& rows, const std::string& begin,
                         const std::string& end, size_t limit) {
    std::vector<std::pair<std::string, std::string>> actual;
    for (const Row& row : view.scan_rows(begin, end, limit)) {
      actual.emplace_back(row.key, row.value.get_view());
    }
    decltype(actual) expected;
    for (auto row = rows.lower_bound(begin);
         row != rows.end() && row->first < end && expected.size() < limit; ++row) {
      expected.emplace_back(*row);
    }
    EXPECT_EQ(actual, expected);
  }

  [[nodiscard]] bool is_ancestor(size_t ancestor, size_t version) const {
    while (version > ancestor) version = versions_[version].parent;
    return version == ancestor;
  }

  std::vector<Version> versions_{1};
  size_t confirmed_version_ = 0;
};

class ReplicatedModelTest : public testing::TestWithParam<int> {
 protected:
  ReplicatedModelTest() {
    simulator_.get_hooks().set_random_paths_enabled(true);
    options_.cache_bytes = random_.choose_value<size_t>({8192, 65536, kDefaultCacheBytes});
    options_.write_back_delay = random_.choose_value<Duration>({5ms, 2s});
    options_.log.segment_bytes = 4096;
    for (uint32_t index = 0; index < kModelNodeCount; ++index) {
      hosts_.push_back(&simulator_.create_host(StorageNode::get_host_name(NodeId(index))));
    }
    start_stopped_nodes();
    std::vector<raft::Member> voters;
    voters.reserve(kModelVoterCount);
    for (uint32_t index = 0; index < kModelVoterCount; ++index) {
      voters.push_back(nodes_[index]->get_member());
    }
    get_main_loop(0).call_function([&] {
      EXPECT_TRUE(is_ok(nodes_[0]->get_replicas().get_host().bootstrap_group(kModelShard, voters)));
    });
  }

  SimulatedLoop& get_main_loop(size_t node) { return hosts_[node]->get_process()->get_main_loop(); }

  void start_stopped_nodes() {
    for (uint32_t index = 0; index < kModelNodeCount; ++index) {
      if (hosts_[index]->get_process() != nullptr) continue;
      SimulatedProcess& process = hosts_[index]->start_process();
      nodes_[index] = &process.create_object<StorageNode>(process, NodeId(index), options_);
      for (int client = 0; client < 4; ++client) {
        process.get_main_loop().spawn_task(run_client(nodes_[index]->get_replicas()));
      }
    }
  }

  Task<> run_client(ReplicaSet& replicas) {
    while (true) {
      const auto leadership = replicas.get_leadership(kModelShard);
      co_await sleep_for(leadership ? random_.generate_duration(0ms, 30ms) : 100ms);
      if (!leadership) continue;
      const size_t oldest_allowed = model_.get_confirmed_version();
      const uint64_t seed = random_.generate_bits();
      const Result<size_t> version =
          co_await (*leadership)->execute_step([&](View& view) -> Result<size_t> {
            return model_.run_step(view, seed);
          });
      if (version) model_.confirm_version(*version, oldest_allowed);
      EXPECT_TRUE(version || version.error().code == ErrorCode::kNotLeader);
    }
  }

  // Returns the leader if exactly the target nodes vote and all of them are verified.
  std::optional<size_t> find_healthy_leader() {
    for (size_t index = 0; index < kModelNodeCount; ++index) {
      if (!nodes_[index]->get_replicas().get_leadership(kModelShard)) continue;
      const raft::GroupStatus status = get_group(index).get_status();
      std::vector<NodeId> voter_nodes;
      for (const raft::Member& voter : status.configuration.voters) {
        if (nodes_[voter.node.value]->get_member() != voter) return std::nullopt;
        const raft::Group* group =
            nodes_[voter.node.value]->get_replicas().get_host().find_group(kModelShard);
        if (group == nullptr || !group->get_status().is_verified ||
            group->get_status().applied_index < status.configuration_index) {
          return std::nullopt;
        }
        voter_nodes.push_back(voter.node);
      }
      if (std::ranges::is_permutation(voter_nodes, status.configuration.target_nodes)) return index;
    }
    return std::nullopt;
  }

  raft::Group& get_group(size_t node) {
    return *nodes_[node]->get_replicas().get_host().find_group(kModelShard);
  }

  void wait_until_healthy() {
    const size_t old_version = model_.get_confirmed_version();
    for (int attempt = 0; attempt < 600; ++attempt) {
      simulator_.run_for(100ms);
      if (model_.get_confirmed_version() > old_version && find_healthy_leader()) return;
    }
    FAIL() << "the shard did not recover within 60 s";
  }

  void change_members(size_t leader, size_t excluded_node) {
    std::vector<NodeId> nodes;
    for (uint32_t index = 0; index < kModelNodeCount; ++index) {
      if (index != excluded_node) nodes.emplace_back(index);
    }
    get_main_loop(leader).call_function(
        [&] { EXPECT_TRUE(is_ok(get_group(leader).set_target_nodes(nodes))); });
  }

  void inject_fault(size_t leader) {
    const size_t node = random_.generate_below(kModelNodeCount);
    SimulatedHost& host = *hosts_[node];
    switch (random_.generate_below(7)) {
      case 0:
        host.kill_process();
        break;
      case 1:
        host.cut_power();
        break;
      case 2:
        for (SimulatedHost* other_host : hosts_) other_host->cut_power();
        break;
      case 3:
        host.kill_process();
        host.get_data_disk().wipe_content();
        break;
      case 4:
        hosts_[leader]->get_process()->set_paused(true);
        simulator_.run_for(2s);
        hosts_[leader]->get_process()->set_paused(false);
        break;
      case 5:
        change_members(leader, node);
        break;
      default:
        crash_during_catch_up(host);
    }
    simulator_.run_for(random_.generate_duration(0s, 3s));
    start_stopped_nodes();
  }

  void crash_during_catch_up(SimulatedHost& host) {
    host.kill_process();
    simulator_.run_for(3s);
    start_stopped_nodes();
    simulator_.get_hooks().arm_crash_point(random_.choose_value(
        {"storage.snapshot_before_flush", "raft.log.before_sync", "raft.log.before_marker"}));
    simulator_.run_for(random_.generate_duration(0ms, 500ms));
    simulator_.get_hooks().disarm_crash_point();
    if (host.get_process() != nullptr) host.cut_power();
  }

  // Returns false if a leader change or a snapshot prevented the comparison.
  bool compare_digests() {
    const std::optional<size_t> leader = find_healthy_leader();
    if (!leader) return false;
    const std::vector<raft::Member> voters = get_group(*leader).get_status().configuration.voters;
    const Result<LogIndex> index = simulator_.run_task(
        get_main_loop(*leader), nodes_[*leader]->get_replicas().propose_digest(kModelShard));
    if (!index) return false;
    std::vector<RowDigest> digests;
    for (const raft::Member& voter : voters) {
      const Result<RowDigest> digest = simulator_.run_task(
          get_main_loop(voter.node.value),
          nodes_[voter.node.value]->get_replicas().get_digest(kModelShard, *index, 10s));
      if (!digest) return false;
      digests.push_back(*digest);
      EXPECT_EQ(*digest, digests.front());
    }
    return true;
  }

  // Outlives the simulator, whose tasks use it.
  VersionedModel model_;
  Simulator simulator_{static_cast<uint64_t>(GetParam())};
  Random& random_ = simulator_.get_random();
  StorageOptions options_ = make_test_storage_options();
  std::vector<SimulatedHost*> hosts_;
  std::array<StorageNode*, kModelNodeCount> nodes_{};
};

TEST_P(ReplicatedModelTest, ViewMatchesMapUnderFaults) {
  size_t comparison_count = 0;
  for (int round = 0; round < 10 && !HasFailure(); ++round) {
    ASSERT_NO_FATAL_FAILURE(wait_until_healthy());
    inject_fault(find_healthy_leader().value());
    ASSERT_NO_FATAL_FAILURE(wait_until_healthy());
    comparison_count += compare_digests() ? 1 : 0;
  }
  EXPECT_GT(comparison_count, 0);
}

TEST_P(ReplicatedModelTest, EmptiedFollowerRecoversThroughSnapshot) {
  ASSERT_NO_FATAL_FAILURE(wait_until_healthy());
  simulator_.run_for(5s);
  ASSERT_NO_FATAL_FAILURE(wait_until_healthy());
  SimulatedHost& follower = *hosts_[(find_healthy_leader().value() + 1) % kModelVoterCount];
  follower.kill_process();
  follower.get_data_disk().wipe_content();
  start_stopped_nodes();
  ASSERT_NO_FATAL_FAILURE(wait_until_healthy());
  EXPECT_GT(simulator_.get_hooks().get_coverage_count("raft.install_snapshot"), 0);
  while (!compare_digests()) ASSERT_NO_FATAL_FAILURE(wait_until_healthy());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReplicatedModelTest, testing::Range(0, 5));

}  // namespace
}  // namespace reelfs::storage
