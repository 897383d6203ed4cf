#pragma once

#include <functional>
#include <set>

#include "chunk/maintenance/context.h"

namespace reelfs::chunk {

// Finds the chunks that other members hold and this node lacks. Equal groups cost one call per
// peer. Otherwise only the buckets whose digests differ are listed, and the chunks' shards are
// asked about the missing ones, which filters out garbage and writes in progress.
class GroupComparison {
 public:
  // Receives missing chunks that are referenced, or whose shard does not answer. An error ends the
  // comparison of that group with that peer.
  using MissingChunkHandler = std::function<Task<Status>(ChunkList)>;

  GroupComparison(const MaintenanceContext& context, MissingChunkHandler handle_missing_chunks)
      : context_(context), handle_missing_chunks_(std::move(handle_missing_chunks)) {}

  // Returns those of `groups` for which a call or the handler failed.
  Task<std::set<ChunkGroupId>> compare_groups(std::vector<ChunkGroupId> groups,
                                              std::vector<StorageTarget> ignored_targets);

 private:
  Task<std::vector<ChunkGroupId>> compare_with_peer(StorageTarget peer,
                                                    std::vector<ChunkGroupId> groups);
  Task<Status> compare_buckets(StorageTarget peer, ChunkGroupId group);
  Task<Status> compare_page(StorageTarget peer, ChunkList peer_chunks);

  const MaintenanceContext& context_;
  MissingChunkHandler handle_missing_chunks_;
};

}  // namespace reelfs::chunk
