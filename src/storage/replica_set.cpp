#include "storage/replica_set.h"

namespace reelfs::storage {
namespace {

constexpr Duration kDigestPollInterval = 10ms;
// Bounds the replay after a restart, and the delay before deleted rows return their space.
constexpr Duration kPeriodicFlushInterval = 30s;

}  // namespace

ReplicaSet::ReplicaSet(NodeStorage& storage, rpc::Endpoint& endpoint, raft::HostOptions options)
    : lane_(storage, options.lane), stored_states_(storage.get_recovered_states()) {
  // Assigned last, because the host opens state machines while it is created.
  host_ = raft::Host::create_host(std::move(options), endpoint, storage.get_log(), *this);
  flush_task_.spawn_task(flush_periodically());
}

Result<std::shared_ptr<Leadership>> ReplicaSet::get_leadership(ShardId shard) const {
  const Replica* const replica = find_replica(shard);
  if (replica != nullptr && replica->get_leadership()) return replica->get_leadership();
  const raft::Group* const group = host_->find_group(shard);
  return make_error(
      make_not_leader_error(shard, group == nullptr ? std::nullopt : group->get_leader_hint()));
}

void ReplicaSet::add_observer(LeadershipObserver observer) {
  for (const auto& [shard, replica] : replicas_) {
    if (observer.on_gained && replica->get_leadership()) {
      observer.on_gained(replica->get_leadership());
    }
  }
  observers_.push_back(std::move(observer));
}

Task<Result<LogIndex>> ReplicaSet::propose_digest(ShardId shard) {
  CO_ASSIGN_OR_RETURN(const auto leadership, get_leadership(shard));
  const LogIndex index =
      host_->find_group(shard)->propose_entry(Bytes(start_command(CommandKind::kDigestMarker)));
  CO_RETURN_IF_ERROR(co_await leadership->confirm_step({index, /*has_writes=*/true}));
  co_return index;
}

Task<Result<RowDigest>> ReplicaSet::get_digest(ShardId shard, LogIndex index, Duration timeout) {
  const TimePoint deadline = get_loop().get_time() + timeout;
  while (Replica* const replica = find_replica(shard)) {
    const std::optional<Replica::PendingDigest> digest = replica->find_digest(index);
    if (digest && digest->is_ready()) co_return co_await digest->get_value();
    if (!digest && replica->get_store().get_state().applied_index >= index) break;
    if (get_loop().get_time() >= deadline) {
      // After kTimeout the caller asks again, for as long as reading a large shard may take.
      if (const auto& failure = lane_.get_write_failure()) co_return make_error(*failure);
      const DiskCondition condition = lane_.get_disk_condition();
      if (!digest && condition != DiskCondition::kHealthy) {
        co_return make_error(
            ErrorCode::kUnavailable, "it has not applied index {}, and the disk is {}", index,
            get_condition_name(lane_.is_low_on_space() ? DiskCondition::kFull : condition));
      }
      co_return make_error(ErrorCode::kTimeout, "the digest of shard {} at index {} is not ready",
                           shard, index);
    }
    co_await sleep_for(kDigestPollInterval);
  }
  co_return make_error(ErrorCode::kNotFound, "this node has no digest of shard {} at index {}",
                       shard, index);
}

void ReplicaSet::set_divergent(ShardId shard, bool is_divergent) {
  if (Replica* const replica = find_replica(shard))
    replica->get_store().set_divergent(is_divergent);
}

std::vector<ShardId> ReplicaSet::list_divergent_shards() const {
  std::vector<ShardId> shards;
  for (const auto& [shard, replica] : replicas_) {
    if (replica->is_divergent()) shards.push_back(shard);
  }
  return shards;
}

Task<uint64_t> ReplicaSet::estimate_byte_count(ShardId shard) {
  Replica* const replica = find_replica(shard);
  if (replica == nullptr) co_return 0;
  auto estimate = [store = &lane_.get_store(),
                   range = get_slot_range(shard, replica->get_store().get_state().slot)] {
    return store->estimate_byte_count(range.begin, range.end);
  };
  co_return co_await run_blocking(lane_.get_reader_pool(), std::move(estimate));
}

std::unique_ptr<raft::StateMachine> ReplicaSet::open_state_machine(raft::Group& group) {
  const ShardId shard = group.get_shard_id();
  ReplicaOwner& owner = *this;
  auto replica = std::make_unique<Replica>(owner, lane_, group, stored_states_[shard]);
  replicas_.emplace(shard, replica.get());
  return replica;
}

Task<Status> ReplicaSet::destroy_state(ShardId shard) {
  if (!stored_states_.contains(shard)) co_return Status();
  co_await lane_.write_until_success(
      [shard](KeyValueStore& store) { return erase_shard(store, shard); });
  co_await lane_.flush_store();
  stored_states_.erase(shard);
  co_return Status();
}

void ReplicaSet::on_leadership_changed(const std::shared_ptr<Leadership>& leadership) {
  for (const LeadershipObserver& observer : observers_) {
    const auto& handler = leadership->is_active() ? observer.on_gained : observer.on_lost;
    if (handler) handler(leadership);
  }
}

// A flush covers the whole store, so all replicas use it and none needs another one soon after.
void ReplicaSet::on_flush_requested() {
  for (const auto& [shard, replica] : replicas_) replica->get_store().start_flush();
}

Task<> ReplicaSet::flush_periodically() {
  while (true) {
    co_await sleep_for(kPeriodicFlushInterval);
    on_flush_requested();
  }
}

void ReplicaSet::on_replica_closed(ShardId shard) { replicas_.erase(shard); }

Replica* ReplicaSet::find_replica(ShardId shard) const {
  const auto replica = replicas_.find(shard);
  return replica == replicas_.end() ? nullptr : replica->second;
}

}  // namespace reelfs::storage
