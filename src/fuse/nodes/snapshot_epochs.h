#pragma once

#include <map>

#include "client/session/session.h"
#include "fuse/nodes/node_table.h"
#include "topology/snapshots.h"

namespace reelfs::fuse {

// A snapshot that reuses a tag has the inode numbers of a deleted one. This keeps the nodes of the
// deleted one stale.
class SnapshotEpochs {
 public:
  explicit SnapshotEpochs(NodeTable& nodes) : nodes_(nodes) {}

  // The other functions require such an inode.
  static bool has_epoch(InodeId inode) {
    return is_snapshot_inode(inode) && !is_snapshot_directory(inode);
  }
  // Precedes the creation of a node for `inode`.
  Task<> refresh_epoch(client::Session& session, InodeId inode);
  // Precedes each use of the node `id`. Fails with kStaleInode if its tag has been reused.
  Task<Status> check_node(client::Session& session, KernelNodeId id);

  void transfer_state(auto& archive);

 private:
  struct Observation {
    SnapshotEpoch epoch;
    TimePoint expiry_time = TimePoint::min();
  };

  NodeTable& nodes_;
  std::map<SnapshotTag, Observation> observations_;
};

}  // namespace reelfs::fuse
