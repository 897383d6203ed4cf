// The parts of fsck. Each adds its findings and their repairs to the context, and fails if it
// cannot finish.
#pragma once

#include "admin/fsck/context.h"

namespace reelfs::admin::fsck {

// The inodes, entries and partitions form one tree with the right counts.
Task<Status> check_tree(Context& context);
// Every transaction that exists now ends within FsckOptions::settle_timeout.
Task<Status> check_intents(Context& context);
// Each inode has as many blocks as it counts, and none beyond its size.
Task<Status> check_blocks(Context& context);
// The total of each directory is the sum over its tree, unless the cluster is counting its files.
Task<Status> check_usage(Context& context);
// No ended session has kept a lock or a request record.
Task<Status> check_sessions(Context& context);
// The replicas of each shard have the same rows at one log index.
Task<Status> check_replicas(Context& context);
// Every member of its group has an intact copy of each chunk of a live file or a snapshot.
Task<Status> check_chunks(Context& context);
// Returns true if no inode has more entries than links, and false if one has, or was renamed during
// every scan. Requires ClusterMap::awaits_link_repair and feature version 5.
Task<Result<bool>> exclude_surplus_names(Context& context);
// Reports ClusterMap::awaits_link_repair, or clears it in a repair. Follows check_tree.
Task<Status> check_link_repair(Context& context);
// Turns each kMixedContent into a repair, after which it is not reported again.
Task<> acknowledge_mixed_files(Context& context);
// Appends one path of Finding::file to each description, unless only snapshots have the file.
Task<Status> add_paths_to_findings(Context& context);

}  // namespace reelfs::admin::fsck
