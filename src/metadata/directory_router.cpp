#include "metadata/directory_router.h"

#include <algorithm>
#include <utility>

#include "metadata/damage.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

constexpr size_t kLayoutCacheCapacity = 4096;
constexpr Duration kLayoutRetryDelay = 2ms;

bool is_layout_owner(const DirectoryLayout& layout, NameHash hash, ShardId shard) {
  return !layout.empty() && find_owner(layout, hash) == shard;
}

Error report_missing_partition(InodeId directory, ShardId shard) {
  // The shards remove a deleted snapshot at different times.
  if (is_snapshot_inode(directory)) return {ErrorCode::kStaleInode};
  return report_damage(
             fmt::format("shard {} lacks a range that the layout of directory {} assigns to it",
                         shard, directory))
      .value();
}

}  // namespace

Task<Error> explain_missing_partition(ShardRouter& router, InodeId directory, ShardId shard) {
  const GetDirectoryLayoutRequest request{directory};
  const auto lists_shard = [shard](const Result<DirectoryLayout>& layout) {
    return layout && std::ranges::count(*layout, shard, &DirectoryLayout::value_type::shard) > 0;
  };
  // The caller's layout may have been uncommitted, so the partition is read between two others.
  if (!lists_shard(co_await router.call_leader(get_home_shard(directory), request)))
    co_return Error{ErrorCode::kConflict};
  const auto counters = co_await router.call_leader(shard, ReadCountersRequest{directory});
  const auto layout = co_await router.call_leader(get_home_shard(directory), request);
  if (!has_error(counters, ErrorCode::kStaleInode) || !lists_shard(layout))
    co_return Error{ErrorCode::kConflict};
  co_return report_missing_partition(directory, shard);
}

DirectoryRouter::DirectoryRouter(ShardRouter& router)
    : router_(router),
      layout_fetches_([this](InodeId directory) { return fetch_layout(directory); }) {}

HashedName DirectoryRouter::hash_entry(const EntryName& entry) const {
  return {entry.directory, compute_name_hash(router_.get_map(), entry.name), entry.name};
}

const DirectoryLayout* DirectoryRouter::find_layout(InodeId directory) const {
  const auto layout = layouts_.find(directory);
  if (layout == layouts_.end() || recovery_nonce_ != router_.get_map().recovery_nonce)
    return nullptr;
  return &layout->second;
}

bool DirectoryRouter::can_use_hint(InodeId directory, ShardId shard) const {
  const ClusterMap& map = router_.get_map();
  return shard.value < map.shards.size() && !map.awaits_link_repair &&
         find_layout(directory) == nullptr;
}

ShardId DirectoryRouter::find_owner(InodeId directory, NameHash hash) const {
  const DirectoryLayout* layout = find_layout(directory);
  return layout == nullptr ? get_home_shard(directory) : reelfs::find_owner(*layout, hash);
}

Task<Status> DirectoryRouter::correct_layout(InodeId directory, NameHash hash, ShardId wrong_shard,
                                             TimePoint deadline) {
  record_coverage("metadata.layout_corrected");
  if (get_loop().get_time() >= deadline) {
    co_return make_error(ErrorCode::kUnavailable, "no shard accepts a name of directory {}",
                         directory);
  }
  if (find_owner(directory, hash) != wrong_shard) co_return {};
  CO_ASSIGN_OR_RETURN(const DirectoryLayout layout, co_await read_layout(directory));
  if (is_layout_owner(layout, hash, wrong_shard))
    CO_RETURN_IF_ERROR(co_await verify_owner(directory, hash, wrong_shard));
  if (find_owner(directory, hash) == wrong_shard) co_await sleep_for(kLayoutRetryDelay);
  co_return {};
}

// Both reads wait for the intents of a split, and a hash never returns to a previous owner.
Task<Status> DirectoryRouter::verify_owner(InodeId directory, NameHash hash, ShardId owner) {
  const PeekEntryRequest probe{{directory, hash}};
  if (!has_error(co_await router_.call_leader(owner, probe), ErrorCode::kWrongShard)) co_return {};
  CO_ASSIGN_OR_RETURN(const DirectoryLayout layout, co_await read_layout(directory));
  if (!is_layout_owner(layout, hash, owner)) co_return {};
  co_return make_error(report_missing_partition(directory, owner));
}

Task<Result<DirectoryLayout>> DirectoryRouter::fetch_layout(InodeId directory) {
  CO_ASSIGN_OR_RETURN(DirectoryLayout layout,
                      co_await router_.call_leader(get_home_shard(directory),
                                                   GetDirectoryLayoutRequest{directory}));
  const uint64_t recovery_nonce = router_.get_map().recovery_nonce;
  if (std::exchange(recovery_nonce_, recovery_nonce) != recovery_nonce ||
      layouts_.size() >= kLayoutCacheCapacity) {
    layouts_.clear();
  }
  if (layout.size() > 1) {
    layouts_[directory] = layout;
  } else {
    layouts_.erase(directory);
  }
  co_return layout;
}

}  // namespace reelfs::metadata
