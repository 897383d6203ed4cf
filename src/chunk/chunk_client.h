#pragma once

#include <memory>
#include <span>

#include "base/bytes.h"
#include "base/result.h"
#include "chunk/chunk_cache.h"
#include "chunk/chunk_label.h"
#include "chunk/chunk_reference.h"
#include "chunk/client_counters.h"
#include "chunk/epoch_source.h"
#include "chunk/options.h"
#include "rpc/endpoint.h"
#include "runtime/task.h"
#include "topology/cluster_map.h"

namespace reelfs::chunk {

class Peers;

// Writes and reads chunks and stripes from one lane, metadata or data. Calls are safe to cancel. On
// the rewrite lane it also serves RewriteChunksRequest.
class ChunkClient {
 public:
  // `cache` is shared by the lanes of the node.
  ChunkClient(rpc::Endpoint& endpoint, const ClusterMapHolder& map_holder, NodeId own_node,
              LaneIndex own_lane, ChunkCache& cache, const ClientOptions& options = {});
  ~ChunkClient();

  // Stores 1 to kMaximumChunkSize bytes durably on every member of some chunk group, or on a
  // majority if no group is complete. Fails with kNoSpace if every group has a full member, and
  // otherwise with kUnavailable. A failed or cancelled write leaves only garbage.
  Task<Result<ChunkReference>> write_chunk(InodeId inode, EpochSource epoch, Bytes data,
                                           std::optional<ChunkLabel> label = std::nullopt);
  // Stores 1 to kMaximumStripeSize bytes as stripes or replicated chunks, and returns them in
  // order. `file_offset` is absent if it is not known yet. The errors are those of write_chunk.
  Task<Result<std::vector<ChunkReference>>> write_data(InodeId inode, EpochSource epoch,
                                                       std::optional<uint64_t> file_offset,
                                                       Bytes data);

  // Returns exactly `length` bytes. Requires offset + length <= chunk.size. Fails with kNotFound
  // if too few members have the chunk; with kCorruptData if too few have it undamaged; and with
  // kUnavailable if members that may have it do not answer. After any of these the chunk may have
  // been replaced and collected, so the caller refetches the extents.
  Task<Result<Bytes>> read_chunk(ChunkReference chunk, uint32_t offset, uint32_t length);

  // Tells the holders of `chunks` that they have probably become unreferenced. Best effort; a wrong
  // hint is harmless, because the holders ask the shard before they delete.
  void send_garbage_hints(std::span<const ChunkReference> chunks);

  [[nodiscard]] const Peers& get_peers() const;
  [[nodiscard]] const ClientOptions& get_options() const;
  [[nodiscard]] ClientCounters get_counters() const;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace reelfs::chunk
