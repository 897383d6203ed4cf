#include "client/cache/session_lease.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::client {
namespace {

constexpr Duration kRenewalMargin = kLeaseDuration / 2;
constexpr Duration kRenewalTimeout = 2s;
constexpr Duration kRenewalRetryDelay = 100ms;
// An uncached path costs a request per component. So calls wait for a renewal through an election
// or a change of the gateway, and longer while renewals are slow.
constexpr Duration kMinimumRenewalWait = 900ms;
constexpr int kRenewalWaitFactor = 4;
// A change of the gateway empties the cache. So a route that changes briefly is not followed, and
// the sessions of a restored node return to it at random times.
constexpr Duration kFollowRouteDelay = 3s;
constexpr Duration kFollowRouteJitter = 30s;
constexpr Duration kReleaseTimeout = 250ms;
// The gateway of a valid lease is probed if it has sent no reply for this long.
constexpr Duration kGatewayProbeInterval = 300ms;

// No change waits for a lease that has expired at its grantors too.
bool may_delay_changes(TimePoint expiry) {
  return get_loop().get_time() - (kLeaseExpiryWait - kLeaseDuration) < expiry;
}

}  // namespace

SessionLease::SessionLease(Client& client, Route& route, LeasedValues& values,
                           RecallHandler before_recall, RecallHandler on_recalled)
    : client_(client),
      route_(route),
      values_(values),
      before_recall_(std::move(before_recall)),
      on_recalled_(std::move(on_recalled)),
      is_enabled_(client.get_options().metadata_cache_bytes > 0),
      renewal_wait_(kMinimumRenewalWait) {}

bool SessionLease::use_lease() {
  if (!is_enabled_) return false;
  const TimePoint now = get_loop().get_time();
  if (now + kRenewalMargin > expiry_ || is_gateway_suspected()) start_renewal();
  return now < expiry_ || is_bug_planted("lease.client_ignores_expiry");
}

Task<bool> SessionLease::acquire_lease() {
  if (use_lease()) co_return true;
  const TimePoint start_time = get_loop().get_time();
  if (is_renewing_ && start_time < renewal_wait_end_)
    co_await renewal_completions_.wait_for(renewal_wait_end_ - start_time);
  co_return is_enabled_&& start_time < expiry_;
}

Task<> SessionLease::renew_early(Duration timeout) {
  start_renewal();
  if (is_renewing_) co_await renewal_completions_.wait_for(timeout);
}

bool SessionLease::is_grant_current(LeaseHolder holder, const LeaseGrant& grant) const {
  if (!is_enabled_) return false;
  if (holder.epoch == holder_.epoch && grant.recall_count >= applied_count_) return true;
  record_coverage("lease.grant_overtaken_by_recall");
  return is_bug_planted("lease.client_keeps_overtaken_grant");
}

Task<> SessionLease::release_lease() {
  is_enabled_ = false;
  if (epoch_channel_ == nullptr) co_return;
  erase_all_values();
  co_await release_holder(*epoch_channel_, holder_);
}

Task<> SessionLease::wait_for_invalidations() {
  if (dependent_cache_ != nullptr) co_await dependent_cache_->wait_for_invalidations();
}

Task<> SessionLease::release_holder(rpc::Channel& channel, LeaseHolder holder) {
  co_await wait_for_invalidations();
  static_cast<void>(co_await channel.call(
      AcknowledgeRecallsRequest{.holder = holder, .is_final = true}, kReleaseTimeout));
}

Task<> SessionLease::release_at_registry(ReleaseLeaseRequest request) {
  co_await wait_for_invalidations();
  static_cast<void>(co_await get_gateway_channel().call(request, kLeaseDuration));
}

Task<> SessionLease::watch_gateway() {
  NodePool& nodes = client_.get_nodes();
  TimePoint probe_time = TimePoint::min();
  while (is_enabled_ && get_loop().get_time() < expiry_) {
    const size_t gateway_index = route_.lease_node_index.value_or(0);
    rpc::Channel& channel = get_gateway_channel();
    const TimePoint reply_time = std::max({probe_time, expiry_ - kLeaseDuration,
                                           nodes.get_health(gateway_index).last_reply_times[0]});
    if (const Duration delay = reply_time + kGatewayProbeInterval - get_loop().get_time();
        delay > Duration()) {
      if (!co_await nodes.wait_for_close_or_notice(channel, delay)) continue;
      if (!channel.has_failed() && !nodes.get_selector().is_avoided(gateway_index)) continue;
      // Leaves the handler of the channel.
      co_await sleep_for(Duration());
      // A stopping gateway still serves while the next connection is opened.
      if (!channel.has_failed()) {
        start_renewal();
        continue;
      }
    }
    probe_time = get_loop().get_time();
    // Another call has failed, so a probe would wait for a doubled silence timeout.
    if (channel.has_failed() && is_gateway_suspected()) {
      start_renewal();
      continue;
    }
    // Silence would be detected too late to shorten the lease.
    const bool is_late = probe_time + client_.get_options().silence_timeout > expiry_;
    // Probes would add to an overload.
    const bool is_overloaded = nodes.get_timeout_extension() > Duration();
    if (is_renewing_ || ((is_late || is_overloaded) && !channel.has_failed())) continue;
    record_coverage("lease.gateway_probed");
    if (co_await channel.call(AcknowledgeRecallsRequest{holder_, completed_count_}, kLeaseDuration))
      continue;
    if (channel.has_failed()) nodes.suspect_node(gateway_index, route_);
    start_renewal();
  }
  is_watching_gateway_ = false;
}

