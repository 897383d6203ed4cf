#include "fuse/locks/open_file_index.h"

#include <gmock/gmock.h>

namespace reelfs::fuse {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;

class OpenFileIndexTest : public testing::Test {
 protected:
  static constexpr InodeId kTexture{10};
  static constexpr InodeId kFrame{11};
  static constexpr InodeId kAssets{20};
  static constexpr InodeId kShot{21};

  OpenFileIndexTest() {
    index_.add_handle(kTexture, HandleId(1), KernelNodeId(10));
    index_.add_handle(kFrame, HandleId(2), KernelNodeId(11));
    index_.mark_current(kTexture, kAssets);
    index_.mark_current(kFrame, kShot);
  }

  OpenFileIndex index_;
};

TEST_F(OpenFileIndexTest, OnlyTheContentKeyOfItsDirectoryMakesAFileUnverified) {
  index_.apply_recalls(std::vector<LeaseKey>{{kAssets, LeaseScope::kPath}});
  EXPECT_THAT(index_.get_unverified_files(), IsEmpty());
  index_.apply_recalls(std::vector<LeaseKey>{{kShot, LeaseScope::kContent}});
  EXPECT_THAT(index_.get_unverified_files(), UnorderedElementsAre(kFrame));
  index_.recall_all_keys();
  EXPECT_THAT(index_.get_unverified_files(), UnorderedElementsAre(kFrame, kTexture));
  EXPECT_FALSE(index_.has_current_files());
}

TEST_F(OpenFileIndexTest, ChangedFileStaysUnverifiedUntilItsLastClose) {
  index_.add_handle(kFrame, HandleId(3), KernelNodeId(11));
  index_.mark_changed(kFrame);
  index_.remove_handle(kFrame, HandleId(2));
  index_.mark_current(kFrame, kShot);
  EXPECT_THAT(index_.get_unverified_files(), UnorderedElementsAre(kFrame));
  index_.remove_handle(kFrame, HandleId(3));
  index_.mark_changed(kFrame);
  EXPECT_THAT(index_.get_unverified_files(), IsEmpty());
}

TEST_F(OpenFileIndexTest, FileWithTwoNodesIsNeverCurrent) {
  index_.add_handle(kFrame, HandleId(3), KernelNodeId(12));
  index_.mark_current(kFrame, kShot);
  EXPECT_THAT(index_.get_unverified_files(), UnorderedElementsAre(kFrame));
}

}  // namespace
}  // namespace reelfs::fuse
