#include "metadata/content/extents.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace reelfs::metadata::file {
namespace {

constexpr uint64_t kModelFileSize = 200;

// A file as extents of random chunks, beside its expected content.
class ExtentsTest : public testing::Test {
 protected:
  Extent add_chunk(uint64_t offset, std::string data) {
    const auto size = static_cast<uint32_t>(data.size());
    chunks_.push_back(std::move(data));
    return {offset, size, 0, {.id = {.nonce = chunks_.size() - 1}, .size = size}};
  }

  void change_at_random() {
    const uint64_t offset = random_() % kModelFileSize;
    std::string data(1 + random_() % std::min<uint64_t>(20, kModelFileSize - offset), '\0');
    if (random_() % 4 == 0) {
      erase_extents(extents_, {offset, offset + data.size()});
    } else {
      for (char& byte : data) byte = static_cast<char>(1 + random_() % 255);
      insert_extent(extents_, add_chunk(offset, data));
    }
    expected_.replace(offset, data.size(), data);
  }

  [[nodiscard]] std::string read_content() const {
    std::string content;
    for (const Extent& extent : extents_) {
      EXPECT_GE(extent.offset, content.size());
      EXPECT_GT(extent.length, 0);
      content.resize(extent.offset);
      content += chunks_[extent.chunk.id.nonce].substr(extent.chunk_offset, extent.length);
    }
    content.resize(kModelFileSize);
    return content;
  }

  std::mt19937_64 random_{1};
  std::vector<std::string> chunks_;
  ExtentList extents_;
  std::string expected_ = std::string(kModelFileSize, '\0');
};

TEST_F(ExtentsTest, RandomWritesAndErasuresMatchByteModel) {
  for (int step = 0; step < 5000; ++step) {
    change_at_random();
    ASSERT_EQ(read_content(), expected_) << "step " << step;
  }
}

TEST_F(ExtentsTest, CompactionPreservesChangesMadeWhileItRan) {
  for (int round = 0; round < 2000; ++round) {
    for (int count = 0; count < 10; ++count) change_at_random();
    const ExtentList source = select_compaction_source(extents_);
    ASSERT_FALSE(source.empty());
    const uint64_t begin = source.front().offset;
    const Extent compacted =
        add_chunk(begin, expected_.substr(begin, source.back().get_end() - begin));
    const size_t change_count = round % 4;
    for (size_t count = 0; count < change_count; ++count) change_at_random();
    apply_compaction(extents_, source, compacted);
    ASSERT_EQ(read_content(), expected_) << "round " << round;
    ASSERT_LE(extents_.size(), 1 + 2 * change_count);
  }
}

}  // namespace
}  // namespace reelfs::metadata::file
