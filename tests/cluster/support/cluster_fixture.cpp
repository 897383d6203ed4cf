#include "cluster/support/cluster_fixture.h"

#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "cli/local_cluster/creation.h"
#include "cli/local_cluster/server_process.h"
#include "runtime/real/wait_until.h"

namespace reelfs::cluster_test {

void ClusterFixture::TearDown() {
  for (const std::string& name : mount_names_) EXPECT_TRUE(run_script("fusermount3 -u -z " + name));
  if (cli::does_local_cluster_exist(directory_.get_path() / "cluster")) destroy_cluster();
  EXPECT_TRUE(run_script("! cat sanitizer.* 2>/dev/null"));
}

void ClusterFixture::destroy_cluster() const {
  // An orderly exit includes the leak check of a sanitized build.
  EXPECT_TRUE(run_script("reelfs cluster stop --directory cluster"));
  EXPECT_TRUE(
      expect_failure(R"(grep -E -A 20 ' critical |\*\*\* SIG' cluster/node-*/server.log)", 1, ""));
  if (HasFailure()) {
    fmt::print("{}",
               run_shell(directory_.get_path(), "tail -n 40 cluster/node-*/server.log").output);
  }
  EXPECT_TRUE(run_script("reelfs cluster destroy --directory cluster"));
}

ClusterFixture::Outcome ClusterFixture::run_script(const std::string& script,
                                                   std::string_view text) const {
  return has_outcome(run_shell(directory_.get_path(), script), 0, text);
}

ClusterFixture::Outcome ClusterFixture::expect_failure(const std::string& script, int exit_code,
                                                       std::string_view text) const {
  return has_outcome(run_shell(directory_.get_path(), script), exit_code, text);
}

ClusterFixture::Outcome ClusterFixture::start_cluster(size_t node_count) const {
  // The lane counts are those of a large machine, whatever CPUs the test has. But an emulated guest
  // is too slow to start several nodes with so many lanes.
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  const bool is_small = node_count > 1 && std::getenv("REELFS_TEST_IS_GUEST") != nullptr;
  const size_t core_count = is_small ? 2 : 32;
  const controller::ClusterSpecification specification =
      cli::size_local_cluster({.node_count = node_count}, core_count, /*memory_bytes=*/0)
          .specification;
  return run_script(fmt::format(
      "reelfs cluster start --directory cluster --nodes {} --metadata-lanes {} --data-lanes {}",
      node_count, specification.metadata_lane_count, specification.data_lane_count));
}

ClusterFixture::Outcome ClusterFixture::start_node(size_t node_index) const {
  return run_script(
      fmt::format("reelfs cluster start-node --directory cluster --node {}", node_index));
}

ClusterFixture::Outcome ClusterFixture::kill_nodes(const std::vector<size_t>& node_indexes) const {
  std::vector<cli::NodeRecord> nodes;
  for (const size_t index : node_indexes) {
    if (!cli::is_server_running(nodes.emplace_back(get_node(index)))) {
      return testing::AssertionFailure() << "node " << index << " is not running";
    }
  }
  for (const cli::NodeRecord& node : nodes) kill(node.pid, SIGKILL);
  return Outcome(wait_until([&] { return std::ranges::none_of(nodes, cli::is_server_running); }));
}

ClusterFixture::Outcome ClusterFixture::mount_through_node(size_t node_index,
                                                           const std::string& name) {
  Outcome outcome = run_script(
      fmt::format("mkdir {0}; reelfs mount --config cluster/client.toml --server {1} {0}", name,
                  get_node(node_index).address));
  if (outcome) mount_names_.push_back(name);
  return outcome;
}

ClusterFixture::Outcome ClusterFixture::wait_until_healthy() const {
  Outcome outcome = testing::AssertionFailure();
  const auto is_healthy = [&] {
    outcome = run_script("reelfs status --config cluster/client.toml");
    return static_cast<bool>(outcome);
  };
  return wait_until(is_healthy, 2min) ? testing::AssertionSuccess() : outcome;
}

ClusterFixture::Outcome ClusterFixture::run_fsck() const {
  return run_script("reelfs fsck --config cluster/client.toml");
}

cli::NodeRecord ClusterFixture::get_node(size_t node_index) const {
  return cli::load_node_records(directory_.get_path() / "cluster").value().at(node_index);
}

}  // namespace reelfs::cluster_test
