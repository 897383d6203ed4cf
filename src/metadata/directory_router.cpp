#include "metadata/directory_router.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

constexpr size_t kLayoutCacheCapacity = 4096;
constexpr Duration kLayoutRetryDelay = 2ms;

}  // namespace

DirectoryRouter::DirectoryRouter(ShardRouter& router)
    : router_(router),
      layout_fetches_([this](InodeId directory) { return fetch_layout(directory); }) {}

HashedName DirectoryRouter::hash_entry(const EntryName& entry) const {
  return {entry.directory, compute_name_hash(router_.get_map().name_hash_key, entry.name),
          entry.name};
}

ShardId DirectoryRouter::find_owner(InodeId directory, NameHash hash) const {
  const auto layout = layouts_.find(directory);
  if (layout == layouts_.end()) return get_home_shard(directory);
  return reelfs::find_owner(layout->second, hash);
}

Task<Status> DirectoryRouter::correct_layout(InodeId directory, NameHash hash, ShardId wrong_shard,
                                             TimePoint deadline) {
  record_coverage("metadata.layout_corrected");
  if (get_loop().get_time() >= deadline) {
    co_return make_error(ErrorCode::kUnavailable, "no shard accepts a name of directory {}",
                         directory);
  }
  if (find_owner(directory, hash) != wrong_shard) co_return {};
  CO_RETURN_IF_ERROR(co_await read_layout(directory));
  if (find_owner(directory, hash) == wrong_shard) co_await sleep_for(kLayoutRetryDelay);
  co_return {};
}

Task<Result<DirectoryLayout>> DirectoryRouter::fetch_layout(InodeId directory) {
  CO_ASSIGN_OR_RETURN(DirectoryLayout layout,
                      co_await router_.call_leader(get_home_shard(directory),
                                                   GetDirectoryLayoutRequest{directory}));
  if (layouts_.size() >= kLayoutCacheCapacity) layouts_.clear();
  if (layout.size() > 1) {
    layouts_[directory] = layout;
  } else {
    layouts_.erase(directory);
  }
  co_return layout;
}

}  // namespace reelfs::metadata
