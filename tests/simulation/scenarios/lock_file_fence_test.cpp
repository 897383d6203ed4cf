// An evicted holder of a lock file changes no file of any shard after the next holder has the lock.
#include "metadata/session/fence_relay.h"
#include "simulation/scenarios/file_system_test.h"

namespace reelfs::simulation {
namespace {

// The holder's requests are sent directly, like those of a client that never learns of its expiry.
class LockFileEviction {
 public:
  LockFileEviction(uint64_t seed, bool uses_relay) : uses_relay_(uses_relay), simulator_(seed) {}

  Simulator& get_simulator() { return simulator_; }

  // Returns the number of data files whose last write is not that of the next holder.
  size_t count_overwritten_files() {
    for (size_t index = 0; index < kPairCount; ++index) {
      pairs_.push_back(
          {create_file(fmt::format("lock{}", index)), create_file(fmt::format("data{}", index))});
      EXPECT_TRUE(holder_.run_task(try_lock_file(holder_.get_session(), pairs_.back().lock_inode)));
    }
    std::vector<Future<Status>> tasks;
    for (size_t index = 0; index < kPairCount; ++index) {
      tasks.push_back(holder_.start_task(write_until_fenced(index)));
      tasks.push_back(waiter_.start_task(lock_and_write(pairs_[index])));
    }
    tasks.push_back(waiter_.start_task(evict_holder(get_random().generate_duration(0s, 3s))));
    if (uses_relay_) make_relay_miss_a_shard();
    for (size_t count = uses_relay_ ? 2 : 0; count < kFaultCount; ++count) inject_fault();
    const bool has_finished = simulator_.run_until(
        [&] { return std::ranges::all_of(tasks, &Future<Status>::is_ready); }, 30s);
    for (const Future<Status>& task : tasks) {
      if (task.is_ready()) EXPECT_TRUE(is_ok(task.take_ready_value()));
    }
    const size_t overwritten_count = std::ranges::count_if(pairs_, [this](const FilePair& pair) {
      const ReadRequest request{.inode = pair.data_inode, .length = 3};
      return waiter_.run_task(waiter_.get_session().call(request)).value().data.get_view() != "new";
    });
    // A holder that is never fenced keeps writing.
    EXPECT_TRUE(has_finished || overwritten_count > 0);
    return overwritten_count;
  }

 private:
  static constexpr size_t kNodeCount = 7;
  static constexpr size_t kPairCount = 8;
  static constexpr size_t kFaultCount = 4;

  struct FilePair {
    InodeId lock_inode;
    InodeId data_inode;
  };

  Random& get_random() { return simulator_.get_random(); }

  // Each directory gets a random shard.
  InodeId create_file(const std::string& directory_name) {
    return waiter_.create_file(waiter_.create_directory(kRootInode, directory_name), "file");
  }

  static Task<bool> try_lock_file(client::Session& session, InodeId inode) {
    const FileLock lock{.session = session.get_id(), .type = LockType::kExclusive};
    co_return !(co_await session.call(SetLockRequest{.inode = inode, .lock = lock})).value();
  }

  static WriteRequest make_write(InodeId inode, std::string content) {
    return {.inode = inode, .offset = 0, .data = Bytes(std::move(content))};
  }

  Task<Status> write_until_fenced(size_t pair_index) {
    client::Session& session = holder_.get_session();
    client::Route route = session.get_client().create_route();
    for (uint64_t sequence = 1;; ++sequence) {
      WriteRequest request = make_write(pairs_[pair_index].data_inode, "old");
      request.id = {session.get_id(), SlotIndex(kMaximumSlotCount - 1 - pair_index),
                    SequenceNumber(sequence)};
      const auto reply = co_await session.get_client().call(route, std::move(request));
      if (has_error(reply, ErrorCode::kSessionExpired)) co_return Status();
      CO_RETURN_IF_ERROR(reply);
      co_await sleep_for(20ms);
    }
  }

  Task<Status> lock_and_write(FilePair pair) {
    while (!co_await try_lock_file(waiter_.get_session(), pair.lock_inode))
      co_await sleep_for(20ms);
    CO_RETURN_IF_ERROR(co_await waiter_.get_session().call(make_write(pair.data_inode, "new")));
    co_return Status();
  }

  Task<Status> evict_holder(Duration delay) {
    co_await sleep_for(delay);
    CO_RETURN_IF_ERROR(
        co_await waiter_.get_session().call(CloseSessionRequest{holder_.get_session().get_id()}));
    co_return Status();
  }

