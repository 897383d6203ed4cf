#include "raft/host/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {
namespace {

constexpr size_t kCongestionByteLimit = size_t{16} << 20;
// A replica whose state machine refuses entries for this long gives up its leadership.
constexpr TickCount kBlockedApplyTicks = 40;
// A new leader serves only after it has applied its log, so with a longer backlog it yields.
constexpr TickCount kApplyBacklogTicks = 20;
// A node gives up its leaderships after a log backlog of this length. One flush ends a shorter one,
// which all nodes may have in turn, and each change of leaders restarts the snapshot transfers.
constexpr TickCount kLogBacklogTicks = 40;
constexpr Duration kLogReadRetryDelay = 100ms;
constexpr Duration kBlockedApplyRetryDelay = 2ms;
constexpr Duration kMinimumHedgeDelay = 2ms;
constexpr Duration kMaximumHedgeDelay = 50ms;
// The hedge delay doubles after a late commit and otherwise shrinks by this fraction, so about one
// observed commit in 20 is late, whatever the latency of the disks and the network.
constexpr int kHedgeDelayDecayDivisor = 32;

// Returns false for entries that exceed the CatchUpLimiter's rate, and for those after them. The
// leader finds the gap with its next heartbeat. A follower that is current is never limited.
bool admit_message(const Message& message, const LogState& state, ReplicaContext& context) {
  const auto* request = std::get_if<AppendRequest>(&message.body);
  if (request == nullptr || request->entries.empty()) return true;
  const bool has_gap = request->previous.index > state.get_last_index();
  if (!has_gap && request->entries.back().index >= request->commit_index) return true;
  uint64_t byte_count = 0;
  for (const Entry& entry : request->entries) byte_count += entry.payload.size();
  // A quorum may need a voter, which therefore may use the reserve. Entries are stored twice, in
  // the log and as rows.
  const bool lacks_space = !state.get_configuration().has_voter(context.self) &&
                           2 * byte_count > context.log.get_space().get_bytes_above_margin();
  if (lacks_space || get_loop().get_time() < context.log.get_catch_up_resume_time()) {
    record_coverage("raft.catch_up_paced");
    return false;
  }
  if (!has_gap) context.log.record_catch_up_bytes(byte_count);
  return true;
}

}  // namespace

Replica::Replica(ReplicaContext& context, const RecoveredGroup& stored)
    : context_(context),
      shard_(stored.shard),
      core_(context.self, Incarnation(get_loop().generate_random()), stored.hard_state,
            LogState(stored.base, stored.entries), context.restored_disk_limit),
      state_machine_(context.factory.open_state_machine(*this)),
      snapshot_sender_(context, shard_, core_, *state_machine_),
      snapshot_receiver_(core_, context.log, *state_machine_, applied_index_,
                         [this] { schedule_flush(); }) {}

Status Replica::recover_state() {
  applied_index_ = state_machine_->get_durable_index();
  return core_.recover_state(applied_index_, state_machine_->get_installed_snapshot());
}

void Replica::report_forced_recovery(Term term) {
  if (get_recovery_epoch(term) <=
      get_recovery_epoch(std::max(core_.get_term(), reported_recovery_term_)))
    return;
  reported_recovery_term_ = term;
  const LogPosition last = core_.get_log().get_last_position();
  if (last == LogPosition()) return;
  record_coverage("raft.report_forced_recovery");
  spdlog::warn(
      "forced recovery: shard_id={} continues from another node's log; this node's log ends at "
      "term={} index={}, and its entries after the position that the other node logged are "
      "discarded, including acknowledged changes",
      shard_.value, last.term.value, last.index.value);
}

void Replica::receive_message(Member sender, Message message) {
  if (!admit_message(message, core_.get_log(), context_)) return;
  report_forced_recovery(message.term);
  core_.receive_message(sender, std::move(message));
  notify_state_machine();
  schedule_flush();
}

Result<Future<Status>> Replica::receive_snapshot_chunk(SnapshotChunk chunk) {
  return snapshot_receiver_.receive_chunk(std::move(chunk));
}

void Replica::complete_write() {
  core_.complete_write();
  notify_state_machine();
  schedule_flush();
}

