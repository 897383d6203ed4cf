#pragma once

#include <memory>
#include <optional>

#include "raft/core/core.h"
#include "raft/group.h"
#include "raft/host/leadership_policy.h"
#include "raft/host/read_waiters.h"
#include "raft/host/replica_context.h"
#include "raft/host/snapshot_receiver.h"
#include "raft/host/snapshot_sender.h"

namespace reelfs::raft {

// Connects the Core of one group to its state machine, the shared log and the peers.
class Replica final : public Group {
 public:
  Replica(ReplicaContext& context, const RecoveredGroup& stored);

  // Fails if the stored state and the stored log do not belong together.
  Status recover_state();
  // Ends the leadership, if any, before the replica is removed.
  void end_leadership();
  // Logs what the replica may lose if `term` follows a forced recovery that it has not seen.
  void report_forced_recovery(Term term);
  // See Host::restart_empty_group.
  Status restart_empty(uint64_t recovery_epoch, std::vector<NodeId> target_nodes);
  Core& get_core() { return core_; }

  void receive_message(Member sender, Message message);
  Result<Future<Status>> receive_snapshot_chunk(SnapshotChunk chunk);
  void complete_write();
  void advance_tick(DiskCondition disk_condition, bool has_recent_delay);
  void compact_log();
  // Queues the due messages, and returns the due log write.
  std::optional<LogWrite> flush_output();

  [[nodiscard]] ShardId get_shard_id() const override { return shard_; }
  [[nodiscard]] bool is_leader() const override { return leadership_term_.has_value(); }
  [[nodiscard]] std::optional<NodeId> get_leader_hint() const override;
  [[nodiscard]] GroupStatus get_status() const override;
  [[nodiscard]] bool is_durable_on_all_voters(LogIndex index) const override {
    return core_.is_durable_on_all_voters(index);
  }
  LogIndex propose_entry(Bytes payload) override;
  [[nodiscard]] bool is_congested() const override;
  Task<Status> confirm_leadership() override;
  Status set_target_nodes(std::vector<NodeId> nodes) override;
  Status transfer_leadership(std::optional<NodeId> node) override;
  [[nodiscard]] bool has_healthy_successor() const override;
  [[nodiscard]] bool is_unreachable_for_calls() const override;
  void abandon_leadership() override { leadership_policy_.abandon_leadership(); }
  Status force_recovery(uint64_t minimum_epoch) override;

  void schedule_flush();

 private:
  // Follows each input to the core, before any other code can observe the group.
  void notify_state_machine();
  [[nodiscard]] LogIndex get_applicable_index() const;
  void update_apply_backlog();
  void apply_entries();
  Task<> retry_blocked_apply();
  void apply_entry(const Entry& entry);
  Task<std::vector<Entry>> read_stored_entries(LogIndex first, LogIndex last);
  Task<> apply_stored_entries(LogIndex first, LogIndex last);
  Task<> send_stored_entries(FetchRequest request, Term term);
  Task<> hedge_late_commit();
  void observe_log_backlog();
  void report_log_backlog(LogIndex overdue_index);
  void watch_followers(Leader& leader);
  [[nodiscard]] Error make_not_leader_error() const;

  ReplicaContext& context_;
  ShardId shard_;
  Core core_;
  LeadershipPolicy leadership_policy_{core_};
  bool is_flush_scheduled_ = false;
  Term reported_recovery_term_;

  LogIndex applied_index_;
  bool is_reading_to_apply_ = false;
  bool is_apply_retry_scheduled_ = false;
  TickCount blocked_apply_ticks_ = 0;
  // One entry at a time is timed from becoming applicable until it is applied.
  LogIndex timed_apply_index_;
  TickCount timed_apply_ticks_ = 0;
  bool has_apply_backlog_ = false;
  // The number of consecutive ticks, up to the last, at which SharedLog::has_backlog was true.
  TickCount log_backlog_ticks_ = 0;

  // Set while the state machine believes that it leads.
  std::optional<Term> leadership_term_;
  LogIndex reported_commit_index_;
  size_t unapplied_byte_count_ = 0;
  ReadWaiters read_waiters_;
  bool is_hedge_scheduled_ = false;
  Duration hedge_delay_{};

  std::unique_ptr<StateMachine> state_machine_;
  SnapshotSender snapshot_sender_;
  SnapshotReceiver snapshot_receiver_;
  TaskScope scope_;
};

}  // namespace reelfs::raft
