#pragma once

#include "base/bytes.h"
#include "chunk/chunk_reference.h"
#include "chunk/options.h"
#include "chunk/peers.h"

namespace reelfs::chunk {

// Reads a range from the members of a chunk's group, without a cache. It starts with the local
// copy, and asks the next member after a failure or the hedge delay. A member repairs a damaged
// copy by itself; one whose copy is missing can be sent a hint.
class ReplicaReader {
 public:
  enum class RepairHints : uint8_t { kSend, kOmit };

  ReplicaReader(const Peers& peers, const ClientOptions& options, RepairHints repair_hints)
      : peers_(peers), options_(options), repair_hints_(repair_hints) {}

  // The errors are those of ChunkClient::read_chunk.
  Task<Result<Bytes>> read_range(ChunkReference chunk, uint32_t offset, uint32_t length);

 private:
  struct Attempts;

  Task<Result<Bytes>> read_from_one_member(ChunkReference chunk, uint32_t offset, uint32_t length);
  // Succeeds if each block is intact in some copy.
  Task<Result<Bytes>> read_block_by_block(ChunkReference chunk, uint32_t offset, uint32_t length);
  Task<> call_member(NodeId node, Attempts& attempts);
  [[nodiscard]] std::vector<NodeId> order_members(ChunkGroupId group) const;

  const Peers& peers_;
  const ClientOptions options_;
  const RepairHints repair_hints_;
};

}  // namespace reelfs::chunk
