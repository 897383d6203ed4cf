// The part of LaneHost that recovers, creates and destroys replicas.
//
// A replica is always created unverified. To its group it is then no different from a replica whose
// disk was rolled back, so no stale message or repeated bootstrap can create a voter that counts.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "raft/host/lane_host.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {
namespace {

constexpr Duration kDestroyRetryDelay = 1s;

// Returns true if `message` shows that its recipient is a member at a point after `position`.
bool implies_membership_after(const Message& message, LogPosition position) {
  if (const auto* append = std::get_if<AppendRequest>(&message.body)) {
    // The log of a forced recovery can be shorter.
    if (get_recovery_epoch(message.term) > get_recovery_epoch(position.term)) return true;
    return message.term >= position.term && append->commit_index > position.index;
  }
  const auto* vote = std::get_if<VoteRequest>(&message.body);
  return vote != nullptr && vote->last_position.term >= position.term &&
         vote->last_position.index > position.index;
}

LogWrite make_log_reset(ShardId shard, LogPosition base, HardState hard_state) {
  return {.shard = shard,
          .discards_entries = true,
          .base = SnapshotMetadata{.position = base},
          .hard_state = hard_state};
}

// A vote alone does not count: the candidate may fail before it sends the first entry, and voters
// without a configuration never campaign.
bool has_never_joined_group(const Core& core) {
  return core.get_log().get_last_index() == LogIndex() && !core.get_leader_member() &&
         core.get_hard_state().vote_floor == LogPosition();
}

}  // namespace

bool LaneHost::owns_shard(ShardId shard) const {
  return shard.value % options_.lane_count == options_.lane.value;
}

Replica* LaneHost::find_replica(ShardId shard) {
  const auto replica = replicas_.find(shard);
  return replica == replicas_.end() ? nullptr : replica->second.get();
}

void LaneHost::recover_replicas() {
  for (const ShardId shard : context_.log.list_recovered_shards()) {
    if (!owns_shard(shard)) continue;
    const RecoveredGroup stored = context_.log.take_recovered_group(shard);
    if (stored.hard_state.is_removed) {
      tombstones_[shard] = {stored.base.position, stored.hard_state};
      scope_.spawn_task(destroy_state(shard));
    } else if (Replica* replica = open_replica(stored)) {
      if (downtime_marker_.was_downtime_long()) replica->get_core().record_long_downtime();
    }
  }
}

Replica* LaneHost::open_replica(const RecoveredGroup& stored) {
  auto replica = std::make_unique<Replica>(context_, stored);
  if (const Status status = replica->recover_state(); !status) {
    spdlog::error("the replica of shard_id={} is damaged and waits for a leader to replace it: {}",
                  stored.shard.value, describe_error(status.error()));
    record_coverage("raft.damaged_replica");
    tombstones_[stored.shard] = {{}, stored.hard_state, Tombstone::Stage::kDamaged};
    return nullptr;
  }
  replica->schedule_flush();
  return (replicas_[stored.shard] = std::move(replica)).get();
}

Replica* LaneHost::create_replica_for(ShardId shard, const Message& message) {
  if (!owns_shard(shard)) return nullptr;
  const auto found = tombstones_.find(shard);
  if (found == tombstones_.end()) {
    const bool implies_membership = std::holds_alternative<AppendRequest>(message.body) ||
                                    std::holds_alternative<VoteRequest>(message.body);
    return implies_membership ? open_replica({.shard = shard}) : nullptr;
  }
  const Tombstone tombstone = found->second;
  if (!implies_membership_after(message, tombstone.position)) return nullptr;
  if (tombstone.stage == Tombstone::Stage::kDamaged &&
      std::holds_alternative<AppendRequest>(message.body)) {
    store_tombstone(shard, {}, tombstone.hard_state);
  }
  return recreate_replica(shard);
}

Replica* LaneHost::recreate_replica(ShardId shard) {
  const Tombstone tombstone = tombstones_.at(shard);
  if (tombstone.stage != Tombstone::Stage::kDestroyed) return nullptr;

  record_coverage("raft.recreate_replica");
  tombstones_.erase(shard);
  HardState hard_state = tombstone.hard_state;
  hard_state.is_removed = false;
  submit_writes({make_log_reset(shard, {}, hard_state)}, [] {});
  return open_replica({.shard = shard, .hard_state = hard_state});
}

