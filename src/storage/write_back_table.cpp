#include "storage/write_back_table.h"

#include <array>
#include <boost/endian/conversion.hpp>

namespace reelfs::storage {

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

WriteBackTable::IndexEntry::IndexEntry(Record* indexed_record) : record(indexed_record) {
  std::array<uint64_t, 2> words{};
  record->key.copy(reinterpret_cast<char*>(words.data()), sizeof(words));
  high_bytes = boost::endian::big_to_native(words[0]);
  low_bytes = boost::endian::big_to_native(words[1]);
}

void WriteBackTable::apply_write(const RowWrite& write) {
  Record probe{write.key};
  const auto [position, is_inserted] = index_.insert(IndexEntry(&probe));
  if (is_inserted) {
    position->record = allocate_record(write.key);
    position->record->is_new = write.kind == WriteKind::kInsert;
  }
  Record& record = *position->record;
  record.is_erased = write.kind == WriteKind::kErase;
  if (record.is_erased && record.is_new) {
    index_.erase(position);
    return;
  }
  if (write.value.size() > record.value_size) {
    record.value_data = allocate_bytes(write.value.size(), 1);
  }
  record.value_size = write.value.copy(record.value_data, write.value.size());
}

const WriteBackTable::Record* WriteBackTable::find_record(std::string_view key) const {
  Record probe{key};
  const auto position = index_.find(IndexEntry(&probe));
  return position == index_.end() ? nullptr : position->record;
}

std::unique_ptr<RowCursor> WriteBackTable::create_cursor(std::string_view begin) const {
  Record probe{begin};
  return std::make_unique<Cursor>(index_.lower_bound(IndexEntry(&probe)), index_.end());
}

void WriteBackTable::copy_to_batch(std::string_view key_prefix, KeyValueBatch& batch) const {
  std::string stored_key(key_prefix);
  for (const IndexEntry& entry : index_) {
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
  byte_count_ += 2 * sizeof(IndexEntry);  // B-tree nodes are at least half full.
  return new (memory) Record{{key_data, key.size()}};
}

char* WriteBackTable::allocate_bytes(size_t size, size_t alignment) {
  byte_count_ += size;
  return static_cast<char*>(arena_.allocate(size, alignment));
}

}  // namespace reelfs::storage
