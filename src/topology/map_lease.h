#pragma once

#include <optional>

#include "runtime/read_coalescer.h"
#include "topology/shard_router.h"

namespace reelfs {

// Sent only between the lanes of one node. Succeeds when every lane has a map that was confirmed at
// most `maximum_age` before the request, and returns the actual age.
struct ConfirmMapRequest {
  static constexpr MethodId kMethod{145};
  using Response = Duration;

  Duration maximum_age{};
};

// Tracks when one lane's cluster map was last confirmed. The tasks fail with kUnavailable.
class MapLease {
 public:
  explicit MapLease(ShardRouter& router);

  // False from the start of the node until the first confirmation.
  [[nodiscard]] bool was_confirmed() const { return confirmation_time_.has_value(); }
  // True if the last confirmation is younger than kMapLeaseDuration. Starts an early renewal.
  bool check_validity();
  // Confirms the map, unless the lease is valid.
  Task<Status> ensure_validity();
  // Uses only a confirmation that starts after this call.
  Task<Status> confirm_map() { return confirmations_.read_value(0); }

 private:
  Task<Status> request_confirmation(Duration maximum_age);
  Task<Status> renew_lease();
  Task<> obtain_initial_confirmation();

  ShardRouter& router_;
  std::optional<TimePoint> confirmation_time_;
  // The key is ConfirmMapRequest::maximum_age.
  ReadCoalescer<Duration::rep, Status> confirmations_;
  TaskScope renewal_;
  TaskScope initial_confirmation_;
};

}  // namespace reelfs
