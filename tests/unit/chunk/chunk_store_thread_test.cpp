// The store on real threads, files and RocksDB.
#include <gtest/gtest.h>

#include <thread>

#include "chunk/chunk_store.h"
#include "runtime/real/real_process.h"
#include "runtime/real/run_on_loop.h"
#include "storage/rocksdb_store.h"
#include "support/temporary_directory.h"
#include "unit/chunk/chunk_test_support.h"

namespace reelfs::chunk {
namespace {

constexpr uint64_t kChunksPerLoop = 200;
constexpr uint64_t kLoopCount = 4;
constexpr uint64_t kKeptChunkStride = 4;

struct RealStore {
  explicit RealStore(const std::filesystem::path& directory)
      : process(RealProcess::create({.data_directory = directory}).value()),
        index_store(storage::open_rocksdb_store(directory / "index", size_t{32} << 20).value()),
        store(ChunkStore::open_store(
                  *process, *index_store,
                  {.segment_bytes = 200'000, .reserve_bytes = 0, .removal_step_bytes = 32768})
                  .value()) {}
  ~RealStore() { process->stop_threads(); }

  std::unique_ptr<RealProcess> process;
  std::unique_ptr<storage::KeyValueStore> index_store;
  std::unique_ptr<ChunkStore> store;
};

ChunkReference make_numbered_chunk(uint64_t number) {
  return {.id = {.nonce = number}, .size = static_cast<uint32_t>(1 + number * 7919 % 30'000)};
}

Task<> expect_kept_chunk(ChunkStore& store, uint64_t number) {
  const ChunkReference chunk = make_numbered_chunk(number - number % kKeptChunkStride);
  const Result<Bytes> content = co_await store.read_chunk(chunk, 0, chunk.size);
  EXPECT_TRUE(content && *content == generate_content(chunk.id.nonce, chunk.size)) << number;
}

Task<> compact_all_segments(ChunkStore& store) {
  const auto segments = co_await store.reclaim_segments();
  for (const SegmentId segment : segments.value()) {
    const auto chunks = co_await store.list_segment_chunks(segment);
    for (const ChunkReference& chunk : chunks.value()) {
      const Status status = co_await store.relocate_chunk(chunk);
      EXPECT_TRUE(status.has_value());
    }
  }
}

Task<> write_read_and_delete(ChunkStore& store, uint64_t first_number) {
  for (uint64_t index = 0; index < kChunksPerLoop; ++index) {
    const ChunkReference chunk = make_numbered_chunk(first_number + index);
    Status status = co_await store.write_chunk(chunk, generate_content(chunk.id.nonce, chunk.size));
    if (status && index % kKeptChunkStride != 0) status = co_await delete_chunk(store, chunk);
    EXPECT_TRUE(status.has_value());
    co_await expect_kept_chunk(store, first_number + index / 2);
    if (first_number == 0 && index % 20 == 0) co_await compact_all_segments(store);
  }
}

TEST(ChunkStoreThreadTest, ConcurrentLoopsAndCompactionKeepChunksAcrossARestart) {
  const TemporaryDirectory directory;
  {
    const RealStore node(directory.get_path());
    std::vector<std::jthread> threads;
    threads.reserve(kLoopCount);
    for (uint64_t index = 0; index < kLoopCount; ++index) {
      threads.emplace_back([&node, index, &loop = node.process->create_loop("test")] {
        run_task_on_loop(loop, write_read_and_delete(*node.store, index * kChunksPerLoop));
      });
    }
  }
  const RealStore node(directory.get_path());
  EventLoop& loop = node.process->create_loop("test");
  for (uint64_t number = 0; number < kLoopCount * kChunksPerLoop; number += kKeptChunkStride) {
    run_task_on_loop(loop, expect_kept_chunk(*node.store, number));
  }
}

}  // namespace
}  // namespace reelfs::chunk
