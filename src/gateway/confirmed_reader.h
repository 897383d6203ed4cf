#pragma once

#include <absl/container/flat_hash_set.h>

#include "gateway/namespace_reader.h"

namespace reelfs::gateway {

// From one lane to another of the same node. Returns complete attributes.
struct ReadSharedAttributesRequest {
  static constexpr MethodId kMethod{429};
  using Response = Attributes;

  InodeId directory;
};

// Linearizable reads from the broker's values, for clients that hold no lease.
//
// A change first recalls the key of a value, or else fences the broker. A value is therefore
// current if the broker has it, and a confirmation that starts later finds the broker unfenced.
// That needs no clock, and the reads of a lane share one confirmation whatever their shards.
class ConfirmedReader {
 public:
  // Registers its handler with the router's endpoint.
  ConfirmedReader(ShardRouter& router, LeaseBroker& broker, NamespaceReader& reader);

  // The attributes of a directory may have has_partial_times set.
  Task<Result<Attributes>> read_value(LookupRequest request);
  Task<Result<Attributes>> read_value(GetAttributesRequest request);

 private:
  // Starts the broker's registration if it has none.
  bool prepare_broker();
  Task<Result<Attributes>> read_split_directory(InodeId directory);

  ShardRouter& router_;
  LeaseBroker& broker_;
  NamespaceReader& reader_;
  // Directories with partitions that are changing, whose attributes no key can cover.
  absl::flat_hash_set<InodeId> split_directories_;
  TimePoint split_directories_expiry_;
};

}  // namespace reelfs::gateway
