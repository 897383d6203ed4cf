#include "fuse/nodes/snapshot_epochs.h"

#include <algorithm>

#include "protocol/snapshot_operations.h"

namespace reelfs::fuse {
namespace {

// The reuse of a tag takes at least 1,022 snapshots of three consecutive commits each.
constexpr Duration kSnapshotEpochLifetime = 100ms;

}  // namespace

Task<> SnapshotEpochs::refresh_epoch(client::Session& session, InodeId inode) {
  const SnapshotTag tag = get_snapshot_tag(inode);
  Observation& observation = observations_[tag];
  const TimePoint start_time = get_loop().get_time();
  if (start_time < observation.expiry_time) co_return;
  const Result<SnapshotEpoch> epoch =
      co_await session.call(GetSnapshotEpochRequest{get_home_shard(inode), tag});
  observation.expiry_time = std::max(observation.expiry_time, start_time + kSnapshotEpochLifetime);
  if (!epoch || *epoch <= observation.epoch) co_return;
  if (observation.epoch != SnapshotEpoch()) nodes_.invalidate_snapshot(tag);
  observation.epoch = *epoch;
}

Task<Status> SnapshotEpochs::check_node(client::Session& session, KernelNodeId id) {
  co_await refresh_epoch(session, nodes_.get_node(id).inode);
  co_return nodes_.get_node(id).has_reused_tag ? make_error(ErrorCode::kStaleInode) : Status();
}

}  // namespace reelfs::fuse
