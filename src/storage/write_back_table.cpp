#include "storage/write_back_table.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <span>

namespace reelfs::storage {
namespace {

constexpr size_t kTypicalWriteCount = 8;

size_t hash_record_key(std::string_view key) {
  return absl::HashOf(absl::string_view(key.data(), key.size()));
}

}  // namespace

class WriteBackTable::Cursor final : public RowCursor {
 public:
  Cursor(Index::const_iterator position, Index::const_iterator end)
      : position_(position), end_(end) {}

  std::optional<std::string_view> get_key() override {
    if (position_ == end_) return std::nullopt;
    return position_->record->key;
  }
  std::optional<Bytes> read_value() override { return position_->record->copy_value(); }
  void advance_position() override { ++position_; }

 private:
  Index::const_iterator position_;
  Index::const_iterator end_;
};

std::optional<Bytes> WriteBackTable::Record::copy_value() const {
  if (is_erased) return std::nullopt;
  return Bytes::copy_from({value_data, value_size});
}

WriteBackTable::IndexEntry::IndexEntry(const Record* indexed_record) : record(indexed_record) {
  std::array<uint64_t, 2> words{};
  record->key.copy(reinterpret_cast<char*>(words.data()), sizeof(words));
  high_bytes = boost::endian::big_to_native(words[0]);
  low_bytes = boost::endian::big_to_native(words[1]);
}

bool WriteBackTable::apply_writes(std::string_view writes) {
  if (entries_.empty()) {
    slots_.reserve(expected_record_count_);
    entries_.reserve(expected_record_count_);
  }
  // The first pass prefetches the slots, so that their cache misses overlap.
  absl::InlinedVector<std::pair<RowWrite, size_t>, kTypicalWriteCount> hashed_writes;
  const bool is_valid = visit_row_writes(writes, [&](const RowWrite& write) {
    hashed_writes.emplace_back(write, hash_record_key(write.key));
    slots_.prefetch(Slot{hashed_writes.back().second});
  });
  for (const auto& [write, key_hash] : hashed_writes) apply_write(write, key_hash);
  return is_valid;
}

void WriteBackTable::apply_write(const RowWrite& write, size_t key_hash) {
  Record probe{write.key};
  const auto [slot, is_inserted] = slots_.insert(Slot{key_hash, &probe});
  if (is_inserted) {
    slot->record = allocate_record(write.key);
    slot->record->is_new = write.kind == WriteKind::kInsert;
    entries_.emplace_back(slot->record);
  }
  Record& record = *slot->record;
  record.is_erased = write.kind == WriteKind::kErase;
  if (write.value.size() > record.value_size) {
    record.value_data = allocate_bytes(write.value.size(), 1);
  }
  record.value_size = write.value.copy(record.value_data, write.value.size());
}

const WriteBackTable::Record* WriteBackTable::find_record(std::string_view key) const {
  Record probe{key};
  const auto slot = slots_.find(Slot{hash_record_key(key), &probe});
  return slot == slots_.end() ? nullptr : slot->record;
}

std::unique_ptr<RowCursor> WriteBackTable::create_cursor(std::string_view begin) const {
  for (const IndexEntry& entry : std::span(entries_).subspan(sorted_entries_.size())) {
    sorted_entries_.insert(entry);
  }
  const Record probe{begin};
  const Index& index = sorted_entries_;
  return std::make_unique<Cursor>(index.lower_bound(IndexEntry(&probe)), index.end());
}

void WriteBackTable::copy_to_batch(std::string_view key_prefix, KeyValueBatch& batch) const {
  std::vector<IndexEntry> entries = entries_;
  std::erase_if(entries, [](const IndexEntry& entry) {
    return entry.record->is_erased && entry.record->is_new;
  });
  std::ranges::sort(entries, std::less());
  std::string stored_key(key_prefix);
  for (const IndexEntry& entry : entries) {
    const Record& record = *entry.record;
    stored_key.resize(key_prefix.size());
    stored_key.append(record.key);
    if (record.is_erased) {
      batch.erase_row(stored_key);
    } else {
      batch.put_value(stored_key, {record.value_data, record.value_size});
    }
  }
}

WriteBackTable::Record* WriteBackTable::allocate_record(std::string_view key) {
  char* const memory = allocate_bytes(sizeof(Record) + key.size(), alignof(Record));
  char* const key_data = memory + sizeof(Record);
  key.copy(key_data, key.size());
  // Each container is about two thirds full.
  byte_count_ += (sizeof(Slot) + (2 * sizeof(IndexEntry))) * 3 / 2;
  return new (memory) Record{{key_data, key.size()}};
}

char* WriteBackTable::allocate_bytes(size_t size, size_t alignment) {
  byte_count_ += size;
  return static_cast<char*>(arena_.allocate(size, alignment));
}

}  // namespace reelfs::storage
