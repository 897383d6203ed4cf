#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <type_traits>

#include "base/ids.h"
#include "base/result.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"
#include "storage/applied_row_reader.h"
#include "storage/row_cache.h"
#include "storage/view.h"

namespace reelfs::raft {
class Group;
struct GroupStatus;
}  // namespace reelfs::raft

namespace reelfs::storage {

class LaneContext;

// Returns the kNotLeader error for `shard`.
Error make_not_leader_error(ShardId shard, std::optional<NodeId> leader_hint);

// What must be confirmed before the result of a step may be revealed.
struct StepReceipt {
  // The entry that holds the step's writes, or else the newest uncommitted entry that it read.
  LogIndex index;
  bool has_writes = false;
};

// Identifies the work that the steps of a leadership had started at one instant.
struct StepWatermark {
  LogIndex proposed_index;
  uint64_t load_count = 0;
};

// The right to read and write one shard during one term. It is created when the replica has become
// leader and applied all entries of earlier terms, and is held through std::shared_ptr. The leader
// evaluates each operation and replicates the resulting row writes; followers only store them.
//
// A `body` is a function Result<T>(View&). It may be restarted at any read, so its other side
// effects come after its last read; see View::end_reads. If it returns an error, its writes are
// discarded. Otherwise they are proposed as one atomic unit, with no suspension in between.
class Leadership : public std::enable_shared_from_this<Leadership> {
 public:
  Leadership(LaneContext& lane, raft::Group& group, Term term, const AppliedRows& applied_rows);

  [[nodiscard]] ShardId get_shard_id() const { return shard_; }
  [[nodiscard]] Term get_term() const { return term_; }
  // False for ever after the replica has stepped down. Pending and later calls get kNotLeader.
  [[nodiscard]] bool is_active() const { return group_ != nullptr; }
  // True while the disk is so full that operations which add data must be refused.
  [[nodiscard]] bool is_low_on_space() const;
  [[nodiscard]] bool has_healthy_successor() const;
  // See raft::Group::is_unreachable_for_calls.
  [[nodiscard]] bool is_unreachable_for_calls() const;
  [[nodiscard]] StepWatermark get_step_watermark() const { return {proposed_index_, load_count_}; }
  // True while a commit or a disk read that had started at `watermark` is unfinished.
  [[nodiscard]] bool has_pending_steps(const StepWatermark& watermark) const;
  // The size of all entries that the steps of this leadership have proposed, except those that
  // write a key which the predicate of set_uncounted_keys accepts.
  [[nodiscard]] uint64_t get_proposed_bytes() const { return proposed_bytes_; }
  void set_uncounted_keys(bool (*predicate)(std::string_view key)) {
    is_key_uncounted_ = predicate;
  }
  // Requires is_active(), which holds in the body of a step.
  [[nodiscard]] raft::GroupStatus get_group_status() const;

  // Applies to all later reads and writes. nullptr ends the interception.
  void set_interceptor(const RowInterceptor* interceptor) { view_.set_interceptor(interceptor); }
  // Applies to all later steps. nullptr ends the observation.
  void set_step_observer(StepObserver* observer) { step_observer_ = observer; }

  // Runs `body` without waiting for replication, so the result is a hint until confirm_step.
  template <typename Body>
  Task<std::invoke_result_t<Body&, View&>> evaluate_step(Body body, StepReceipt* receipt = nullptr);

  // Waits until receipt.index is committed in this term and, for a step without writes, until a
  // ReadIndex round that starts after this call has confirmed the leadership. After kNotLeader the
  // writes may or may not commit.
  Task<Status> confirm_step(StepReceipt receipt);
  // Waits until every voter has durably stored all earlier steps. Fails with kTimeout after 2 s.
  Task<Status> wait_for_all_voters();

  // evaluate_step followed by confirm_step: a linearizable operation. A transient error of `body`
  // is returned without confirmation; any other error is confirmed like a value.
  template <typename Body>
  Task<std::invoke_result_t<Body&, View&>> execute_step(Body body);

  // Calls `visit_row` for the rows from `begin` to before `end`, in key order and without
  // confirmation. Each page is a step of its own, so the rows are no atomic snapshot.
  Task<Status> visit_rows(std::string begin, std::string end, std::function<void(Row&)> visit_row);

