// A simulated cluster with hard disks, whose groups are filled with scaled-down stripes.
#pragma once

#include <optional>

#include "chunk/erasure/fragment_format.h"
#include "chunk/inspection.h"
#include "chunk/peers.h"
#include "runtime/wait_for_all.h"
#include "simulation/scenarios/file_system_test.h"
#include "topology/repair_priority.h"

namespace reelfs::simulation {

class RepairFixture : public SimulatedTest {
 protected:
  // A fragment of this size stands for one of kMaximumChunkSize.
  static constexpr uint32_t kFragmentBytes = 1024;

  static ClusterOptions make_options(size_t machine_count, size_t disk_count) {
    ClusterOptions options{.node_count = machine_count, .data_disk_count = disk_count};
    options.specification.shards_per_node = 1;
    options.specification.metadata_lane_count = 1;
    options.node.controller.dead_node_timeout = 5s;
    options.node.log.segment_bytes = 1 << 20;
    options.node.log.reserve_bytes = 1 << 20;
    options.node.metadata.files.inline_limit = 0;
    // The scrubber would repair the damage that some tests plant, and its rate is not scaled.
    options.node.chunks.maintenance.scrub_bytes_per_second = 1;
    return options;
  }

  // Starts the cluster, and commits `stripe_count` chunks whose ids fill_group uses.
  void start_cluster(const ClusterOptions& options, size_t stripe_count) {
    cluster_ = std::make_unique<SimulatedCluster>(simulator_, options);
    ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
    for (MapVersion version; std::exchange(version, refresh_map().version) != map_.version;)
      simulator_.run_for(6s);
    TestClient client(*cluster_);
    for (size_t index = 0; index < stripe_count; ++index) {
      const InodeId file = client.create_file(kRootInode, std::to_string(index));
      const WriteRequest request{.inode = file, .offset = 0, .data = Bytes(std::string("x"))};
      ASSERT_TRUE(is_ok(client.run_task(client.get_session().call(request))));
    }
    for (const ChunkGroupInfo& group : map_.chunk_groups) {
      if (group.storage_class != StorageClass::kFlashReplicated) continue;
      for (const chunk::ChunkReference& chunk : list_chunks(group.get_member_target(0), group.id))
        chunk_ids_.push_back(chunk.id);
    }
    ASSERT_EQ(chunk_ids_.size(), stripe_count);
  }

  const ClusterMap& refresh_map() {
    admin::ClusterConnection& connection = cluster_->get_admin_connection();
    static_cast<void>(simulator_.run_task(connection.refresh_map()));
    if (connection.get_map().version != map_.version) map_ = connection.get_map();
    return map_;
  }
  SimulatedDisk& get_disk(StorageTarget target) {
    const controller::NodeStatus status =
        cluster_->collect_status().value().nodes[target.node.value].value();
    return cluster_->get_host(target.node)
        .get_disk(
            std::ranges::find(status.data_disks, target.disk, &controller::DataDiskStatus::index)
                ->path);
  }
  // From now on, a fragment takes as long as one of kMaximumChunkSize on a hard disk.
  void enable_hard_disk_model() {
    HardDiskModel::Parameters parameters;
    parameters.bytes_per_second /=
        chunk::kMaximumChunkSize / (kFragmentBytes + chunk::kFragmentTrailerSize);
    for (SimulatedDisk* disk : list_data_disks()) disk->set_hard_disk_model(parameters);
  }
  std::vector<SimulatedDisk*> list_data_disks() {
    std::vector<SimulatedDisk*> disks;
    for (const NodeInfo& node : map_.nodes) {
      for (size_t position = 0; position < node.data_disks.size(); ++position)
        disks.push_back(&cluster_->get_data_disk(node.id, position));
    }
    return disks;
  }

