// A request type is an aggregate that the codec supports, with these members:
//   static constexpr MethodId kMethod{...};
//   using Response = ...;  // Omitted for one-way messages. Use rpc::Empty for no content.
// A request with a large response also has `size_t estimate_response_size() const`.
//
// Method ranges: 1-98 raft, 99 relay, 100-199 controller and administration, 200-299 chunk,
// 300-399 file system operations, 400-499 between gateways and metadata shards, 500-619 NFS state.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace reelfs {

using MethodId = StrongId<struct MethodIdTag, uint16_t>;

namespace rpc {

struct Empty {};

// The method in the header of a probe.
inline constexpr MethodId kProbeMethod{0};

// The server holds such a request until an event, so its channel sends no probes on its behalf.
template <typename Request>
concept LongPoll = requires { Request::kMaximumWait; };

}  // namespace rpc
}  // namespace reelfs