void Replica::advance_tick(DiskCondition disk_condition, bool has_recent_delay) {
  const bool is_blocked = applied_index_ < get_applicable_index() && !state_machine_->can_apply();
  blocked_apply_ticks_ = is_blocked ? blocked_apply_ticks_ + 1 : 0;
  update_apply_backlog();
  observe_log_backlog();
  leadership_policy_.set_partly_connected(context_.is_partly_connected ||
                                          is_unreachable_for_calls());
  leadership_policy_.set_apply_backlog(has_apply_backlog_ && !is_leader());
  leadership_policy_.set_avoids_leadership(context_.is_demoted || state_machine_->is_divergent() ||
                                           log_backlog_ticks_ >= kLogBacklogTicks);
  leadership_policy_.advance_tick(
      blocked_apply_ticks_ < kBlockedApplyTicks ? disk_condition : DiskCondition::kStalled,
      has_recent_delay);
  core_.advance_tick();
  if (Leader* leader = core_.get_leader()) {
    watch_followers(*leader);
  } else if (const std::optional<Member> member = core_.get_leader_member()) {
    context_.peers.watch_peer(member->node)
        .followed_groups.add_link(shard_, core_.get_term(), core_.get_incarnation(),
                                  core_.get_hard_state().is_verified);
  }
  notify_state_machine();
  snapshot_sender_.advance_tick();
  snapshot_receiver_.advance_tick();
  schedule_flush();
}

void Replica::update_apply_backlog() {
  const bool is_late = ++timed_apply_ticks_ >= kApplyBacklogTicks;
  if (applied_index_ < timed_apply_index_) {
    has_apply_backlog_ |= is_late;
    return;
  }
  timed_apply_index_ = get_applicable_index();
  timed_apply_ticks_ = 0;
  has_apply_backlog_ = is_late && applied_index_ < timed_apply_index_;
}

void Replica::watch_followers(Leader& leader) {
  for (const Progress& follower : leader.get_followers()) {
    if (!follower.is_reachable() || !follower.incarnation) continue;
    context_.peers.watch_peer(follower.member.node)
        .led_groups.add_link(shard_, core_.get_term(), *follower.incarnation, follower.is_verified);
  }
  const Configuration& configuration = core_.get_log().get_configuration();
  std::map<NodeId, DiskId> current_disks;
  for (const NodeId node : configuration.target_nodes) {
    if (node != context_.self.node) context_.peers.watch_peer(node);
    if (const std::optional<DiskId> disk = context_.peers.get_current_disk(node)) {
      current_disks[node] = *disk;
    }
  }
  leader.reconcile_members(std::move(current_disks));
}

void Replica::observe_log_backlog() {
  const bool had_log_backlog = log_backlog_ticks_ > 0;
  const bool has_log_backlog = context_.log.has_backlog();
  log_backlog_ticks_ = has_log_backlog ? log_backlog_ticks_ + 1 : 0;
  core_.set_ignores_entries(has_log_backlog);
  // The proposer checks is_congested again after on_commit.
  if (had_log_backlog && !has_log_backlog && is_leader())
    state_machine_->on_commit(core_.get_log().get_commit_index());
}

void Replica::report_log_backlog(LogIndex overdue_index) {
  // Only a quorum can commit the other entries, and it may need this node.
  if (!is_bug_planted("raft.backlog_counts_uncommitted"))
    overdue_index = std::min(overdue_index, core_.get_log().get_commit_index());
  // On a full disk, the flush may need space that only further writes release: that of
  // deleted files, or the segments behind a group that is copied.
  context_.log.set_backlog(shard_, !context_.log.is_low_on_space() &&
                                       state_machine_->get_durable_index() < overdue_index);
}

void Replica::compact_log() {
  const LogIndex overdue_index = context_.log.get_overdue_index(shard_);
  report_log_backlog(overdue_index);
  const Leader* leader = core_.get_leader();
  if (leader != nullptr) {
    for (const Progress& follower : leader->get_followers()) {
      if (follower.match_index >= applied_index_ ||
          (follower.needs_snapshot && !follower.is_reachable()))
        continue;
      context_.log.report_follower(
          shard_, follower.match_index,
          context_.tick_interval * static_cast<int64_t>(follower.silent_ticks));
    }
  }
  LogIndex target = std::max(context_.log.get_compaction_target(shard_), overdue_index);
  if (should_force_path("raft.compact_early")) target = applied_index_;
  if (target <= core_.get_log().get_base().index || snapshot_receiver_.is_committing()) return;
  const LogIndex durable_index = state_machine_->get_durable_index();
  if (durable_index < std::min(target, applied_index_)) state_machine_->request_flush();
  target = std::min(target, durable_index);
  if (leader != nullptr && !context_.log.is_low_on_space()) {
    const LogIndex limit =
        std::min(leader->get_compaction_limit(), snapshot_sender_.get_compaction_limit());
    target = std::min(target, std::max(limit, overdue_index));
  }
  core_.compact_log(target);
  schedule_flush();
}

void Replica::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) context_.schedule_flush(shard_);
}