rpc::Channel& SessionLease::get_gateway_channel() {
  return client_.get_nodes().get_channel(route_.lease_node_index.value_or(0), route_);
}

bool SessionLease::is_gateway_suspected() const {
  return route_.lease_node_index &&
         client_.get_nodes().get_selector().is_suspected(*route_.lease_node_index);
}

Task<Result<RecallBatch>> SessionLease::send_renewal() {
  NodePool& nodes = client_.get_nodes();
  if ((is_gateway_suspected() && get_gateway_channel().has_failed()) ||
      nodes.get_selector().is_avoided(route_.lease_node_index.value_or(0)))
    follow_route_time_ = TimePoint::min();
  while (true) {
    const TimePoint now = get_loop().get_time();
    if (const size_t best_index = nodes.get_selector().select_best_node(route_);
        best_index == route_.lease_node_index || now >= follow_route_time_) {
      route_.lease_node_index = best_index;
      follow_route_time_ = now + kFollowRouteDelay +
                           Duration(get_loop().generate_random() % kFollowRouteJitter.count());
    }
    const size_t gateway_index = route_.lease_node_index.value_or(0);
    // With a new id, a delayed release of an earlier lease at that gateway cannot end this one.
    const LeaseHolder holder = &get_gateway_channel() == epoch_channel_
                                   ? holder_
                                   : LeaseHolder{LeaseHolderId(get_loop().generate_random())};
    Result<RecallBatch> batch = co_await get_gateway_channel().call(
        RenewLeaseRequest{holder, completed_count_}, kRenewalTimeout);
    if (batch) {
      holder_.id = holder.id;
      // A renewal needs a quorum, as a probe does. Reads through another node would get no keys.
      nodes.restore_node(gateway_index);
      co_return batch;
    }
    follow_route_time_ = TimePoint::min();
    if (get_gateway_channel().has_failed()) nodes.suspect_node(gateway_index, route_);
    const size_t next_index = nodes.get_selector().select_best_node(route_);
    if (next_index == gateway_index || nodes.get_selector().is_suspected(next_index))
      co_return batch;
  }
}

void SessionLease::start_renewal() {
  if (is_enabled_ && get_loop().get_time() >= next_renewal_time_ &&
      !std::exchange(is_renewing_, true)) {
    tasks_.spawn_task(renew_lease());
  }
}

Task<> SessionLease::renew_lease() {
  const TimePoint send_time = get_loop().get_time();
  renewal_wait_end_ = send_time + renewal_wait_;
  const LeaseHolder previous_holder = holder_;
  const Result<RecallBatch> batch = co_await send_renewal();
  const TimePoint now = get_loop().get_time();
  if (batch) {
    if (batch->epoch != holder_.epoch) {
      record_coverage("lease.epoch_started");
      auto& listeners = client_.get_recall_listeners();
      listeners.erase(std::exchange(holder_.epoch, batch->epoch));
      listeners[holder_.epoch] = [this](const RecallBatch& recalls) { apply_recalls(recalls); };
      applied_count_ = batch->first_index;
      completed_count_ = 0;
      if (!is_bug_planted("lease.values_outlast_epoch")) erase_all_values();
      if (applied_count_ > 0) tasks_.spawn_task(acknowledge_recalls());
      // Changes would otherwise wait until the lease at the previous gateway has expired.
      rpc::Channel* previous = std::exchange(epoch_channel_, &get_gateway_channel());
      if (previous != nullptr && previous != epoch_channel_ && !previous->has_failed())
        tasks_.spawn_task(release_holder(*previous, previous_holder));
      if (registration_ && may_delay_changes(expiry_) &&
          (registration_ != batch->registration || previous_holder.id != holder_.id))
        tasks_.spawn_task(release_at_registry({previous_holder, *registration_}));
    }
    registration_ = batch->registration;
    record_coverage("lease.renewed");
    apply_recalls(*batch);
    expiry_ = (is_bug_planted("lease.timed_from_reply") ? now : send_time) + kLeaseDuration;
    renewal_wait_ = std::max(kMinimumRenewalWait, kRenewalWaitFactor * (now - send_time));
    if (registration_ && !std::exchange(is_watching_gateway_, true))
      tasks_.spawn_task(watch_gateway());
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
  const auto keys =
      std::span(batch.keys).last(end_index - std::exchange(applied_count_, end_index));
  before_recall_(keys);
  erase_keys(keys);
  tasks_.spawn_task(acknowledge_recalls());
}

void SessionLease::erase_keys(std::span<const LeaseKey> keys) {
  for (const LeaseKey& key : keys) values_.erase_key(key);
  if (dependent_cache_ != nullptr) dependent_cache_->start_invalidations(keys);
  on_recalled_(keys);
}

Task<> SessionLease::acknowledge_recalls() {
  const AcknowledgeRecallsRequest request{holder_, applied_count_};
  co_await wait_for_invalidations();
  if (request.holder.epoch != holder_.epoch) co_return;
  completed_count_ = std::max(completed_count_, request.acknowledged_count);
  // The next renewal carries the acknowledgment.
  if (!may_delay_changes(expiry_)) co_return;
  // The recalls of one packet share an acknowledgment.
  co_await sleep_for(Duration());
  if (request.acknowledged_count == completed_count_)
    static_cast<void>(co_await get_gateway_channel().call(request, kLeaseDuration));
}

}  // namespace reelfs::client
