#include "client/session_lease.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::client {
namespace {

constexpr Duration kRenewalMargin = kLeaseDuration / 2;
constexpr Duration kRenewalTimeout = 2s;
constexpr Duration kRenewalRetryDelay = 100ms;
// Calls wait for a renewal, so it must not delay their failover much. The wait grows with the
// latency of renewals, because uncached reads would add to an overload.
constexpr Duration kMinimumRenewalWait = 250ms;
constexpr int kRenewalWaitFactor = 4;
// A change of the gateway empties the cache, so a route that changes briefly is not followed.
constexpr Duration kFollowRouteDelay = 3s;
constexpr Duration kReleaseTimeout = 250ms;

}  // namespace

SessionLease::SessionLease(Client& client, Route& route, LeasedValues& values,
                           RecallHandler on_recalled)
    : client_(client),
      route_(route),
      values_(values),
      on_recalled_(std::move(on_recalled)),
      is_enabled_(client.get_options().metadata_cache_bytes > 0),
      holder_{LeaseHolderId(get_loop().generate_random())},
      renewal_wait_(kMinimumRenewalWait) {}

bool SessionLease::use_lease() {
  if (!is_enabled_ || !client_.get_features().has_leases) return false;
  const TimePoint now = get_loop().get_time();
  if (now + kRenewalMargin > expiry_) start_renewal();
  return now < expiry_ || is_bug_planted("lease.client_ignores_expiry");
}

Task<bool> SessionLease::acquire_lease() {
  if (use_lease()) co_return true;
  const TimePoint start_time = get_loop().get_time();
  if (is_renewing_ && start_time < renewal_wait_end_)
    co_await renewal_completions_.wait_for(renewal_wait_end_ - start_time);
  co_return is_enabled_&& start_time < expiry_;
}

bool SessionLease::is_grant_current(LeaseHolder holder, const LeaseGrant& grant) const {
  if (!is_enabled_) return false;
  if (holder.epoch == holder_.epoch && grant.recall_count >= applied_count_) return true;
  record_coverage("lease.grant_overtaken_by_recall");
  return is_bug_planted("lease.client_keeps_overtaken_grant");
}

Task<> SessionLease::release_lease() {
  is_enabled_ = false;
  if (address_.empty()) co_return;
  erase_all_values();
  static_cast<void>(co_await client_.call_node(
      address_, route_, AcknowledgeRecallsRequest{.holder = holder_, .is_final = true},
      kReleaseTimeout));
}

void SessionLease::start_renewal() {
  if (is_enabled_ && get_loop().get_time() >= next_renewal_time_ &&
      !std::exchange(is_renewing_, true)) {
    tasks_.spawn_task(renew_lease());
  }
}

Task<> SessionLease::renew_lease() {
  const TimePoint send_time = get_loop().get_time();
  if (const std::string& address = client_.get_current_address(route_);
      address == address_ || send_time >= follow_route_time_) {
    address_ = address;
    follow_route_time_ = send_time + kFollowRouteDelay;
  }
  renewal_wait_end_ = send_time + renewal_wait_;
  const Result<RecallBatch> batch = co_await client_.call_node(
      address_, route_, RenewLeaseRequest{holder_, applied_count_}, kRenewalTimeout);
  const TimePoint now = get_loop().get_time();
  if (batch) {
    if (batch->epoch != holder_.epoch) {
      record_coverage("lease.epoch_started");
      auto& listeners = client_.get_recall_listeners();
      listeners.erase(std::exchange(holder_.epoch, batch->epoch));
      listeners[holder_.epoch] = [this](const RecallBatch& recalls) { apply_recalls(recalls); };
      applied_count_ = batch->first_index;
      if (!is_bug_planted("lease.values_outlast_epoch")) erase_all_values();
      if (applied_count_ > 0) tasks_.spawn_task(acknowledge_recalls());
    }
    record_coverage("lease.renewed");
    apply_recalls(*batch);
    expiry_ = (is_bug_planted("lease.timed_from_reply") ? now : send_time) + kLeaseDuration;
    renewal_wait_ = std::max(kMinimumRenewalWait, kRenewalWaitFactor * (now - send_time));
  } else {
    follow_route_time_ = now;
    next_renewal_time_ = now + kRenewalRetryDelay;
    renewal_wait_ = {};
  }
  is_renewing_ = false;
  renewal_completions_.notify_all();
}

void SessionLease::apply_recalls(const RecallBatch& batch) {
  // The renewal returns the recalls whose messages were lost.
  if (batch.first_index > applied_count_) return start_renewal();
  const uint64_t end_index = batch.first_index + batch.keys.size();
  if (end_index <= applied_count_) return;
  erase_keys(std::span(batch.keys).last(end_index - std::exchange(applied_count_, end_index)));
  tasks_.spawn_task(acknowledge_recalls());
}

void SessionLease::erase_keys(std::span<const LeaseKey> keys) {
  for (const LeaseKey& key : keys) values_.erase_key(key);
  on_recalled_(keys);
}

Task<> SessionLease::acknowledge_recalls() {
  // No change waits for an expired lease, and the next renewal carries the acknowledgment.
  if (get_loop().get_time() - (kLeaseExpiryWait - kLeaseDuration) >= expiry_) co_return;
  const AcknowledgeRecallsRequest request{holder_, applied_count_};
  // The recalls of one packet share an acknowledgment.
  co_await sleep_for(Duration());
  if (request.acknowledged_count == applied_count_)
    static_cast<void>(co_await client_.call_node(address_, route_, request, kLeaseDuration));
}

}  // namespace reelfs::client
