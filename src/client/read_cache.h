#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/result.h"
#include "client/memory_budget.h"
#include "protocol/data_operations.h"
#include "runtime/task_scope.h"
#include "runtime/wait_list.h"

namespace reelfs::client {

// Changes whenever data read from an inode earlier may no longer be served.
using ContentGeneration = StrongId<struct ContentGenerationTag, uint64_t>;

// The data that one open file has fetched but not yet returned: the content that came with the
// open, and blocks ahead of a sequential reader.
class ReadCache {
 public:
  using FetchFunction = std::function<Task<Result<ReadResponse>>(uint64_t offset, uint32_t length)>;

  static constexpr uint64_t kBlockSize = kMaximumTransferSize;
  static constexpr uint64_t kMaximumReadAheadBlocks = 16;

  ReadCache(MemoryBudget& budget, FetchFunction fetch_range, ContentGeneration generation,
            std::optional<Bytes> whole_content);

  // Returns a prefix of the range, which is empty only at the end of the file. Requires
  // 0 < length <= kBlockSize. `file_size` is a hint that limits the read-ahead.
  Task<Result<ReadResponse>> read_range(uint64_t offset, size_t length,
                                        ContentGeneration generation, uint64_t file_size);

 private:
  struct Block {
    explicit Block(MemoryBudget& budget) : reservation(budget) { reservation.set_size(kBlockSize); }

    MemoryBudget::Reservation reservation;
    std::optional<Result<ReadResponse>> response;
    WaitList waiters;
  };

  void drop_consumed_blocks(uint64_t end_index);
  void start_read_ahead(uint64_t first_index, uint64_t file_size);
  Task<> fetch_block(uint64_t index, std::shared_ptr<Block> block);

  MemoryBudget& budget_;
  FetchFunction fetch_range_;
  ContentGeneration generation_;
  std::optional<Bytes> whole_content_;
  std::map<uint64_t, std::shared_ptr<Block>> blocks_;
  uint64_t next_offset_ = 0;
  uint64_t sequential_bytes_ = 0;
  TaskScope scope_;
};

}  // namespace reelfs::client