std::optional<LogWrite> Replica::flush_output() {
  is_flush_scheduled_ = false;
  std::optional<LogWrite> write = core_.prepare_output();
  if (write) write->shard = shard_;
  Output& output = core_.get_output();
  for (OutgoingMessage& outgoing : output.messages) {
    context_.peers.queue_message(outgoing.recipient.node,
                                 {shard_, outgoing.recipient.disk, std::move(outgoing.message)});
  }
  output.messages.clear();
  for (const FetchRequest& request : std::exchange(output.fetches, {})) {
    scope_.spawn_task(send_stored_entries(request, core_.get_term()));
  }
  const Leader* leader = core_.get_leader();
  if (!is_hedge_scheduled_ && leader != nullptr && leader->is_withholding_uncommitted_entries()) {
    is_hedge_scheduled_ = true;
    scope_.spawn_task(hedge_late_commit());
  }
  notify_state_machine();
  core_.release_entries(applied_index_);
  return write;
}

// Lets the batched followers replace a follower that has died or slowed down.
Task<> Replica::hedge_late_commit() {
  const LogIndex index = core_.get_log().get_last_index();
  hedge_delay_ = std::clamp(hedge_delay_, kMinimumHedgeDelay, kMaximumHedgeDelay);
  co_await sleep_for(hedge_delay_);
  is_hedge_scheduled_ = false;
  Leader* leader = core_.get_leader();
  if (leader == nullptr) co_return;
  if (core_.get_log().get_commit_index() < index) {
    record_coverage("raft.hedge_late_commit");
    leader->suspend_batching();
    hedge_delay_ *= 2;
  } else {
    hedge_delay_ -= hedge_delay_ / kHedgeDelayDecayDivisor;
  }
  schedule_flush();
}

void Replica::notify_state_machine() {
  const Leader* leader = core_.get_leader();
  if (leader == nullptr || leadership_term_ != core_.get_term()) end_leadership();
  if (leadership_term_) {
    read_waiters_.confirm_rounds(leader->get_confirmed_round(), context_.read_round_times);
    const LogIndex commit_index = core_.get_log().get_commit_index();
    if (std::exchange(reported_commit_index_, commit_index) < commit_index) {
      state_machine_->on_commit(commit_index);
    }
  }
  apply_entries();
  if (leader != nullptr && !leadership_term_ && applied_index_ >= leader->get_first_index() &&
      !snapshot_receiver_.is_committing()) {
    spdlog::debug("leading shard_id={} in term={}", shard_.value, core_.get_term().value);
    leadership_term_ = core_.get_term();
    state_machine_->on_leadership_gained(core_.get_term());
  }
}

void Replica::end_leadership() {
  if (!leadership_term_) return;
  leadership_term_.reset();
  unapplied_byte_count_ = 0;
  read_waiters_.fail_rounds();
  state_machine_->on_leadership_lost();
}

// The state machine never gets ahead of the durable log, so that the log continues from its
// applied index after a crash.
LogIndex Replica::get_applicable_index() const {
  return std::min(core_.get_log().get_commit_index(), core_.get_log().get_durable_index());
}

void Replica::apply_entries() {
  const LogState& log = core_.get_log();
  while (applied_index_ < get_applicable_index() && !is_reading_to_apply_ &&
         !snapshot_receiver_.is_committing() && state_machine_->can_apply()) {
    const LogIndex index = applied_index_.get_next();
    const LogIndex first_cached_index = log.get_first_cached_index();
    if (index >= first_cached_index) {
      apply_entry(log.get_cached_entry(index));
    } else {
      const LogIndex last =
          std::min(get_applicable_index(), LogIndex(first_cached_index.value - 1));
      scope_.spawn_task(apply_stored_entries(index, last));
    }
  }
  if (applied_index_ < get_applicable_index() && !state_machine_->can_apply() &&
      !std::exchange(is_apply_retry_scheduled_, true)) {
    scope_.spawn_task(retry_blocked_apply());
  }
}

// Waiting for the next tick would limit an idle replica to one write-back cache per tick.
Task<> Replica::retry_blocked_apply() {
  co_await sleep_for(kBlockedApplyRetryDelay);
  is_apply_retry_scheduled_ = false;
  schedule_flush();
}

void Replica::apply_entry(const Entry& entry) {
  applied_index_ = entry.index;
  // Under saturation the state machine is full at every tick, although it makes progress.
  blocked_apply_ticks_ = 0;
  if (entry.type != EntryType::kData) {
    state_machine_->apply_entry(entry.index, {});
    return;
  }
  if (leadership_term_) unapplied_byte_count_ -= entry.payload.size();
  state_machine_->apply_entry(entry.index, entry.payload);
}

// Returns no entries after a failure.
Task<std::vector<Entry>> Replica::read_stored_entries(LogIndex first, LogIndex last) {
  Result<std::vector<Entry>> entries =
      co_await context_.log.read_entries(shard_, first, last, kAppendByteLimit);
  if (entries) co_return std::move(*entries);
  // A concurrent compaction causes kNotFound.
  if (!has_error(entries, ErrorCode::kNotFound)) {
    spdlog::error("cannot read the log: shard_id={} index={}: {}", shard_.value, first.value,
                  describe_error(entries.error()));
  }
  co_await sleep_for(kLogReadRetryDelay);
  co_return std::vector<Entry>();
}

