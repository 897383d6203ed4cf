#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "metadata/inode_row.h"
#include "metadata/maintenance/content_maintenance.h"
#include "metadata/session/reclamation_cycle_log.h"
#include "rpc/method.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"

namespace reelfs::metadata {
class LeaderContext;
}

namespace reelfs::metadata::session {

// Erases the inodes that have no link and that no session holds. A cycle lists the committed
// orphans, then waits for a report round of each home shard, so its messages do not depend on the
// number of orphans. It is idle while there are none. A change of leader, here or at a home shard,
// does not restart a cycle.
class OrphanReclaimer {
 public:
  OrphanReclaimer(LeaderContext& leader, file::ContentMaintenance& maintenance)
      : leader_(leader), maintenance_(maintenance) {}

  // Runs for the whole term, and begins with the orphans that earlier leaders left.
  Task<Status> run_cycles();
  void notify_orphan_added() {
    has_new_orphans_ = true;
    last_orphan_time_ = get_loop().get_time();
    orphan_waiter_.notify_all();
  }
  // See RetainInodeRequest.
  Task<Result<rpc::Empty>> retain_inode(InodeId inode);

 private:
  // Waits until next_cycle_time_, unless the last cycle left a backlog or space is short.
  Task<> wait_for_next_cycle();
  // Waits between two polls of the home shards. The longer no orphan has been added, the longer it
  // waits, but at most for `idle_limit` more.
  Task<> wait_for_next_poll(Duration idle_limit);
  Task<Result<std::vector<InodeId>>> list_orphans();
  // Adds a copy of `reports` for each home shard that `cycle` does not await.
  void await_other_home_shards(ReclamationCycle& cycle, AwaitedReports reports) const;
  Task<Status> finish_cycle(ReclamationCycle cycle, bool is_logged);
  // Asks every awaited home shard once. Returns whether `cycle` has changed.
  Task<Result<bool>> poll_home_shards(ReclamationCycle& cycle);
  // Removes the sessions that have reported from `awaited`, and their inodes from `orphans`.
  Task<> poll_home_shard(AwaitedReports& awaited, std::vector<InodeId>& orphans,
                         std::set<InodeId>& held_directories);
  Task<Status> exclude_files_created_in(const std::set<InodeId>& directories,
                                        std::vector<InodeId>& orphans);
  // See CreatingOpen. Also omits the files whose home shard does not answer.
  Task<Result<std::vector<InodeId>>> exclude_files_held_by_creator(
      std::span<const InodeId> orphans);
  [[nodiscard]] bool needs_another_cycle(InodeId inode, const InodeRow& row) const;
  Task<Status> reclaim_inodes(std::span<const InodeId> inodes);

  LeaderContext& leader_;
  file::ContentMaintenance& maintenance_;
  ReclamationCycleLog cycle_log_{leader_};
  // Whether orphans may exist that the latest cycle has not listed, or that it has found held.
  bool has_new_orphans_ = true;
  bool has_held_orphans_ = false;
  TimePoint last_orphan_time_ = get_loop().get_time();
  TimePoint next_cycle_time_;
  WaitList orphan_waiter_;
  // Where the next cycle starts, so that a full batch of held orphans cannot hide the others.
  InodeId next_orphan_;
  // The orphans that the current cycle must keep.
  std::set<InodeId> retained_inodes_;
  // The change counters that an earlier cycle has seen in orphans with AnonymousState::kWasLinked.
  std::map<InodeId, uint64_t> deferred_inodes_;
};

}  // namespace reelfs::metadata::session
