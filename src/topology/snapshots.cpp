#include "topology/snapshots.h"

#include <algorithm>

namespace reelfs {

const SnapshotInfo* SnapshotCatalog::find_snapshot(std::string_view name) const {
  const auto snapshot = std::ranges::find(snapshots, name, &SnapshotInfo::name);
  return snapshot == snapshots.end() ? nullptr : &*snapshot;
}

bool SnapshotCatalog::has_epoch_ended(SnapshotEpoch epoch) const {
  return (epoch < last_epoch || (epoch == last_epoch && !has_pending_attempt)) &&
         !std::ranges::binary_search(snapshots, epoch, {}, &SnapshotInfo::epoch);
}

}  // namespace reelfs
