// The ordered key-value store of a node, real or simulated. Calls are thread-safe and, except for
// cache-only reads and create_snapshot, may block.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/resizable_cache.h"
#include "base/result.h"
#include "storage/row.h"

namespace reelfs::storage {

// A cache-only read that would need the disk fails with kCacheMissCode.
enum class ReadMode : uint8_t { kCacheOnly, kBlocking };
inline constexpr ErrorCode kCacheMissCode = ErrorCode::kUnavailable;

// Selects the rows with begin <= key < end. The scan stops after the row that reaches a limit.
struct ScanRequest {
  std::string begin;
  std::string end;
  size_t row_limit = SIZE_MAX;
  size_t byte_limit = SIZE_MAX;

  friend auto operator<=>(const ScanRequest&, const ScanRequest&) = default;
};

struct ScanPage {
  // Appends a row and returns whether the scan continues.
  bool append_row(std::string_view key, Bytes value, const ScanRequest& request) {
    byte_count += key.size() + value.size();
    rows.push_back({std::string(key), std::move(value)});
    is_last = rows.size() < request.row_limit && byte_count < request.byte_limit;
    return is_last;
  }

  std::vector<Row> rows;
  size_t byte_count = 0;
  // False if a limit stopped the scan. `rows` is then not empty.
  bool is_last = true;
};

// Writes that take effect atomically and in order. The arguments are copied.
class KeyValueBatch {
 public:
  virtual ~KeyValueBatch() = default;

  virtual void put_value(std::string_view key, std::string_view value) = 0;
  virtual void erase_row(std::string_view key) = 0;
  virtual void erase_range(std::string_view begin, std::string_view end) = 0;
  // Makes the writes visible. They are durable after KeyValueStore::flush_to_disk. After kNoSpace
  // nothing was written, and the store accepts writes again when space is available.
  virtual Status commit_writes() = 0;
};

// The content of the store at one instant. It may be destroyed after the store.
class KeyValueSnapshot {
 public:
  virtual ~KeyValueSnapshot() = default;
  virtual Result<ScanPage> scan_rows(const ScanRequest& request) = 0;
};

// After a crash the store holds a prefix of the committed batches that includes every flushed one.
class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;

  virtual Result<std::optional<Bytes>> get_value(std::string_view key, ReadMode mode) = 0;
  // Returns the value of each of `keys`, in their order. Blocks.
  virtual Result<std::vector<std::optional<Bytes>>> get_values(std::span<const std::string> keys) {
    std::vector<std::optional<Bytes>> values;
    for (const std::string& key : keys) {
      ASSIGN_OR_RETURN(values.emplace_back(), get_value(key, ReadMode::kBlocking));
    }
    return values;
  }
  virtual Result<ScanPage> scan_rows(const ScanRequest& request, ReadMode mode) = 0;
  virtual std::shared_ptr<KeyValueSnapshot> create_snapshot() = 0;
  virtual std::unique_ptr<KeyValueBatch> create_batch() = 0;
  // Makes the batches committed before this call durable. May be retried after kNoSpace.
  virtual Status flush_to_disk() = 0;
  virtual uint64_t estimate_byte_count(std::string_view begin, std::string_view end) = 0;
  // Returns nullptr if the store has none.
  virtual ResizableCache* get_block_cache() { return nullptr; }
  // `handler` runs on a thread of the store, about once per second while background writes find the
  // disk full.
  virtual void set_full_disk_handler(std::function<void()> /*handler*/) {}
};

}  // namespace reelfs::storage