  // A data file's shard lacks a majority for longer than the timeout of the relay's call, while the
  // relay and the holder's home shard keep theirs.
  void make_relay_miss_a_shard() {
    const ClusterMap map = *cluster_.collect_status().value().map;
    const auto keeps_majority = [&](ShardId shard, const std::vector<NodeId>& nodes) {
      const std::vector<NodeId>& voters = map.shards[shard.value].replicas;
      return 2 * std::ranges::count_if(
                     nodes, [&](NodeId node) { return std::ranges::count(voters, node) > 0; }) <
             std::ssize(voters);
    };
    for (const FilePair& pair : pairs_) {
      std::vector<NodeId> nodes = map.shards[get_home_shard(pair.data_inode).value].replicas;
      nodes.resize((nodes.size() / 2) + 1);
      if (!keeps_majority(metadata::session::kRelayShard, nodes) ||
          !keeps_majority(get_home_shard(holder_.get_session().get_id()), nodes)) {
        continue;
      }
      for (const NodeId node : nodes)
        simulator_.get_network().isolate_host(cluster_.get_host(node));
      simulator_.run_for(10s);
      simulator_.get_network().heal_partitions();
      simulator_.run_for(2s);
      return;
    }
  }

  // Three nodes can be the majority of a shard.
  void inject_fault() {
    for (size_t count = get_random().generate_between(1, 3); count > 0; --count) {
      SimulatedHost& host = cluster_.get_host(NodeId(get_random().generate_below(kNodeCount)));
      if (get_random().generate_bool() && host.get_process() != nullptr) {
        host.kill_process();
      } else {
        simulator_.get_network().isolate_host(host);
      }
    }
    simulator_.run_for(get_random().generate_duration(100ms, 3s));
    simulator_.get_network().heal_partitions();
    for (NodeId node; node.value < kNodeCount; node = node.get_next()) {
      if (cluster_.get_host(node).get_process() == nullptr) cluster_.start_node(node);
    }
    simulator_.run_for(get_random().generate_duration(0s, 2s));
  }

  // As in a large cluster, a broadcast takes several ticks.
  [[nodiscard]] ClusterOptions make_options() const {
    ClusterOptions options{.node_count = kNodeCount};
    options.node.metadata.sessions.shard_calls_per_tick = 5;
    if (uses_relay_) options.node.metadata.sessions.relayed_fences_per_tick = kNodeCount;
    return options;
  }

  bool uses_relay_;
  Simulator simulator_;
  SimulatedCluster cluster_{simulator_, make_options()};
  TestClient holder_{cluster_};
  TestClient waiter_{cluster_};
  std::vector<FilePair> pairs_;
};

// A planted bug must be detected within the seeds that the correct code runs.
uint64_t get_eviction_seed_count(bool uses_relay) { return uses_relay ? 6 : 12; }

void expect_no_overwritten_files(bool uses_relay) {
  const uint64_t seed_count = get_eviction_seed_count(uses_relay);
  for (uint64_t index = 0; index < seed_count; ++index) {
    const uint64_t seed = GTEST_FLAG_GET(random_seed) * seed_count + index;
    SCOPED_TRACE(fmt::format("seed {}", seed));
    EXPECT_EQ(LockFileEviction(seed, uses_relay).count_overwritten_files(), 0);
  }
}

TEST(LockFileFenceTest, EvictedHolderOverwritesNoFileDuringFaults) {
  expect_no_overwritten_files(/*uses_relay=*/false);
}

TEST(LockFileFenceTest, EvictedHolderOverwritesNoFileAfterTheRelayMissedAShard) {
  expect_no_overwritten_files(/*uses_relay=*/true);
}

bool detects_planted_bug(std::string_view bug_name, bool uses_relay) {
  for (uint64_t seed = 0; seed < get_eviction_seed_count(uses_relay); ++seed) {
    LockFileEviction eviction(seed, uses_relay);
    eviction.get_simulator().get_hooks().plant_bug(bug_name);
    if (eviction.count_overwritten_files() > 0) return true;
  }
  return false;
}

TEST(LockFileFenceTest, DetectsAReleaseBeforeAllFences) {
  EXPECT_TRUE(detects_planted_bug("session.release_before_all_fences", /*uses_relay=*/false));
}

TEST(LockFileFenceTest, DetectsARelayThatIgnoresAFailure) {
  EXPECT_TRUE(detects_planted_bug("session.relay_ignores_failure", /*uses_relay=*/true));
}

}  // namespace
}  // namespace reelfs::simulation
