#include "simulation/garbage_check.h"

#include <algorithm>

#include "chunk/garbage_query.h"
#include "chunk/messages.h"
#include "chunk/peers.h"

namespace reelfs::simulation {
namespace {

// One holder of each chunk.
using ChunkHolders = std::map<chunk::ChunkId, StorageTarget>;

Task<Status> list_target_chunks(rpc::Channel& channel, StorageTarget target,
                                const std::vector<controller::ChunkGroupSize>& groups,
                                std::map<ShardId, ChunkHolders>& chunks_by_shard) {
  for (const controller::ChunkGroupSize& group : groups) {
    const chunk::ListChunksRequest request{{group.group}, chunk::kMaximumListLength, target.disk};
    CO_ASSIGN_OR_RETURN(const auto chunks, co_await channel.call(request, 10s));
    for (const chunk::ChunkReference& chunk : chunks)
      chunks_by_shard[get_home_shard(chunk.id.inode)][chunk.id] = target;
  }
  co_return Status();
}

Task<Status> erase_referenced_chunks(ShardRouter& router, ShardId shard, ChunkHolders& holders) {
  chunk::FindUnreferencedChunksRequest request;
  for (const auto& [id, target] : holders) request.chunks.push_back(id);
  CO_ASSIGN_OR_RETURN(const auto verdicts, co_await router.call_leader(shard, request));
  for (size_t index = 0; index < verdicts.size(); ++index) {
    if (verdicts[index] == chunk::ChunkVerdict::kReferenced) holders.erase(request.chunks[index]);
  }
  co_return Status();
}

Task<Result<ChunkHolders>> list_unreferenced_chunks(rpc::Endpoint& endpoint,
                                                    const admin::ClusterStatus& status) {
  std::map<ShardId, ChunkHolders> chunks_by_shard;
  for (const Result<controller::NodeStatus>& node : status.nodes) {
    if (!node) continue;
    rpc::Channel& channel = chunk::get_maintenance_channel(endpoint, *status.map, node->node);
    CO_RETURN_IF_ERROR(
        co_await list_target_chunks(channel, {node->node}, node->chunk_groups, chunks_by_shard));
    for (const controller::DataDiskStatus& disk : node->data_disks) {
      CO_RETURN_IF_ERROR(co_await list_target_chunks(channel, {node->node, disk.index},
                                                     disk.chunk_groups, chunks_by_shard));
    }
  }
  const ClusterMapHolder map_holder(status.map);
  ShardRouter router(endpoint, map_holder, NodeId(status.map->nodes.size()));
  ChunkHolders garbage;
  for (auto& [shard, holders] : chunks_by_shard) {
    CO_RETURN_IF_ERROR(co_await erase_referenced_chunks(router, shard, holders));
    garbage.merge(holders);
  }
  co_return garbage;
}

}  // namespace

GarbageCheck::GarbageCheck(SimulatedCluster& cluster)
    : cluster_(cluster),
      process_(cluster.get_simulator().create_host("garbage-check").start_process(PeerRole::kNode)),
      endpoint_(process_.create_object<rpc::Endpoint>(process_.get_network(),
                                                      rpc::Endpoint::Options())) {}

Status GarbageCheck::check_chunks_are_referenced() {
  ASSIGN_OR_RETURN(const admin::ClusterStatus status, cluster_.collect_status());
  Simulator& simulator = cluster_.get_simulator();
  ASSIGN_OR_RETURN(
      const ChunkHolders garbage,
      simulator.run_task(process_.get_main_loop(), list_unreferenced_chunks(endpoint_, status)));
  if (garbage.empty()) return {};
  for (const auto& [id, holder] : garbage) discovery_times_.try_emplace(id, simulator.get_time());
  const auto& [id, holder] = *std::ranges::min_element(
      garbage, {}, [this](const auto& chunk) { return discovery_times_.at(chunk.first); });
  oldest_discovery_time_ = discovery_times_.at(id);
  return make_error(ErrorCode::kNotEmpty,
                    "disk {} of node {} keeps the unreferenced chunk {:x} of inode {} since {} s",
                    holder.disk, holder.node, id.nonce, id.inode, oldest_discovery_time_ / 1s);
}

}  // namespace reelfs::simulation
