#include "controller/link_backfill.h"

#include <spdlog/spdlog.h>

#include "metadata/links/messages.h"
#include "runtime/wait_for_all.h"

namespace reelfs::controller {
namespace {

constexpr Duration kBackfillCallTimeout = 30s;
constexpr Duration kBackfillRetryDelay = 1s;
constexpr int kBackfillFailuresPerWarning = 60;

Task<> backfill_shard(ShardRouter& router, ShardId shard, uint64_t recovery_nonce) {
  for (int failure_count = 0;;) {
    const Result<bool> is_complete = co_await router.call_leader(
        shard, metadata::BackfillLinksRequest{recovery_nonce}, kBackfillCallTimeout);
    if (is_complete.value_or(false)) co_return;
    if (is_complete.has_value()) continue;
    if (++failure_count % kBackfillFailuresPerWarning == 0) {
      spdlog::warn("shard {} cannot record the directories of its older files: {}", shard,
                   describe_error(is_complete.error()));
    }
    co_await sleep_for(kBackfillRetryDelay);
  }
}

Task<> backfill_remaining_shards(ShardRouter& router, ShardId& next_shard,
                                 uint64_t recovery_nonce) {
  while (next_shard.value < router.get_map().shards.size())
    co_await backfill_shard(router, std::exchange(next_shard, next_shard.get_next()),
                            recovery_nonce);
}

}  // namespace

// One request per node is in progress, which bounds the load.
Task<> backfill_link_directories(ShardRouter& router, uint64_t recovery_nonce) {
  spdlog::info("recording the directories of older files in {} shards",
               router.get_map().shards.size());
  ShardId next_shard;
  std::vector<Task<>> workers;
  for (const NodeInfo& node : router.get_map().nodes) {
    if (node.state != NodeState::kRemoved)
      workers.push_back(backfill_remaining_shards(router, next_shard, recovery_nonce));
  }
  co_await wait_for_all(std::move(workers));
  spdlog::info("the directories of all files are recorded");
}

}  // namespace reelfs::controller
