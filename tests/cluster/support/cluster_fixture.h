#pragma once

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "cli/local_cluster/node_records.h"
#include "cluster/support/private_network.h"
#include "cluster/support/shell.h"
#include "support/temporary_directory.h"

namespace reelfs::cluster_test {

// Runs scripts in a temporary directory, whose subdirectory "cluster" holds a local cluster. At the
// end it checks that no server has crashed, unmounts, and destroys the cluster.
class ClusterFixture : public testing::Test {
 protected:
  using Outcome = testing::AssertionResult;

  void TearDown() override;

  // Succeeds if the script exits with 0 and prints `text`.
  Outcome run_script(const std::string& script, std::string_view text = "") const;
  Outcome expect_failure(const std::string& script, int exit_code, std::string_view text) const;

  Outcome start_cluster(size_t node_count) const;
  Outcome start_node(size_t node_index) const;
  // Sends SIGKILL to all of the nodes, then waits until they have exited.
  Outcome kill_nodes(const std::vector<size_t>& node_indexes) const;
  // Mounts the cluster at the subdirectory `name`.
  Outcome mount_through_node(size_t node_index, const std::string& name);
  Outcome wait_until_healthy() const;
  Outcome run_fsck() const;
  [[nodiscard]] cli::NodeRecord get_node(size_t node_index) const;
  [[nodiscard]] std::filesystem::path get_path(const std::string& name) const {
    return directory_.get_path() / name;
  }

 private:
  void destroy_cluster() const;

  PrivateNetwork network_;
  TemporaryDirectory directory_;
  std::vector<std::string> mount_names_;
};

}  // namespace reelfs::cluster_test
