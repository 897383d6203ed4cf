#pragma once

#include <filesystem>
#include <memory>

#include "admin/cluster_connection.h"
#include "runtime/real/real_process.h"
#include "runtime/real/run_on_loop.h"

namespace reelfs::cli {

// An administrator's connection to a cluster, for use from the main thread.
class AdminClient {
 public:
  // `config_path` is a client.toml with an administrator's credentials.
  static Result<std::unique_ptr<AdminClient>> connect_to_cluster(
      const std::filesystem::path& config_path);

  explicit AdminClient(std::unique_ptr<RealProcess> process) : process_(std::move(process)) {}
  ~AdminClient() { process_->stop_threads(); }

  // Use the connection only within run_task: run_task(admin::collect_status(get_connection())).
  admin::ClusterConnection& get_connection() { return *connection_; }
  template <typename T>
  T run_task(Task<T> task) {
    return run_task_on_loop(loop_, std::move(task));
  }

 private:
  std::unique_ptr<RealProcess> process_;
  EventLoop& loop_ = process_->create_loop("admin");
  std::unique_ptr<admin::ClusterConnection> connection_;
};

}  // namespace reelfs::cli
