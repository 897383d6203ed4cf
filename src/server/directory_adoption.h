// Converts the former data directory of a node into a data disk; see
// controller/commands/node_merge.h. The functions block, and may be repeated after a crash.
#pragma once

#include "server/data_directory.h"
#include "storage/prefixed_store.h"

namespace reelfs::server {

struct DiskIdentity {
  DiskLabel label;
  // False for a data directory, for which `label` is the one that its adoption would write.
  bool is_labeled = true;
};

// Copies the rows from `begin` up to `end`. The inner result is that of `source`, and the outer
// that of `destination`.
Result<Status> copy_rows(storage::KeyValueStore& source, storage::KeyValueStore& destination,
                         std::string begin, std::string end);
// Succeeds if `path` does not exist.
Status remove_flat_directory(Disk& disk, const std::string& path);

// Fails as load_disk_label does, unless `disk` is a data directory of `cluster`.
Result<DiskIdentity> read_disk_identity(Disk& disk, ClusterId cluster, NodeId node);

// Copies the chunk index of `former_store` to `index`, and then stores `label`. If that store is
// unreadable, `index` stays empty, and is rebuilt from the segments.
Status adopt_data_directory(Disk& disk, const DiskLabel& label,
                            Result<std::unique_ptr<storage::KeyValueStore>> former_store,
                            storage::PrefixedStore& index);

// Removes the log, the key-value store and the manifest from an adopted directory.
Status remove_former_metadata(Disk& disk);

}  // namespace reelfs::server
