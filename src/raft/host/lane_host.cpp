#include "raft/host/lane_host.h"

#include <algorithm>
#include <utility>

#include "runtime/test_hooks.h"

namespace reelfs::raft {
namespace {

constexpr TickCount kCompactionPollTicks = 4;
constexpr TickCount kDowntimeMarkerTicks = 20;

Task<Result<rpc::Empty>> wait_for_chunk_result(Result<Future<Status>> result) {
  if (!result) co_return make_error(std::move(result.error()));
  if (!co_await result->wait_for(kSnapshotChunkTimeout)) co_return make_error(ErrorCode::kTimeout);
  CO_RETURN_IF_ERROR(co_await result->get_value());
  co_return rpc::Empty();
}

}  // namespace

std::unique_ptr<Host> Host::create_host(HostOptions options, rpc::Endpoint& endpoint,
                                        SharedLog& log, StateMachineFactory& factory) {
  return std::make_unique<LaneHost>(std::move(options), endpoint, log, factory);
}

LaneHost::LaneHost(HostOptions options, rpc::Endpoint& endpoint, SharedLog& log,
                   StateMachineFactory& factory)
    : options_(std::move(options)),
      lifetime_(std::make_shared<LaneHost*>(this)),
      peers_(options_, {options_.node, log.get_disk_id()}, endpoint,
             [this](NodeId node) { suspect_leaders(node); }),
      context_{.self = {options_.node, log.get_disk_id()},
               .restored_disk_limit = options_.restored_disk_limit,
               .tick_interval = options_.tick_interval,
               .log = log,
               .factory = factory,
               .peers = peers_,
               .schedule_flush = [this](ShardId shard) {
                 unflushed_shards_.push_back(shard);
                 schedule_flush();
               }} {
  register_handlers(endpoint);
  recover_replicas();
  refresh_downtime_marker();
  scope_.spawn_task(run_ticks());
}

void LaneHost::register_handlers(rpc::Endpoint& endpoint) {
  const std::weak_ptr lifetime = lifetime_;
  endpoint.register_message_handler<MessageBatch>(
      PeerRole::kNode, [this, lifetime](MessageBatch batch, rpc::CallContext context) {
        if (!lifetime.expired()) receive_batch(std::move(batch), context);
      });
  endpoint.register_handler<SnapshotChunk>(
      PeerRole::kNode, [this, lifetime](SnapshotChunk chunk, rpc::CallContext /*context*/) {
        if (lifetime.expired()) return wait_for_chunk_result(make_error(ErrorCode::kUnavailable));
        return wait_for_chunk_result(receive_snapshot_chunk(std::move(chunk)));
      });
}

void LaneHost::receive_batch(MessageBatch batch, const rpc::CallContext& context) {
  if (batch.version != kWireVersion || batch.sender.node == options_.node) return;
  const Peer& peer = peers_.record_batch(batch, context);
  for (GroupMessage& message : batch.messages) {
    if (message.recipient_disk != context_.self.disk) continue;
    Replica* replica = find_replica(message.shard);
    if (replica == nullptr) replica = create_replica_for(message.shard, message.message);
    if (replica == nullptr) continue;
    replica->receive_message(batch.sender, std::move(message.message));
    if (const std::optional<LogPosition> position = replica->get_core().get_removal()) {
      remove_replica(*replica, *position);
    }
  }
  if (batch.heartbeat) receive_heartbeat(batch.sender, peer, *batch.heartbeat);
  if (peers_.has_queued_batches()) schedule_flush();
}

void LaneHost::receive_heartbeat(Member sender, const Peer& peer, const Heartbeat& heartbeat) {
  if (heartbeat.leader_digest == peer.followed_groups.digest) {
    for (const ShardId shard : peer.followed_groups.shards) {
      Replica* replica = find_replica(shard);
      if (replica != nullptr && replica->get_core().get_leader_member() == sender) {
        replica->get_core().confirm_leader();
      }
    }
  }
  if (heartbeat.follower_digest == peer.led_groups.digest) {
    for (const ShardId shard : peer.led_groups.shards) {
      Replica* replica = find_replica(shard);
      Leader* leader = replica != nullptr ? replica->get_core().get_leader() : nullptr;
      if (leader != nullptr) leader->confirm_follower(sender);
    }
  }
}

Result<Future<Status>> LaneHost::receive_snapshot_chunk(SnapshotChunk chunk) {
  if (chunk.version != kWireVersion) {
    return make_error(ErrorCode::kNotSupported, "snapshot has version={}, expected {}",
                      chunk.version, kWireVersion);
  }
  Replica* replica = find_replica(chunk.shard);
  if (replica == nullptr || chunk.recipient_disk != context_.self.disk) {
    return make_error(ErrorCode::kNotFound, "no replica of shard_id={} on disk_id={}", chunk.shard,
                      chunk.recipient_disk);
  }
  return replica->receive_snapshot_chunk(std::move(chunk));
}

void LaneHost::suspect_leaders(NodeId node) {
  for (const auto& [shard, replica] : replicas_) {
    if (replica->get_leader_hint() != node) continue;
    replica->get_core().suspect_leader();
    replica->schedule_flush();
  }
}

Task<> LaneHost::run_ticks() {
  for (;;) {
    const TimePoint due_time = get_loop().get_time() + peers_.get_tick_interval();
    co_await sleep_for(peers_.get_tick_interval());
    options_.on_tick_delay(get_loop().get_time() - due_time);
    ++tick_;
    const DiskMonitor* const monitor = options_.disk_monitor;
    DiskCondition disk_condition = DiskCondition::kHealthy;
    if (monitor != nullptr) {
      disk_condition = monitor->is_stalled() ? DiskCondition::kStalled : monitor->get_condition();
    }
    const bool has_recent_delay = monitor != nullptr && monitor->has_recent_delay();
    if (disk_condition == DiskCondition::kStalled) record_coverage("raft.disk_stalled");
    partly_connected_ticks_ = options_.is_partly_connected() ? partly_connected_ticks_ + 1 : 0;
    context_.is_partly_connected = partly_connected_ticks_ >= kCallFailureTicks;
    context_.is_demoted = options_.is_demoted();
    peers_.begin_tick();
    for (const auto& [shard, replica] : replicas_) {
      replica->advance_tick(disk_condition, has_recent_delay);
      if (tick_ % kCompactionPollTicks == 0) replica->compact_log();
    }
    peers_.finish_tick();
    if (peers_.has_queued_batches()) schedule_flush();
    refresh_downtime_marker();
  }
}

// A further restart must not hide a long downtime.
void LaneHost::refresh_downtime_marker() {
  if (tick_ >= next_marker_tick_ && std::ranges::none_of(replicas_, [](const auto& entry) {
        return entry.second->get_core().had_long_downtime();
      })) {
    downtime_marker_.store_current_time();
    next_marker_tick_ = tick_ + kDowntimeMarkerTicks;
  }
}

void LaneHost::schedule_flush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  get_loop().defer([this, lifetime = std::weak_ptr(lifetime_)] {
    if (!lifetime.expired()) flush_replicas();
  });
}

