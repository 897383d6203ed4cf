// The files that identify a node's directories. The manifest of the data directory has its format
// version, its owner and the newest cluster map; the label of a data disk has its owner and its id.
#pragma once

#include <optional>

#include "base/result.h"
#include "runtime/disk.h"
#include "topology/cluster_map.h"

namespace reelfs::server {

struct Manifest {
  NodeId node;
  // The identity that the log gets if it is new. Set from formatting until the first start.
  DiskId initial_disk;
  ClusterMap map;
};

// In a data directory without a manifest, this file means that import_former_replicas is
// unfinished.
inline constexpr const char* kImportMarkerPath = "import";

Result<Bytes> read_whole_file(Disk& disk, const std::string& path);

// Returns the name of something that an empty directory would not contain.
Result<std::optional<std::string>> find_content(Disk& disk);

// Makes `disk` the data directory of `node` in a new cluster, whose map is `initial_map`. Fails
// with kAlreadyExists unless the directory is empty. Only the founding nodes are formatted: a node
// that is added later, or whose disk is replaced, starts on an empty directory.
Status format_data_directory(Disk& disk, const ClusterMap& initial_map, NodeId node);

// Returns nullopt for an empty directory, and during an import. Fails for a newer format, a damaged
// manifest, a directory that is not a reelfs data directory, and one that belongs to another
// `cluster` or `node`.
Result<std::optional<Manifest>> load_manifest(Disk& disk, ClusterId cluster, NodeId node);
// Like load_manifest, for the directory of any node. Fails with kNotFound if it has no manifest.
Result<Manifest> read_manifest(Disk& disk, ClusterId cluster);
// Succeeds if there is none.
Status remove_manifest(Disk& disk);
// Replaces the manifest atomically and durably.
Status store_manifest(Disk& disk, const Manifest& manifest);

struct DiskLabel {
  ClusterId cluster;
  NodeId node;
  DiskId disk;
  // The node whose data directory the disk was.
  std::optional<NodeId> former_node;
};

// Makes `disk` a data disk. Fails with kAlreadyExists unless it is empty. A node never formats a
// directory itself, because an empty one may be the mount point of a disk that is not mounted.
Status format_data_disk(Disk& disk, const DiskLabel& label);
// Fails with kNotFound if there is no label, and with kInvalidArgument for a label of another
// `cluster` or `node`.
Result<DiskLabel> load_disk_label(Disk& disk, ClusterId cluster, NodeId node);
// Makes the next load_disk_label read from the device.
void drop_cached_disk_label(Disk& disk);
Status store_disk_label(Disk& disk, const DiskLabel& label);

}  // namespace reelfs::server
