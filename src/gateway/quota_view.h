#pragma once

#include "gateway/namespace_reader.h"
#include "protocol/inode_operations.h"

namespace reelfs::gateway {

// Returns what `df` shows for the export at `export_root`: `cluster_usage`, limited by the quotas
// of that directory and its ancestors.
Task<Result<FileSystemUsage>> apply_export_quotas(ShardRouter& router, NamespaceReader& reader,
                                                  InodeId export_root,
                                                  FileSystemUsage cluster_usage);

}  // namespace reelfs::gateway
