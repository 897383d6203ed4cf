#include "storage/leadership.h"

#include "raft/group.h"
#include "runtime/test_hooks.h"
#include "storage/lane_context.h"

namespace reelfs::storage {

Error make_not_leader_error(ShardId shard, std::optional<NodeId> leader_hint) {
  return {ErrorCode::kNotLeader, fmt::format("this node does not lead shard {}", shard),
          leader_hint ? uint64_t{leader_hint->value} + 1 : 0};
}

Leadership::Leadership(LaneContext& lane, raft::Group& group, Term term,
                       const AppliedRows& applied_rows)
    : lane_(&lane),
      group_(&group),
      applied_rows_(&applied_rows),
      shard_(group.get_shard_id()),
      term_(term) {
  ++lane_->leadership_count;
}

bool Leadership::is_low_on_space() const { return is_active() && lane_->is_low_on_space(); }

bool Leadership::has_healthy_successor() const {
  return is_active() && group_->has_healthy_successor();
}

bool Leadership::is_unreachable_for_calls() const {
  return is_active() && group_->is_unreachable_for_calls();
}

bool Leadership::has_pending_steps(const StepWatermark& watermark) const {
  return commit_index_ < watermark.proposed_index ||
         (!pending_loads_.empty() && pending_loads_.front().number <= watermark.load_count);
}

raft::GroupStatus Leadership::get_group_status() const { return group_->get_status(); }

Task<Status> Leadership::confirm_step(StepReceipt receipt) {
  const std::shared_ptr<Leadership> self = shared_from_this();
  if (!is_active()) co_return make_inactive_error();
  if (!receipt.has_writes) CO_RETURN_IF_ERROR(co_await group_->confirm_leadership());
  if (is_active() && receipt.index > commit_index_) {
    CommitWaiter waiter;
    waiter.index = receipt.index;
    commit_waiters_.insert(commit_waiters_.end(), waiter);
    co_await waiter.wakeup.wait();
  }
  if (receipt.index > commit_index_) co_return make_inactive_error();
  co_return Status();
}

Task<Status> Leadership::visit_rows(std::string begin, std::string end,
                                    std::function<void(Row&)> visit_row) {
  // A cache miss restarts the step, and the reader loads this many rows at once.
  constexpr size_t kPageRowCount = 1024;
  const std::shared_ptr<Leadership> self = shared_from_this();
  const auto scan_page = [&](View& view) -> Result<std::vector<Row>> {
    return view.scan_rows(begin, end, kPageRowCount);
  };
  while (true) {
    CO_ASSIGN_OR_RETURN(std::vector<Row> rows, co_await evaluate_step(scan_page));
    if (!rows.empty()) begin = get_successor_key(rows.back().key);
    for (Row& row : rows) visit_row(row);
    if (rows.size() < kPageRowCount) co_return Status();
    // A step on cached rows does not return to the event loop.
    co_await sleep_for(Duration());
  }
}

Task<Status> Leadership::wait_for_all_voters() {
  constexpr Duration kTimeout = 2s;
  constexpr Duration kPollPeriod = 10ms;
  const std::shared_ptr<Leadership> self = shared_from_this();
  if (!is_active()) co_return make_inactive_error();
  const LogIndex index = group_->get_status().last_position.index;
  const TimePoint deadline = get_loop().get_time() + kTimeout;
  while (!group_->is_durable_on_all_voters(index)) {
    if (get_loop().get_time() >= deadline)
      co_return make_error(ErrorCode::kTimeout, "a voter of shard {} lacks log index {}", shard_,
                           index);
    co_await sleep_for(kPollPeriod);
    if (!is_active()) co_return make_inactive_error();
  }
  co_return Status();
}

void Leadership::advance_commit_index(LogIndex index) {
  commit_index_ = std::max(commit_index_, index);
  while (!commit_waiters_.empty() && commit_waiters_.begin()->index <= commit_index_) {
    commit_waiters_.begin()->wakeup.notify_all();
    commit_waiters_.erase(commit_waiters_.begin());
  }
  wake_admission_waiters();
}

void Leadership::advance_applied_index(LogIndex index) {
  cache_.release_applied_rows(index);
  trim_cache();
  advance_commit_index(index);
}

void Leadership::end_leadership() {
  successor_hint_ = group_->get_leader_hint();
  detach_from_group();
  cache_.clear_rows();
  admission_waiters_.notify_all();
  for (CommitWaiter& waiter : commit_waiters_) waiter.wakeup.notify_all();
  commit_waiters_.clear();
}

void Leadership::detach_from_group() {
  --lane_->leadership_count;
  group_ = nullptr;
}

Status Leadership::finish_step(bool keeps_writes, StepReceipt* receipt) {
  Status status;
  StepReceipt outcome{view_.newest_read_index_};
  if (view_.has_written_virtual_key_) {
    status = make_error(ErrorCode::kReadOnly);
  } else if (keeps_writes && !view_.writes_.empty()) {
    Bytes payload = view_.encode_writes();
    if (payload.size() <= raft::kMaximumPayloadSize) {
      const auto is_uncounted = [this](const View::StagedWrite& write) {
        return is_key_uncounted_(write.row->get_key());
      };
      if (std::ranges::none_of(view_.writes_, is_uncounted)) proposed_bytes_ += payload.size();
      proposed_index_ = group_->propose_entry(std::move(payload));
      outcome = {proposed_index_, true};
      if (step_observer_ != nullptr) step_observer_->record_proposal(view_);
      view_.move_writes_to_cache(outcome.index);
    } else {
      status = make_error(ErrorCode::kValueTooLarge, "a step wrote {} bytes; the limit is {}",
                          payload.size(), raft::kMaximumPayloadSize);
    }
  }
  view_.discard_writes();
  view_.reader_ = nullptr;
  trim_cache();
  if (receipt != nullptr) *receipt = outcome;
  return status;
}

// A full write-back cache pauses applying, which in turn congests the group.
bool Leadership::can_start_step() const { return is_active() && !group_->is_congested(); }

Task<Status> Leadership::wait_for_admission() {
  while (is_active() && !can_start_step()) {
    record_coverage("storage.step_waits_for_admission");
    co_await admission_waiters_.wait();
  }
  if (!is_active()) co_return make_inactive_error();
  co_return Status();
}

Task<Status> Leadership::load_missed_rows(AppliedRowReader& reader) {
  record_coverage("storage.step_restarted");
  LaneContext& lane = *lane_;
  PendingLoad load;
  load.number = ++load_count_;
  pending_loads_.push_back(load);
  const Status status = co_await reader.load_missed_rows(lane.get_reader_pool());
  if (status) co_return Status();
  lane.report_store_failure(status.error());
  // Callers rely on a step being interrupted only by the end of the leadership.
  if (is_active()) group_->abandon_leadership();
  while (is_active()) co_await admission_waiters_.wait();
  co_return make_inactive_error();
}

void Leadership::trim_cache() {
  const bool evicts_all_rows = should_force_path("storage.evict_row_cache");
  cache_.evict_rows(evicts_all_rows ? 0 : lane_->get_row_cache_limit());
}

void Leadership::wake_admission_waiters() {
  if (!admission_waiters_.is_empty() && can_start_step()) admission_waiters_.notify_all();
}

tl::unexpected<Error> Leadership::make_inactive_error() const {
  return make_error(make_not_leader_error(shard_, successor_hint_));
}

}  // namespace reelfs::storage
