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

  Task<Result<BrokerIncarnation>> confirm_broker(ConfirmBrokerRequest request);
  Task<Result<rpc::Empty>> release_holder(ReleaseHolderRequest request);
  Task<Result<std::optional<Duration>>> fence_broker(FenceBrokerRequest request);

 private:
  // The leases under one incarnation.
  struct Leases {
    explicit Leases(TimePoint initial_expiry)
        : expiry(initial_expiry), unlisted_expiry(initial_expiry) {}

    void record_confirmation(const std::optional<std::vector<LeaseHolderId>>& holders,
                             TimePoint now);
    [[nodiscard]] TimePoint compute_holder_expiry() const;

    TimePoint expiry;
    // Of the holders that are not known: those of an earlier leader, or of a broker before 0.5.0.
    TimePoint unlisted_expiry;
    absl::flat_hash_map<LeaseHolderId, TimePoint> holder_expiries;
    TimePoint next_pruning_time;
  };

  Task<> log_countdown(BrokerId broker, Duration remaining_time);

  LeaderContext& leader_;
  // Later than every confirmation by an earlier leader.
  TimePoint start_time_ = get_loop().get_time();
  // Of the incarnations that were confirmed or fenced in this term.
  absl::flat_hash_map<BrokerIncarnation, Leases> leases_;
  absl::flat_hash_set<BrokerIncarnation> countdowns_;
};

}  // namespace reelfs::metadata
