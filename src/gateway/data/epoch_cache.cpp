#include "gateway/data/epoch_cache.h"

#include "metadata/file/messages.h"

namespace reelfs::gateway {

EpochCache::EpochCache(ShardRouter& router, Duration timeout)
    : router_(router),
      timeout_(timeout),
      fetches_([this](ShardId shard) { return fetch_epoch(shard); }) {}

Task<Result<WriteEpoch>> EpochCache::get_epoch(ShardId shard) {
  const auto position = entries_.find(shard);
  const Duration age =
      position == entries_.end() ? timeout_ : get_loop().get_time() - position->second.fetch_time;
  if (age >= timeout_) co_return co_await fetches_.read_value(shard);
  const WriteEpoch epoch = position->second.epoch;
  if (age >= timeout_ / 2 && !std::exchange(position->second.is_refreshing, true)) {
    refreshes_.spawn_task(fetch_epoch(shard));
  }
  co_return epoch;
}

void EpochCache::record_epoch(ShardId shard, WriteEpoch epoch) {
  entries_[shard] = {epoch, get_loop().get_time()};
}

Task<Result<WriteEpoch>> EpochCache::fetch_epoch(ShardId shard) {
  Result<WriteEpoch> epoch =
      co_await router_.call_leader(shard, metadata::file::GetWriteEpochRequest());
  if (epoch) record_epoch(shard, *epoch);
  co_return epoch;
}

}  // namespace reelfs::gateway
