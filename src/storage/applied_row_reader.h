#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>

#include "runtime/task.h"
#include "runtime/worker_pool.h"
#include "storage/key_value_store.h"
#include "storage/row_cursor.h"
#include "storage/write_back_table.h"

namespace reelfs::storage {

// Thrown by a read that the key-value store could not answer without the disk.
struct CacheMiss {};

// The applied rows of a shard: `oldest_table` and its successors, on top of the rows of `store`
// whose keys start with `key_prefix`.
struct AppliedRows {
  KeyValueStore* store = nullptr;
  std::string key_prefix;
  std::shared_ptr<WriteBackTable> oldest_table;
};

using RowCursors = absl::InlinedVector<std::unique_ptr<RowCursor>, 6>;

// Reads the applied rows for one step, through all of its restarts.
//
// After a miss the reader keeps what it loads, and keeps every write-back table that was unwritten
// when it first missed. Those tables mask each loaded row that has changed since, so loaded rows
// never become stale, and no eviction or write-back can undo the step's progress.
class AppliedRowReader {
 public:
  // `rows` must be valid during each read until the first miss.
  explicit AppliedRowReader(const AppliedRows* rows) : rows_(rows) {}

  // These two and the cursors may throw CacheMiss.
  std::optional<Bytes> get_value(std::string_view key);
  // Appends a cursor for each layer, newest first. Only the last one stops at `end`.
  void append_cursors(std::string_view begin, std::string_view end, size_t expected_row_count,
                      RowCursors& cursors);

  // Adds `key` to the next load. Requires that a read has thrown CacheMiss.
  void add_prefetch_key(std::string_view key);
  // Performs the read that threw CacheMiss, and those of the prefetch keys, on `pool`.
  Task<Status> load_missed_rows(WorkerPool& pool);

 private:
  class StoreCursor;
  using Tables = absl::InlinedVector<const WriteBackTable*, 4>;

  struct LoadedRows {
    AppliedRows pinned_rows;
    std::variant<std::string, ScanRequest> missed_read;
    std::vector<std::string> prefetch_keys;
    absl::flat_hash_map<std::string, std::optional<Bytes>> values;
    std::map<ScanRequest, ScanPage> pages;
    bool has_reused_last_load = true;
    int wasted_load_count = 0;
  };

  Task<Status> load_prefetch_keys(WorkerPool& pool);
  Task<Status> load_values(WorkerPool& pool, std::vector<std::string> stored_keys);
  [[nodiscard]] Tables list_tables_newest_first() const;
  [[nodiscard]] ReadMode get_read_mode() const;
  std::optional<Bytes> read_stored_value(const std::string& stored_key);
  ScanPage read_stored_page(const ScanRequest& request);
  template <typename Read>
  void record_reuse(const Read& read);
  [[noreturn]] void throw_cache_miss(std::variant<std::string, ScanRequest> read);

  const AppliedRows* rows_;
  std::unique_ptr<LoadedRows> loaded_;
};

}  // namespace reelfs::storage
