// The parts of a transaction. Each runs on one shard. A check asserts that a value which the plan
// read is still current; an effect changes rows and cannot fail. Steps are stored in intents, so
// alternatives and fields are only appended.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "metadata/directory_rows.h"
#include "metadata/transaction/lock_table.h"
#include "metadata/trash/rows.h"

namespace reelfs::metadata {

struct HashedName {
  InodeId directory;
  NameHash hash;
  std::string name;

  friend bool operator==(const HashedName&, const HashedName&) = default;
};

// What an operation on an entry depends on.
struct EntryState {
  Permissions directory_permissions;
  std::optional<EntryTarget> target;
  bool is_partition_idle = false;
  bool is_bucket_full = false;

  friend bool operator==(const EntryState&, const EntryState&) = default;
};

// What a namespace operation on an inode depends on.
struct InodeState {
  Permissions permissions;
  bool is_unlinked = false;
  bool has_maximum_link_count = false;
  LayoutVersion layout_version;
  TrashSequence trash_sequence;

  friend bool operator==(const InodeState&, const InodeState&) = default;
};

struct CheckEntry {
  HashedName entry;
  EntryState expected;
};
struct CheckInode {
  InodeId inode;
  InodeState expected;
};
struct CheckParent {
  InodeId directory;
  InodeId expected;
  // The inode's, from a linearizable read. If it is unchanged, the pointer has been so ever since,
  // which lets ValidateRequest do without an intent.
  std::optional<uint64_t> change_counter;

  friend auto operator<=>(const CheckParent&, const CheckParent&) = default;
};
// Whether InodeRow::lost_range has bytes. From feature version 5.
struct CheckLossMark {
  InodeId inode;
  bool expected = false;
};
// From feature version 5.
struct CheckModificationTime {
  InodeId inode;
  FileTime expected;
};
struct CheckEmptiness {
  InodeId directory;
  bool expected = true;
};
struct CheckPartitionUnchanged {
  InodeId directory;
  uint64_t change_counter = 0;
  Permissions permissions;
  NameHash end;
};

// Also makes an idle partition active.
struct SetEntry {
  HashedName entry;
  std::optional<EntryTarget> target;
};
struct CreateInode {
  InodeId inode;
  InodeRow row;
};
// Also advances the change time. An inode without links becomes an orphan or enters the trash.
struct AddToLinkCount {
  InodeId inode;
  int32_t increment = 0;
  // The directory of the added or moved link. See InodeRow::link_directory.
  InodeId link_directory;
  // The added, moved or removed link. From feature version 4.
  std::optional<LinkId> link;
  // See OrphanRow.
  SessionId remover;
  // Lets the inode enter the trash if this is its last link. With an increment of 0, only its name
  // is set, for InodeRow::name_before_silly_rename. From feature version 5.
  std::optional<trash::Removal> removal;
};
// Records the directory of an existing link, and changes no attribute. From feature version 4.
struct RecordLink {
  InodeId inode;
  LinkId link;
  InodeId link_directory;
};
struct SetParent {
  InodeId directory;
  InodeId parent;
};
struct RemovePartition {
  InodeId directory;
};
struct SetPartitionPermissions {
  InodeId directory;
  Permissions permissions;
  // Also sets PartitionCounters::is_time_overridden.
  bool overrides_time = false;
};
struct SetDirectoryAttributes {
  InodeId directory;
  Permissions permissions;
  std::optional<FileTime> access_time;
  std::optional<FileTime> modification_time;
  // Ignores the value of modification_time, and advances the time as the change of an entry does.
  bool uses_commit_time = false;
};
struct MarkPartitionIdle {
  InodeId directory;
};
struct SetIdleCounters {
  InodeId directory;
  ShardId partition_shard;
  std::optional<PartitionCounters> counters;
};
// Erases the entries of the partition's range from `end` on.
struct ShrinkPartition {
  InodeId directory;
  NameHash end;
  // The number of those entries, which other shards adopt.
  uint64_t erased_entry_count = 0;
};
// From feature version 5, it extends a partition that starts at partition.end.
struct AdoptPartition {
  InodeId directory;
  PartitionRow partition;
  std::vector<HashedBucket> buckets;
};
// From feature version 5, an entry for a listed shard changes that shard's start.
struct ExtendLayout {
  InodeId directory;
  LayoutRow new_entries;
};

// The following steps are for repairs only. A misplaced entry is one that no lookup reads, because
// its shard does not own its hash.
struct CheckMisplacedEntry {
  HashedName entry;
  InodeId inode;
};
struct EraseMisplacedEntry {
  HashedName entry;
};
// Also makes the directories of the links unknown. A missing inode only loses its link rows.
struct SetLinkCount {
  InodeId inode;
  uint32_t link_count = 0;
};
struct SetEntryCounts {
  InodeId directory;
  uint64_t entry_count = 0;
  uint64_t subdirectory_count = 0;
};

using Check =
    std::variant<CheckEntry, CheckInode, CheckParent, CheckEmptiness, CheckPartitionUnchanged,
                 CheckMisplacedEntry, CheckLossMark, CheckModificationTime>;
using Effect = std::variant<SetEntry, CreateInode, AddToLinkCount, SetParent, RemovePartition,
                            SetPartitionPermissions, SetDirectoryAttributes, MarkPartitionIdle,
                            SetIdleCounters, ShrinkPartition, AdoptPartition, ExtendLayout,
                            EraseMisplacedEntry, SetLinkCount, SetEntryCounts, RecordLink>;

struct ParticipantPlan {
  ShardId shard;
  std::vector<Check> checks;
  std::vector<Effect> effects;
};

Result<EntryState> load_entry_state(storage::View& view, ShardId shard, const HashedName& entry);
[[nodiscard]] EntryState make_entry_state(const PartitionRow& partition, const BucketRow& bucket,
                                          std::string_view name);
[[nodiscard]] InodeState make_inode_state(const InodeRow& row);

// Returns nullptr if `steps` do not check `entry`.
[[nodiscard]] const CheckEntry* find_entry_check(const ParticipantPlan& steps,
                                                 const HashedName& entry);

// Returns the locks that keep the checks of `steps` true and isolate its effects.
[[nodiscard]] LockClaims list_claims(const ParticipantPlan& steps);
// Returns kConflict unless every check holds.
// Error::detail is the inode of a failed CheckParent or CheckLossMark, and otherwise 0.
// Returns kCorruptData if the effects would lose entries because the rows are damaged.
Status validate_checks(storage::View& view, const ParticipantPlan& steps);

}  // namespace reelfs::metadata
