#pragma once

#include <absl/container/flat_hash_set.h>

#include <variant>

#include "gateway/namespace_reader.h"

namespace reelfs::gateway {

// Sent only between the lanes of one node.
struct ConfirmedReadRequest {
  static constexpr MethodId kMethod{429};
  using Response = Attributes;

  std::variant<LookupRequest, GetAttributesRequest> read_request;
};

// Linearizable reads from the broker's values, for clients that hold no lease.
//
// A change first recalls the key of a value, or else fences the broker. A value is therefore
// current if the broker has it, and a confirmation that starts later finds the broker unfenced.
// That needs no clock. All lanes use the broker of lane 0, so the concurrent reads of a node share
// one confirmation whatever their shards. See journal/performance/nfs-reads.md.
class ConfirmedReader {
 public:
  // Registers its handler with the router's endpoint.
  ConfirmedReader(ShardRouter& router, LeaseBroker& broker, NamespaceReader& reader);

  // The attributes that a lookup returns may have has_partial_times set.
  Task<Result<Attributes>> read_value(ConfirmedReadRequest request);

 private:
  // Starts the broker's registration if it has none.
  bool prepare_broker();
  Task<Result<Attributes>> read_on_own_lane(LookupRequest request);
  Task<Result<Attributes>> read_on_own_lane(GetAttributesRequest request);

  ShardRouter& router_;
  LeaseBroker& broker_;
  NamespaceReader& reader_;
  // Directories with partitions that are changing, whose attributes no key can cover.
  absl::flat_hash_set<InodeId> split_directories_;
  TimePoint split_directories_expiry_;
};

}  // namespace reelfs::gateway