  // A shard knows a chunk by its id alone, so stripes with committed ids count as referenced in any
  // group. That fills the groups under test without filling all others.
  void fill_group(const ChunkGroupInfo& group) {
    const std::string data(size_t{kFragmentBytes} * group.data_fragment_count, 'x');
    const std::vector<Bytes> fragments = chunk::encode_stripe(data, group.get_code());
    for (size_t index = 0; index < fragments.size(); ++index) {
      const StorageTarget target = group.get_member_target(index);
      std::vector<Task<Result<uint64_t>>> writes;
      for (const chunk::ChunkReference& fragment : list_fragments(group, index)) {
        writes.push_back(call_node(
            target.node, chunk::WriteChunkRequest{fragment, group.members, fragments[index],
                                                  target.disk, group.member_disks}));
      }
      for (const auto& result : run_as_node(wait_for_all(std::move(writes))))
        ASSERT_TRUE(is_ok(result));
    }
    filled_groups_.push_back(group.id);
  }
  // Returns the number of fragments that `target` stores as member `index` of `group`.
  size_t count_fragments(StorageTarget target, ChunkGroupId group, size_t index) {
    return list_chunks(target, chunk::get_fragment_group(group, index)).size();
  }
  // Reads the fragments of the present member `index`, and returns how many are intact.
  size_t count_intact_fragments(ChunkGroupId id, size_t index) {
    const ChunkGroupInfo& group = map_.chunk_groups[id.value];
    const StorageTarget target = group.get_member_target(index);
    const auto states = run_as_node(call_node(
        target.node, chunk::VerifyChunksRequest{list_fragments(group, index), target.disk}));
    return states ? std::ranges::count(*states, chunk::CopyState::kIntact) : 0;
  }
  // Reads one fragment of member `index` as a gateway does.
  Duration time_fragment_read(ChunkGroupId id, size_t index) {
    const ChunkGroupInfo& group = map_.chunk_groups[id.value];
    const StorageTarget target = group.get_member_target(index);
    const chunk::ReadChunkRequest request{list_fragments(group, index).front(), 0, kFragmentBytes,
                                          target.disk};
    const Duration start_time = simulator_.get_time();
    EXPECT_TRUE(is_ok(run_as_node(call_node(target.node, request))));
    return simulator_.get_time() - start_time;
  }
  // Polls the map, and returns false after `timeout`.
  bool wait_for_map(const std::function<bool()>& condition, Duration timeout = 5min) {
    for (const Duration end = simulator_.get_time() + timeout; simulator_.get_time() < end;) {
      refresh_map();
      if (condition()) return true;
      simulator_.run_for(100ms);
    }
    return false;
  }
  // True if no group has chunks on a disk that is not active.
  [[nodiscard]] bool is_repair_finished() const {
    return std::ranges::all_of(map_.chunk_groups, [&](const ChunkGroupInfo& group) {
      return compute_repair_priority(map_, group) == RepairPriority::kRebalance;
    });
  }

  std::unique_ptr<SimulatedCluster> cluster_;
  ClusterMap map_;
  std::vector<ChunkGroupId> filled_groups_;

 private:
  template <typename T>
  T run_as_node(Task<T> task) {
    return simulator_.run_task(peer_process_.get_main_loop(), std::move(task));
  }
  template <typename Request>
  Task<Result<typename Request::Response>> call_node(NodeId node, Request request) {
    // A connection from before the node's reboot fails at once.
    co_return co_await chunk::call_with_one_retry(
        chunk::get_maintenance_channel(peer_endpoint_, map_, node), std::move(request), 1min);
  }
  std::vector<chunk::ChunkReference> list_chunks(StorageTarget target, ChunkGroupId group) {
    const chunk::ListChunksRequest request{{group}, chunk::kMaximumListLength, target.disk};
    return run_as_node(call_node(target.node, request))
        .value_or(std::vector<chunk::ChunkReference>());
  }
  [[nodiscard]] std::vector<chunk::ChunkReference> list_fragments(const ChunkGroupInfo& group,
                                                                  size_t index) const {
    std::vector<chunk::ChunkReference> fragments;
    fragments.reserve(chunk_ids_.size());
    for (const chunk::ChunkId& id : chunk_ids_) {
      fragments.push_back({id, chunk::get_fragment_group(group.id, index),
                           kFragmentBytes + chunk::kFragmentTrailerSize});
    }
    return fragments;
  }

  SimulatedProcess& peer_process_ = simulator_.create_host("peer").start_process(PeerRole::kNode);
  rpc::Endpoint& peer_endpoint_ = peer_process_.create_object<rpc::Endpoint>(
      peer_process_.get_network(), rpc::Endpoint::Options());
  std::vector<chunk::ChunkId> chunk_ids_;
};

}  // namespace reelfs::simulation
