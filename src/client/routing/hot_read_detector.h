#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/data_operations.h"
#include "protocol/inode_operations.h"
#include "protocol/namespace_operations.h"

namespace reelfs::client {

// Returns a hash that is equal for the requests that a gateway can answer with one read of a shard.
template <typename Request>
std::optional<uint32_t> hash_mergeable_read(const Request& /*request*/) {
  return std::nullopt;
}
std::optional<uint32_t> hash_mergeable_read(const LookupRequest& request);
std::optional<uint32_t> hash_mergeable_read(const GetAttributesRequest& request);
std::optional<uint32_t> hash_mergeable_read(const CheckAccessRequest& request);
std::optional<uint32_t> hash_mergeable_read(const OpenRequest& request);
std::optional<uint32_t> hash_mergeable_read(const ReadRequest& request);

// Keeps a client's popular reads from concentrating on the lanes that lead their shards. Sent
// straight there by every client, they would limit the cluster to the rate of those lanes. See
// journal/performance/hot-reads.md.
class HotReadDetector {
 public:
  // Counts a read whose leader is on lane `lane_index` of the cluster. If the read is popular, and
  // that lane has had more than its share, returns the number of gateways that should share such
  // reads: few enough to merge many of them, and enough that none is overloaded. Otherwise 0.
  size_t count_read(uint32_t read_hash, size_t lane_index, size_t lane_count);

 private:
  // Allocated by the first read, so that a client that always forwards has none.
  std::vector<uint16_t> read_counts_;
  // The reads that were not forwarded, by lane.
  std::vector<uint16_t> direct_counts_;
  size_t total_count_ = 0;
};

}  // namespace reelfs::client
