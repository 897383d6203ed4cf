#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/ids.h"
#include "storage/row_cursor.h"

namespace reelfs::storage {

using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;

struct CachedRow : boost::intrusive::list_base_hook<AutoUnlink>,
                   boost::intrusive::set_base_hook<AutoUnlink> {
  static constexpr uint32_t kNotStaged = UINT32_MAX;

  [[nodiscard]] std::string_view get_key() const { return {key.data(), key.size()}; }

  // std::string would store the 17-byte keys of metadata shards in a second allocation.
  absl::InlinedVector<char, 24> key;
  size_t key_hash = 0;
  // std::nullopt if the key has no row. Meaningful only if is_known.
  std::optional<Bytes> value;
  // The unapplied entry that wrote `value`, or LogIndex().
  LogIndex pending_index;
  // The position of the running step's write to this key.
  uint32_t staged_position = kNotStaged;
  bool is_known = false;
  // Set by each read that finds the row in the cache.
  bool is_recently_used = false;
  // The last write created or erased the row, and the row has not reached the main queue since.
  bool is_probationary = false;
};

// A leader's current value of recently used keys, present or absent, and of every key that has a
// proposed but unapplied write. One structure holds both, so that a read is one hash lookup.
// Pending rows are never evicted.
//
// Most created or erased rows are not read again soon. They pass through a short probation queue,
// so that a burst of creates neither displaces other rows nor outgrows the CPU's caches.
class RowCache {
 public:
  struct HashedKey {
    explicit HashedKey(std::string_view key_bytes);

    std::string_view bytes;
    size_t hash;
  };

  // Returns nullptr if `key` is not cached.
  CachedRow* find_row(const HashedKey& key);
  // Adds a row whose value is not known. `key` must not be cached.
  CachedRow& add_row(const HashedKey& key);
  void remove_row(CachedRow& row);
  void set_applied_value(CachedRow& row, std::optional<Bytes> value);
  // `index` must not be lower than in earlier calls.
  void set_pending_value(CachedRow& row, std::optional<Bytes> value, bool was_absent,
                         LogIndex index);

  // Makes the rows written up to `applied_index` evictable.
  void release_applied_rows(LogIndex applied_index);
  // Evicts in second-chance order. Invalidates references to rows.
  void evict_rows(size_t byte_limit);
  void clear_rows();

  // Returns a cursor over the pending rows, which raises `newest_index` to the index of each row
  // whose value it reads.
  std::unique_ptr<RowCursor> create_pending_cursor(std::string_view begin, LogIndex& newest_index);

  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

 private:
  class PendingCursor;
  struct KeyOfRow {
    using type = std::string_view;  // NOLINT(readability-identifier-naming)
    std::string_view operator()(const CachedRow& row) const { return row.get_key(); }
  };
  using UnknownSize = boost::intrusive::constant_time_size<false>;
  using RowList = boost::intrusive::list<CachedRow, UnknownSize>;
  using RowSet =
      boost::intrusive::set<CachedRow, UnknownSize, boost::intrusive::key_of_value<KeyOfRow>>;

  // Holds the hash, so that growing a table does not load its rows.
  struct Slot {
    size_t hash = 0;
    std::unique_ptr<CachedRow> row;
  };
  struct SlotHash {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    size_t operator()(const Slot& slot) const { return slot.hash; }
    size_t operator()(const HashedKey& key) const { return key.hash; }
    size_t operator()(const CachedRow* row) const { return row->key_hash; }
  };
  struct SlotEquality {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(const Slot& left, const Slot& right) const { return left.row == right.row; }
    bool operator()(const Slot& slot, const CachedRow* row) const { return slot.row.get() == row; }
    bool operator()(const Slot& slot, const HashedKey& key) const {
      return slot.hash == key.hash && slot.row->get_key() == key.bytes;
    }
  };
  using SlotTable = absl::flat_hash_set<Slot, SlotHash, SlotEquality>;

  // Rehashing blocks the event loop, so the rows are spread over several tables.
  static constexpr int kTableIndexBits = 4;

  SlotTable& get_table(size_t hash) { return tables_[hash >> (64 - kTableIndexBits)]; }
  void evict_or_requeue(CachedRow& row);
  void unlink_row(CachedRow& row);
  void replace_value(CachedRow& row, std::optional<Bytes> value);

  RowList evictable_rows_;
  RowList probationary_rows_;
  size_t probationary_count_ = 0;
  // Ordered by pending_index.
  RowList pending_rows_;
  // A prefix of pending_rows_, ordered by key. Scans extend it, so that writes do not pay for it.
  RowSet sorted_pending_rows_;
  std::array<SlotTable, size_t{1} << kTableIndexBits> tables_;
  size_t byte_count_ = 0;
};

}  // namespace reelfs::storage