 private:
  friend class Replica;

  struct PendingLoad : boost::intrusive::list_base_hook<AutoUnlink> {
    uint64_t number = 0;
  };

  struct CommitWaiter : boost::intrusive::set_base_hook<AutoUnlink> {
    bool operator<(const CommitWaiter& other) const { return index < other.index; }

    LogIndex index;
    WaitList wakeup;
  };

  // Notifications from the replica.
  void advance_commit_index(LogIndex index);
  void advance_applied_index(LogIndex index);
  void end_leadership();
  // Ends the leadership without waking tasks, which are about to be destroyed.
  void detach_from_group();

  // Returns std::nullopt after a cache miss.
  template <typename Body>
  std::optional<std::invoke_result_t<Body&, View&>> try_step(Body& body, AppliedRowReader& reader,
                                                             StepReceipt* receipt);
  // Proposes or discards the staged writes.
  Status finish_step(bool keeps_writes, StepReceipt* receipt);
  [[nodiscard]] bool can_start_step() const;
  Task<Status> wait_for_admission();
  Task<Status> load_missed_rows(AppliedRowReader& reader);
  void trim_cache();
  void wake_admission_waiters();
  [[nodiscard]] tl::unexpected<Error> make_inactive_error() const;

  // These three are valid while group_ is not nullptr.
  LaneContext* lane_;
  raft::Group* group_;
  const AppliedRows* applied_rows_;
  ShardId shard_;
  Term term_;
  LogIndex commit_index_;
  LogIndex proposed_index_;
  uint64_t proposed_bytes_ = 0;
  bool (*is_key_uncounted_)(std::string_view key) = [](std::string_view) { return false; };
  uint64_t load_count_ = 0;
  // The calls of load_missed_rows that are in progress, oldest first.
  boost::intrusive::list<PendingLoad, boost::intrusive::constant_time_size<false>> pending_loads_;
  std::optional<NodeId> successor_hint_;
  RowCache cache_;
  View view_{cache_};
  StepObserver* step_observer_ = nullptr;
  WaitList admission_waiters_;
  // A tree, because a resent request waits for the entry of its first copy, anywhere in a backlog.
  boost::intrusive::multiset<CommitWaiter, boost::intrusive::constant_time_size<false>>
      commit_waiters_;
};

template <typename Body>
Task<std::invoke_result_t<Body&, View&>> Leadership::evaluate_step(Body body,
                                                                   StepReceipt* receipt) {
  // Keeps this object alive from the first suspension on.
  std::shared_ptr<Leadership> self;
  AppliedRowReader reader(applied_rows_);
  while (true) {
    if (!can_start_step()) {
      self = shared_from_this();
      CO_RETURN_IF_ERROR(co_await wait_for_admission());
    }
    if (auto result = try_step(body, reader, receipt)) co_return std::move(*result);
    self = shared_from_this();
    CO_RETURN_IF_ERROR(co_await load_missed_rows(reader));
  }
}

template <typename Body>
Task<std::invoke_result_t<Body&, View&>> Leadership::execute_step(Body body) {
  const std::shared_ptr<Leadership> self = shared_from_this();
  StepReceipt receipt;
  auto result = co_await evaluate_step(std::move(body), &receipt);
  if (result.has_value() || !is_transient(result.error().code)) {
    CO_RETURN_IF_ERROR(co_await confirm_step(receipt));
  }
  co_return result;
}

template <typename Body>
std::optional<std::invoke_result_t<Body&, View&>> Leadership::try_step(Body& body,
                                                                       AppliedRowReader& reader,
                                                                       StepReceipt* receipt) {
  std::optional<std::invoke_result_t<Body&, View&>> result;
  view_.begin_step(reader);
  try {
    result.emplace(body(view_));
    if (step_observer_ != nullptr && result->has_value() && !view_.writes_.empty())
      step_observer_->derive_writes(view_);
  } catch (const CacheMiss&) {
    result.reset();
  }
  Status status = finish_step(result && result->has_value(), receipt);
  if (!status) result.emplace(make_error(std::move(status.error())));
  return result;
}

}  // namespace reelfs::storage
