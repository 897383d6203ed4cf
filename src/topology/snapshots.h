// The snapshots of the file system.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace reelfs {

// Numbers the attempts to create a snapshot, from 1.
using SnapshotEpoch = StrongId<struct SnapshotEpochTag, uint64_t>;

// With this tag, an InodeId names the directory `.snapshot` of the live directory.
inline constexpr SnapshotTag kSnapshotDirectoryTag{2047};
inline constexpr size_t kMaximumSnapshotCount = 1024;

constexpr bool is_snapshot_directory(InodeId inode) {
  return get_snapshot_tag(inode) == kSnapshotDirectoryTag;
}

struct SnapshotInfo {
  std::string name;
  SnapshotEpoch epoch;
  SnapshotTag tag;
  WallTime creation_time;
  // Empty unless a schedule created it.
  std::string schedule_name;
  // The shards from this id on were added later. 0 if it was created before feature version 3.
  uint32_t shard_count = 0;
  // True if no forced recovery awaited its repair at the snapshot's instant, so that no inode has
  // more entries than links. From feature version 5.
  bool has_correct_link_counts = false;

  friend bool operator==(const SnapshotInfo&, const SnapshotInfo&) = default;
};

// Creates one snapshot in each multiple of `interval` since 1970, UTC.
struct SnapshotSchedule {
  std::string name;
  Duration interval{};
  uint32_t retained_count = 0;

  friend bool operator==(const SnapshotSchedule&, const SnapshotSchedule&) = default;
};

struct SnapshotCatalog {
  // Ordered by epoch.
  std::vector<SnapshotInfo> snapshots;
  std::vector<SnapshotSchedule> schedules;
  SnapshotEpoch last_epoch;
  // True while the attempt of last_epoch can still succeed.
  bool has_pending_attempt = false;
  SnapshotTag last_tag;
  // The unused tags of deleted snapshots, in the order of deletion.
  std::vector<SnapshotTag> released_tags;
  // The newest deleted snapshots of current and removed schedules, which must not be created again.
  // Ordered by epoch.
  std::vector<SnapshotInfo> retired_snapshots;
  // Of the controller's last forced recovery, which can lose snapshots and schedules. Every
  // schedule skips the interval that contains it.
  WallTime recovery_time;

  // Returns nullptr for an unknown name.
  [[nodiscard]] const SnapshotInfo* find_snapshot(std::string_view name) const;
  // True if the attempt has failed or its snapshot was deleted. That is final.
  [[nodiscard]] bool has_epoch_ended(SnapshotEpoch epoch) const;

  friend bool operator==(const SnapshotCatalog&, const SnapshotCatalog&) = default;
};

}  // namespace reelfs
