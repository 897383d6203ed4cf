#pragma once

#include <vector>

#include "metadata/nfs/reclaim_table.h"

namespace reelfs::metadata::nfs {

struct EndedBootRow {
  // Of the boot's last client.
  WallTime end_time;
  // The inodes that a client of the boot had locked and open for writing when it ended.
  std::vector<InodeId> locked_inodes;
  // There were more than locked_inodes can hold.
  bool has_overflowed = false;
  // The last of those clients, oldest first.
  std::vector<SessionId> clients;
};

// One small row, without a timeout, for each machine whose client has ended with an open for
// writing. It decides a reclaim that the ReclaimTable no longer covers. From feature version 5.
class EndedBootTable {
 public:
  EndedBootTable(LeaderContext& leader, const ReclaimTable& reclaims)
      : leader_(leader), reclaims_(reclaims) {}

  Task<Status> load_rows();
  // Part of a step, after its last read. At the shard's limit, the oldest row is erased.
  void record_open(storage::View& view, BootId boot, SessionId client, InodeId inode,
                   bool was_locked);
  // True if the machine has lost a lock on `inode`, or if the rows that would tell are gone.
  [[nodiscard]] bool may_have_lost_lock(storage::View& view, BootId boot, InodeId inode) const;
  // False if no client of `boot` has ended with an open for writing, from feature version 4 on.
  [[nodiscard]] bool may_contain_boot(BootId boot) const;
  // True if `client` has ended, and its machine may still reclaim `inode` for writing.
  [[nodiscard]] bool is_inode_held_for(SessionId client, InodeId inode) const;

 private:
  [[nodiscard]] bool is_full() const;

  LeaderContext& leader_;
  const ReclaimTable& reclaims_;
  // All equal the rows as proposed.
  absl::btree_map<BootId, EndedBootRow> rows_;
  absl::btree_set<std::pair<WallTime, BootId>> boots_by_end_time_;
  absl::btree_map<SessionId, BootId> boots_by_client_;
};

}  // namespace reelfs::metadata::nfs
