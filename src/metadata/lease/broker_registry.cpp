#include "metadata/lease/broker_registry.h"

#include "metadata/leader_context.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

constexpr Duration kCountdownInterval = 100ms;

struct RegistrationRow {
  BrokerIncarnation incarnation;
  // Set if it is fenced. No lease lasts longer than this after the row was written.
  std::optional<Duration> remaining_time;
};

Key make_registration_key(const BrokerId& broker) {
  return {Table::kBrokerRegistration, broker.node.value, broker.lane.value};
}

}  // namespace

Task<Result<BrokerIncarnation>> BrokerRegistry::confirm_broker(BrokerId broker) {
  return leader_.get_leadership().execute_step(
      [this, broker](storage::View& view) -> Result<BrokerIncarnation> {
        const TimePoint now = get_loop().get_time();
        BrokerIncarnation incarnation = broker.incarnation;
        const auto row = view.get_row<RegistrationRow>(make_registration_key(broker));
        if (!row || row->incarnation != incarnation || row->remaining_time) {
          if (incarnation == BrokerIncarnation() || !is_bug_planted("lease.fenced_broker_resumes"))
            incarnation = BrokerIncarnation(get_loop().generate_random());
          view.put_row(make_registration_key(broker), RegistrationRow{incarnation});
          absl::erase_if(expiries_, [now](const auto& expiry) { return expiry.second < now; });
        }
        expiries_[incarnation] = now + kLeaseExpiryWait;
        return incarnation;
      });
}

Task<Result<std::optional<Duration>>> BrokerRegistry::fence_broker(FenceBrokerRequest request) {
  return leader_.get_leadership().execute_step(
      [this, request](storage::View& view) -> Result<std::optional<Duration>> {
        const BrokerIncarnation incarnation = request.broker.incarnation;
        const Key key = make_registration_key(request.broker);
        std::optional<RegistrationRow> row = view.get_row<RegistrationRow>(key);
        if (row && row->incarnation != incarnation) row.reset();
        const Duration logged_time =
            row && row->remaining_time ? *row->remaining_time : kLeaseExpiryWait;
        // start_time_ applies only to a row of an earlier term, so the result is kept.
        if (row && row->remaining_time && is_bug_planted("lease.fence_backdates_countdown"))
          expiries_.erase(incarnation);
        const TimePoint expiry =
            expiries_.try_emplace(incarnation, start_time_ + logged_time).first->second;
        const Duration remaining_time = std::max(Duration(), expiry - get_loop().get_time());
        if (!row) return remaining_time;
        if (!row->remaining_time) {
          if (!request.is_forced && remaining_time > Duration()) return std::nullopt;
          view.put_row(key, RegistrationRow{incarnation, remaining_time});
        }
        if (logged_time > Duration() && countdowns_.insert(incarnation).second)
          leader_.spawn_task(log_countdown(request.broker, remaining_time));
        return remaining_time;
      });
}

// The shards of a failed node change their leaders twice, which would otherwise restart the wait.
Task<> BrokerRegistry::log_countdown(BrokerId broker, Duration remaining_time) {
  const TimePoint expiry = get_loop().get_time() + remaining_time;
  do {
    co_await sleep_for(kCountdownInterval);
    remaining_time = std::max(Duration(), expiry - get_loop().get_time());
    static_cast<void>(
        co_await leader_.get_leadership().evaluate_step([&](storage::View& view) -> Status {
          const Key key = make_registration_key(broker);
          const auto row = view.get_row<RegistrationRow>(key);
          if (row && row->incarnation == broker.incarnation && row->remaining_time)
            view.put_row(key, RegistrationRow{broker.incarnation, remaining_time});
          return {};
        }));
  } while (remaining_time > Duration());
  countdowns_.erase(broker.incarnation);
}

}  // namespace reelfs::metadata
