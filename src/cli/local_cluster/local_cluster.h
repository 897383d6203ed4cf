#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "cli/local_cluster/node_records.h"

namespace reelfs::cli {

// Starts and stops the servers of an existing local cluster. Several commands may do so at once.
class LocalCluster {
 public:
  static Result<LocalCluster> open_cluster(const std::filesystem::path& directory);

  // Starts the nodes that are not running, and waits until the cluster is fully replicated, or has
  // served for a while without being so.
  Status start_all_nodes();
  Status start_node(NodeId node);
  Status stop_all_nodes();
  // Stops the nodes and deletes their files. Other files in the directory remain.
  Status remove_cluster();

  [[nodiscard]] const std::vector<NodeRecord>& get_nodes() const { return nodes_; }
  [[nodiscard]] std::filesystem::path get_client_config_path() const;

 private:
  LocalCluster(std::filesystem::path directory, std::vector<NodeRecord> nodes)
      : directory_(std::move(directory)), nodes_(std::move(nodes)) {}

  // Spawns those of `nodes` that are not running. Fails if one that it spawned earlier has exited.
  Status keep_nodes_running(const std::vector<NodeId>& nodes);
  Status wait_until_serving(const std::vector<NodeId>& nodes);
  // Returns false if a server still runs after `timeout`.
  bool signal_servers(int signal_number, Duration timeout) const;

  std::filesystem::path directory_;
  std::vector<NodeRecord> nodes_;
  std::set<NodeId> spawned_nodes_;
};

}  // namespace reelfs::cli
