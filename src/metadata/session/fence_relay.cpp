#include "metadata/session/fence_relay.h"

#include "metadata/leader_context.h"
#include "runtime/concurrency_limit.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::session {

Task<Result<IntervalSet>> FenceRelay::relay_fence(FenceSessionsRequest fence) {
  IntervalSet& sessions = next_round_.sessions_by_home_shard[fence.home_shard];
  sessions = compute_union(sessions, fence.expired_sessions);
  const Future<IntervalSet> fenced_shards = next_round_.fenced_shards;
  if (!std::exchange(is_running_, true)) leader_.spawn_task(run_rounds());
  // The end of the term cancels run_rounds, but not this handler.
  while (!co_await fenced_shards.wait_for(leader_.get_options().sessions.tick_interval)) {
    if (!leader_.get_leadership().is_active()) co_return make_error(ErrorCode::kNotLeader);
  }
  co_return co_await fenced_shards.get_value();
}

Task<> FenceRelay::run_rounds() {
  const Options& options = leader_.get_options().sessions;
  while (!next_round_.sessions_by_home_shard.empty()) {
    record_coverage("session.fences_relayed");
    Round round = std::exchange(next_round_, {});
    FenceBatchRequest request;
    for (auto& [home_shard, sessions] : round.sessions_by_home_shard)
      request.fences.push_back({home_shard, std::move(sessions)});
    round.fenced_shards.set_value(co_await send_to_all_shards(std::move(request)));
    const auto tick_count = static_cast<int64_t>(leader_.get_router().get_map().shards.size() /
                                                 options.relayed_fences_per_tick);
    co_await sleep_for(options.tick_interval * std::min(tick_count, kMaximumRoundTicks));
  }
  is_running_ = false;
}

Task<IntervalSet> FenceRelay::send_to_all_shards(FenceBatchRequest request) {
  std::vector<ShardId> shards;
  std::vector<Task<Result<rpc::Empty>>> calls;
  for (const ShardInfo& shard : leader_.get_router().get_map().shards) {
    if (shard.is_abandoned) continue;
    shards.push_back(shard.id);
    calls.push_back(send_batch(shard.id, request));
  }
  const auto replies = co_await wait_for_all_with_limit(std::move(calls), kNodeCallConcurrency);
  IntervalSet fenced_shards;
  for (size_t index = 0; index < shards.size(); ++index) {
    if (replies[index] || is_bug_planted("session.relay_ignores_failure"))
      fenced_shards = compute_union(fenced_shards, {{shards[index].value, shards[index].value}});
  }
  co_return fenced_shards;
}

// Copies `request` only when the call starts.
Task<Result<rpc::Empty>> FenceRelay::send_batch(ShardId shard, const FenceBatchRequest& request) {
  co_return co_await leader_.get_router().call_leader(shard, request);
}

}  // namespace reelfs::metadata::session
