// An administrator's requests about the trash. All are from feature version 5.
#pragma once

#include "metadata/trash/rows.h"
#include "rpc/method.h"

namespace reelfs::metadata::trash {

struct TrashSummary {
  TrashState state;
  // True while files expire early, because space is short.
  bool is_under_pressure = false;
  // The shard's time, for comparisons with TrashRow::removal_time.
  WallTime now;
};

struct ReadTrashSummaryRequest {
  static constexpr MethodId kMethod{760};
  using Response = TrashSummary;

  // Waits until every removal that was acknowledged before this request has its row.
  bool awaits_removals = false;
};

// To the home shard of `inode`. Links a file as `entry`, or creates a directory with the removed
// one's permissions, and returns the inode that `entry` then names. It may be repeated. An existing
// directory that gives no more access counts as restored. Fails with kAlreadyExists if `entry`
// names anything else, with kNotPermitted if the parent may give more access than at the removal,
// and with kNotFound if the row `sequence` has left the trash.
struct RestoreRequest {
  static constexpr MethodId kMethod{761};
  using Response = InodeId;

  InodeId inode;
  TrashSequence sequence;
  EntryName entry;
};

}  // namespace reelfs::metadata::trash
