#include "unit/chunk/chunk_cluster.h"

#include "storage/simulated_store.h"

namespace reelfs::chunk {
namespace {

constexpr LaneIndex kMetadataLane{0};
constexpr LaneIndex kDataLane{1};

Task<Result<rpc::Empty>> confirm_leadership(AwaitLeadershipRequest /*request*/,
                                            rpc::CallContext /*context*/) {
  co_return rpc::Empty();
}

std::string format_node_address(uint32_t index) { return fmt::format("node{}:1", index); }

}  // namespace

ShardModel::ShardModel(Process& process, const std::string& address)
    : endpoint_(process.get_network(), {.lane = kMetadataLane, .own_address = address}) {
  endpoint_.register_handler<AwaitLeadershipRequest>(PeerRole::kNode, confirm_leadership);
  endpoint_.register_handler<ShardRequest<FindUnreferencedChunksRequest>>(
      PeerRole::kNode,
      [this](const auto& call, rpc::CallContext) { return classify_chunks(call.request); });
  EXPECT_TRUE(is_ok(process.get_network().listen_on(address)));
}

bool ShardModel::commit_chunk(const ChunkReference& chunk) {
  return chunk.id.epoch >= minimum_epoch_ && referenced_chunks_.insert(chunk.id).second;
}

void ShardModel::release_chunk(const ChunkReference& chunk) {
  referenced_chunks_.erase(chunk.id);
  released_chunks_.insert(chunk.id);
}

Task<Result<std::vector<ChunkVerdict>>> ShardModel::classify_chunks(
    FindUnreferencedChunksRequest request) {
  ++query_count_;
  std::vector<ChunkVerdict> verdicts;
  for (const ChunkId& id : request.chunks) {
    if (referenced_chunks_.contains(id)) {
      verdicts.push_back(ChunkVerdict::kReferenced);
    } else if (id.epoch < minimum_epoch_ || released_chunks_.contains(id)) {
      verdicts.push_back(ChunkVerdict::kUnreferenced);
    } else {
      verdicts.push_back(ChunkVerdict::kUndecided);
    }
  }
  if (request.fences_writers && std::ranges::count(verdicts, ChunkVerdict::kUndecided) > 0) {
    minimum_epoch_ = minimum_epoch_.get_next();
  }
  co_return verdicts;
}

ChunkNode::ChunkNode(Process& process, NodeId id, const std::shared_ptr<const ClusterMap>& map,
                     const ChunkOptions& options)
    : index_store(storage::open_simulated_store(process.get_data_disk()).value()),
      store(ChunkStore::open_store(process, *index_store, options.store).value()),
      map_holder(map),
      endpoint(process.get_network(),
               {.lane = kDataLane, .own_address = format_node_address(id.value)}),
      router(endpoint, map_holder, id),
      cache(options.cache_bytes),
      client(endpoint, map_holder, id, kDataLane, cache, options.client),
      service(endpoint, map_holder, id, stores),
      maintenance(router, map_holder, id, stores, options.maintenance) {
  EXPECT_TRUE(is_ok(process.get_network().listen_on(format_node_address(id.value))));
}

ChunkClusterTest::ChunkClusterTest(uint64_t seed) : SimulatedTest(seed) {
  options_.store.segment_bytes = 50'000;
  options_.maintenance.page_chunk_count = 8;
  options_.cache_bytes = 0;
}

void ChunkClusterTest::start_cluster(uint32_t node_count) {
  for (uint32_t index = 0; index <= node_count; ++index) {
    hosts_.push_back(&simulator_.create_host(fmt::format("node{}", index)));
    map_.nodes.push_back({NodeId(index), format_node_address(index)});
  }
  shard_host_ = hosts_.back();
  hosts_.pop_back();
  map_.shards.push_back({kRootShard, {NodeId(node_count)}});
  SimulatedProcess& shard_process = shard_host_->start_process();
  shard_ = &shard_process.create_object<ShardModel>(shard_process, format_node_address(node_count));

  for (uint32_t index = 0; index < node_count; ++index) {
    map_.chunk_groups.push_back(
        {ChunkGroupId(index),
         {NodeId(index), NodeId((index + 1) % node_count), NodeId((index + 2) % node_count)}});
  }
  nodes_.resize(node_count);
  for (uint32_t index = 0; index < node_count; ++index) start_node(index);

  SimulatedProcess& process =
      simulator_.create_host("admin").start_process(PeerRole::kAdministrator);
  administrator_ =
      &process.create_object<rpc::Endpoint>(process.get_network(), rpc::Endpoint::Options());
  administrator_loop_ = &process.get_main_loop();
  simulator_.run_for(1s);
}

void ChunkClusterTest::start_node(uint32_t index) {
  SimulatedProcess& process = hosts_[index]->start_process();
  nodes_[index] = &process.create_object<ChunkNode>(
      process, NodeId(index), std::make_shared<const ClusterMap>(map_), options_);
}

void ChunkClusterTest::publish_map(std::optional<uint32_t> stale_node) {
  map_.version = map_.version.get_next();
  for (uint32_t index = 0; index < nodes_.size(); ++index) {
    if (index == stale_node || !get_process(index).is_alive()) continue;
    nodes_[index]->map_holder.set_map(std::make_shared<const ClusterMap>(map_));
  }
}

Task<Result<ChunkReference>> ChunkClusterTest::write_content(uint32_t node_index, uint32_t size) {
  const Bytes content = generate_content(get_loop().generate_random(), size);
  CO_ASSIGN_OR_RETURN(const ChunkReference chunk, co_await nodes_[node_index]->client.write_chunk(
                                                      kRootInode, shard_->get_epoch(), content));
  contents_[chunk.id] = content;
  co_return chunk;
}

std::vector<ChunkReference> ChunkClusterTest::commit_chunks(uint32_t node_index, size_t count,
                                                            uint32_t size) {
  std::vector<ChunkReference> chunks;
  while (chunks.size() < count) {
    const Duration start_time = simulator_.get_time();
    const Result<ChunkReference> chunk = run_on_node(node_index, write_content(node_index, size));
    longest_write_ = std::max(longest_write_, simulator_.get_time() - start_time);
    EXPECT_TRUE(is_ok(chunk));
    if (!chunk) break;
    if (shard_->commit_chunk(*chunk)) chunks.push_back(*chunk);
  }
  return chunks;
}

Result<Bytes> ChunkClusterTest::read_content(uint32_t node_index, const ChunkReference& chunk) {
  return run_on_node(node_index, nodes_[node_index]->client.read_chunk(chunk, 0, chunk.size));
}

void ChunkClusterTest::expect_readable(uint32_t node_index,
                                       const std::vector<ChunkReference>& chunks) {
  for (const ChunkReference& chunk : chunks) {
    const Result<Bytes> content = read_content(node_index, chunk);
    ASSERT_TRUE(is_ok(content));
    ASSERT_TRUE(*content == contents_.at(chunk.id));
  }
}

size_t ChunkClusterTest::count_copies(const std::vector<ChunkReference>& chunks, CopyState state) {
  size_t count = 0;
  for (const std::vector<CopyReport>& reports : simulator_.run_task(
           *administrator_loop_, verify_chunk_copies(*administrator_, map_, chunks))) {
    count += std::ranges::count(reports, state, &CopyReport::state);
  }
  return count;
}

std::vector<DegradedGroup> ChunkClusterTest::get_degraded_groups() {
  return simulator_.run_task(*administrator_loop_, find_degraded_groups(*administrator_, map_));
}

uint64_t ChunkClusterTest::count_stored_chunks() {
  uint64_t count = 0;
  for (ChunkNode* node : nodes_) count += node->store->get_usage().chunk_count;
  return count;
}

uint64_t ChunkClusterTest::sum_segment_bytes() {
  uint64_t byte_count = 0;
  for (ChunkNode* node : nodes_) byte_count += node->store->get_usage().segment_bytes;
  return byte_count;
}

}  // namespace reelfs::chunk
