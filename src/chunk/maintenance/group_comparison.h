#pragma once

#include <functional>
#include <map>
#include <set>

#include "chunk/maintenance/context.h"

namespace reelfs::chunk {

// A group of this disk, and the group of `peer` that should have the same chunk ids. They differ
// for fragment groups.
struct GroupPair {
  ChunkGroupId own_group;
  StorageTarget peer;
  ChunkGroupId peer_group;
};

// For each group, the peers that this disk has compared itself with since it last missed a write.
using ComparedPeers = std::map<ChunkGroupId, std::set<StorageTarget>>;

// Pairs each of `groups` with every other holder.
std::vector<GroupPair> list_group_pairs(const ClusterMap& map, StorageTarget own_target,
                                        const std::vector<ChunkGroupId>& groups);

// Finds the chunks that other members hold and this disk lacks. Equal groups cost one call per
// node. Otherwise only the buckets or slices that differ are listed, and the chunks' shards are
// asked about the missing ones, which filters out garbage and writes in progress.
class GroupComparison {
 public:
  // Receives missing chunks that are referenced, or whose shard does not answer. An error ends the
  // comparison of that group with that peer.
  using MissingChunkHandler = std::function<Task<Status>(ChunkList)>;

  // Once `should_stop` returns true, the remaining comparisons fail. The uncommitted chunks of a
  // leaving peer, or of one outside `compared_peers`, count as missing too: their writer may have
  // counted a copy that is gone.
  GroupComparison(
      const MaintenanceContext& context, const ComparedPeers& compared_peers,
      MissingChunkHandler handle_missing_chunks,
      std::function<bool()> should_stop = [] { return false; })
      : context_(context),
        compared_peers_(compared_peers),
        handle_missing_chunks_(std::move(handle_missing_chunks)),
        should_stop_(std::move(should_stop)) {}

  // Returns those of `groups` for which a call or the handler failed.
  Task<std::set<ChunkGroupId>> compare_groups(std::vector<ChunkGroupId> groups,
                                              std::vector<StorageTarget> ignored_targets);

 private:
  using Digests = std::vector<std::optional<Digest>>;

  // The peers are the metadata disk of one node, or its data disks. Hung ones cost one call
  // timeout in total. Returns the failed groups.
  Task<std::set<ChunkGroupId>> compare_batch(std::vector<GroupPair> pairs, bool is_faulty);
  // Returns one element for each of the `pairs` of compare_batch.
  Task<Digests> fetch_digests(const std::vector<GroupPair>& pairs);
  Task<Status> compare_buckets(GroupPair pair);
  // `differences` has the XOR of both digests of each bucket. Fails with kOutOfRange, before it has
  // handled a chunk, if a bucket is too large.
  Task<Status> compare_slices(GroupPair pair, const std::map<BucketIndex, Digest>& differences);
  // Returns the chunks of `bucket` that only one side has.
  Task<Result<ChunkList>> find_bucket_difference(GroupPair pair, BucketIndex bucket,
                                                 Digest difference);
  Task<Status> compare_page(GroupPair pair, ChunkList peer_chunks);
  [[nodiscard]] bool requires_uncommitted_chunks(const GroupPair& pair) const;

  const MaintenanceContext& context_;
  const ComparedPeers& compared_peers_;
  MissingChunkHandler handle_missing_chunks_;
  std::function<bool()> should_stop_;
  // In the pair that is being compared.
  bool has_found_missing_chunks_ = false;
};

}  // namespace reelfs::chunk
