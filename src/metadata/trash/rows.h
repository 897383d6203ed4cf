// The trash of a shard: the removed files that are not orphans yet, and the names of removed
// directories. From feature version 5. See journal/design/trash.md.
#pragma once

#include <optional>
#include <string>

#include "metadata/inode_row.h"
#include "topology/trash_pressure.h"

namespace reelfs::metadata::trash {

// The last name of an inode, and who removed it.
struct Removal {
  InodeId directory;
  std::string name;
  UserId user;
  // Without a default ACL. A restoration requires that the directory allows no more.
  Permissions directory_permissions;
};

constexpr uint64_t kEstimatedBytesPerRow = 1024;

struct TrashRow {
  InodeId inode;
  FileType type = FileType::kRegular;
  Removal removal;
  WallTime removal_time;
  // TrashState::clock at the removal.
  Duration clock{};
  uint64_t stored_bytes = 0;
  // See OrphanRow.
  SessionId remover;
  // Directories only. Their inodes are reclaimed as usual, and are restored as new ones.
  std::optional<Permissions> permissions;
};

struct TrashState {
  TrashSequence last_sequence;
  // A lower bound of the monotonic time for which the trash has had rows.
  Duration clock{};
  uint64_t file_count = 0;
  uint64_t directory_count = 0;
  uint64_t stored_bytes = 0;

  [[nodiscard]] bool is_empty() const { return file_count + directory_count == 0; }
  [[nodiscard]] TrashSize estimate_size() const;
};

inline Key make_trash_key(TrashSequence sequence) { return {Table::kTrash, sequence.value}; }

[[nodiscard]] TrashState load_state(storage::View& view);
// Appends `entry` with the inode's attributes. Changes `row`, which the caller stores.
void add_to_trash(storage::View& view, InodeRow& row, TrashRow entry);
// Erases the row `sequence`, if it exists. The caller clears InodeRow::trash_sequence.
void erase_trash_row(storage::View& view, TrashSequence sequence);

// True for the name that an NFS client gives a file which it removes or replaces while it is open.
[[nodiscard]] bool is_silly_rename_name(std::string_view name);

// True if `pressure` expires every row of `type`, so that a removal adds none.
[[nodiscard]] bool expires_all_rows(const TrashPressure& pressure, FileType type);

}  // namespace reelfs::metadata::trash
