// The cluster feature version says which formats every node can read. See docs/formats.md.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace reelfs {

using FeatureVersion = StrongId<struct FeatureVersionTag, uint32_t>;

// The formats of release 0.2.0.
inline constexpr FeatureVersion kFeatureVersion1{1};
inline constexpr FeatureVersion kFeatureVersion2{2};
// The highest version that this program supports.
inline constexpr FeatureVersion kNewestFeatureVersion = kFeatureVersion2;

}  // namespace reelfs
