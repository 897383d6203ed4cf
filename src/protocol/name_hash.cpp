#include "protocol/name_hash.h"

#include <algorithm>

#include "protocol/case_folding.h"
#include "topology/cluster_map.h"

namespace reelfs {
namespace {

constexpr int kStemHashBits = 22;
// rsync writes ".NAME.XXXXXX".
constexpr size_t kRandomSuffixLength = 7;

}  // namespace

std::string_view get_name_stem(std::string_view name) {
  std::string_view stem = name;
  const bool is_hidden = stem.starts_with('.');
  if (is_hidden) stem.remove_prefix(1);
  if (const size_t index = stem.rfind(".tmp"); index != std::string_view::npos) {
    stem = stem.substr(0, index);
  } else if (stem.ends_with(".part") || stem.ends_with(".partial") ||
             (is_hidden && stem.size() > kRandomSuffixLength &&
              stem[stem.size() - kRandomSuffixLength] == '.')) {
    stem = stem.substr(0, stem.rfind('.'));
  }
  return stem.empty() ? name : stem;
}

NameHash compute_name_hash(const HashKey& key, NameHashVersion version, std::string_view name) {
  constexpr uint64_t kLowMask = (uint64_t{1} << (kNameHashBits - kStemHashBits)) - 1;
  std::string folded_name;
  if (version == NameHashVersion::kCaseFolded) {
    folded_name = fold_case(name);
    name = folded_name;
  }
  const std::string_view stem = get_name_stem(name);
  const uint64_t name_bits = compute_keyed_hash(key, name);
  const uint64_t stem_bits = stem.size() == name.size() ? name_bits : compute_keyed_hash(key, stem);
  const uint64_t hash = ((stem_bits & ~kLowMask) | (name_bits & kLowMask)) % kNameHashEnd.value;
  return NameHash(std::max<uint64_t>(hash, 1));
}

NameHash compute_name_hash(const ClusterMap& map, std::string_view name) {
  return compute_name_hash(map.name_hash_key, map.name_hash_version, name);
}

ShardId find_owner(const DirectoryLayout& layout, NameHash hash) {
  return std::prev(std::ranges::upper_bound(layout.begin() + 1, layout.end(), hash, {},
                                            &PartitionStart::start))
      ->shard;
}

}  // namespace reelfs
