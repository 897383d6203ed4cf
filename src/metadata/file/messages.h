// Requests from gateways to the shard of a file. Senders have verified the open tokens.
#pragma once

#include <optional>

#include "metadata/content/content_rows.h"
#include "protocol/data_operations.h"

namespace reelfs::metadata::file {

struct FileLayout {
  Attributes attributes;
  RangeLayout range;
  // Both are set from feature version 5, and only for is_inline_only. See InodeRow.
  InodeId link_directory;
  bool lacks_extended_attributes = false;
};

// Carries no credentials, so that readers can share the reply. The sender checks their permissions.
struct ReadLayoutRequest {
  static constexpr MethodId kMethod{440};
  using Response = FileLayout;

  InodeId inode;
  uint64_t offset = 0;
  uint32_t length = 0;
  // Returns the range only if the whole file is inline, as an open requires.
  bool is_inline_only = false;

  friend bool operator==(const ReadLayoutRequest&, const ReadLayoutRequest&) = default;
  template <typename State>
  friend State AbslHashValue(State state,  // NOLINT(readability-identifier-naming)
                             const ReadLayoutRequest& request) {
    return State::combine(std::move(state), request.inode, request.offset, request.length);
  }
};

// Stores write.data inline if possible, and otherwise maps `chunk`. If neither is possible it fails
// with kConflict, and Error::detail is the epoch with which the sender must write a chunk.
struct CommitWriteRequest {
  static constexpr MethodId kMethod{441};
  using Response = WriteResponse;

  // write.data may be omitted if `chunk` is set.
  WriteRequest write;
  // The durable chunk that holds the data, or the final error of writing it. The shard records the
  // error as the reply, so that no other copy of the request takes effect afterwards.
  std::optional<Result<chunk::ChunkReference>> chunk;
  // Instead of both forms of the data; see WriteRequest::upload_receipts.
  std::vector<Extent> uploaded_extents;
};

// See SpaceAdmission::may_snapshot_have. For the inode's shard, from feature version 5.
struct MaySnapshotHaveRequest {
  static constexpr MethodId kMethod{448};
  using Response = bool;

  InodeId inode;
};

// The answer is a hint; any epoch is safe to write with.
struct GetWriteEpochRequest {
  static constexpr MethodId kMethod{442};
  using Response = WriteEpoch;
};

}  // namespace reelfs::metadata::file
