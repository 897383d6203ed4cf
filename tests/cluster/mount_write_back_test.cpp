// The order of write-backs and other calls.
#include <sys/stat.h>

#include <array>

#include "cluster/mount_open_files_fixture.h"

namespace reelfs::cluster_test {
namespace {

// Before Linux 6.16, munmap does not wait for its write-backs.
class MountLateWriteBackTest : public MountOpenFilesTest {
 protected:
  static constexpr size_t kPageCount = 4000;

  void SetUp() override {
    MountOpenFilesTest::SetUp();
    ASSERT_TRUE(raise_dirty_page_limit());
  }
};

TEST_F(MountLateWriteBackTest, DoesNotOverwriteTheContentAfterATruncatingOpen) {
  const auto mapping = store_after_close("a/file", kPageCount);
  const FileDescriptor file = open_file("a/file", O_WRONLY | O_TRUNC);
  // The last page has no write-back, so the kernel does not delay this write.
  ASSERT_TRUE(write_file_text(file, "n", kPageCount * kMappedPageSize - 1));
  ASSERT_EQ(fsync(file.get_value()), 0);
  EXPECT_EQ(count_stored_bytes("b/file"), 0);
}

TEST_F(MountLateWriteBackTest, DoesNotReplaceALaterModificationTime) {
  const auto mapping = store_after_close("a/file", kPageCount);
  const std::array<timespec, 2> times = {{{.tv_sec = 7}, {.tv_sec = 7}}};
  ASSERT_EQ(utimensat(AT_FDCWD, get_path("a/file").c_str(), times.data(), 0), 0);
  ASSERT_EQ(fsync(open_file("a/file").get_value()), 0);
  EXPECT_TRUE(run_script("stat -c 'time %Y.' b/file", "time 7."));
}

}  // namespace
}  // namespace reelfs::cluster_test
