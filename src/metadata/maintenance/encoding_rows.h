// The rows through which the background encoder finds its work.
#pragma once

#include "chunk/erasure/stripe.h"
#include "metadata/content/content_rows.h"

namespace reelfs::metadata::file {

// A window is an aligned range of a file that one stripe can hold.
inline constexpr uint64_t kBlocksPerWindow = chunk::kMaximumStripeSize / kBlockSize;
static_assert(kBlocksPerWindow == 2, "make_chunk_use_key distinguishes only two blocks");

struct WindowId {
  InodeId inode;
  uint64_t index = 0;
};

// The row exists from a change of the window until the encoder has found nothing to improve. Its
// value is the file's change counter at that change.
inline Key make_changed_window_key(WindowId window) {
  return {Table::kChangedWindow, window.inode.value, window.index};
}

// The storage that a cluster has for large files.
struct BulkStorage {
  std::optional<ErasureCode> erasure_code;
  bool has_data_disks = false;
  // The closed groups whose members are in too few failure domains for their stripes.
  uint32_t unsafe_group_count = 0;

  friend bool operator==(const BulkStorage&, const BulkStorage&) = default;
};

// Changes are queued only if this row exists. The encoder creates it in its first round.
struct EncoderState {
  // As of `map_version`.
  BulkStorage storage;
  uint64_t map_version = 0;
  // A change of a smaller file is queued only if it leaves mostly unused chunks.
  uint64_t minimum_file_size = 0;
  // The next key of Table::kBlock, while the encoder queues the blocks that predate `storage`.
  std::optional<std::string> scan_cursor;
};

}  // namespace reelfs::metadata::file
