#include "simulation/trash_check.h"

#include "admin/map_change.h"
#include "admin/trash.h"
#include "client/path.h"
#include "controller/requests.h"
#include "runtime/test_hooks.h"

namespace reelfs::simulation {

Task<Status> TrashCheck::run_administrator() {
  const std::vector addresses{cluster_.get_address(NodeId())};
  while (!connection_ && !is_stopping_) {
    auto connection = co_await admin::ClusterConnection::connect_to_cluster(
        client_.process.get_network(), addresses);
    if (connection) connection_ = std::move(*connection);
    co_await sleep_for(100ms);
  }
  CO_ASSIGN_OR_RETURN(session_, co_await client::Session::create_session(client_.client));
  for (size_t index = 0; !is_stopping_; ++index) {
    const Status status = co_await remove_and_restore(fmt::format("trash{}", index));
    if (has_error(status, ErrorCode::kSessionExpired)) co_return Status();
    if (!has_error(status, ErrorCode::kNoSpace)) CO_RETURN_IF_ERROR(status);
    co_await sleep_for(100ms);
  }
  const Status status = co_await session_->close_session();
  co_return has_error(status, ErrorCode::kSessionExpired) ? Status() : status;
}

Task<Status> TrashCheck::remove_and_restore(std::string name) {
  constexpr size_t kFileSize = 70'000;
  Simulator& simulator = cluster_.get_simulator();
  const auto count_shortages = [&simulator] {
    return simulator.get_hooks().get_coverage_count("trash.retention_shortened");
  };
  const auto shortage_count = count_shortages();
  const Bytes content(std::string(kFileSize, name.back()) + name);
  CO_ASSIGN_OR_RETURN(const InodeId directory,
                      co_await client::create_directories(*session_, {}, "/" + name));
  CO_ASSIGN_OR_RETURN(const auto file, co_await session_->create_file({}, {directory, "file"}));
  CO_RETURN_IF_ERROR(co_await file->write_at(0, content));
  CO_RETURN_IF_ERROR(co_await file->close_file());

  const Duration removal_time = simulator.get_time();
  CO_RETURN_IF_ERROR(co_await session_->remove_entry({}, {directory, "file"}));
  CO_RETURN_IF_ERROR(
      co_await session_->remove_entry({}, {kRootInode, name}, RemoveKind::kDirectory));
  // The last delay makes the restoration concurrent with the expiry.
  co_await sleep_for(simulator.get_random().choose_value<Duration>({0s, 2s, kRetention + 2s}));
  CO_RETURN_IF_ERROR(co_await restore_path(name));
  const bool may_have_expired =
      simulator.get_time() - removal_time >= kRetention || count_shortages() > shortage_count;

  const auto restored = co_await client::open_path(*session_, {}, "/" + name + "/file");
  if (has_error(restored, ErrorCode::kNotFound)) {
    if (may_have_expired) co_return Status();
    co_return make_error(ErrorCode::kCorruptData, "/{}/file left the trash early", name);
  }
  if (!restored) co_return make_error(restored.error());
  CO_ASSIGN_OR_RETURN(const Bytes actual, co_await (*restored)->read_at(0, 2 * kFileSize));
  if (actual != content)
    co_return make_error(ErrorCode::kCorruptData, "/{}/file has other content than before", name);
  record_coverage("trash.restoration_verified");
  co_return co_await (*restored)->close_file();
}

// Repeats the command until it has run without a transient error.
Task<Status> TrashCheck::restore_path(std::string path) {
  while (true) {
    Status status = co_await connection_->refresh_map();
    const auto record_failure = [&](const std::string& /*path*/, const Result<std::string>& name) {
      if (!name && name.error().code != ErrorCode::kNotFound) status = make_error(name.error());
    };
    const auto report =
        co_await admin::undelete_tree(*connection_, {path, Duration::max(), record_failure});
    if (!report) status = make_error(report.error());
    if (status || !is_transient(status.error().code)) co_return status;
    co_await sleep_for(500ms);
  }
}

Status set_trash_retention(SimulatedCluster& cluster, Duration retention) {
  return cluster.get_simulator().run_task(admin::change_cluster_map(
      cluster.get_admin_connection(), controller::SetTrashRetentionRequest{retention}));
}

}  // namespace reelfs::simulation
