#pragma once

#include <set>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "rpc/method.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"

namespace reelfs::metadata {
class ShardLeader;
}

namespace reelfs::metadata::session {

// Erases the inodes that have no link and that no session holds. A cycle lists the committed
// orphans, then waits for a report round of each home shard, so its messages do not depend on the
// number of orphans. It is idle while there are none.
class OrphanReclaimer {
 public:
  explicit OrphanReclaimer(ShardLeader& leader) : leader_(leader) {}

  // Runs for the whole term, and begins with the orphans that earlier leaders left.
  Task<Status> run_cycles();
  void notify_orphan_added() {
    has_orphans_ = true;
    orphan_waiter_.notify_all();
  }
  // See RetainInodeRequest.
  Task<Result<rpc::Empty>> retain_inode(InodeId inode);

 private:
  Task<Result<std::vector<InodeId>>> list_orphans();
  // Waits until `home_shard` has answered, however long that takes.
  Task<std::vector<InodeId>> fetch_held_inodes(ShardId home_shard);
  Task<Status> reclaim_inodes(std::span<const InodeId> inodes);

  ShardLeader& leader_;
  bool has_orphans_ = true;
  WaitList orphan_waiter_;
  // Where the next cycle starts, so that a full batch of held orphans cannot hide the others.
  InodeId next_orphan_;
  // The orphans that the current cycle must keep.
  std::set<InodeId> retained_inodes_;
};

}  // namespace reelfs::metadata::session
