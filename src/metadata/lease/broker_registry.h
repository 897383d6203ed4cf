#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "metadata/lease/messages.h"
#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace reelfs::metadata {

class LeaderContext;

// The brokers that are registered on one shard. A broker renews its clients' leases only after a
// confirmation here, so any shard that cannot reach it can end those leases by fencing it.
class BrokerRegistry {
 public:
  explicit BrokerRegistry(LeaderContext& leader) : leader_(leader) {}

  Task<Result<BrokerIncarnation>> confirm_broker(BrokerId broker);
  Task<Result<std::optional<Duration>>> fence_broker(FenceBrokerRequest request);

 private:
  Task<> log_countdown(BrokerId broker, Duration remaining_time);

  LeaderContext& leader_;
  // Later than every confirmation by an earlier leader.
  TimePoint start_time_ = get_loop().get_time();
  // The end of the leases that were confirmed or fenced in this term.
  absl::flat_hash_map<BrokerIncarnation, TimePoint> expiries_;
  absl::flat_hash_set<BrokerIncarnation> countdowns_;
};

}  // namespace reelfs::metadata
