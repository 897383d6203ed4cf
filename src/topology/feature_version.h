// The cluster feature version says which formats every node can read. See docs/formats.md.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace reelfs {

using FeatureVersion = StrongId<struct FeatureVersionTag, uint32_t>;

// The formats of release 0.2.0.
inline constexpr FeatureVersion kFeatureVersion1{1};
// The formats of release 0.4.0.
inline constexpr FeatureVersion kFeatureVersion3{3};
// The formats of commit f4194b65, the release between 0.4.0 and 0.5.0.
inline constexpr FeatureVersion kFeatureVersion4{4};
// The formats of release 0.5.0.
inline constexpr FeatureVersion kFeatureVersion5{5};
// The lowest version from which a cluster upgrades while it runs. With a lower one in the map, all
// nodes restart together, and use the formats of this version at once.
inline constexpr FeatureVersion kOldestPeerFeatureVersion = kFeatureVersion3;
// The highest version that this program supports.
inline constexpr FeatureVersion kNewestFeatureVersion = kFeatureVersion5;

}  // namespace reelfs
