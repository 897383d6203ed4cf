#include "fuse/page_cache/replaced_bytes.h"

#include <gtest/gtest.h>

namespace reelfs::fuse {
namespace {

// Returns a write-back at offset 0 with '-' for each byte that it must omit.
std::string mark_replaced_bytes(const ReplacedBytes& bytes, std::string data) {
  for (uint64_t offset = 0; offset < data.size();) {
    const ByteSpan range = bytes.find_first_range(offset, std::string_view(data).substr(offset));
    data.replace(range.begin, range.get_length(), range.get_length(), '-');
    offset = range.end;
  }
  return data;
}

TEST(ReplacedBytesTest, KeepsTheRangesThatWereReadAgain) {
  ReplacedBytes bytes(ByteSpan{1, 7});
  EXPECT_EQ(mark_replaced_bytes(bytes, "abcdefgh"), "a------h");
  bytes.remove_span({3, 5});
  EXPECT_EQ(mark_replaced_bytes(bytes, "abcdefgh"), "a--de--h");
  bytes.remove_span({0, 6});
  EXPECT_EQ(mark_replaced_bytes(bytes, "abcdefgh"), "abcdef-h");
}

TEST(ReplacedBytesTest, KeepsTheBytesThatDifferFromTheOldContentAndItsPadding) {
  EXPECT_EQ(mark_replaced_bytes(ReplacedBytes({1, 6}, "old"), {"ooSdS\0o", 7}), "o-S-S-o");
}

}  // namespace
}  // namespace reelfs::fuse
