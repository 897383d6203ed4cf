// One client's tree walk must not cost the other clients of its broker their keys.
#include "simulation/scenarios/file_system_test.h"

namespace reelfs::simulation {
namespace {

class BrokerEvictionTest : public SimulatedTest {
 protected:
  static constexpr size_t kWalkedDirectoryCount = 200;

  // Checks that the worker keeps its keys while `eviction` happens, and that they are still
  // recalled.
  void check_worker_beside_walk(ClusterOptions options, std::string_view eviction) {
    options.specification.metadata_lane_count = 1;
    SimulatedCluster cluster(simulator_, std::move(options));
    TestClient writer(cluster, {.metadata_cache_bytes = 0});
    const InodeId scripts = writer.create_directory(kRootInode, "scripts");
    const InodeId script = writer.create_file(scripts, "file");
    for (size_t index = 0; index < kWalkedDirectoryCount; ++index)
      writer.create_directory(kRootInode, std::to_string(index));
    simulator_.run_for(2s);

    const client::ClientOptions same_node{.preferred_address =
                                              writer.get_session().get_current_address()};
    TestClient worker(cluster, same_node);
    TestClient walker(cluster, same_node);
    for (TestClient* client : {&worker, &walker})
      ASSERT_EQ(client->find_inode(scripts, "file"), script);
    for (size_t index = 0; index < kWalkedDirectoryCount; ++index)
      walker.find_inode(kRootInode, std::to_string(index));

    EXPECT_GT(simulator_.get_hooks().get_coverage_count(eviction), kWalkedDirectoryCount);
    EXPECT_TRUE(worker.get_session().get_cache().get_values().contains_key({scripts}));
    ASSERT_EQ(worker.find_inode(scripts, "file"), script);
    ASSERT_TRUE(is_ok(writer.run_task(
        writer.get_session().remove_entry({}, {scripts, "file"}, RemoveKind::kFile))));
    for (TestClient* client : {&worker, &walker})
      EXPECT_EQ(client->find_inode(scripts, "file"), InodeId());
  }
};

TEST_F(BrokerEvictionTest, KeyLimitRecallsOnlyFromTheLargestHolder) {
  ClusterOptions options{.node_count = 3};
  options.node.metadata.lease_limit = 32;
  check_worker_beside_walk(options, "lease.evicted_by_broker");
}

TEST_F(BrokerEvictionTest, ValueLimitRecallsNothing) {
  ClusterOptions options{.node_count = 3};
  options.node.metadata.leased_value_bytes = 8192;
  check_worker_beside_walk(options, "lease.value_evicted_by_broker");
  EXPECT_EQ(simulator_.get_hooks().get_coverage_count("lease.evicted_by_broker"), 0);
}

}  // namespace
}  // namespace reelfs::simulation