void LaneHost::flush_replicas() {
  is_flush_scheduled_ = false;
  std::vector<LogWrite> writes;
  std::vector<std::pair<ShardId, Incarnation>> writers;
  for (const ShardId shard : std::exchange(unflushed_shards_, {})) {
    Replica* replica = find_replica(shard);
    if (replica == nullptr) continue;
    if (std::optional<LogWrite> write = replica->flush_output()) {
      writes.push_back(std::move(*write));
      writers.emplace_back(shard, replica->get_core().get_incarnation());
    }
  }
  peers_.send_batches();
  if (writes.empty()) return;
  submit_writes(std::move(writes), [this, writers = std::move(writers)] {
    for (const auto& [shard, incarnation] : writers) {
      Replica* replica = find_replica(shard);
      if (replica != nullptr && replica->get_core().get_incarnation() == incarnation) {
        replica->complete_write();
      }
    }
  });
}

void LaneHost::submit_writes(std::vector<LogWrite> writes, Callback on_durable) {
  context_.log.submit_writes(std::move(writes), [lifetime = std::weak_ptr(lifetime_),
                                                 on_durable = std::move(on_durable)]() mutable {
    if (lifetime.expired()) return;
    on_durable();
  });
}

std::vector<GroupStatus> LaneHost::get_group_statuses() const {
  std::vector<GroupStatus> statuses;
  statuses.reserve(replicas_.size());
  for (const auto& [shard, replica] : replicas_) statuses.push_back(replica->get_status());
  return statuses;
}

}  // namespace reelfs::raft
