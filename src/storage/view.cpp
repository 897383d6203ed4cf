#include "storage/view.h"

#include <algorithm>

#include "storage/applied_row_reader.h"
#include "storage/row_cache.h"
#include "storage/row_command.h"

namespace reelfs::storage {
namespace {

// Merges `cursors`, of which earlier ones mask later ones.
std::vector<Row> merge_cursors(const RowCursors& cursors, std::string_view end, size_t limit) {
  std::vector<Row> rows;
  while (rows.size() < limit) {
    RowCursor* first_cursor = nullptr;
    std::string_view first_key = end;
    for (const auto& cursor : cursors) {
      const std::optional<std::string_view> key = cursor->get_key();
      if (!key || *key >= first_key) continue;
      first_cursor = cursor.get();
      first_key = *key;
    }
    if (first_cursor == nullptr) break;
    std::string key(first_key);
    std::optional<Bytes> value = first_cursor->read_value();
    for (const auto& cursor : cursors) {
      if (cursor->get_key() == key) cursor->advance_position();
    }
    if (value) rows.push_back({std::move(key), std::move(*value)});
  }
  return rows;
}

}  // namespace

class View::StagedCursor final : public RowCursor {
 public:
  StagedCursor(const std::vector<StagedWrite>& writes, std::string_view begin,
               std::string_view end) {
    for (const StagedWrite& write : writes) {
      if (write.row->get_key() >= begin && write.row->get_key() < end)
        remaining_writes_.push_back(&write);
    }
    std::ranges::sort(remaining_writes_, [](const StagedWrite* left, const StagedWrite* right) {
      return left->row->get_key() > right->row->get_key();
    });
  }

  std::optional<std::string_view> get_key() override {
    if (remaining_writes_.empty()) return std::nullopt;
    return remaining_writes_.back()->row->get_key();
  }
  std::optional<Bytes> read_value() override { return remaining_writes_.back()->value; }
  void advance_position() override { remaining_writes_.pop_back(); }

