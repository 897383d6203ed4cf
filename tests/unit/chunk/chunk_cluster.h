// Simulated chunk servers, with a model of the metadata shard that references their chunks.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "chunk/chunk_client.h"
#include "chunk/chunk_maintenance.h"
#include "chunk/chunk_service.h"
#include "chunk/garbage_query.h"
#include "chunk/inspection.h"
#include "support/simulated_test.h"
#include "unit/chunk/chunk_test_support.h"

namespace reelfs::chunk {

// As in a real shard, a commit is refused once its epoch has been fenced.
class ShardModel {
 public:
  ShardModel(Process& process, const std::string& address);

  [[nodiscard]] WriteEpoch get_epoch() const { return minimum_epoch_; }
  [[nodiscard]] size_t get_query_count() const { return query_count_; }
  bool commit_chunk(const ChunkReference& chunk);
  void release_chunk(const ChunkReference& chunk);

 private:
  Task<Result<std::vector<ChunkVerdict>>> classify_chunks(FindUnreferencedChunksRequest request);

  rpc::Endpoint endpoint_;
  std::set<ChunkId> referenced_chunks_;
  std::set<ChunkId> released_chunks_;
  WriteEpoch minimum_epoch_;
  size_t query_count_ = 0;
};

// A node with one data lane.
struct ChunkNode {
  ChunkNode(Process& process, NodeId id, const std::shared_ptr<const ClusterMap>& map,
            const ChunkOptions& options);
  ~ChunkNode() { endpoint.cancel_handlers(); }

  std::unique_ptr<storage::KeyValueStore> index_store;
  std::unique_ptr<ChunkStore> store;
  ChunkStoreSet stores{*store};
  ClusterMapHolder map_holder;
  rpc::Endpoint endpoint;
  ShardRouter router;
  ChunkCache cache;
  ChunkClient client;
  ChunkService service;
  ChunkMaintenance maintenance;
};

class ChunkClusterTest : public SimulatedTest {
 protected:
  explicit ChunkClusterTest(uint64_t seed = 1);

  // Group i consists of the nodes i, i + 1 and i + 2, modulo `node_count`.
  void start_cluster(uint32_t node_count);
  void start_node(uint32_t index);
  // Publishes map_ under a new version to the live nodes, except `stale_node`.
  void publish_map(std::optional<uint32_t> stale_node = std::nullopt);

  SimulatedProcess& get_process(uint32_t index) { return hosts_[index]->get_latest_process(); }
  SimulatedDisk& get_disk(uint32_t index) { return hosts_[index]->get_data_disk(); }
  uint64_t get_coverage_count(std::string_view name) {
    return simulator_.get_hooks().get_coverage_count(name);
  }
  template <typename T>
  T run_on_node(uint32_t index, Task<T> task) {
    return simulator_.run_task(get_process(index).get_main_loop(), std::move(task));
  }

  Task<Result<ChunkReference>> write_content(uint32_t node_index, uint32_t size);
  // Writes and commits each chunk, and records the longest write.
  std::vector<ChunkReference> commit_chunks(uint32_t node_index, size_t count,
                                            uint32_t size = 3000);
  Result<Bytes> read_content(uint32_t node_index, const ChunkReference& chunk);
  void expect_readable(uint32_t node_index, const std::vector<ChunkReference>& chunks);
  size_t count_copies(const std::vector<ChunkReference>& chunks, CopyState state);
  std::vector<DegradedGroup> get_degraded_groups();
  uint64_t count_stored_chunks();
  uint64_t sum_segment_bytes();

  ChunkOptions options_;
  ClusterMap map_;
  std::vector<SimulatedHost*> hosts_;
  std::vector<ChunkNode*> nodes_;
  SimulatedHost* shard_host_ = nullptr;
  ShardModel* shard_ = nullptr;
  rpc::Endpoint* administrator_ = nullptr;
  SimulatedLoop* administrator_loop_ = nullptr;
  std::map<ChunkId, Bytes> contents_;
  Duration longest_write_{};
};

}  // namespace reelfs::chunk
