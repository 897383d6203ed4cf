// How a metadata shard has data converted to another storage class, without handling it itself.
#pragma once

#include <vector>

#include "chunk/chunk_label.h"
#include "chunk/erasure/stripe.h"
#include "rpc/method.h"
#include "topology/cluster_map.h"

namespace reelfs::chunk {

inline constexpr Duration kRewriteTimeout = 60s;

// One lane per node serves the requests, so that it can pace all of them.
inline LaneIndex get_rewrite_lane(const ClusterMap& map) {
  return LaneIndex(map.metadata_lane_count + map.data_lane_count - 1);
}

// Stores the concatenation of `slices`, at most kMaximumStripeSize bytes, durably on all members of
// groups of `storage_class`. A stripe has passed a trial decode.
struct RewriteChunksRequest {
  static constexpr MethodId kMethod{230};
  // The new chunks, in order.
  using Response = std::vector<ChunkReference>;

  InodeId inode;
  WriteEpoch epoch;
  std::vector<ChunkSlice> slices;
  StorageClass storage_class = StorageClass::kBulkEncoded;
  // Of the concatenation. From feature version 4.
  std::optional<ChunkLabel> label;
};

}  // namespace reelfs::chunk
