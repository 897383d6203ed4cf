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

void BrokerRegistry::Leases::record_confirmation(
    const std::optional<std::vector<LeaseHolderId>>& holders, TimePoint now) {
  expiry = now + kLeaseExpiryWait;
  if (!holders) {
    unlisted_expiry = expiry;
    return;
  }
  for (const LeaseHolderId holder : *holders) holder_expiries[holder] = expiry;
  if (now < next_pruning_time) return;
  next_pruning_time = expiry;
  absl::erase_if(holder_expiries, [now](const auto& holder) { return holder.second < now; });
}

TimePoint BrokerRegistry::Leases::compute_holder_expiry() const {
  TimePoint latest_expiry = unlisted_expiry;
  for (const auto& holder : holder_expiries) latest_expiry = std::max(latest_expiry, holder.second);
  return latest_expiry;
}

Task<Result<BrokerIncarnation>> BrokerRegistry::confirm_broker(ConfirmBrokerRequest request) {
  return leader_.get_leadership().execute_step(
      [this, request = std::move(request)](storage::View& view) -> Result<BrokerIncarnation> {
        const TimePoint now = get_loop().get_time();
        const Key key = make_registration_key(request.broker);
        BrokerIncarnation incarnation = request.broker.incarnation;
        TimePoint inherited_expiry = start_time_ + kLeaseExpiryWait;
        const auto row = view.get_row<RegistrationRow>(key);
        if (!row || row->incarnation != incarnation || row->remaining_time) {
          if (incarnation == BrokerIncarnation() || !is_bug_planted("lease.fenced_broker_resumes"))
            incarnation = BrokerIncarnation(get_loop().generate_random());
          view.put_row(key, RegistrationRow{incarnation});
          absl::erase_if(leases_, [now](const auto& leases) { return leases.second.expiry < now; });
          inherited_expiry = now;
        }
        if (is_bug_planted("lease.registry_forgets_earlier_holders")) inherited_expiry = now;
        leases_.try_emplace(incarnation, inherited_expiry)
            .first->second.record_confirmation(request.holders, now);
        return incarnation;
      });
}

Task<Result<rpc::Empty>> BrokerRegistry::release_holder(ReleaseHolderRequest request) {
  if (const auto leases = leases_.find(request.incarnation); leases != leases_.end()) {
    record_coverage("lease.holder_released");
    leases->second.holder_expiries.erase(request.holder);
    if (is_bug_planted("lease.release_covers_all_holders")) leases->second.holder_expiries.clear();
  }
  co_return rpc::Empty();
}

Task<Result<std::optional<Duration>>> BrokerRegistry::fence_broker(FenceBrokerRequest request) {
  return leader_.get_leadership().execute_step(
      [this, request](storage::View& view) -> Result<std::optional<Duration>> {
        const BrokerIncarnation incarnation = request.broker.incarnation;
        const Key key = make_registration_key(request.broker);
        std::optional<RegistrationRow> row = view.get_row<RegistrationRow>(key);
        if (row && row->incarnation != incarnation) row.reset();
        if (request.is_released) {
          if (row) view.put_row(key, RegistrationRow{incarnation, Duration()});
          leases_.insert_or_assign(incarnation, Leases(get_loop().get_time()));
          return Duration();
        }
        const Duration logged_time =
            row && row->remaining_time ? *row->remaining_time : kLeaseExpiryWait;
        // start_time_ applies only to a row of an earlier term, so the result is kept.
        if (row && row->remaining_time && is_bug_planted("lease.fence_backdates_countdown"))
          leases_.erase(incarnation);
        const Leases& leases =
            leases_.try_emplace(incarnation, start_time_ + logged_time).first->second;
        const TimePoint now = get_loop().get_time();
        const Duration remaining_time = std::max(leases.expiry, now) - now;
        const Duration awaited_time = request.awaits_only_holders
                                          ? std::max(leases.compute_holder_expiry(), now) - now
                                          : remaining_time;
        if (!row) return awaited_time;
        if (!row->remaining_time) {
          if (!request.is_forced && awaited_time > Duration()) return std::nullopt;
          view.put_row(key, RegistrationRow{incarnation, remaining_time});
        }
        if (logged_time > Duration() && countdowns_.insert(incarnation).second)
          leader_.spawn_task(log_countdown(request.broker, remaining_time));
        return awaited_time;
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
          if (row && row->incarnation == broker.incarnation && row->remaining_time > remaining_time)
            view.put_row(key, RegistrationRow{broker.incarnation, remaining_time});
          return {};
        }));
  } while (remaining_time > Duration());
  countdowns_.erase(broker.incarnation);
}

}  // namespace reelfs::metadata
