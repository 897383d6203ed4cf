#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/result.h"
#include "client/cache/memory_budget.h"
#include "protocol/data_operations.h"
#include "runtime/task_scope.h"
#include "runtime/wait_list.h"

namespace reelfs::client {

// Changes whenever data read from an inode earlier may no longer be served.
using ContentGeneration = StrongId<struct ContentGenerationTag, uint64_t>;

class ReadCachePool;

// The data that one open file has fetched but not yet returned: the content that came with the
// open, and blocks ahead of a sequential reader.
class ReadCache : public boost::intrusive::list_base_hook<> {
 public:
  using FetchFunction = std::function<Task<Result<ReadResponse>>(uint64_t offset, uint32_t length)>;

  static constexpr uint64_t kBlockSize = kMaximumTransferSize;
  static constexpr uint64_t kMaximumReadAheadBlocks = 32;
  // Its transfer takes about as long as a round trip.
  static constexpr uint32_t kMaximumWholeReadSize = 256 << 10;

  ReadCache(ReadCachePool& pool, FetchFunction fetch_range, ContentGeneration generation,
            std::optional<Bytes> whole_content);
  ReadCache(const ReadCache&) = delete;
  ReadCache& operator=(const ReadCache&) = delete;
  ~ReadCache() { move_to_list(nullptr); }

  // Makes the next read fetch the whole file, if it has at most kMaximumWholeReadSize bytes.
  void enable_whole_read() { is_whole_read_enabled_ = true; }

  // Returns a prefix of the range, which is empty only at the end of the file. Requires
  // 0 < length <= kBlockSize. `file_size` is a hint that limits the read-ahead.
  Task<Result<ReadResponse>> read_range(uint64_t offset, size_t length,
                                        ContentGeneration generation, uint64_t file_size);

 private:
  friend class ReadCachePool;
  using List = boost::intrusive::list<ReadCache>;

  struct Block {
    explicit Block(MemoryBudget& budget) : reservation(budget) { reservation.set_size(kBlockSize); }

    MemoryBudget::Reservation reservation;
    std::optional<Result<ReadResponse>> response;
    WaitList waiters;
  };

  void move_to_list(List* list);
  void drop_data();
  void store_whole_content(const Bytes& content);
  void drop_consumed_blocks(uint64_t end_index);
  void start_read_ahead(uint64_t first_index, uint64_t file_size);
  Task<> fetch_block(uint64_t index, std::shared_ptr<Block> block);

  ReadCachePool& pool_;
  // The pool's list that has this cache, or nullptr.
  List* list_ = nullptr;
  TimePoint last_read_ahead_time_;
  FetchFunction fetch_range_;
  ContentGeneration generation_;
  bool is_whole_read_enabled_ = false;
  std::optional<Bytes> whole_content_;
  MemoryBudget::Reservation content_reservation_;
  std::map<uint64_t, std::shared_ptr<Block>> blocks_;
  uint64_t next_offset_ = 0;
  uint64_t sequential_bytes_ = 0;
  TaskScope scope_;
};

// The memory of one client's read caches. Sequential readers get equal shares of it. When it is
// exhausted, the other caches lose their data, the oldest first.
class ReadCachePool {
 public:
  explicit ReadCachePool(size_t limit_bytes)
      : block_limit_(limit_bytes / ReadCache::kBlockSize), budget_(limit_bytes) {}

  [[nodiscard]] size_t get_used_bytes() const { return budget_.get_used_bytes(); }

 private:
  friend class ReadCache;

  // Records that `cache` is being read sequentially. Returns how many blocks it may have.
  size_t assign_block_share(ReadCache& cache);
  // Evicts until the budget is not exhausted. Returns false if that is not possible.
  bool try_free_memory();
  void demote_idle_caches();

  size_t block_limit_;
  MemoryBudget budget_;
  // The least recently used is first in both.
  ReadCache::List streaming_caches_;
  ReadCache::List evictable_caches_;
};

}  // namespace reelfs::client
