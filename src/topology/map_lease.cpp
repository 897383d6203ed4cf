#include "topology/map_lease.h"

#include <algorithm>

namespace reelfs {
namespace {

constexpr Duration kMapRenewalAge = kMapLeaseDuration / 2;

}  // namespace

MapLease::MapLease(ShardRouter& router)
    : router_(router), confirmations_([this](Duration::rep maximum_age) {
        return request_confirmation(Duration(maximum_age));
      }) {
  initial_confirmation_.spawn_task(obtain_initial_confirmation());
}

// Otherwise the first request could find the lane unconfirmed long after the start, during a fault.
Task<> MapLease::obtain_initial_confirmation() {
  while (!was_confirmed()) {
    co_await sleep_for(kMapRenewalAge);
    if (!was_confirmed()) static_cast<void>(co_await renew_lease());
  }
}

bool MapLease::check_validity() {
  if (!confirmation_time_) return false;
  const Duration age = get_loop().get_time() - *confirmation_time_;
  if (age >= kMapLeaseDuration) return false;
  if (age > kMapRenewalAge && renewal_.is_empty()) renewal_.spawn_task(renew_lease());
  return true;
}

Task<Status> MapLease::ensure_validity() {
  if (check_validity()) co_return Status();
  co_return co_await renew_lease();
}

Task<Status> MapLease::renew_lease() { return confirmations_.read_value(kMapRenewalAge.count()); }

Task<Status> MapLease::request_confirmation(Duration maximum_age) {
  const TimePoint start_time = get_loop().get_time();
  const Result<Duration> age = co_await router_.call_node(
      router_.get_own_node(), LaneIndex(), ConfirmMapRequest{maximum_age}, kDefaultShardTimeout);
  if (!age) {
    co_return make_error(ErrorCode::kUnavailable, "node {} cannot confirm its cluster map: {}",
                         router_.get_own_node(), describe_error(age.error()));
  }
  confirmation_time_ = std::max(confirmation_time_.value_or(TimePoint::min()), start_time - *age);
  co_return Status();
}

}  // namespace reelfs
