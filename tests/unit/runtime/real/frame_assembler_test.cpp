#include "runtime/real/network/frame_assembler.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "runtime/network.h"

namespace reelfs {
namespace {

std::string format_frame_header(size_t frame_size) {
  const FrameHeader header = encode_frame_header(frame_size);
  return {header.begin(), header.end()};
}

Result<std::vector<std::string>> assemble_frames(std::string_view stream, size_t read_size) {
  FrameAssembler assembler;
  std::array<char, 64> scratch{};
  std::deque<Bytes> frames;
  while (!stream.empty()) {
    const std::span<char> buffer = assembler.prepare_buffer(scratch);
    const size_t size = stream.copy(buffer.data(), std::min(read_size, buffer.size()));
    stream.remove_prefix(size);
    RETURN_IF_ERROR(assembler.commit_bytes(scratch, size, frames));
    scratch.fill('?');
  }
  std::vector<std::string> contents(frames.size());
  std::ranges::transform(frames, contents.begin(), &Bytes::get_view);
  return contents;
}

TEST(FrameAssemblerTest, FramesDoNotDependOnReadBoundaries) {
  const std::vector<std::string> expected = {"a", "", std::string(200, 'b'), "cd", "", "efghi"};
  std::string stream;
  for (const std::string& frame : expected) stream += format_frame_header(frame.size()) + frame;
  for (size_t read_size = 1; read_size <= stream.size(); ++read_size) {
    EXPECT_EQ(*assemble_frames(stream, read_size), expected) << "read_size=" << read_size;
  }
}

TEST(FrameAssemblerTest, OversizedFrameIsRejectedFromItsHeader) {
  EXPECT_TRUE(assemble_frames(format_frame_header(kMaximumFrameSize), 4));
  EXPECT_TRUE(has_error(assemble_frames(format_frame_header(kMaximumFrameSize + 1), 4),
                        ErrorCode::kCorruptData));
}

}  // namespace
}  // namespace reelfs
