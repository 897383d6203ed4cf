#include "client/lease_set.h"

#include <algorithm>

#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::client {
namespace {

constexpr Duration kRenewalMargin = kLeaseDuration / 4;
// Reads wait for an acquisition, so it must not delay their failover.
constexpr Duration kAcquisitionTimeout = 100ms;

constexpr Duration kFirstAcquisitionRetryDelay = 200ms;
constexpr Duration kMaximumAcquisitionRetryDelay = 800ms;
constexpr Duration kPollRetryDelay = 50ms;
constexpr Duration kReleaseTimeout = 250ms;

}  // namespace

LeaseSet::LeaseSet(Client& client, Route& route, LeaseScope scope,
                   std::function<void(InodeId)> on_invalidated)
    : client_(client),
      route_(route),
      scope_(scope),
      on_invalidated_(std::move(on_invalidated)),
      holder_(get_loop().generate_random()) {}

const LeaseSet::Lease* LeaseSet::find_lease(InodeId directory) const {
  const auto state = directories_.find(directory);
  return state != directories_.end() && state->second.lease ? &*state->second.lease : nullptr;
}

bool LeaseSet::covers_read(InodeId directory, LeaseTick tick) const {
  const Lease* lease = find_lease(directory);
  return lease != nullptr && lease->first_tick <= tick;
}

const LeaseSet::Lease* LeaseSet::use_lease(InodeId directory) {
  const auto state = directories_.find(directory);
  if (state == directories_.end() || !state->second.lease) return nullptr;
  const Duration remaining_time = state->second.lease->expiry - get_loop().get_time();
  if (remaining_time <= Duration() && !is_bug_planted("lease.client_ignores_expiry"))
    return nullptr;
  if (remaining_time < kRenewalMargin) start_acquisition(directory, state->second);
  return find_lease(directory);
}

bool LeaseSet::record_miss(InodeId directory, uint64_t key_hash) {
  Directory& state = directories_[directory];
  // Replies are cached under an expired lease too. It is renewed when one of them is read again.
  if (state.lease) return false;
  const uint64_t bit = uint64_t{1} << (key_hash % 64);
  const bool is_repeated = (std::exchange(state.missed_keys, state.missed_keys | bit) & bit) != 0;
  return is_repeated && start_acquisition(directory, state).has_value();
}

Task<> LeaseSet::acquire_lease(InodeId directory) {
  if (use_lease(directory) != nullptr) co_return;
  if (const auto completion = start_acquisition(directory, directories_[directory])) {
    co_await completion->wait_for(kAcquisitionTimeout);
  }
}

void LeaseSet::clear_leases() {
  for (const auto& [directory, state] : std::exchange(directories_, {})) on_invalidated_(directory);
}

Task<> LeaseSet::release_leases() {
  is_released_ = true;
  clear_leases();
  co_await wait_for_outer_cache();
  std::vector<Task<Result<std::vector<LeaseRecall>>>> calls;
  calls.reserve(poll_end_times_.size());
  for (const auto& [address, end_time] : poll_end_times_) {
    calls.push_back(client_.call_node(
        address, PollRecallsRequest{.holder = holder_, .is_final = true}, kReleaseTimeout));
  }
  co_await wait_for_all(std::move(calls));
}

const LeaseSet::Lease* LeaseSet::find_lasting_lease(InodeId directory) const {
  const Lease* lease = find_lease(directory);
  const TimePoint end_time = get_loop().get_time() + client_.get_options().recall_delay;
  return lease != nullptr && lease->expiry >= end_time ? lease : nullptr;
}

Task<> LeaseSet::wait_for_outer_cache() const {
  const Duration delay = client_.get_options().recall_delay;
  if (delay > Duration()) co_await sleep_for(delay);
}

std::optional<Future<rpc::Empty>> LeaseSet::start_acquisition(InodeId directory, Directory& state) {
  if (state.acquisition) return state.acquisition;
  if (is_released_ || get_loop().get_time() < state.next_attempt_time) return std::nullopt;
  Future<rpc::Empty> completion;
  state.acquisition = completion;
  state.acquisition_tick = tick_ = tick_.get_next();
  tasks_.spawn_task(run_acquisition(directory, tick_, completion));
  return completion;
}

Task<> LeaseSet::run_acquisition(InodeId directory, LeaseTick tick, Future<rpc::Empty> completion) {
  const std::string address = client_.get_current_address(route_);
  const TimePoint request_time = get_loop().get_time();
  if (poll_end_times_.insert_or_assign(address, request_time + kLeaseExpiryWait).second) {
    tasks_.spawn_task(poll_recalls(address));
  }
  const auto send_request = [&]<LeaseScope kScope> {
    return client_.call_node(address, AcquireScopedLeaseRequest<kScope>{holder_, directory},
                             kLeaseDuration);
  };
  Result<std::optional<LeaseGrant>> grant = co_await visit_lease_scope(scope_, send_request);
  completion.set_value({});
  const auto iterator = directories_.find(directory);
  if (iterator == directories_.end() || !iterator->second.acquisition ||
      iterator->second.acquisition_tick != tick) {
    record_coverage("lease.grant_overtaken_by_recall");
    co_return;
  }
  Directory& state = iterator->second;
  state.acquisition.reset();
  if (grant.has_value() && *grant) {
    store_grant(directory, state, std::move(**grant), request_time);
  } else {
    state.retry_delay = std::clamp(2 * state.retry_delay, kFirstAcquisitionRetryDelay,
                                   kMaximumAcquisitionRetryDelay);
    state.next_attempt_time = get_loop().get_time() + state.retry_delay;
  }
}

void LeaseSet::store_grant(InodeId directory, Directory& state, LeaseGrant grant,
                           TimePoint request_time) {
  state.retry_delay = {};
  if (!state.lease || state.lease->grant.epochs != grant.epochs) {
    on_invalidated_(directory);
    tick_ = tick_.get_next();
    state.lease = {std::move(grant), tick_};
  } else {
    record_coverage("lease.renewed");
  }
  state.lease->expiry = request_time + kLeaseDuration;
}

void LeaseSet::revoke_lease(InodeId directory) {
  const auto state = directories_.find(directory);
  if (state == directories_.end()) return;
  state->second.lease.reset();
  state->second.acquisition.reset();
  state->second.next_attempt_time = get_loop().get_time() + kFirstAcquisitionRetryDelay;
  on_invalidated_(directory);
}

Task<> LeaseSet::poll_recalls(std::string address) {
  PollRecallsRequest request{holder_};
  while (!is_released_ && get_loop().get_time() < poll_end_times_.at(address)) {
    const Result<std::vector<LeaseRecall>> recalls =
        co_await client_.call_node(address, request, 2 * PollRecallsRequest::kMaximumWait);
    if (!recalls.has_value()) {
      co_await sleep_for(kPollRetryDelay);
      continue;
    }
    request.acknowledged_recalls.clear();
    for (const LeaseRecall& recall : *recalls) {
      revoke_lease(recall.directory);
      request.acknowledged_recalls.push_back(recall.id);
    }
    if (!recalls->empty()) co_await wait_for_outer_cache();
  }
  poll_end_times_.erase(address);
}

}  // namespace reelfs::client
