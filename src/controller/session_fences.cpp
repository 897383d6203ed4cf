#include "controller/session_fences.h"

#include "metadata/session/messages.h"
#include "runtime/concurrency_limit.h"

namespace reelfs::controller {
namespace {

using metadata::session::FenceSessionsRequest;

// One request for all home shards could exceed the size limit of a step.
Task<Status> send_fences(ShardRouter& router, ShardId shard,
                         const std::vector<FenceSessionsRequest>& fences) {
  for (const FenceSessionsRequest& fence : fences)
    CO_RETURN_IF_ERROR(co_await router.call_leader(shard, fence));
  co_return Status();
}

Task<Result<std::vector<FenceSessionsRequest>>> fetch_fences(ShardRouter& router) {
  std::vector<Task<Result<metadata::session::IntervalSet>>> calls;
  for (ShardId home; home.value < router.get_map().session_shard_count; home = home.get_next())
    calls.push_back(router.call_leader(home, metadata::session::ListExpiredSessionsRequest()));
  auto replies = co_await wait_for_all_with_limit(std::move(calls), kNodeCallConcurrency);
  std::vector<FenceSessionsRequest> fences;
  for (size_t index = 0; index < replies.size(); ++index) {
    CO_RETURN_IF_ERROR(replies[index]);
    if (!replies[index]->empty()) fences.push_back({ShardId(index), std::move(*replies[index])});
  }
  co_return fences;
}

}  // namespace

Task<std::set<ShardId>> copy_session_fences(ShardRouter& router, std::set<ShardId> shards) {
  const Result<std::vector<FenceSessionsRequest>> fences = co_await fetch_fences(router);
  if (!fences) co_return std::set<ShardId>();
  std::vector<Task<Status>> calls;
  calls.reserve(shards.size());
  for (const ShardId shard : shards) calls.push_back(send_fences(router, shard, *fences));
  const std::vector<Status> results =
      co_await wait_for_all_with_limit(std::move(calls), kNodeCallConcurrency);
  auto position = shards.begin();
  for (const Status& result : results)
    position = result ? std::next(position) : shards.erase(position);
  co_return shards;
}

}  // namespace reelfs::controller