 private:
  // In descending key order.
  std::vector<const StagedWrite*> remaining_writes_;
};

template <typename Function>
auto View::call_interceptor(Function function) {
  // An exception ends the step, and begin_step then restores the pointer.
  auto result = function(*std::exchange(active_interceptor_, nullptr));
  active_interceptor_ = interceptor_;
  return result;
}

const std::optional<Bytes>& View::find_value(std::string_view key) {
  REELFS_CHECK(!has_ended_reads_, "a step read a row after end_reads");
  if (active_interceptor_ != nullptr && active_interceptor_->is_virtual_key(key)) {
    return virtual_value_ = call_interceptor(
               [&](const auto& rows) { return rows.read_virtual_row(*this, key); });
  }
  const RowCache::HashedKey hashed_key(key);
  if (CachedRow* row = cache_.find_row(hashed_key)) {
    row->is_recently_used = true;
    if (row->staged_position != CachedRow::kNotStaged) return writes_[row->staged_position].value;
    newest_read_index_ = std::max(newest_read_index_, row->pending_index);
    return row->value;
  }
  std::optional<Bytes> value = reader_->get_value(key);
  CachedRow& row = cache_.add_row(hashed_key);
  cache_.set_applied_value(row, std::move(value));
  return row.value;
}

std::vector<Row> View::scan_rows(std::string_view begin, std::string_view end, size_t limit) {
  REELFS_CHECK(!has_ended_reads_, "a step scanned rows after end_reads");
  if (limit == 0 || begin >= end) return {};
  if (active_interceptor_ != nullptr && active_interceptor_->is_virtual_key(begin)) {
    return call_interceptor(
        [&](const auto& rows) { return rows.scan_virtual_rows(*this, begin, end, limit); });
  }
  RowCursors cursors;
  if (!writes_.empty()) cursors.push_back(std::make_unique<StagedCursor>(writes_, begin, end));
  cursors.push_back(cache_.create_pending_cursor(begin, newest_read_index_));
  reader_->append_cursors(begin, end, limit, cursors);
  return merge_cursors(cursors, end, limit);
}

void View::read_with_prefetch(absl::FunctionRef<void()> read_rows,
                              absl::FunctionRef<std::vector<std::string>()> list_keys) {
  try {
    read_rows();
  } catch (const CacheMiss&) {
    for (const std::string& key : list_keys()) {
      if (cache_.find_row(RowCache::HashedKey(key)) == nullptr) reader_->add_prefetch_key(key);
    }
    throw;
  }
}

// The value is copied, because it may be a slice of a much larger network buffer.
void View::put_value(std::string_view key, const Bytes& value) {
  stage_write(key, Bytes::copy_from(value.get_view()), /*is_known_absent=*/false);
}

void View::insert_value(std::string_view key, const Bytes& value) {
  stage_write(key, Bytes::copy_from(value.get_view()), /*is_known_absent=*/true);
}

void View::erase_row(std::string_view key) {
  stage_write(key, std::nullopt, /*is_known_absent=*/false);
}

void View::visit_writes(
    absl::FunctionRef<void(std::string_view, const std::optional<Bytes>&)> visitor) const {
  for (const StagedWrite& write : writes_) visitor(write.row->get_key(), write.value);
}

const std::optional<Bytes>& View::get_replaced_value(std::string_view key) {
  CachedRow& row = *cache_.find_row(RowCache::HashedKey(key));
  if (!row.is_known && !writes_[row.staged_position].was_absent) {
    REELFS_CHECK(!has_ended_reads_, "a step needs the value of an unread row after end_reads");
    cache_.set_applied_value(row, reader_->get_value(key));
  }
  return row.value;
}

void View::discard_writes() {
  for (const StagedWrite& write : writes_) {
    write.row->staged_position = CachedRow::kNotStaged;
    if (!write.row->is_known) cache_.remove_row(*write.row);
  }
  writes_.clear();
}

void View::begin_step(AppliedRowReader& reader) {
  REELFS_CHECK(reader_ == nullptr, "a step was started inside another step of the same shard");
  reader_ = &reader;
  active_interceptor_ = interceptor_;
  has_ended_reads_ = has_written_virtual_key_ = false;
  newest_read_index_ = LogIndex();
}

Bytes View::encode_writes() {
  encoding_buffer_.assign(start_command(CommandKind::kRowWrites));
  for (const StagedWrite& write : writes_) {
    RowWrite encoded{WriteKind::kErase, write.row->get_key()};
    if (write.value) {
      encoded.kind = write.was_absent ? WriteKind::kInsert : WriteKind::kPut;
      encoded.value = write.value->get_view();
    }
    append_row_write(encoding_buffer_, encoded);
  }
  return Bytes::copy_from(encoding_buffer_);
}

void View::move_writes_to_cache(LogIndex index) {
  for (StagedWrite& write : writes_) {
    write.row->staged_position = CachedRow::kNotStaged;
    cache_.set_pending_value(*write.row, std::move(write.value), write.was_absent, index);
  }
  writes_.clear();
}

void View::stage_write(std::string_view key, std::optional<Bytes> value, bool is_known_absent) {
  if (active_interceptor_ != nullptr) {
    has_written_virtual_key_ |= active_interceptor_->is_virtual_key(key);
    if (has_written_virtual_key_) return;
    std::exchange(active_interceptor_, nullptr)->prepare_write(*this, key, value);
    active_interceptor_ = interceptor_;
  }
  const RowCache::HashedKey hashed_key(key);
  CachedRow* row = cache_.find_row(hashed_key);
  if (row == nullptr) row = &cache_.add_row(hashed_key);
  if (row->staged_position != CachedRow::kNotStaged) {
    writes_[row->staged_position].value = std::move(value);
    return;
  }
  row->staged_position = writes_.size();
  writes_.push_back({row, std::move(value), row->is_known ? !row->value : is_known_absent});
}

}  // namespace reelfs::storage
