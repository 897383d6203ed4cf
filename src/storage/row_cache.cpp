#include "storage/row_cache.h"

#include <absl/hash/hash.h>

#include <algorithm>

namespace reelfs::storage {
namespace {

using CachedRowListHook = boost::intrusive::list_base_hook<AutoUnlink>;
using CachedRowSetHook = boost::intrusive::set_base_hook<AutoUnlink>;

// The row, its hash table slot and the headers of its allocations.
constexpr size_t kCachedRowOverhead = sizeof(CachedRow) + 96;
constexpr size_t kMaximumProbationaryCount = 2048;

size_t get_value_size(const std::optional<Bytes>& value) { return value ? value->size() : 0; }

}  // namespace

class RowCache::PendingCursor final : public RowCursor {
 public:
  PendingCursor(const RowSet::iterator& position, const RowSet::iterator& end,
                LogIndex& newest_index)
      : position_(position), end_(end), newest_index_(newest_index) {}

  std::optional<std::string_view> get_key() override {
    if (position_ == end_) return std::nullopt;
    return position_->get_key();
  }
  std::optional<Bytes> read_value() override {
    newest_index_ = std::max(newest_index_, position_->pending_index);
    return position_->value;
  }
  void advance_position() override { ++position_; }

 private:
  RowSet::iterator position_;
  RowSet::iterator end_;
  LogIndex& newest_index_;
};

RowCache::HashedKey::HashedKey(std::string_view key_bytes)
    : bytes(key_bytes), hash(absl::HashOf(absl::string_view(bytes.data(), bytes.size()))) {}

CachedRow* RowCache::find_row(const HashedKey& key) {
  SlotTable& table = get_table(key.hash);
  const auto slot = table.find(key);
  return slot == table.end() ? nullptr : slot->row.get();
}

CachedRow& RowCache::add_row(const HashedKey& key) {
  auto owner = std::make_unique<CachedRow>();
  CachedRow& row = *owner;
  row.key.assign(key.bytes.begin(), key.bytes.end());
  row.key_hash = key.hash;
  get_table(key.hash).insert({key.hash, std::move(owner)});
  byte_count_ += kCachedRowOverhead + row.key.size();
  return row;
}

void RowCache::remove_row(CachedRow& row) {
  byte_count_ -= kCachedRowOverhead + row.key.size() + get_value_size(row.value);
  get_table(row.key_hash).erase(&row);
}

void RowCache::set_applied_value(CachedRow& row, std::optional<Bytes> value) {
  replace_value(row, std::move(value));
  evictable_rows_.push_back(row);
}

void RowCache::set_pending_value(CachedRow& row, std::optional<Bytes> value, bool was_absent,
                                 LogIndex index) {
  replace_value(row, std::move(value));
  row.is_probationary = was_absent || !row.value;
  row.pending_index = index;
  pending_rows_.push_back(row);
}

void RowCache::release_applied_rows(LogIndex applied_index) {
  while (!pending_rows_.empty() && pending_rows_.front().pending_index <= applied_index) {
    CachedRow& row = pending_rows_.front();
    unlink_row(row);
    row.pending_index = LogIndex();
    (row.is_probationary ? probationary_rows_ : evictable_rows_).push_back(row);
    if (row.is_probationary) ++probationary_count_;
  }
}

void RowCache::evict_rows(size_t byte_limit) {
  while (probationary_count_ > kMaximumProbationaryCount) {
    evict_or_requeue(probationary_rows_.front());
  }
  while (byte_count_ > byte_limit) {
    RowList& queue = probationary_rows_.empty() ? evictable_rows_ : probationary_rows_;
    if (queue.empty()) return;
    evict_or_requeue(queue.front());
  }
}

void RowCache::clear_rows() {
  evictable_rows_.clear();
  probationary_rows_.clear();
  probationary_count_ = 0;
  pending_rows_.clear();
  sorted_pending_rows_.clear();
  tables_ = {};
  byte_count_ = 0;
}

std::unique_ptr<RowCursor> RowCache::create_pending_cursor(std::string_view begin,
                                                           LogIndex& newest_index) {
  for (auto row = pending_rows_.rbegin();
       row != pending_rows_.rend() && !row->CachedRowSetHook::is_linked(); ++row) {
    sorted_pending_rows_.insert(*row);
  }
  return std::make_unique<PendingCursor>(sorted_pending_rows_.lower_bound(begin),
                                         sorted_pending_rows_.end(), newest_index);
}

void RowCache::replace_value(CachedRow& row, std::optional<Bytes> value) {
  byte_count_ += get_value_size(value);
  byte_count_ -= get_value_size(row.value);
  row.value = std::move(value);
  row.is_known = true;
  unlink_row(row);
}

void RowCache::evict_or_requeue(CachedRow& row) {
  unlink_row(row);
  row.is_probationary = false;
  if (std::exchange(row.is_recently_used, false)) {
    evictable_rows_.push_back(row);
  } else {
    remove_row(row);
  }
}

void RowCache::unlink_row(CachedRow& row) {
  if (row.is_probationary && row.pending_index == LogIndex()) --probationary_count_;
  row.CachedRowListHook::unlink();
  row.CachedRowSetHook::unlink();
}

}  // namespace reelfs::storage
