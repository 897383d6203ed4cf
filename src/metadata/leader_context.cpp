#include "metadata/leader_context.h"

namespace reelfs::metadata {

Task<Status> LeaderContext::visit_table(Table table, std::function<void(storage::Row&)> visit_row) {
  return leadership_->visit_rows(std::string(Key(table)), std::string(Key(table).get_prefix_end()),
                                 std::move(visit_row));
}

Task<Result<std::vector<storage::Row>>> LeaderContext::scan_table(Table table) {
  std::vector<storage::Row> rows;
  CO_RETURN_IF_ERROR(
      co_await visit_table(table, [&](storage::Row& row) { rows.push_back(std::move(row)); }));
  co_return rows;
}

void LeaderContext::set_snapshot_state(snapshot::SnapshotState state) {
  snapshot_state_ = std::move(state);
  ++snapshot_state_version_;
  leadership_->set_interceptor(snapshot_state_.snapshots.empty() ? nullptr : &history_);
}

void LeaderContext::set_suspension(Suspension suspension) {
  if (std::exchange(suspension_, suspension) > suspension) resumption_waiters_.notify_all();
}

Task<> LeaderContext::wait_for_resumption(Suspension suspension) {
  while (suspension_ >= suspension) co_await resumption_waiters_.wait();
}

}  // namespace reelfs::metadata
