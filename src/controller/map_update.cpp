#include "controller/map_update.h"

#include "base/codec.h"

namespace reelfs::controller {
namespace {

template <typename Info>
void erase_unchanged(const std::vector<Info>& base, std::vector<Info>& infos) {
  std::erase_if(infos, [&](const Info& info) {
    return info.id.value < base.size() && base[info.id.value] == info;
  });
}

// A change that leaves a gap is dropped, which the checksum then detects.
template <typename Info>
void merge_unchanged(std::vector<Info> base, std::vector<Info>& changes) {
  for (Info& info : changes) {
    const size_t index = info.id.value;
    if (index == base.size()) base.emplace_back();
    if (index < base.size()) base[index] = std::move(info);
  }
  changes = std::move(base);
}

}  // namespace

MapUpdate make_map_update(const ClusterMap& base, const ClusterMap& map) {
  MapUpdate update{base.version, map, compute_crc32c(encode_value(map))};
  erase_unchanged(base.nodes, update.changes.nodes);
  erase_unchanged(base.shards, update.changes.shards);
  erase_unchanged(base.chunk_groups, update.changes.chunk_groups);
  return update;
}

Result<ClusterMap> apply_map_update(const ClusterMap& base, MapUpdate update) {
  ClusterMap& map = update.changes;
  if (update.base_version != MapVersion()) {
    merge_unchanged(base.nodes, map.nodes);
    merge_unchanged(base.shards, map.shards);
    merge_unchanged(base.chunk_groups, map.chunk_groups);
  }
  if (compute_crc32c(encode_value(map)) != update.checksum) {
    return make_error(ErrorCode::kConflict, "update from map version {} does not fit version {}",
                      update.base_version, base.version);
  }
  return std::move(map);
}

}  // namespace reelfs::controller
