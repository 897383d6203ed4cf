// Which encoded groups receive stripes, and which fragments suffice to acknowledge one. No I/O.
#pragma once

#include <optional>
#include <span>

#include "chunk/erasure/stripe.h"
#include "topology/cluster_map.h"

namespace reelfs::chunk {

// Returns nothing unless `group` is encoded and open.
std::optional<ErasureCode> get_writable_code(const ChunkGroupInfo& group);
// Returns the code of new stripes, which is that of the newest open group.
std::optional<ErasureCode> find_current_code(const ClusterMap& map);

// `holders` has the node of each stored fragment. True if `data_fragment_count` of them remain
// after the loss of any replica_count - 1 machines, and of any rack if the cluster has several.
bool is_stripe_durable(const ClusterMap& map, std::span<const NodeId> holders,
                       size_t data_fragment_count);

}  // namespace reelfs::chunk
