#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "raft/state_machine.h"
#include "storage/lane_context.h"

namespace reelfs::storage {

// The rows of a shard after the entry at `index`.
struct ShardImage {
  std::shared_ptr<KeyValueSnapshot> snapshot;
  // Starts at the prefix that all of the keys have.
  ScanRequest range;
  LogIndex index;
};

// A summary of a ShardImage. Correct replicas have equal digests at equal indexes.
struct RowDigest {
  uint64_t row_count = 0;
  uint64_t byte_count = 0;
  uint64_t checksum = 0;

  friend bool operator==(const RowDigest&, const RowDigest&) = default;
};

// Reads an image in chunks of bounded size. A chunk is a kRowWrites command.
class ImageReader final : public raft::SnapshotReader {
 public:
  ImageReader(LaneContext& lane, ShardImage image);

  [[nodiscard]] LogIndex get_index() const override { return image_.index; }
  Task<Result<std::optional<Bytes>>> read_chunk() override;
  // Reads the remaining chunks.
  Task<Result<RowDigest>> compute_digest();

 private:
  LaneContext& lane_;
  ShardImage image_;
  size_t prefix_size_;
  bool is_finished_ = false;
};

}  // namespace reelfs::storage
