// Random faults under a load of writes, reads and deletions.
#include <cstdlib>

#include "chunk/deletion_check.h"
#include "unit/chunk/chunk_cluster.h"

namespace reelfs::chunk {
namespace {

class ChunkRandomFaultTest : public testing::WithParamInterface<uint64_t>, public ChunkClusterTest {
 protected:
  ChunkRandomFaultTest() : ChunkClusterTest(GetParam()) {
    options_.cache_bytes = 20'000;
    options_.store.checkpoint_chunk_count = 20;
    options_.maintenance.poll_period = 100ms;
    options_.maintenance.repair_period = 5s;
    options_.maintenance.abandoned_write_delay = 2s;
    options_.maintenance.garbage_retry_delay = 1s;
    options_.maintenance.compaction_period = 1s;
    options_.maintenance.scrub_period = 20s;
    simulator_.get_hooks().set_random_paths_enabled(true);
  }

  static uint32_t draw_index(size_t count) { return get_loop().generate_random() % count; }

  Task<> run_client(uint32_t node_index) {
    while (!is_load_stopped_) {
      const auto chunk = co_await write_content(node_index, 1 + draw_index(6000));
      if (chunk && draw_index(10) > 0 && shard_->commit_chunk(*chunk)) chunks_.push_back(*chunk);
      co_await sleep_for(100ms);
      if (chunks_.empty()) continue;
      co_await check_read(node_index, chunks_[draw_index(chunks_.size())]);
      if (chunks_.size() > 60) release_random_chunk(node_index);
    }
  }

  Task<> check_read(uint32_t node_index, ChunkReference chunk) {
    const auto content = co_await nodes_[node_index]->client.read_chunk(chunk, 0, chunk.size);
    if (content) {
      EXPECT_TRUE(*content == contents_.at(chunk.id));
    } else if (std::ranges::count(chunks_, chunk) > 0) {
      EXPECT_TRUE(is_transient(content.error().code)) << describe_error(content.error());
    }
  }

  void release_random_chunk(uint32_t node_index) {
    std::swap(chunks_[draw_index(chunks_.size())], chunks_.back());
    shard_->release_chunk(chunks_.back());
    if (draw_index(4) > 0) nodes_[node_index]->client.send_garbage_hints({&chunks_.back(), 1});
    deletion_queue_.insert(chunks_.back());
    chunks_.pop_back();
  }

  // Models the shard's ReleaseAuditor.
  Task<> audit_deletions(ShardRouter& router) {
    while (true) {
      co_await sleep_for(20s);
      const std::vector<ChunkReference> chunks(deletion_queue_.begin(), deletion_queue_.end());
      const std::vector<bool> is_deleted = co_await check_chunk_deletions(router, chunks);
      for (size_t index = 0; index < chunks.size(); ++index) {
        if (is_deleted[index]) deletion_queue_.erase(chunks[index]);
      }
    }
  }

  void start_client(uint32_t index) {
    if (index == 0) get_process(0).get_main_loop().spawn_task(audit_deletions(nodes_[0]->router));
    get_process(index).get_main_loop().spawn_task(run_client(index));
  }

  void inject_fault(uint32_t index) {
    SimulatedHost& host = *hosts_[index];
    switch (draw_index(9)) {
      case 0:
        return host.kill_process();
      case 1:
        for (SimulatedHost* other_host : hosts_) other_host->cut_power();
        return;
      case 2:
        return get_process(index).set_paused(true);
      case 3:
        return host.set_disk_stalled(true);
      case 4:
        return simulator_.get_network().isolate_host(host);
      case 5:
        return get_disk(index).call_before_next_sync([&host] { host.cut_power(); });
      case 6:
        return simulator_.get_hooks().arm_crash_point("");
      case 7:
        return replace_member(map_.chunk_groups[index]);
      default:
        return lose_copies(index);
    }
  }

  void replace_member(ChunkGroupInfo& group) {
    const NodeId node(draw_index(hosts_.size()));
    if (std::ranges::count(group.members, node) > 0) return;
    group.members[draw_index(group.members.size())] = node;
    publish_map(/*stale_node=*/draw_index(hosts_.size()));
  }

  // Only one member of a group may lose its copy before the next repair.
  void lose_copies(uint32_t index) {
    if (draw_index(2) == 0 && !chunks_.empty()) {
      const Bytes& content = contents_.at(chunks_[draw_index(chunks_.size())].id);
      // Short content can also occur inside a header.
      if (content.size() > 100) corrupt_content(get_disk(index), content, 50);
      return;
    }
    hosts_[index]->cut_power();
    get_disk(index).wipe_content();
  }

  void end_faults() {
    simulator_.get_network().heal_partitions();
    simulator_.get_hooks().disarm_crash_point();
    publish_map();
    for (uint32_t index = 0; index < hosts_.size(); ++index) {
      get_disk(index).call_before_next_sync([] {});
      hosts_[index]->set_disk_stalled(false);
      if (!get_process(index).is_alive()) {
        start_node(index);
        start_client(index);
      }
      get_process(index).set_paused(false);
    }
  }

  void wait_for_replication() {
    for (int attempt = 0; attempt < 30; ++attempt) {
      simulator_.run_for(1s);
      if (count_copies(chunks_, CopyState::kCorrupt) == 0 && get_degraded_groups().empty()) return;
    }
    FAIL() << "the groups are still degraded";
  }

  std::vector<ChunkReference> chunks_;
  std::set<ChunkReference> deletion_queue_;
  bool is_load_stopped_ = false;
};

TEST_P(ChunkRandomFaultTest, CommittedChunksSurviveAndGarbageDisappears) {
  const uint32_t node_count = GetParam() % 2 == 0 ? 3 : 5;
  start_cluster(node_count);
  for (uint32_t index = 0; index < node_count; ++index) start_client(index);
  for (int round = 0; round < 12 && !HasFailure(); ++round) {
    simulator_.get_network().set_conditions({.loss_probability = 0.001,
                                             .duplication_probability = 0.01,
                                             .reorder_probability = 0.01,
                                             .reset_probability = 0.001});
    inject_fault(draw_index(node_count));
    simulator_.run_for(1ms * draw_index(5000));
    simulator_.get_network().set_conditions({});
    end_faults();
    wait_for_replication();
  }
  is_load_stopped_ = true;
  simulator_.run_for(1min);
  EXPECT_GE(chunks_.size(), 50);
  EXPECT_EQ(count_copies(chunks_, CopyState::kIntact), 3 * chunks_.size());
  EXPECT_EQ(count_stored_chunks(), 3 * chunks_.size());
  expect_readable(0, chunks_);
}

uint64_t get_chunk_seed_count() {
  const char* value = std::getenv("REELFS_CHUNK_SEED_COUNT");  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr ? std::strtoull(value, nullptr, 10) : 12;
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChunkRandomFaultTest,
                         testing::Range<uint64_t>(0, get_chunk_seed_count()));

}  // namespace
}  // namespace reelfs::chunk
