#pragma once

#include <cstdint>

namespace reelfs::controller {

// Each forced recovery of the controller shard starts a new epoch of this many map versions.
inline constexpr uint64_t kMapVersionsPerEpoch = 1'000'000'000;

}  // namespace reelfs::controller
