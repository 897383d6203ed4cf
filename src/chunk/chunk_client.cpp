#include "chunk/chunk_client.h"

#include <map>

#include "chunk/client/replica_reader.h"
#include "chunk/client/replica_writer.h"
#include "chunk/garbage_hints.h"
#include "chunk/validation.h"
#include "runtime/future.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::chunk {

struct ChunkClient::Components {
  Components(Peers lane_peers, ChunkCache& node_cache, const ClientOptions& options)
      : peers(std::move(lane_peers)),
        cache(node_cache),
        reader(peers, options, ReplicaReader::RepairHints::kSend),
        writer(peers, options) {}

  // Concurrent callers share one read, which continues if they are cancelled.
  Task<Result<Bytes>> load_into_cache(const ChunkReference& chunk) {
    const auto [position, is_new] = pending_loads.try_emplace(chunk.id);
    const Future<Result<Bytes>> content = position->second;
    if (is_new) {
      loads.spawn_task(complete_load(chunk, content));
    } else {
      record_coverage("chunk.coalesced_read");
    }
    return content.get_value();
  }

  Task<> complete_load(ChunkReference chunk, Future<Result<Bytes>> future) {
    Result<Bytes> content = co_await reader.read_range(chunk, 0, chunk.size);
    if (content) cache.insert_chunk(chunk, *content);
    pending_loads.erase(chunk.id);
    future.set_value(std::move(content));
  }

  Peers peers;
  ChunkCache& cache;
  ReplicaReader reader;
  ReplicaWriter writer;
  std::map<ChunkId, Future<Result<Bytes>>> pending_loads;
  TaskScope loads;
};

ChunkClient::ChunkClient(rpc::Endpoint& endpoint, const ClusterMapHolder& map_holder,
                         NodeId own_node, LaneIndex own_lane, ChunkCache& cache,
                         const ClientOptions& options)
    : components_(std::make_unique<Components>(Peers(endpoint, map_holder, own_node, own_lane),
                                               cache, options)) {}

ChunkClient::~ChunkClient() = default;

Task<Result<ChunkReference>> ChunkClient::write_chunk(InodeId inode, WriteEpoch epoch, Bytes data) {
  return components_->writer.write_chunk(inode, epoch, std::move(data));
}

Task<Result<std::vector<ChunkReference>>> ChunkClient::write_data(
    InodeId inode, WriteEpoch epoch, std::optional<uint64_t> /*file_offset*/, Bytes data) {
  CO_RETURN_IF_ERROR(check_chunk_size(data.size(), kMaximumStripeSize));
  std::vector<Task<Result<ChunkReference>>> writes;
  for (size_t offset = 0; offset < data.size(); offset += kMaximumChunkSize) {
    writes.push_back(write_chunk(inode, epoch, data.get_slice(offset, kMaximumChunkSize)));
  }
  const auto results = co_await wait_for_all(std::move(writes));
  std::vector<ChunkReference> chunks;
  for (const Result<ChunkReference>& chunk : results) {
    if (!chunk) co_return make_error(chunk.error());
    chunks.push_back(*chunk);
  }
  co_return chunks;
}

Task<Result<Bytes>> ChunkClient::read_chunk(ChunkReference chunk, uint32_t offset,
                                            uint32_t length) {
  CO_RETURN_IF_ERROR(check_chunk_range(chunk, offset, length));
  if (length == 0) co_return Bytes();
  const ChunkCache::Lookup lookup = components_->cache.look_up_chunk(chunk, offset, length);
  if (lookup.content) co_return lookup.content->get_slice(offset, length);
  if (lookup.should_insert) {
    const Result<Bytes> content = co_await components_->load_into_cache(chunk);
    if (content) co_return content->get_slice(offset, length);
    // Damage in another block does not affect this range.
    if (!has_error(content, ErrorCode::kCorruptData)) co_return content;
  }
  co_return co_await components_->reader.read_range(chunk, offset, length);
}

void ChunkClient::send_garbage_hints(std::span<const ChunkReference> chunks) {
  for (const auto& [member, member_chunks] :
       group_chunks_by_member(components_->peers.get_map(), chunks)) {
    send_garbage_hints_to_target(components_->peers, member, member_chunks);
  }
}

}  // namespace reelfs::chunk
