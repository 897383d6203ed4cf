#include "runtime/real/network/frame_assembler.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "runtime/network.h"

namespace reelfs {
namespace {

size_t decode_frame_header(const char* header) {
  return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(header));
}

// Returns the size of the longest prefix of `input` that consists of complete frames.
size_t measure_complete_frames(std::string_view input) {
  size_t offset = 0;
  while (input.size() - offset >= sizeof(FrameHeader)) {
    const size_t end = offset + sizeof(FrameHeader) + decode_frame_header(&input[offset]);
    if (end > input.size()) break;
    offset = end;
  }
  return offset;
}

}  // namespace

FrameHeader encode_frame_header(size_t frame_size) {
  FrameHeader header{};
  boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(header.data()), frame_size);
  return header;
}

std::span<char> FrameAssembler::prepare_buffer(std::span<char> scratch) {
  if (partial_frame_) return missing_bytes_;
  std::copy_n(partial_header_.begin(), partial_header_size_, scratch.begin());
  return scratch.subspan(partial_header_size_);
}

Status FrameAssembler::commit_bytes(std::span<char> scratch, size_t byte_count,
                                    std::deque<Bytes>& frames) {
  if (!partial_frame_) {
    return split_frames({scratch.data(), partial_header_size_ + byte_count}, frames);
  }
  missing_bytes_ = missing_bytes_.subspan(byte_count);
  if (missing_bytes_.empty()) {
    const std::string_view view(partial_frame_.get(), missing_bytes_.data());
    frames.emplace_back(std::move(partial_frame_), view);
    partial_frame_ = nullptr;
  }
  return {};
}

Status FrameAssembler::split_frames(std::string_view input, std::deque<Bytes>& frames) {
  const Bytes batch = Bytes::copy_from(input.substr(0, measure_complete_frames(input)));
  for (size_t offset = 0; offset < batch.size();) {
    const size_t frame_size = decode_frame_header(batch.data() + offset);
    frames.push_back(batch.get_slice(offset + sizeof(FrameHeader), frame_size));
    offset += sizeof(FrameHeader) + frame_size;
  }
  input.remove_prefix(batch.size());
  partial_header_size_ = 0;
  if (input.size() < sizeof(FrameHeader)) {
    partial_header_size_ = input.copy(partial_header_.data(), input.size());
    return {};
  }
  const size_t frame_size = decode_frame_header(&input.front());
  if (frame_size > kMaximumFrameSize) {
    return make_error(ErrorCode::kCorruptData, "received a frame of {} bytes; the limit is {}",
                      frame_size, kMaximumFrameSize);
  }
  partial_frame_ = std::make_shared_for_overwrite<char[]>(frame_size);
  const size_t copied_size = input.copy(partial_frame_.get(), frame_size, sizeof(FrameHeader));
  missing_bytes_ = std::span(partial_frame_.get(), frame_size).subspan(copied_size);
  return {};
}

}  // namespace reelfs
