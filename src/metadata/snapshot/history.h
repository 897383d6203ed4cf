#pragma once

#include <optional>
#include <string>
#include <vector>

#include "metadata/inode_row.h"
#include "metadata/keys.h"
#include "storage/view.h"
#include "topology/snapshots.h"

namespace reelfs::metadata::snapshot {

// A snapshot, or an attempt at one, as a shard has logged it.
struct ShardSnapshot {
  SnapshotEpoch epoch;
  SnapshotTag tag;
  // The shard's inodes from this number on were created later.
  InodeId first_later_inode;

  [[nodiscard]] bool precedes_inode(InodeId inode) const {
    return get_home_shard(inode) == get_home_shard(first_later_inode) && inode >= first_later_inode;
  }
};

struct SnapshotState {
  // Ordered by epoch.
  std::vector<ShardSnapshot> snapshots;
  // Of the last snapshot that was logged, even if it has been removed.
  SnapshotEpoch last_epoch;
  // Set from a removal until the history that only it needed is erased.
  bool needs_purge = false;

  // Returns nullptr for an unknown tag.
  [[nodiscard]] const ShardSnapshot* find_snapshot(SnapshotTag tag) const;
};

// The value that the row `key` had before its first change in `epoch`.
struct HistoryRow {
  static HistoryRow parse_row(const storage::Row& row);

  std::string key;
  SnapshotEpoch epoch;
  std::optional<Bytes> value;
};

// Keeps the old values of the rows that describe the tree, and reads them for keys whose inode has
// a snapshot tag. A row's value in a snapshot is that of its first history row from that epoch on,
// or else the current one. Inodes that are newer than every snapshot, and their entries, need no
// history. Neither does the reclamation of an inode that has a link in no snapshot.
class History final : public storage::RowInterceptor {
 public:
  explicit History(const SnapshotState& state) : state_(state) {}

  [[nodiscard]] bool is_virtual_key(std::string_view key) const override;
  std::optional<Bytes> read_virtual_row(storage::View& view, std::string_view key) const override;
  // Returns an empty bucket for a name that is not in the snapshot, which bounds the work of a
  // step.
  std::vector<storage::Row> scan_virtual_rows(storage::View& view, std::string_view begin,
                                              std::string_view end, size_t limit) const override;
  void prepare_write(storage::View& view, std::string_view key,
                     const std::optional<Bytes>& value) const override;

  // True if writing `value` to `key`, or erasing it, would add a row to the history.
  [[nodiscard]] bool would_copy_row(storage::View& view, std::string_view key,
                                    const std::optional<Bytes>& value = std::nullopt) const;
  // True if a snapshot has a value of `key` that has since been replaced or erased.
  [[nodiscard]] bool has_retained_value(storage::View& view, std::string_view key) const;
  // True if a snapshot reads `row`. `previous_epoch` is that of the key's preceding history row, or
  // 0.
  [[nodiscard]] bool is_row_needed(const HistoryRow& row, SnapshotEpoch previous_epoch) const;

 private:
  [[nodiscard]] const ShardSnapshot* find_snapshot_with(InodeId tagged_inode) const;
  [[nodiscard]] std::string make_current_history_key(std::string_view key) const;
  [[nodiscard]] std::vector<Bytes> list_retained_values(storage::View& view,
                                                        std::string_view key) const;
  // True if `inode` has no link, neither now nor in any snapshot.
  [[nodiscard]] bool is_unlinked_everywhere(storage::View& view, InodeId inode) const;

  const SnapshotState& state_;
};

}  // namespace reelfs::metadata::snapshot
