// The question that chunk servers ask metadata shards before they delete or repair a chunk.
#pragma once

#include <cstdint>
#include <vector>

#include "chunk/chunk_reference.h"
#include "rpc/method.h"

namespace reelfs::chunk {

enum class ChunkVerdict : uint8_t {
  kReferenced,
  // No extent names the chunk, and no commit can ever add one. The chunk is deleted.
  kUnreferenced,
  // No extent names the chunk, but a commit still could. The caller asks again later.
  kUndecided,
};

// Sent as ShardRequest to the leader of get_home_shard(chunk.inode). The answer is linearizable.
struct FindUnreferencedChunksRequest {
  static constexpr MethodId kMethod{290};
  // One verdict per chunk, in order.
  using Response = std::vector<ChunkVerdict>;

  std::vector<ChunkId> chunks;
  // If true, the shard raises its minimum write epoch, now or soon, so that a repeated request does
  // not get kUndecided for ever. If false, the chunks may belong to writes in progress, which the
  // shard does not disturb.
  bool fences_writers = false;
};

}  // namespace reelfs::chunk
