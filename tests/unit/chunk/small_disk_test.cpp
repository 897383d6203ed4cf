// Compaction on a real file system whose reserve is smaller than a segment.
#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <sys/mount.h>

#include "chunk/maintenance/compactor.h"
#include "runtime/real/real_process.h"
#include "runtime/real/run_on_loop.h"
#include "runtime/real/wait_until.h"
#include "storage/rocksdb_store.h"
#include "support/temporary_directory.h"
#include "unit/chunk/chunk_cluster.h"
#include "unit/chunk/chunk_test_support.h"

namespace reelfs::chunk {
namespace {

void expect_deleted_space_returns(uint32_t chunk_size, bool finishes_evacuation) {
  constexpr uint64_t kUsableBytes = uint64_t{21} << 20;
  const TemporaryDirectory directory;
  const TemporaryDirectory index_directory;
  const std::filesystem::path& path = directory.get_path();
  ASSERT_EQ(mount("tmpfs", path.c_str(), "tmpfs", 0, "size=1G"), 0) << "the test needs root";
  const absl::Cleanup unmount = [&] { umount2(path.c_str(), MNT_DETACH); };
  const auto process = RealProcess::create({.data_directory = path}).value();
  const auto index = storage::open_rocksdb_store(index_directory.get_path() / "first").value();
  const auto new_index = storage::open_rocksdb_store(index_directory.get_path() / "second").value();
  // Concurrent writers could fill the disk, and leave partial batches that only a later pass frees.
  const auto first_store = ChunkStore::open_store(*process, *index, {.writer_count = 1}).value();
  std::unique_ptr<ChunkStore> store;
  EventLoop& loop = process->create_loop("test");
  TaskScope tasks;
  const absl::Cleanup stop_threads = [&] {
    run_on_loop(loop, [&] { tasks.cancel_tasks(); });
    process->stop_threads();
  };

  std::vector<ChunkReference> kept_chunks;
  std::vector<ChunkReference> deleted_chunks;
  for (uint64_t nonce = 0;; ++nonce) {
    // The size of the disk limits that of a segment, except in earlier releases.
    if (nonce + 1 == kUsableBytes / chunk_size) {
      ASSERT_EQ(mount("tmpfs", path.c_str(), "tmpfs", MS_REMOUNT, "size=24M"), 0);
    }
    const ChunkReference chunk{.id = {.nonce = nonce}, .size = chunk_size};
    if (!run_task_on_loop(loop,
                          first_store->write_chunk(chunk, generate_content(nonce, chunk_size))))
      break;
    (nonce % 3 == 0 ? deleted_chunks : kept_chunks).push_back(chunk);
  }
  ASSERT_TRUE(run_task_on_loop(loop, first_store->delete_chunks(deleted_chunks)));
  run_on_loop(loop, [&] {
    tasks.spawn_task(compact_forever(
        *first_store,
        {.poll_period = finishes_evacuation ? 50ms : 60min, .compaction_period = 50ms}));
  });
  ASSERT_TRUE(wait_until([&] {
    const ChunkUsage usage = first_store->get_usage();
    return usage.available_bytes > deleted_chunks.size() * chunk_size / 10 * 9 &&
           (!finishes_evacuation || usage.segment_bytes < usage.live_bytes / 10 * 11);
  }));

  store = ChunkStore::open_store(*process, *new_index).value();
  EXPECT_EQ(store->get_usage().chunk_count, kept_chunks.size());
  for (const ChunkReference& chunk : kept_chunks)
    EXPECT_EQ(run_task_on_loop(loop, store->verify_chunk(chunk)), CopyState::kIntact);
}

TEST(SmallDiskTest, DeletedSpaceReturnsAndARebuiltIndexHasOnlyIntactChunks) {
  expect_deleted_space_returns(200'000, /*finishes_evacuation=*/false);
}

TEST(SmallDiskTest, DeletedSpaceOfSingleBlockChunksReturnsFromALargeSegment) {
  expect_deleted_space_returns(kBlockSize, /*finishes_evacuation=*/true);
}

class SmallSimulatedDiskTest : public ChunkClusterTest {
 protected:
  // Fills a disk with chunks of one block, and deletes a third. Returns whether a third of the
  // deleted space returns.
  bool does_space_return(Duration idle_time = {}) {
    options_.store = {};
    options_.maintenance.abandoned_write_delay = 60min;
    start_cluster(3);
    get_disk(0).set_capacity(uint64_t{32} << 20);
    ChunkStore& store = *nodes_[0]->store;
    std::vector<ChunkReference> deleted_chunks;
    for (uint64_t nonce = 0;; ++nonce) {
      const ChunkReference chunk{.id = {kRootInode, shard_->get_epoch(), nonce},
                                 .size = kBlockSize};
      if (!run_on_node(0, store.write_chunk(chunk, generate_content(nonce, kBlockSize)))) break;
      if (nonce % 3 == 0) {
        deleted_chunks.push_back(chunk);
      } else {
        EXPECT_TRUE(shard_->commit_chunk(chunk));
      }
    }
    simulator_.run_for(idle_time);
    EXPECT_TRUE(run_on_node(0, store.delete_chunks(deleted_chunks)));
    const uint64_t chunk_count = store.get_usage().chunk_count;
    simulator_.run_for(1min);
    EXPECT_EQ(store.get_usage().chunk_count, chunk_count);
    return store.get_available_bytes() > deleted_chunks.size() * kBlockSize / 3;
  }
};

TEST_F(SmallSimulatedDiskTest, DeletedSpaceOfSingleBlockChunksReturns) {
  EXPECT_TRUE(does_space_return());
}

TEST_F(SmallSimulatedDiskTest, CompactionDoesNotTakeAllAvailableSpace) {
  options_.store = {};
  options_.maintenance.abandoned_write_delay = 60min;
  start_cluster(3);
  get_disk(0).set_capacity(uint64_t{32} << 20);
  ChunkStore& store = *nodes_[0]->store;
  std::vector<ChunkReference> deleted_chunks;
  for (uint64_t nonce = 0; store.get_available_bytes() > uint64_t{3} << 20; ++nonce) {
    const ChunkReference chunk{.id = {kRootInode, shard_->get_epoch(), nonce}, .size = kBlockSize};
    ASSERT_TRUE(run_on_node(0, store.write_chunk(chunk, generate_content(nonce, kBlockSize))));
    if (nonce % 3 == 0) deleted_chunks.push_back(chunk);
  }
  const uint64_t initial_bytes = store.get_available_bytes();
  ASSERT_TRUE(run_on_node(0, store.delete_chunks(deleted_chunks)));
  EXPECT_FALSE(
      simulator_.run_until([&] { return store.get_available_bytes() < initial_bytes / 3; }, 1min));
  EXPECT_GT(store.get_available_bytes(), initial_bytes);
}

TEST_F(SmallSimulatedDiskTest, FullDiskIsCompactedSoonAfterALargeDeletion) {
  options_.maintenance.compaction_period = 45min;
  EXPECT_TRUE(does_space_return(/*idle_time=*/10min));
}

}  // namespace
}  // namespace reelfs::chunk
