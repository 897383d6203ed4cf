#pragma once

#include <map>

#include "metadata/session/messages.h"
#include "runtime/future.h"

namespace reelfs::metadata {
class LeaderContext;
}

namespace reelfs::metadata::session {

inline constexpr ShardId kRelayShard{0};

// Combines the fences of all home shards into one request and one log entry per shard and round. It
// stores nothing: a home shard itself calls each shard that the relay has not reported as fenced.
// See journal/performance/background-fan-out.md.
class FenceRelay {
 public:
  static constexpr int64_t kMaximumRoundTicks = 5;

  explicit FenceRelay(LeaderContext& leader) : leader_(leader) {}

  // See RelayFenceRequest.
  Task<Result<IntervalSet>> relay_fence(FenceSessionsRequest fence);

 private:
  struct Round {
    std::map<ShardId, IntervalSet> sessions_by_home_shard;
    Future<IntervalSet> fenced_shards;
  };

  // Runs until next_round_ is empty.
  Task<> run_rounds();
  Task<IntervalSet> send_to_all_shards(FenceBatchRequest request);
  Task<Result<rpc::Empty>> send_batch(ShardId shard, const FenceBatchRequest& request);

  LeaderContext& leader_;
  Round next_round_;
  bool is_running_ = false;
};

}  // namespace reelfs::metadata::session
