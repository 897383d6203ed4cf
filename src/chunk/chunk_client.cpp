#include "chunk/chunk_client.h"

#include <map>

#include "chunk/client/chunk_rewriter.h"
#include "chunk/garbage_hints.h"
#include "chunk/validation.h"
#include "runtime/future.h"
#include "runtime/test_hooks.h"

namespace reelfs::chunk {

struct ChunkClient::Components {
  Components(Peers lane_peers, ChunkCache& node_cache, const ClientOptions& client_options)
      : peers(std::move(lane_peers)),
        cache(node_cache),
        options(client_options),
        reader(peers, options, ChunkReader::RepairHints::kSend),
        writer(peers, options) {}

  Task<Result<Bytes>> read_through_cache(ChunkReference chunk, uint32_t offset, uint32_t length) {
    const ChunkCache::Lookup lookup = cache.look_up_chunk(chunk, offset, length);
    if (lookup.content) co_return lookup.content->get_slice(offset, length);
    if (lookup.should_insert) {
      const Result<Bytes> content = co_await load_into_cache(chunk);
      if (content) co_return content->get_slice(offset, length);
      // Damage in another block does not affect this range.
      if (!has_error(content, ErrorCode::kCorruptData)) co_return content;
    }
    co_return co_await reader.read_range(chunk, offset, length);
  }

  // Concurrent callers share one read, which continues if they are cancelled.
  Task<Result<Bytes>> load_into_cache(const ChunkReference& chunk) {
    const auto [position, is_new] = pending_loads.try_emplace(chunk);
    const Future<Result<Bytes>> content = position->second;
    if (is_new) {
      loads.spawn_task(complete_load(chunk, content));
    } else {
      record_coverage("chunk.coalesced_read");
    }
    return content.get_value();
  }

  Task<> complete_load(ChunkReference chunk, Future<Result<Bytes>> future) {
    Result<Bytes> content = co_await reader.read_range(chunk, 0, get_payload_size(chunk));
    if (content) cache.insert_chunk(chunk, *content);
    pending_loads.erase(chunk);
    future.set_value(std::move(content));
  }

  Peers peers;
  ChunkCache& cache;
  const ClientOptions options;
  ChunkReader reader;
  ChunkWriter writer;
  ChunkRewriter rewriter{reader, writer};
  // The fragments of a stripe have the same id.
  std::map<ChunkReference, Future<Result<Bytes>>> pending_loads;
  TaskScope loads;
};

ChunkClient::ChunkClient(rpc::Endpoint& endpoint, const ClusterMapHolder& map_holder,
                         NodeId own_node, LaneIndex own_lane, ChunkCache& cache,
                         const ClientOptions& options)
    : components_(std::make_unique<Components>(Peers(endpoint, map_holder, own_node, own_lane),
                                               cache, options)) {
  if (own_lane != get_rewrite_lane(map_holder.get_map())) return;
  endpoint.register_handler<RewriteChunksRequest>(
      PeerRole::kNode, [this](RewriteChunksRequest request, rpc::CallContext) {
        return components_->rewriter.rewrite_chunks(std::move(request));
      });
}

ChunkClient::~ChunkClient() = default;

Task<Result<ChunkReference>> ChunkClient::write_chunk(InodeId inode, EpochSource epoch, Bytes data,
                                                      std::optional<ChunkLabel> label) {
  return components_->writer.write_chunk(inode, std::move(epoch), std::move(data),
                                         std::move(label));
}

Task<Result<std::vector<ChunkReference>>> ChunkClient::write_data(
    InodeId inode, EpochSource epoch, std::optional<uint64_t> file_offset, Bytes data) {
  return components_->writer.write_data(inode, std::move(epoch), file_offset, std::move(data));
}

Task<Result<Bytes>> ChunkClient::read_chunk(ChunkReference chunk, uint32_t offset,
                                            uint32_t length) {
  CO_RETURN_IF_ERROR(check_chunk_range(chunk, offset, length));
  if (length == 0) co_return Bytes();
  std::vector<Task<Result<Bytes>>> reads;
  for (const ChunkSlice& slice : list_stored_slices({chunk, offset, length})) {
    reads.push_back(components_->read_through_cache(slice.chunk, slice.offset, slice.length));
  }
  co_return co_await concatenate_reads(std::move(reads));
}

const Peers& ChunkClient::get_peers() const { return components_->peers; }

const ClientOptions& ChunkClient::get_options() const { return components_->options; }

ClientCounters ChunkClient::get_counters() const {
  return {components_->rewriter.get_rewritten_bytes(), components_->reader.get_decoded_bytes()};
}

void ChunkClient::send_garbage_hints(std::span<const ChunkReference> chunks) {
  for (const auto& [member, member_chunks] :
       group_chunks_by_member(components_->peers.get_map(), chunks)) {
    send_garbage_hints_to_target(components_->peers, member, member_chunks);
  }
}

}  // namespace reelfs::chunk
