#pragma once

#include <algorithm>
#include <string>

#include "metadata/keys.h"
#include "protocol/lost_range.h"
#include "protocol/permissions.h"
#include "protocol/types.h"
#include "raft/types.h"
#include "storage/view.h"
#include "topology/feature_version.h"

namespace reelfs::metadata {

using LayoutVersion = StrongId<struct LayoutVersionTag, uint32_t>;
// Numbers the rows of a shard's trash in the order of their removal, from 1.
using TrashSequence = StrongId<struct TrashSequenceTag, uint64_t>;

// See CreateRequest::is_anonymous.
enum class AnonymousState : uint8_t { kNeverAnonymous, kAwaitsLink, kWasLinked };

// The bytes of a file's latest small appends. They take precedence over its extents.
struct FileTail {
  uint64_t offset = 0;
  Bytes data;
};

// The id of the request with which an NFS client logs its open of a file that it has created. The
// file is held until that request has run, however long a failover delays it.
struct CreatingOpen {
  SessionId client;
  SlotIndex slot;
  SequenceNumber sequence;
};

// Lets a file that a truncation has emptied be written again, although a quota refuses growth.
struct RewriteAllowance {
  WallTime end_time;
  uint64_t stored_bytes = 0;
};

// The order of the fields is the stored format.
struct InodeRow {  // NOLINT(clang-analyzer-optin.performance.Padding)
  FileType type = FileType::kRegular;
  Permissions permissions;
  // 1 for a directory, whose reported count, times and change counter come from its partitions.
  uint32_t link_count = 1;
  FileTime access_time;
  FileTime modification_time;
  WallTime change_time;
  uint64_t change_counter = 1;
  uint64_t size = 0;
  uint64_t allocated_bytes = 0;
  uint64_t device_number = 0;
  // See Attributes::parent.
  InodeId parent;
  std::string symlink_target;
  // Directories only. LayoutVersion() until the first split, which creates the LayoutRow.
  LayoutVersion layout_version;
  // The following fields say which other rows the inode has, so that absent ones are never read.
  uint32_t inline_size = 0;
  uint64_t block_count = 0;
  bool has_pending_erasure = false;
  bool has_extended_attributes = false;
  bool was_ever_locked = false;
  // Set while modification_time is ahead of the clock: the clock's value when it was assigned.
  std::optional<WallTime> lagging_clock_time;
  // Directories only. See PartitionCounters::time_increment; this one counts changes of the row.
  Duration time_increment{};
  AnonymousState anonymous_state = AnonymousState::kNeverAnonymous;
  // allocated_bytes does not include it.
  FileTail tail;
  std::optional<CreatingOpen> creating_open;
  // Only release 0.4.0 sets it, for an orphan without its blocks. load_inode then fails.
  bool is_partly_reclaimed = false;
  // Not for directories: the directory that has every link without a link row, or InodeId() if that
  // is not known. Before feature version 4, only regular files have one.
  InodeId link_directory;
  // True if the inline row exists and is longer than inline_size. Only release 0.4.0 sets it.
  bool has_truncated_inline_row = false;
  // See metadata/links/link_rows.h. From feature version 4.
  uint32_t link_row_count = 0;
  // From feature version 5.
  std::optional<RewriteAllowance> rewrite_allowance;
  // Set while a file without links is in the trash, and so not an orphan. From feature version 5.
  TrashSequence trash_sequence;
  // These two are for LossMark, from feature version 5. The second is the change_counter after the
  // last truncation to 0.
  LostRange lost_range;
  uint64_t emptied_change_counter = 0;
  // The name before the last rename to one for which trash::is_silly_rename_name is true, while the
  // trash was on. From feature version 5.
  std::string name_before_silly_rename;
  // The change_counter after the size last fell. From feature version 5.
  uint64_t shrunk_change_counter = 0;

  [[nodiscard]] bool is_orphan() const {
    return link_count == 0 && trash_sequence == TrashSequence();
  }
};

// Exceeds every change counter that a forced recovery until `term` has discarded.
constexpr uint64_t get_minimum_change_counter(Term term) {
  constexpr int kChangeCounterBitsPerEpoch = 44;
  return raft::get_recovery_epoch(term) << kChangeCounterBitsPerEpoch;
}

// What the times and counters of a change depend on, besides the rows.
struct ChangeContext {
  WallTime now;
  FeatureVersion feature_version = kNewestFeatureVersion;
  uint64_t minimum_change_counter = 0;

  void advance_change_counter(uint64_t& counter) const {
    counter = std::max(counter + 1, minimum_change_counter);
  }
};

inline Key make_inode_key(InodeId inode) { return {Table::kInode, inode.value}; }

// Returns kStaleInode if the inode does not exist.
Result<InodeRow> load_inode(storage::View& view, InodeId inode);
// Advances change_time and change_counter.
void record_inode_change(InodeRow& row, const ChangeContext& context);
// Follows record_inode_change. Sets modification_time to the clock's time, or advances it if a
// clock that was ahead has assigned it.
void advance_modification_time(InodeRow& row, const ChangeContext& context);
// Returns the attributes as stored in `row`, which are complete for all types but directories.
[[nodiscard]] Attributes make_attributes(InodeId inode, const InodeRow& row);

inline Key make_extended_attributes_key(InodeId inode) {
  return {Table::kExtendedAttributes, inode.value};
}

}  // namespace reelfs::metadata
