// Framing of a byte stream: each frame is preceded by its size as a little-endian 32-bit integer.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>

#include "base/bytes.h"
#include "base/result.h"

namespace reelfs {

using FrameHeader = std::array<char, sizeof(uint32_t)>;

FrameHeader encode_frame_header(size_t frame_size);

// Splits a stream into frames. It holds no buffer between frames. The complete frames of one read
// share an allocation, and the rest of an incomplete frame is read directly into its own.
class FrameAssembler {
 public:
  // Returns where the next bytes are to be stored, which may be within `scratch`. The size of
  // `scratch` exceeds that of a header.
  std::span<char> prepare_buffer(std::span<char> scratch);
  // Takes the first `byte_count` bytes of that buffer, and appends complete frames to `frames`.
  Status commit_bytes(std::span<char> scratch, size_t byte_count, std::deque<Bytes>& frames);

 private:
  Status split_frames(std::string_view input, std::deque<Bytes>& frames);

  FrameHeader partial_header_{};
  size_t partial_header_size_ = 0;
  std::shared_ptr<char[]> partial_frame_;
  std::span<char> missing_bytes_;
};

}  // namespace reelfs