Status LaneHost::start_group(ShardId shard, std::vector<Member> voters, bool is_verified) {
  std::ranges::sort(voters);
  if (!owns_shard(shard)) {
    return make_error(ErrorCode::kInvalidArgument, "shard_id={} does not belong to lane={}", shard,
                      options_.lane);
  }
  if (std::ranges::adjacent_find(voters, {}, &Member::node) != voters.end() ||
      !std::ranges::binary_search(voters, context_.self)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the voters of shard_id={} must be on distinct nodes and include node_id={} "
                      "with disk_id={}",
                      shard, context_.self.node, context_.self.disk);
  }
  if (tombstones_.contains(shard)) return {};
  Replica* replica = find_replica(shard);
  if (replica == nullptr) replica = open_replica({.shard = shard});
  if (replica != nullptr && has_never_joined_group(replica->get_core())) {
    replica->get_core().bootstrap_group(std::move(voters), is_verified);
    replica->schedule_flush();
  }
  return {};
}

Status LaneHost::restart_empty_group(ShardId shard, uint64_t recovery_epoch,
                                     std::vector<NodeId> target_nodes) {
  if (!owns_shard(shard)) {
    return make_error(ErrorCode::kInvalidArgument, "shard_id={} does not belong to lane={}", shard,
                      options_.lane);
  }
  Replica* replica = find_replica(shard);
  if (const auto tombstone = tombstones_.find(shard); tombstone != tombstones_.end()) {
    if (tombstone->second.stage == Tombstone::Stage::kDamaged)
      store_tombstone(shard, {}, tombstone->second.hard_state);
    replica = recreate_replica(shard);
  } else if (replica == nullptr) {
    replica = open_replica({.shard = shard});
  }
  if (replica == nullptr)
    return make_error(ErrorCode::kUnavailable,
                      "an earlier replica of shard_id={} is being destroyed", shard);
  return replica->restart_empty(recovery_epoch, std::move(target_nodes));
}

bool LaneHost::enter_recovery_epoch(ShardId shard, uint64_t recovery_epoch) {
  Replica* const replica = find_replica(shard);
  if (replica == nullptr) return true;
  const Core& core = replica->get_core();
  // Only the term of this message has an effect.
  if (get_recovery_epoch(core.get_term()) < recovery_epoch)
    replica->receive_message(context_.self,
                             {Term(recovery_epoch * kTermsPerEpoch), ReadResponse{}});
  return core.get_leader_member() || !core.has_unsynced_changes();
}

void LaneHost::remove_group(ShardId shard, LogPosition committed_position) {
  Replica* replica = find_replica(shard);
  if (replica != nullptr &&
      replica->get_core().get_log().get_last_position() <= committed_position) {
    remove_replica(*replica, committed_position);
  }
}

void LaneHost::remove_replica(Replica& replica, LogPosition position) {
  const ShardId shard = replica.get_shard_id();
  const HardState hard_state = replica.get_core().get_hard_state();
  record_coverage("raft.remove_replica");
  replica.report_forced_recovery(position.term);
  replica.end_leadership();
  replicas_.extract(shard);
  context_.log.set_backlog(shard, false);
  store_tombstone(shard, position, hard_state);
}

// The tombstone is durable before the state is destroyed, so a crash leaves no log without state.
void LaneHost::store_tombstone(ShardId shard, LogPosition position, HardState hard_state) {
  hard_state.is_verified = false;
  hard_state.is_removed = true;
  hard_state.vote_floor = std::max(hard_state.vote_floor, position);
  tombstones_[shard] = {position, hard_state};
  submit_writes({make_log_reset(shard, position, hard_state)},
                [this, shard] { scope_.spawn_task(destroy_state(shard)); });
}

Task<> LaneHost::destroy_state(ShardId shard) {
  for (;;) {
    const Status status = co_await context_.factory.destroy_state(shard);
    if (status) break;
    spdlog::warn("cannot delete the state of shard_id={}: {}", shard.value,
                 describe_error(status.error()));
    co_await sleep_for(kDestroyRetryDelay);
  }
  tombstones_.at(shard).stage = Tombstone::Stage::kDestroyed;
}

}  // namespace reelfs::raft
