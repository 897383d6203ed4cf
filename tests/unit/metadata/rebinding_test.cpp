#include "metadata/maintenance/rebinding.h"

#include <gtest/gtest.h>

namespace reelfs::metadata::file {
namespace {

// A first recovery rebinds the result of an uncommitted rewrite to one of its two alternatives. The
// survivor of a second recovery has that rebinding, but the next leader chose the other chunk.
class RepeatedRebindingTest : public testing::Test {
 protected:
  static constexpr uint32_t kExtentLength = 100;

  static Extent make_extent(uint64_t nonce) {
    return {0, kExtentLength, 0, {{InodeId(2), WriteEpoch(1), nonce}, {}, kExtentLength}};
  }
  // Only the chunk of `readable` exists.
  Rebinding rebind_extent(const Extent& extent, const Extent& readable) {
    const chunk::ChunkPresences presences{{extent.chunk, {}},
                                          {readable.chunk, {.spare_part_count = 0}}};
    return rebind_extents({}, {extent},
                          {survivors_, rewrites_, labelled_chunks_, presences, WriteEpoch(10)});
  }

  const Extent missing_ = make_extent(1);
  const Extent source_ = make_extent(2);
  const Extent labelled_ = make_extent(3);
  const std::vector<SurvivorState> survivors_{{WriteEpoch(10), {Term(1), 2}}};
  std::vector<RewriteRow> rewrites_{
      {.stamp = {Term(1), 1}, .source = {source_}, .new_chunks = {missing_.chunk}},
      {.stamp = {Term(1), 2}, .source = {missing_}}};
  const std::vector<chunk::LabelledChunk> labelled_chunks_{
      {labelled_.chunk, {.stamp = {Term(1), 2}, .ranges = {{0, kExtentLength, 0}}}}};
};

TEST_F(RepeatedRebindingTest, ExtentOfAnUncommittedRebindingGetsTheOtherAlternative) {
  const Rebinding first = rebind_extent(missing_, source_);
  ASSERT_EQ(first.extents, ExtentList{source_});
  EXPECT_TRUE(rebind_extent(source_, labelled_).has_unreadable_extent);
  rewrites_.push_back({.stamp = {Term(2), 1}, .rebound_extents = first.rebound_extents});
  const Rebinding second = rebind_extent(source_, labelled_);
  EXPECT_EQ(second.extents, ExtentList{labelled_});
  EXPECT_FALSE(second.has_unreadable_extent || second.has_later_content);
}

TEST_F(RepeatedRebindingTest, CycleOfRebindingsEndsAndReportsDifferentContent) {
  rewrites_.push_back({.rebound_extents = {{missing_, source_, /*is_identical=*/false},
                                           {source_, missing_, /*is_identical=*/true}}});
  const Rebinding rebinding = rebind_extent(source_, labelled_);
  EXPECT_EQ(rebinding.extents, ExtentList{labelled_});
  EXPECT_TRUE(rebinding.has_later_content);
}

}  // namespace
}  // namespace reelfs::metadata::file
