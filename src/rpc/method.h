// A request type is an aggregate that the codec supports, with these members:
//   static constexpr MethodId kMethod{...};
//   using Response = ...;  // Omitted for one-way messages. Use rpc::Empty for no content.
// A request with a large response also has `size_t estimate_response_size() const`.
//
// Method ranges: 1-98 raft, 99 relay, 100-199 controller and administration, 200-299 chunk,
// 300-399 file system operations, 400-499 between gateways and metadata shards, 500-599 NFS state.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace reelfs {

using MethodId = StrongId<struct MethodIdTag, uint16_t>;

namespace rpc {

struct Empty {};

}  // namespace rpc
}  // namespace reelfs
