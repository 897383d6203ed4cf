#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <memory>
#include <memory_resource>
#include <optional>
#include <string_view>
#include <vector>

#include "storage/key_value_store.h"
#include "storage/row_command.h"
#include "storage/row_cursor.h"

namespace reelfs::storage {

// The net effect of consecutive applied log entries. A rewritten row occupies one record, and a row
// that is inserted and then erased never reaches the store. Only scans need the records in order,
// so scans sort them, and followers never do so on the event loop. Once the last write has been
// applied, another thread may call copy_to_batch.
class WriteBackTable {
 public:
  struct Record {
    [[nodiscard]] std::optional<Bytes> copy_value() const;

    std::string_view key;
    char* value_data = nullptr;
    uint32_t value_size = 0;
    bool is_erased = false;
    // The key had no row before the table's first entry.
    bool is_new = false;
  };

  // The first write makes room for `expected_record_count` records, which saves rehashing.
  explicit WriteBackTable(size_t expected_record_count = 0)
      : expected_record_count_(expected_record_count) {}

  // `writes` is a kRowWrites command. Returns false if it is malformed.
  [[nodiscard]] bool apply_writes(std::string_view writes);
  // Returns nullptr if the table does not affect `key`.
  [[nodiscard]] const Record* find_record(std::string_view key) const;
  // The cursor is invalid after the next write.
  [[nodiscard]] std::unique_ptr<RowCursor> create_cursor(std::string_view begin) const;
  void copy_to_batch(std::string_view key_prefix, KeyValueBatch& batch) const;

  [[nodiscard]] size_t get_record_count() const { return entries_.size(); }
  // Allocated memory, including that of replaced and erased rows.
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

  // The table of the following entries, or nullptr. Only the event loop uses it.
  std::shared_ptr<WriteBackTable> successor;

 private:
  class Cursor;

  // Holds the first 16 bytes of the key, so that most comparisons do not load the record.
  struct IndexEntry {
    explicit IndexEntry(const Record* indexed_record);
    bool operator<(const IndexEntry& other) const {
      if (high_bytes != other.high_bytes) return high_bytes < other.high_bytes;
      if (low_bytes != other.low_bytes) return low_bytes < other.low_bytes;
      return record->key < other.record->key;
    }

    uint64_t high_bytes;
    uint64_t low_bytes;
    const Record* record;
  };
  using Index = absl::btree_set<IndexEntry>;

  // Holds the hash, so that growing the table does not load its records.
  struct Slot {
    bool operator==(const Slot& other) const {
      return hash == other.hash && record->key == other.record->key;
    }

    size_t hash;
    // Assigned after insertion, to a record with the same key.
    mutable Record* record;
  };
  struct SlotHash {
    size_t operator()(const Slot& slot) const { return slot.hash; }
  };

  void apply_write(const RowWrite& write, size_t key_hash);
  Record* allocate_record(std::string_view key);
  char* allocate_bytes(size_t size, size_t alignment);

  size_t expected_record_count_;
  std::pmr::monotonic_buffer_resource arena_;
  absl::flat_hash_set<Slot, SlotHash> slots_;
  // In the order of their insertion.
  std::vector<IndexEntry> entries_;
  // A prefix of entries_. Only the event loop uses it.
  mutable Index sorted_entries_;
  size_t byte_count_ = 0;
};

}  // namespace reelfs::storage
