#pragma once

#include <memory>
#include <vector>

#include "metadata/session/session_registry.h"
#include "runtime/concurrency_limit.h"

namespace reelfs::metadata::session {

// Brings a home shard's expired sessions to every shard. Each message has the whole set, so a new
// leader, a new shard and a lost message all need only one more message. In a large cluster, the
// FenceRelay first brings the additions to the shards that have the rest.
class ExpiryBroadcaster {
 public:
  ExpiryBroadcaster(LeaderContext& leader, const SessionRegistry& registry)
      : leader_(leader), registry_(registry) {}

  // Runs for the whole term.
  Task<> run_broadcasts();
  // See ConfirmFencesRequest.
  Task<Result<IntervalSet>> confirm_fences(IntervalSet sessions);

 private:
  struct Recipient {
    uint64_t acknowledged_version = 0;
    std::shared_ptr<const FenceSessionsRequest> acknowledged_request;
    bool is_sending = false;
  };

  // Returns those of `sessions` that the first `shard_count` shards have acknowledged.
  [[nodiscard]] IntervalSet select_fenced_sessions(const IntervalSet& sessions,
                                                   size_t shard_count) const;
  // Advances version_ and request_ to those of the registry.
  Task<> publish_new_version();
  Task<> send_to_shard(ShardId shard, std::shared_ptr<const FenceSessionsRequest> request,
                       uint64_t version, Semaphore::Permit permit);

  LeaderContext& leader_;
  const SessionRegistry& registry_;
  uint64_t version_ = 0;
  // Null while version_ is 0.
  std::shared_ptr<const FenceSessionsRequest> request_;
  // Indexed by shard id.
  std::vector<Recipient> recipients_;
  Semaphore call_slots_{kNodeCallConcurrency};
};

}  // namespace reelfs::metadata::session
