#include "metadata/leader_context.h"

namespace reelfs::metadata {

Task<Result<std::vector<storage::Row>>> LeaderContext::scan_table(Table table) {
  return leadership_->evaluate_step(
      [table](storage::View& view) -> Result<std::vector<storage::Row>> {
        return view.scan_rows(Key(table), Key(table).get_prefix_end(), kNoRowLimit);
      });
}

void LeaderContext::set_snapshot_state(snapshot::SnapshotState state) {
  snapshot_state_ = std::move(state);
  ++snapshot_state_version_;
  leadership_->set_interceptor(snapshot_state_.snapshots.empty() ? nullptr : &history_);
}

void LeaderContext::set_changes_suspended(bool are_suspended) {
  are_changes_suspended_ = are_suspended;
  if (!are_suspended) resumption_waiters_.notify_all();
}

Task<> LeaderContext::wait_for_resumption() {
  while (are_changes_suspended_) co_await resumption_waiters_.wait();
}

}  // namespace reelfs::metadata
