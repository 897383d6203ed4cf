// How a client learns which servers it must refuse.
#pragma once

#include "rpc/method.h"
#include "topology/revocation.h"

namespace reelfs {

// Returns ClusterMap::revocations of a confirmed map, or nothing unless there are more than
// `known_count`. Revocations are never removed. A node before release 0.4.0 refuses the method.
struct ListRevocationsRequest {
  static constexpr MethodId kMethod{349};
  using Response = std::vector<Revocation>;

  uint64_t known_count = 0;
};

}  // namespace reelfs
