#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "metadata/session/messages.h"
#include "runtime/concurrency_limit.h"

namespace reelfs::metadata {
class LeaderContext;
}

namespace reelfs::metadata::session {

// Brings a home shard's expired sessions to every shard. Each message has the whole set, so a new
// leader, a new shard and a lost message all need only one more message.
class ExpiryBroadcaster {
 public:
  explicit ExpiryBroadcaster(LeaderContext& leader) : leader_(leader) {}

  // Runs for the whole term. The result of `get_version` changes with that of `list_sessions`, and
  // is 0 while there is nothing to send.
  Task<> run_broadcasts(ShardId home_shard, std::function<uint64_t()> get_version,
                        std::function<IntervalSet()> list_sessions);

 private:
  struct Recipient {
    uint64_t acknowledged_version = 0;
    bool is_sending = false;
  };

  Task<> send_to_shard(ShardId shard, std::shared_ptr<const FenceSessionsRequest> request,
                       uint64_t version, Semaphore::Permit permit);

  LeaderContext& leader_;
  // Indexed by shard id.
  std::vector<Recipient> recipients_;
  Semaphore call_slots_{kNodeCallConcurrency};
};

}  // namespace reelfs::metadata::session
