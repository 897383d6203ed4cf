#include "server/memory_limiter.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace reelfs::server {
namespace {

constexpr size_t kMemoryLimit = 1024;

// Evicted bytes stay resident until a purge.
struct FakeProcessMemory final : ProcessMemory {
  size_t get_resident_bytes() override { return allocated_bytes + unused_bytes; }
  void purge_allocator() override { unused_bytes = 0; }
  void allocate_bytes(size_t byte_count) {
    allocated_bytes += byte_count;
    unused_bytes -= std::min(byte_count, unused_bytes);
  }
  void free_bytes(size_t byte_count) {
    allocated_bytes -= byte_count;
    unused_bytes += byte_count;
  }

  size_t allocated_bytes = 0;
  size_t unused_bytes = 0;
};

struct FakeResizableCache final : ResizableCache {
  explicit FakeResizableCache(FakeProcessMemory& process_memory) : memory(process_memory) {}

  size_t get_byte_count() override { return byte_count; }
  void set_capacity(size_t capacity_bytes) override {
    capacity = capacity_bytes;
    if (byte_count > capacity) memory.free_bytes(std::exchange(byte_count, capacity) - capacity);
  }
  void insert_bytes(size_t inserted_bytes) {
    inserted_bytes = std::min(inserted_bytes, capacity - byte_count);
    byte_count += inserted_bytes;
    memory.allocate_bytes(inserted_bytes);
  }

  FakeProcessMemory& memory;
  size_t byte_count = 0;
  size_t capacity = 0;
};

class MemoryLimiterTest : public testing::Test {
 protected:
  // The arguments are the growth in each of 100 intervals. Returns the peak resident size.
  size_t run_intervals(size_t block_bytes, size_t chunk_bytes, size_t other_bytes = 0) {
    size_t peak_bytes = 0;
    for (int interval = 0; interval < 100; ++interval) {
      limiter_.adjust_caches();
      block_cache_.insert_bytes(block_bytes);
      chunk_cache_.insert_bytes(chunk_bytes);
      memory_.allocate_bytes(other_bytes);
      peak_bytes = std::max(peak_bytes, memory_.get_resident_bytes());
    }
    return peak_bytes;
  }

  FakeProcessMemory memory_;
  FakeResizableCache block_cache_{memory_};
  FakeResizableCache chunk_cache_{memory_};
  MemoryLimiter limiter_{kMemoryLimit, memory_, block_cache_, chunk_cache_};
};

TEST_F(MemoryLimiterTest, CachesYieldToOtherConsumersAndGrowBack) {
  EXPECT_LE(run_intervals(20, 0), kMemoryLimit);
  const size_t full_byte_count = block_cache_.byte_count;
  EXPECT_GT(full_byte_count, kMemoryLimit * 3 / 4);
  EXPECT_LE(run_intervals(20, 0, 7), kMemoryLimit);
  memory_.free_bytes(700);
  memory_.purge_allocator();
  EXPECT_LE(run_intervals(20, 0), kMemoryLimit);
  EXPECT_EQ(block_cache_.byte_count, full_byte_count);
}

TEST_F(MemoryLimiterTest, FullCacheYieldsHalfOfTheBudgetToTheOther) {
  run_intervals(0, 20);
  const size_t budget_bytes = chunk_cache_.byte_count;
  EXPECT_LE(run_intervals(20, 20), kMemoryLimit);
  EXPECT_EQ(block_cache_.byte_count, budget_bytes / 2);
  EXPECT_EQ(chunk_cache_.byte_count, budget_bytes / 2);
}

TEST_F(MemoryLimiterTest, UnusedPagesArePurgedOnlyNearTheLimitAndEvictNothing) {
  run_intervals(20, 0);
  const size_t full_byte_count = block_cache_.byte_count;
  for (const auto& [unused_bytes, expected_bytes] : {std::pair(50, 50), std::pair(150, 0)}) {
    memory_.unused_bytes = unused_bytes;
    run_intervals(0, 0);
    EXPECT_EQ(memory_.unused_bytes, expected_bytes);
    EXPECT_EQ(block_cache_.byte_count, full_byte_count);
  }
}

TEST_F(MemoryLimiterTest, UnreachableLimitLeavesAMinimumCacheAndRarePurges) {
  run_intervals(20, 0, 20);
  EXPECT_EQ(block_cache_.byte_count, kMemoryLimit / 8);
  EXPECT_GE(limiter_.adjust_caches(), 1s);
}

}  // namespace
}  // namespace reelfs::server
