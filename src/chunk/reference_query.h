// The questions with which the controller learns from a shard what chunk groups must contain.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "chunk/chunk_reference.h"
#include "rpc/method.h"

namespace reelfs::chunk {

struct ChunkReferencePage {
  std::vector<ChunkReference> chunks;
  // Unset in the last page.
  std::optional<std::string> next_cursor;
};

// Sent as ShardRequest. Scans a bounded part of the blocks of the shard's files and snapshots, and
// returns their chunks in `groups`. Those of blocks that are being erased may be garbage.
struct ListChunkReferencesRequest {
  static constexpr MethodId kMethod{293};
  using Response = ChunkReferencePage;

  // Sorted.
  std::vector<ChunkGroupId> groups;
  // Empty for the first page.
  std::string cursor;
};

struct UploadFence {
  // Exceeds the epoch of every write that began before the first FenceUploadsRequest.
  WriteEpoch epoch;
  // True if the shard commits no chunk of a lower epoch.
  bool is_enforced = false;
};

// Sent as ShardRequest, and repeated until the fence is enforced. Writers have the grace period of
// a write epoch to commit. From feature version 5.
struct FenceUploadsRequest {
  static constexpr MethodId kMethod{294};
  using Response = UploadFence;

  // That of the previous response. Unset in the first request.
  std::optional<WriteEpoch> epoch;
};

}  // namespace reelfs::chunk
