// Backlogs that take many times ClientOptions::call_timeout.
#include "unit/chunk/chunk_cluster.h"

namespace reelfs::chunk {
namespace {

class ChunkBacklogTest : public ChunkClusterTest {
 protected:
  static constexpr uint32_t kChunkSize = 3000;
  static constexpr int kAttemptLimit = 6;

  // No write may fail, and no disk may store anything twice.
  void expect_burst_stored_once(uint32_t writer_count, size_t chunks_per_writer) {
    std::vector<Future<Result<ChunkReference>>> writes;
    for (uint32_t node = 0; node < writer_count; ++node) {
      for (size_t index = 0; index < chunks_per_writer; ++index)
        writes.push_back(start_on_loop(get_process(node).get_main_loop(), write_and_commit(node)));
    }
    for (const auto& write : writes) ASSERT_TRUE(is_ok(simulator_.run_task(write.get_value())));
    EXPECT_EQ(get_coverage_count("chunk.write_retried"), 0);
  }
  Task<Result<ChunkReference>> write_and_commit(uint32_t node) {
    CO_ASSIGN_OR_RETURN(const ChunkReference chunk, co_await write_content(node, kChunkSize));
    shard_->commit_chunk(chunk);
    co_return chunk;
  }
  Task<bool> read_with_retries(uint32_t node, ChunkReference chunk) {
    for (int attempt = 0; attempt < kAttemptLimit; ++attempt) {
      if (co_await nodes_[node]->client.read_chunk(chunk, 0, chunk.size)) co_return true;
    }
    co_return false;
  }
};

TEST_F(ChunkBacklogTest, WritesOnASlowLinkAreSentOnce) {
  start_cluster(3);
  simulator_.get_network().set_conditions({.bytes_per_second = 30'000});
  expect_burst_stored_once(1, 200);
}

TEST_F(ChunkBacklogTest, WritesWaitForAFullQueueThatMakesProgress) {
  options_.store.queue_bytes = 1;
  options_.store.writer_count = 1;
  // Otherwise a write with a late member is moved to another group.
  options_.client.write_timeout = {};
  start_cluster(3);
  for (uint32_t node = 0; node < 3; ++node) get_disk(node).set_latency(800ms);
  expect_burst_stored_once(3, 15);
}

TEST_F(ChunkBacklogTest, WriteSucceedsIfEachBatchOutlastsTheTimeout) {
  start_cluster(3);
  for (uint32_t node = 0; node < 3; ++node) get_disk(node).set_latency(50s);
  int attempt_count = 1;
  while (!run_on_node(0, write_content(0, kChunkSize))) ASSERT_LT(attempt_count++, kAttemptLimit);
}

TEST_F(ChunkBacklogTest, DataDiskReportsProgressWithinABatch) {
  options_.store = options_.data_disk_store;
  start_cluster(3);
  ChunkStore& store = *nodes_[0]->store;
  std::vector<Future<Status>> writes;
  ChunkReference chunk{.size = kMaximumChunkSize};
  while (writes.size() < options_.store.batch_bytes / kMaximumChunkSize) {
    ++chunk.id.nonce;
    writes.push_back(start_on_loop(get_process(0).get_main_loop(),
                                   store.write_chunk(chunk, generate_content(1, chunk.size))));
  }
  // The first syncs create the segment.
  WriteProgress progress;
  std::function<void()> record_progress = [&] {
    progress = store.get_write_progress(chunk);
    get_disk(0).call_before_next_sync(record_progress);
  };
  record_progress();
  for (const auto& write : writes) EXPECT_TRUE(is_ok(simulator_.run_task(write.get_value())));
  get_disk(0).call_before_next_sync({});
  EXPECT_TRUE(progress.is_pending);
  EXPECT_GE(progress.finished_count, 6);
}

TEST_F(ChunkBacklogTest, WriteToHungDisksFailsWithinFiveSeconds) {
  start_cluster(3);
  for (SimulatedHost* host : hosts_) host->set_disk_stalled(true);
  const Duration start_time = simulator_.get_time();
  EXPECT_TRUE(has_error(run_on_node(0, write_content(0, kChunkSize)), ErrorCode::kUnavailable));
  EXPECT_LT(simulator_.get_time() - start_time, 5s);
}

TEST_F(ChunkBacklogTest, ReadsOnASlowLinkFinish) {
  start_cluster(4);
  std::vector<ChunkReference> chunks = commit_chunks(0, 30, kChunkSize);
  std::erase_if(chunks, [](const ChunkReference& chunk) { return chunk.group != ChunkGroupId(0); });
  ASSERT_FALSE(chunks.empty());
  simulator_.get_network().set_conditions({.bytes_per_second = 30'000});
  std::vector<Future<bool>> reads;
  while (reads.size() < 150) {
    reads.push_back(
        start_on_loop(get_process(3).get_main_loop(), read_with_retries(3, chunks.front())));
  }
  for (const Future<bool>& read : reads) ASSERT_TRUE(simulator_.run_task(read.get_value()));
}

}  // namespace
}  // namespace reelfs::chunk
