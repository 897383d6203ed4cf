// A simulated cluster with small files on data disks, for tests of their placement.
#pragma once

#include "admin/maintenance.h"
#include "chunk/peers.h"
#include "support/cluster_test.h"

namespace reelfs::simulation {

class HandoverFixture : public ClusterTest {
 protected:
  static constexpr size_t kFileCount = 30;

  explicit HandoverFixture(uint64_t seed = 1) : ClusterTest(seed) {}

  static ClusterOptions make_disk_options(size_t node_count, size_t disk_count,
                                          Duration dead_node_timeout) {
    ClusterOptions options = make_options(node_count);
    options.data_disk_count = disk_count;
    options.specification.shards_per_node = 1;
    options.specification.metadata_lane_count = 1;
    options.node.chunks.cache_bytes = 0;
    options.node.chunks.client.minimum_bulk_bytes = 1;
    options.node.chunks.client.minimum_stripe_bytes = kChunkedFileSize / 2;
    options.node.controller.dead_node_timeout = dead_node_timeout;
    return options;
  }
  static ClusterOptions make_rack_options(size_t node_count) {
    ClusterOptions options = make_disk_options(node_count, 1, 10s);
    options.rack_count = 3;
    options.has_host_domains = true;
    return options;
  }

  void start_with_files(const ClusterOptions& options, size_t file_count = kFileCount) {
    start_cluster(options);
    // The controller adds the groups of the data disks.
    simulator_.run_for(5s);
    publish_files(file_count);
  }
  // Requires at least seven nodes.
  void start_with_stripes(const ClusterOptions& options, size_t file_count = kFileCount) {
    start_with_files(options, file_count);
    simulator_.run_for(50s);
    ASSERT_GE(get_coverage("chunk.stripe_written"), file_count);
  }
  void publish_files(size_t file_count) {
    for (size_t index = 0; index < file_count; ++index)
      ASSERT_TRUE(is_ok(run_client(publish_file(fmt::format("/{}", index), kChunkedFileSize))));
  }
  void remove_files(size_t file_count) {
    for (size_t index = 0; index < file_count; ++index) {
      // An empty file replaces it.
      ASSERT_TRUE(is_ok(run_client(publish_file(fmt::format("/{}", index), 0))));
    }
  }

  static StorageTarget get_first_disk(uint32_t node) { return {NodeId(node), DiskIndex(1)}; }
  SimulatedHost& get_host(uint32_t node) { return cluster_->get_host(NodeId(node)); }
  SimulatedDisk& get_disk(uint32_t node) { return cluster_->get_data_disk(NodeId(node), 0); }
  void replace_disk(uint32_t node) {
    get_disk(node).set_offline(false);
    cluster_->replace_data_disk(NodeId(node), 0);
  }
  Status set_disk_state(StorageTarget disk, NodeState state) {
    return simulator_.run_task(
        admin::set_disk_state(cluster_->get_admin_connection(), disk, state));
  }
  uint64_t get_coverage(const std::string& name) {
    return simulator_.get_hooks().get_coverage_count(name);
  }

  // Reads only the map, because the comparisons of a status query start repairs.
  size_t count_held_groups(StorageTarget target) {
    admin::ClusterConnection& connection = cluster_->get_admin_connection();
    EXPECT_TRUE(is_ok(simulator_.run_task(connection.refresh_map())));
    const ClusterMap& map = connection.get_map();
    return std::ranges::count_if(map.chunk_groups, [&](const ChunkGroupInfo& group) {
      return std::ranges::count(chunk::list_holder_targets(map, group.id), target) > 0;
    });
  }
  void expect_recovery() {
    ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
    expect_intact_files();
  }
};

}  // namespace reelfs::simulation
