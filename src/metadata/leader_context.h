#pragma once

#include <functional>
#include <memory>
#include <string_view>
#include <type_traits>
#include <utility>

#include "metadata/inode_row.h"
#include "metadata/options.h"
#include "metadata/restarting_task.h"
#include "metadata/session/expired_sessions.h"
#include "metadata/snapshot/history.h"
#include "metadata/space_admission.h"
#include "metadata/transaction/rows.h"
#include "runtime/task_scope.h"
#include "storage/leadership.h"
#include "topology/shard_router.h"

namespace reelfs::metadata {

// How long an operation that holds no lock waits for locks before its sender has to resend it.
inline constexpr Duration kLockTimeout = 2s;

// What a snapshot's barrier holds back. Each value includes the previous one.
enum class Suspension : uint8_t {
  kNone,
  // No step may log an intent.
  kIntents,
  // No step may make a change that a client could observe, except the resolution of an intent.
  kChanges
};

// What all components of a shard leader share during one term. It leads to none of them: each gets
// those that it uses through its constructor.
class LeaderContext {
 public:
  LeaderContext(ShardRouter& router, const Options& options,
                std::shared_ptr<storage::Leadership> leadership, TaskScope& tasks)
      : router_(router),
        options_(options),
        leadership_(std::move(leadership)),
        shard_(leadership_->get_shard_id()),
        tasks_(tasks) {}
  ~LeaderContext() { leadership_->set_interceptor(nullptr); }

  // Runs `body`, a function Result<T>(View&), as a linearizable read of `inode`.
  template <typename Body>
  Task<std::invoke_result_t<Body&, storage::View&>> read_inode(InodeId inode, Body body) {
    const LockClaim claim = make_inode_claim(inode);
    if (locks_.has_intent(claim)) CO_RETURN_IF_ERROR(co_await locks_.wait_for_intents({claim}));
    co_return co_await leadership_->execute_step(std::move(body));
  }

  // Both read every row of `table` as Leadership::visit_rows does.
  Task<Status> visit_table(Table table, std::function<void(storage::Row&)> visit_row);
  Task<Result<std::vector<storage::Row>>> scan_table(Table table);

  // Runs `task` until it ends or the replica steps down.
  template <typename T>
  void spawn_task(Task<T> task) {
    if (leadership_->is_active()) tasks_.spawn_task(std::move(task));
  }
  // Runs the task that `create_task` returns. If that fails while the replica leads, it logs the
  // error under `name`, which is a literal, and runs a new one after a delay.
  void spawn_restarting_task(std::string_view name, std::function<Task<Status>()> create_task) {
    spawn_task(run_with_restarts(*leadership_, name, std::move(create_task), task_failure_));
  }
  [[nodiscard]] const RepeatedTaskFailure& get_task_failure() const { return task_failure_; }

  // See rpc::ClusterClock.
  [[nodiscard]] WallTime get_time() const { return router_.get_endpoint().get_clock().get_time(); }
  [[nodiscard]] ChangeContext make_change_context() const {
    return {get_time(), router_.get_map().feature_version,
            get_minimum_change_counter(leadership_->get_term())};
  }
  [[nodiscard]] Age make_age() const { return {get_time(), get_loop().generate_random()}; }
  TermScopedId issue_id() { return {shard_, leadership_->get_term(), ++last_issued_counter_}; }

  [[nodiscard]] ShardId get_shard_id() const { return shard_; }
  [[nodiscard]] storage::Leadership& get_leadership() const { return *leadership_; }
  [[nodiscard]] ShardRouter& get_router() const { return router_; }
  [[nodiscard]] const Options& get_options() const { return options_; }
  [[nodiscard]] LockTable& get_locks() { return locks_; }
  [[nodiscard]] SpaceAdmission& get_space() { return space_; }
  [[nodiscard]] session::ExpiredSessions& get_expired_sessions() { return expired_sessions_; }
  // As of the last round of the expiry.
  [[nodiscard]] const TrashSize& get_trash_size() const { return trash_size_; }
  void set_trash_size(const TrashSize& size) { trash_size_ = size; }
  // The orphans from before this time are reclaimed, unless a client holds them.
  [[nodiscard]] TimePoint get_reclamation_time() const { return reclamation_time_; }
  void set_reclamation_time(TimePoint time) { reclamation_time_ = time; }

  // As proposed.
  [[nodiscard]] const snapshot::SnapshotState& get_snapshot_state() const {
    return snapshot_state_;
  }
  // Advances with each call of set_snapshot_state.
  [[nodiscard]] uint64_t get_snapshot_state_version() const { return snapshot_state_version_; }
  void set_snapshot_state(snapshot::SnapshotState state);
  [[nodiscard]] const snapshot::History& get_history() const { return history_; }

  [[nodiscard]] bool are_intents_suspended() const { return suspension_ >= Suspension::kIntents; }
  [[nodiscard]] bool are_changes_suspended() const { return suspension_ == Suspension::kChanges; }
  void set_suspension(Suspension suspension);
  // Waits until less than `suspension` is in effect.
  Task<> wait_for_resumption(Suspension suspension = Suspension::kChanges);

 private:
  ShardRouter& router_;
  const Options& options_;
  std::shared_ptr<storage::Leadership> leadership_;
  ShardId shard_;
  // Belongs to the owner of the components, since its tasks must be destroyed before them.
  TaskScope& tasks_;
  uint64_t last_issued_counter_ = 0;
  LockTable locks_;
  session::ExpiredSessions expired_sessions_;
  snapshot::SnapshotState snapshot_state_;
  uint64_t snapshot_state_version_ = 0;
  snapshot::History history_{snapshot_state_};
  SpaceAdmission space_{router_, *leadership_, snapshot_state_};
  TrashSize trash_size_;
  RepeatedTaskFailure task_failure_;
  TimePoint reclamation_time_ = TimePoint::min();
  Suspension suspension_ = Suspension::kNone;
  WaitList resumption_waiters_;
};

}  // namespace reelfs::metadata