Task<> Replica::apply_stored_entries(LogIndex first, LogIndex last) {
  is_reading_to_apply_ = true;
  for (const Entry& entry : co_await read_stored_entries(first, last)) {
    if (entry.index != applied_index_.get_next() || snapshot_receiver_.is_committing()) break;
    apply_entry(entry);
  }
  is_reading_to_apply_ = false;
  schedule_flush();
}

Task<> Replica::send_stored_entries(FetchRequest request, Term term) {
  std::vector<Entry> entries = co_await read_stored_entries(request.first, request.last);
  if (core_.get_leader() == nullptr || core_.get_term() != term) co_return;
  core_.get_leader()->send_fetched_entries(request.follower, std::move(entries));
  schedule_flush();
}

std::optional<NodeId> Replica::get_leader_hint() const {
  const std::optional<Member> leader = core_.get_leader_member();
  return leader ? std::optional(leader->node) : std::nullopt;
}

Error Replica::make_not_leader_error() const {
  const std::optional<NodeId> hint = get_leader_hint();
  return {ErrorCode::kNotLeader, fmt::format("this node does not lead shard_id={}", shard_),
          hint ? uint64_t{hint->value} + 1 : 0};
}

GroupStatus Replica::get_status() const {
  GroupStatus status = core_.get_status();
  status.shard = shard_;
  status.applied_index = applied_index_;
  return status;
}

LogIndex Replica::propose_entry(Bytes payload) {
  REELFS_CHECK(is_leader() && payload.size() <= kMaximumPayloadSize,
               "cannot propose {} bytes: shard_id={} is_leader={}", payload.size(), shard_,
               is_leader());
  unapplied_byte_count_ += payload.size();
  schedule_flush();
  return core_.get_leader()->propose_entry(EntryType::kData, std::move(payload));
}

bool Replica::is_congested() const {
  return log_backlog_ticks_ > 0 || unapplied_byte_count_ > kCongestionByteLimit;
}

Task<Status> Replica::confirm_leadership() {
  if (!is_leader()) co_return make_error(make_not_leader_error());
  if (is_bug_planted("raft.skip_read_index")) co_return Status();
  const std::shared_ptr<ReadWaiters::Round> round =
      read_waiters_.join_round(core_.get_leader()->request_read_round());
  schedule_flush();
  co_await round->waiters.wait();
  // The replica may have been destroyed by now.
  co_return round->is_confirmed ? Status() : make_error(ErrorCode::kNotLeader);
}

Status Replica::set_target_nodes(std::vector<NodeId> nodes) {
  if (!is_leader()) return make_error(make_not_leader_error());
  schedule_flush();
  return core_.get_leader()->set_target_nodes(std::move(nodes));
}

Status Replica::transfer_leadership(std::optional<NodeId> node) {
  if (!is_leader()) return make_error(make_not_leader_error());
  schedule_flush();
  return core_.get_leader()->start_transfer(node);
}

bool Replica::has_healthy_successor() const {
  const Leader* leader = core_.get_leader();
  return leader != nullptr &&
         std::ranges::any_of(leader->get_followers(), &Progress::can_succeed_leader);
}

bool Replica::is_unreachable_for_calls() const {
  return context_.peers.is_unreachable_for_calls(core_.get_log().get_configuration().voters);
}

Status Replica::restart_empty(uint64_t recovery_epoch, std::vector<NodeId> target_nodes) {
  if (snapshot_receiver_.is_committing()) {
    return make_error(ErrorCode::kUnavailable, "shard_id={} is installing a snapshot", shard_);
  }
  RETURN_IF_ERROR(core_.restart_empty(recovery_epoch, std::move(target_nodes)));
  spdlog::warn(
      "forced recovery: this node is now the only voter of shard_id={}, which restarts empty",
      shard_.value);
  schedule_flush();
  return {};
}

Status Replica::force_recovery(uint64_t minimum_epoch) {
  if (snapshot_receiver_.is_committing()) {
    return make_error(ErrorCode::kUnavailable, "shard_id={} is installing a snapshot", shard_);
  }
  const LogPosition last = core_.get_log().get_last_position();
  RETURN_IF_ERROR(core_.force_recovery(minimum_epoch));
  spdlog::warn(
      "forced recovery: this node is now the only voter of shard_id={}, which continues after "
      "term={} index={}",
      shard_.value, last.term.value, last.index.value);
  schedule_flush();
  return {};
}

}  // namespace reelfs::raft
