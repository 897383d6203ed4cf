// How fsck locates the damage in a corrupt copy or fragment, without access to its data.
#pragma once

#include <vector>

#include "chunk/chunk_reference.h"
#include "rpc/method.h"
#include "topology/cluster_map.h"

namespace reelfs::chunk {

struct ListReadableBlocksRequest {
  static constexpr MethodId kMethod{217};
  // The indexes of the blocks of kBlockSize bytes that a read returns. Empty for a missing chunk.
  using Response = std::vector<uint32_t>;

  ChunkReference chunk;
  DiskIndex disk;
};

}  // namespace reelfs::chunk
