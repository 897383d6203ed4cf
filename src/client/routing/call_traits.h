#pragma once

#include <optional>

#include "protocol/data_operations.h"
#include "protocol/lock_operations.h"

namespace reelfs::client {

// What failover needs to know about a request.
struct CallTraits {
  bool is_bulk = false;
  // How long the server may delay the reply on purpose.
  Duration server_wait{};
  // Set if the request goes to the lane and, first, to the leader of this shard.
  std::optional<ShardId> shard;
  // Consecutive for the transfers of a stream, which are striped over gateways by it.
  uint64_t piece_index = 0;
  size_t transfer_size = 0;
  // False for the requests that an idle client sends too.
  bool accesses_file = false;
};

template <typename Request>
concept FileAccess = Mutation<Request> || requires(Request request) { request.inode; } ||
                     requires(Request request) { request.entry; } ||
                     requires(Request request) { request.directory; } ||
                     requires(Request request) { request.read_request; };

// Larger reads and writes go to a data lane.
inline constexpr size_t kMaximumMetadataLaneTransfer = size_t{16} << 10;

template <typename Request>
CallTraits get_call_traits(const Request& /*request*/) {
  return {};
}
inline CallTraits get_call_traits(const ReadRequest& request) {
  return {.is_bulk = request.length > kMaximumMetadataLaneTransfer,
          .piece_index = request.offset / kMaximumTransferSize,
          .transfer_size = request.length};
}
inline CallTraits get_call_traits(const WriteRequest& request) {
  return {.is_bulk = request.data.size() > kMaximumMetadataLaneTransfer,
          .piece_index = request.offset.value_or(0) / kMaximumTransferSize,
          .transfer_size = request.data.size()};
}
inline CallTraits get_call_traits(const UploadRequest& request) {
  return {.is_bulk = request.data.size() > kMaximumMetadataLaneTransfer,
          .piece_index =
              request.ranges.empty() ? 0 : request.ranges.front().offset / kMaximumTransferSize,
          .transfer_size = request.data.size()};
}
inline CallTraits get_call_traits(const TestLockRequest& request) {
  return {.server_wait = request.wait_timeout};
}

}  // namespace reelfs::client
