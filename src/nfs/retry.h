#pragma once

#include <type_traits>

#include "metadata/request_records.h"
#include "runtime/backoff.h"
#include "runtime/wait_list.h"
#include "topology/shard_router.h"

namespace reelfs::nfs {

// With one more kDefaultShardTimeout, a node without quorum gives up within 5 s.
inline constexpr Duration kRetryTimeout = 1500ms;

// Repeats `attempt`, a function Task<Result<T>>(), while it fails with a transient error, for up to
// kRetryTimeout. A transient error is never answered; it closes the connection, and the client
// resends its request with the same identity.
template <typename Attempt>
std::invoke_result_t<Attempt&> retry_transient_errors(Attempt attempt) {
  Backoff backoff(1ms, 100ms);
  const TimePoint deadline = get_loop().get_time() + kRetryTimeout;
  while (true) {
    const Duration delay = backoff.take_delay();
    auto result = co_await attempt();
    if (!metadata::has_transient_error(result) || get_loop().get_time() + delay >= deadline) {
      co_return result;
    }
    co_await sleep_for(delay);
  }
}

template <typename Request>
Task<Result<typename Request::Response>> call_shard(ShardRouter& router, ShardId shard,
                                                    Request request) {
  return retry_transient_errors([&router, shard, request = std::move(request)] {
    return router.call_leader(shard, request);
  });
}

inline bool has_home_shard(const ClusterMap& map, SessionId client) {
  return get_home_shard(client).value < map.session_shard_count;
}

}  // namespace reelfs::nfs
