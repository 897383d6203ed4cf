// The position of a name within its directory, which decides its partition and its cookie.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "protocol/types.h"
#include "topology/name_hash_version.h"

namespace reelfs {

struct ClusterMap;

// From 1 to kNameHashEnd - 1.
using NameHash = StrongId<struct NameHashTag, uint64_t>;

inline constexpr int kNameHashBits = 60;
inline constexpr NameHash kNameHashEnd{uint64_t{1} << kNameHashBits};
// The low bits of a cookie distinguish names with the same hash.
inline constexpr int kCollisionBits = 3;

// Returns `name` without the affixes that mark a temporary file.
[[nodiscard]] std::string_view get_name_stem(std::string_view name);
// The top bits depend only on the stem, so a temporary name and its final name share a partition.
[[nodiscard]] NameHash compute_name_hash(const HashKey& key, NameHashVersion version,
                                         std::string_view name);
[[nodiscard]] NameHash compute_name_hash(const ClusterMap& map, std::string_view name);

struct PartitionStart {
  NameHash start;
  ShardId shard;
};

// The partitions of a directory, ordered by start. The first one starts below every hash.
using DirectoryLayout = std::vector<PartitionStart>;

// Requires that `layout` is not empty.
[[nodiscard]] ShardId find_owner(const DirectoryLayout& layout, NameHash hash);

constexpr DirectoryCookie make_cookie(NameHash hash, uint8_t collision_index) {
  return DirectoryCookie(hash.value << kCollisionBits | collision_index);
}
// Returns the cookie after which a listing continues with the names of `hash`.
constexpr DirectoryCookie make_cookie_before(NameHash hash) {
  return DirectoryCookie(make_cookie(hash, 0).value - 1);
}
// Returns the lowest hash that can have an entry after `cookie`.
constexpr NameHash get_hash_after(DirectoryCookie cookie) {
  return cookie >= make_cookie_before(kNameHashEnd)
             ? kNameHashEnd
             : NameHash((cookie.value + 1) >> kCollisionBits);
}

}  // namespace reelfs
