// Decides which data of a window is worth storing in another form. No I/O.
#pragma once

#include "chunk/options.h"
#include "metadata/maintenance/encoding_rows.h"
#include "topology/cluster_map.h"

namespace reelfs::metadata::file {

[[nodiscard]] BulkStorage describe_bulk_storage(const ClusterMap& map);
// True if data that is stored well for `previous` may be stored badly for `current`.
[[nodiscard]] bool requires_scan(const BulkStorage& previous, const BulkStorage& current);

struct RewritePlan {
  // Empty if there is nothing to improve.
  ExtentList source;
  StorageClass storage_class = StorageClass::kBulkEncoded;
  // True if the new form is larger than the old one, or moves it from flash to the data disks.
  bool adds_space = false;
};

// `extents` are all those of one window.
[[nodiscard]] RewritePlan plan_rewrite(const ExtentList& extents, const ClusterMap& map,
                                       const BulkStorage& storage,
                                       const chunk::ClientOptions& options);

}  // namespace reelfs::metadata::file
