#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <utility>

#include "base/time.h"
#include "metadata/keys.h"
#include "protocol/nfs_types.h"
#include "protocol/types.h"
#include "runtime/task.h"
#include "storage/view.h"

namespace reelfs::metadata {
class LeaderContext;
}

namespace reelfs::metadata::nfs {

// A keyed hash of a client's owner and boot verifier. The client that a machine creates after an
// expiry has the same value as the expired one.
using BootId = StrongId<struct BootIdTag, uint64_t>;

// The inodes that ended clients had open for writing without a lock. A row proves that open, and at
// feature version 4 only these inodes may be reclaimed for writing. No request tells that a machine
// has finished its reclaims, because each of its mounts may recover separately. So the table is
// bounded in size and in time. Without a row, the EndedBootTable decides.
//
// The table also has the fenced states: the opens for writing of the inodes that were locked. A
// machine still uses such a state id if its reclaim has timed out. The number 0 stands for the
// anonymous state id, and its row marks the inode as locked.
class ReclaimTable {
 public:
  explicit ReclaimTable(LeaderContext& leader) : leader_(leader) {}

  Task<Status> load_index();

  // These three are parts of a step, after its last read. At the client's limit no row is added,
  // and at the shard's limit the oldest is erased.
  void add_inode(storage::View& view, BootId boot, InodeId inode, bool is_readable);
  void erase_inode(storage::View& view, BootId boot, InodeId inode);
  void fence_state(storage::View& view, BootId boot, const NfsStateId& state);
  static bool contains_inode(storage::View& view, BootId boot, InodeId inode);
  static bool is_inode_readable(storage::View& view, BootId boot, InodeId inode);
  static bool is_state_fenced(storage::View& view, BootId boot, const NfsStateId& state);
  // True if the last client of `boot` that had `inode` open for writing also had a lock on it.
  static bool has_lost_lock(storage::View& view, BootId boot, InodeId inode);

  [[nodiscard]] bool has_unlocked_inodes(BootId boot) const {
    return end_times_by_group_.contains(boot.value);
  }
  // True if a machine with a row of `inode` may still need it. The next leader forgets end_hold,
  // which only prolongs the life of a removed file.
  [[nodiscard]] bool is_inode_held(InodeId inode) const;
  [[nodiscard]] bool has_hold(BootId boot, InodeId inode) const {
    return holds_.contains({inode.value, boot.value});
  }
  void end_hold(BootId boot, InodeId inode) { holds_.erase({inode.value, boot.value}); }

  // Erases the rows whose client ended more than nfs_reclaim_timeout ago.
  Task<Status> erase_expired_rows();

 private:
  // The two integers of a row's key. nfs_reclaim_limit_per_client applies to each `group`.
  struct RowId {
    uint64_t group = 0;
    uint64_t member = 0;

    friend auto operator<=>(const RowId&, const RowId&) = default;
  };

  static RowId make_state_row_id(BootId boot, const NfsStateId& state);
  static Key make_row_key(RowId id) { return {Table::kNfsReclaimableOpen, id.group, id.member}; }
  void index_row(RowId id, WallTime end_time);
  void add_row(storage::View& view, RowId id, bool is_readable = false);
  void erase_row(storage::View& view, RowId id);

  LeaderContext& leader_;
  // Both equal the rows as proposed.
  absl::btree_map<uint64_t, absl::btree_map<uint64_t, WallTime>> end_times_by_group_;
  absl::btree_set<std::pair<WallTime, RowId>> rows_by_end_time_;
  // The member and the group of each row, until end_hold.
  absl::btree_set<std::pair<uint64_t, uint64_t>> holds_;
};

}  // namespace reelfs::metadata::nfs
