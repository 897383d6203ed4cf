#pragma once

#include "base/time.h"
#include "rpc/method.h"

namespace reelfs {

// From a shard leader to the controller. Returns true only if measurements that every node makes
// after the request arrives show that the cluster has no space.
struct ConfirmFullClusterRequest {
  static constexpr MethodId kMethod{141};
  using Response = bool;
};

inline constexpr Duration kFullClusterQueryTimeout = 500ms;

}  // namespace reelfs
