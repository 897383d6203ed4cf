#include "storage/applied_row_reader.h"

#include <algorithm>

#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::storage {
namespace {

constexpr size_t kMaximumScanPageRows = 1024;
constexpr size_t kMaximumScanPageBytes = size_t{4} << 20;
// A step whose keys differ in each run never uses what it loads. After this many wasted loads it
// reads the disk on the event loop, which guarantees that it finishes.
constexpr int kMaximumWastedLoads = 8;
// A thread has one disk read outstanding. One step leaves most readers to the other steps.
constexpr size_t kMaximumPrefetchThreadCount = 4;
constexpr size_t kMinimumPrefetchBatchSize = 16;

}  // namespace

// Reads pages of growing size, because upper layers may mask any number of rows.
class AppliedRowReader::StoreCursor final : public RowCursor {
 public:
  StoreCursor(AppliedRowReader& reader, ScanRequest request)
      : reader_(reader), request_(std::move(request)), page_(reader_.read_stored_page(request_)) {}

  std::optional<std::string_view> get_key() override {
    if (position_ == page_.rows.size() && !page_.is_last) read_next_page();
    if (position_ == page_.rows.size()) return std::nullopt;
    return std::string_view(page_.rows[position_].key).substr(reader_.rows_->key_prefix.size());
  }
  std::optional<Bytes> read_value() override { return page_.rows[position_].value; }
  void advance_position() override { ++position_; }

 private:
  void read_next_page() {
    request_.begin = get_successor_key(page_.rows.back().key);
    request_.row_limit = std::min(4 * request_.row_limit, kMaximumScanPageRows);
    page_ = reader_.read_stored_page(request_);
    position_ = 0;
  }

  AppliedRowReader& reader_;
  ScanRequest request_;
  ScanPage page_;
  size_t position_ = 0;
};

std::optional<Bytes> AppliedRowReader::get_value(std::string_view key) {
  for (const WriteBackTable* table : list_tables_newest_first()) {
    if (const auto* record = table->find_record(key)) return record->copy_value();
  }
  return read_stored_value(rows_->key_prefix + std::string(key));
}

void AppliedRowReader::append_cursors(std::string_view begin, std::string_view end,
                                      size_t expected_row_count, RowCursors& cursors) {
  for (const WriteBackTable* table : list_tables_newest_first()) {
    cursors.push_back(table->create_cursor(begin));
  }
  ScanRequest request{rows_->key_prefix + std::string(begin), rows_->key_prefix + std::string(end),
                      std::min(expected_row_count, kMaximumScanPageRows), kMaximumScanPageBytes};
  cursors.push_back(std::make_unique<StoreCursor>(*this, std::move(request)));
}

void AppliedRowReader::add_prefetch_key(std::string_view key) {
  std::string stored_key = rows_->key_prefix + std::string(key);
  if (!loaded_->values.contains(stored_key))
    loaded_->prefetch_keys.push_back(std::move(stored_key));
}

Task<Status> AppliedRowReader::load_prefetch_keys(WorkerPool& pool) {
  record_coverage("storage.rows_prefetched");
  std::vector<std::string> keys = std::exchange(loaded_->prefetch_keys, {});
  // The keys of one table block then belong to one batch.
  std::ranges::sort(keys);
  const size_t batch_size =
      std::max(kMinimumPrefetchBatchSize, (keys.size() / kMaximumPrefetchThreadCount) + 1);
  std::vector<Task<Status>> loads;
  for (std::span remaining(keys); !remaining.empty();) {
    const std::span batch = remaining.first(std::min(batch_size, remaining.size()));
    loads.push_back(
        load_values(pool, {std::move_iterator(batch.begin()), std::move_iterator(batch.end())}));
    remaining = remaining.subspan(batch.size());
  }
  for (const Status& status : co_await wait_for_all(std::move(loads))) CO_RETURN_IF_ERROR(status);
  co_return Status();
}

Task<Status> AppliedRowReader::load_values(WorkerPool& pool, std::vector<std::string> stored_keys) {
  auto read = [store = rows_->store, stored_keys] { return store->get_values(stored_keys); };
  CO_ASSIGN_OR_RETURN(auto values, co_await run_blocking(pool, std::move(read)));
  for (size_t index = 0; index < values.size(); ++index)
    loaded_->values[std::move(stored_keys[index])] = std::move(values[index]);
  co_return Status();
}

Task<Status> AppliedRowReader::load_missed_rows(WorkerPool& pool) {
  KeyValueStore* const store = rows_->store;
  if (!std::exchange(loaded_->has_reused_last_load, false)) ++loaded_->wasted_load_count;
  if (!loaded_->prefetch_keys.empty()) CO_RETURN_IF_ERROR(co_await load_prefetch_keys(pool));
  if (const auto* key = std::get_if<std::string>(&loaded_->missed_read)) {
    if (loaded_->values.contains(*key)) co_return Status();
    auto read = [store, key = *key] { return store->get_value(key, ReadMode::kBlocking); };
    CO_ASSIGN_OR_RETURN(loaded_->values[*key], co_await run_blocking(pool, std::move(read)));
  } else {
    const auto& request = std::get<ScanRequest>(loaded_->missed_read);
    auto read = [store, request] { return store->scan_rows(request, ReadMode::kBlocking); };
    CO_ASSIGN_OR_RETURN(loaded_->pages[request], co_await run_blocking(pool, std::move(read)));
  }
  co_return Status();
}

AppliedRowReader::Tables AppliedRowReader::list_tables_newest_first() const {
  Tables tables;
  for (const auto* table = rows_->oldest_table.get(); table; table = table->successor.get()) {
    if (table->get_record_count() > 0) tables.push_back(table);
  }
  std::ranges::reverse(tables);
  return tables;
}

ReadMode AppliedRowReader::get_read_mode() const {
  if (!loaded_ || loaded_->wasted_load_count < kMaximumWastedLoads) return ReadMode::kCacheOnly;
  record_coverage("storage.blocking_read_on_loop");
  return ReadMode::kBlocking;
}

std::optional<Bytes> AppliedRowReader::read_stored_value(const std::string& stored_key) {
  if (loaded_) {
    if (const auto value = loaded_->values.find(stored_key); value != loaded_->values.end()) {
      record_reuse(stored_key);
      return value->second;
    }
  }
  Result<std::optional<Bytes>> value = rows_->store->get_value(stored_key, get_read_mode());
  // The load repeats a read that failed for any other reason, and reports the error.
  if (!value) throw_cache_miss(stored_key);
  return std::move(*value);
}

ScanPage AppliedRowReader::read_stored_page(const ScanRequest& request) {
  if (loaded_) {
    if (const auto page = loaded_->pages.find(request); page != loaded_->pages.end()) {
      record_reuse(request);
      return page->second;
    }
  }
  Result<ScanPage> page = rows_->store->scan_rows(request, get_read_mode());
  if (!page) throw_cache_miss(request);
  return std::move(*page);
}

template <typename Read>
void AppliedRowReader::record_reuse(const Read& read) {
  const Read* const last_read = std::get_if<Read>(&loaded_->missed_read);
  if (last_read != nullptr && *last_read == read) loaded_->has_reused_last_load = true;
}

void AppliedRowReader::throw_cache_miss(std::variant<std::string, ScanRequest> read) {
  if (!loaded_) {
    loaded_ = std::make_unique<LoadedRows>(LoadedRows{*rows_});
    rows_ = &loaded_->pinned_rows;
  }
  loaded_->missed_read = std::move(read);
  throw CacheMiss();
}

}  // namespace reelfs::storage
