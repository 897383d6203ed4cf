#include "metadata/session/expiry_broadcaster.h"

#include "metadata/leader_context.h"
#include "metadata/session/fence_relay.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::session {
namespace {

bool may_serve_requests(const ClusterMap& map, ShardId shard) {
  return !map.shards[shard.value].is_abandoned;
}

}  // namespace

Task<> ExpiryBroadcaster::run_broadcasts() {
  // A random start spreads the home shards' calls, and lets short terms reach every shard in time.
  uint64_t next_position = get_loop().generate_random() % UINT32_MAX;
  while (true) {
    co_await sleep_for(leader_.get_options().sessions.tick_interval);
    recipients_.resize(std::max(recipients_.size(), leader_.get_router().get_map().shards.size()));
    if (version_ != registry_.get_expiry_version()) co_await publish_new_version();
    const size_t count =
        std::min(recipients_.size(), leader_.get_options().sessions.shard_calls_per_tick);
    for (size_t step = 0; step < count; ++step) {
      const auto index = static_cast<uint32_t>(next_position++ % recipients_.size());
      Recipient& recipient = recipients_[index];
      if (recipient.is_sending || recipient.acknowledged_version == version_ ||
          leader_.get_router().get_map().shards[index].is_abandoned) {
        continue;
      }
      recipient.is_sending = true;
      Semaphore::Permit permit = co_await call_slots_.acquire();
      leader_.spawn_task(send_to_shard(ShardId(index), request_, version_, std::move(permit)));
    }
  }
}

Task<> ExpiryBroadcaster::publish_new_version() {
  FenceSessionsRequest fence{leader_.get_shard_id(), registry_.list_expired_sessions()};
  const uint64_t base_version = std::exchange(version_, registry_.get_expiry_version());
  const auto base_request = std::exchange(request_, std::make_shared<FenceSessionsRequest>(fence));
  const Options& options = leader_.get_options().sessions;
  if (leader_.get_router().get_map().feature_version < kFeatureVersion5 ||
      recipients_.size() < options.relayed_fences_per_tick)
    co_return;
  if (base_request)
    fence.expired_sessions =
        compute_difference(fence.expired_sessions, base_request->expired_sessions);
  // The request may wait for the current round, the pause after it, and its own round.
  const Duration timeout =
      options.tick_interval * (FenceRelay::kMaximumRoundTicks + 1) + 2 * kDefaultShardTimeout;
  const Result<IntervalSet> fenced_shards = co_await leader_.get_router().call_leader(
      kRelayShard, RelayFenceRequest{std::move(fence)}, timeout);
  if (!fenced_shards) co_return;
  for (size_t index = 0; index < recipients_.size(); ++index) {
    Recipient& recipient = recipients_[index];
    if (recipient.acknowledged_version != base_version || !contains_value(*fenced_shards, index)) {
      record_coverage("session.relay_missed_shard");
      continue;
    }
    recipient.acknowledged_version = version_;
    recipient.acknowledged_request = request_;
  }
}

Task<Result<IntervalSet>> ExpiryBroadcaster::confirm_fences(IntervalSet sessions) {
  if (select_fenced_sessions(sessions, recipients_.size()).empty()) co_return IntervalSet();
  // This node's map can lack a shard that already has files.
  CO_ASSIGN_OR_RETURN(const uint32_t shard_count, co_await leader_.get_router().call_leader(
                                                      kControllerShard, GetShardCountRequest()));
  co_return select_fenced_sessions(sessions, shard_count);
}

IntervalSet ExpiryBroadcaster::select_fenced_sessions(const IntervalSet& sessions,
                                                      size_t shard_count) const {
  const ClusterMap& map = leader_.get_router().get_map();
  if (shard_count > std::min(recipients_.size(), map.shards.size())) return {};
  // Each version includes the sessions of the earlier ones.
  const Recipient* oldest = nullptr;
  for (uint32_t index = 0; index < shard_count; ++index) {
    if (may_serve_requests(map, ShardId(index)) &&
        (oldest == nullptr ||
         recipients_[index].acknowledged_version < oldest->acknowledged_version)) {
      oldest = &recipients_[index];
    }
  }
  if (oldest == nullptr || !oldest->acknowledged_request) return {};
  return compute_difference(
      sessions, compute_difference(sessions, oldest->acknowledged_request->expired_sessions));
}

Task<> ExpiryBroadcaster::send_to_shard(ShardId shard,
                                        std::shared_ptr<const FenceSessionsRequest> request,
                                        uint64_t version, Semaphore::Permit permit) {
  const Result<rpc::Empty> reply = co_await leader_.get_router().call_leader(shard, *request);
  permit.release_units();
  Recipient& recipient = recipients_[shard.value];
  recipient.is_sending = false;
  if (!reply) co_return;
  recipient.acknowledged_version = version;
  recipient.acknowledged_request = std::move(request);
}

}  // namespace reelfs::metadata::session
