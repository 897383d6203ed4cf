#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/time.h"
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

// The inodes that ended clients had open for writing without a lock. A machine may reclaim an open
// for writing only on these, because another client may have taken any lock since. Erasing a row is
// therefore always safe, and the table is bounded in size and in time.
class ReclaimTable {
 public:
  explicit ReclaimTable(LeaderContext& leader) : leader_(leader) {}

  Task<Status> load_index();

  // These two are parts of a step, after its last read. add_inode does nothing at a size limit.
  void add_inode(storage::View& view, BootId boot, InodeId inode);
  void erase_inode(storage::View& view, BootId boot, InodeId inode);
  static bool contains_inode(storage::View& view, BootId boot, InodeId inode);

  Task<Status> erase_boot(BootId boot);
  // Erases the boots whose last client ended more than nfs_reclaim_timeout ago.
  Task<Status> erase_expired_boots();

 private:
  struct Boot {
    WallTime end_time;
    absl::btree_set<InodeId> inodes;
  };

  LeaderContext& leader_;
  // Equal to the rows as proposed.
  absl::btree_map<BootId, Boot> boots_;
  size_t row_count_ = 0;
};

}  // namespace reelfs::metadata::nfs
