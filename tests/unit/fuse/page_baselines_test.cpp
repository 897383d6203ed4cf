#include "fuse/page_cache/page_baselines.h"

#include <gtest/gtest.h>

namespace reelfs::fuse {
namespace {

TEST(PageBaselinesTest, CloseDuringAPartialUnlockKeepsItsPage) {
  PageBaselines baselines;
  std::optional<PageBaselines::PendingUnlock> unlock(std::in_place, baselines, ByteSpan{1, 2});
  baselines.retain_pages({});
  baselines.record_content({0, get_page_size()}, "..");
  EXPECT_EQ(baselines.list_changed_spans(0, "A.").at(0).end, 1);
  unlock.reset();
  baselines.retain_pages({});
  EXPECT_EQ(baselines.list_changed_spans(0, "A.").at(0).end, 2);
}

}  // namespace
}  // namespace reelfs::fuse
