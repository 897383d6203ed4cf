// A write whose program restores the file's modification time.
#include <sys/file.h>

#include <array>

#include "cluster/support/mount_open_files_fixture.h"

namespace reelfs::cluster_test {
namespace {

TEST_F(MountOpenFilesTest, WriteWithARestoredTimeIsVisibleOnAMountThatHasTheFileOpen) {
  ASSERT_TRUE(run_script("printf old >a/file"));
  const FileDescriptor reader = open_file("b/file", O_RDONLY);
  ASSERT_EQ(read_file_text(reader), "old");
  const FileDescriptor writer = open_file("a/file");
  struct stat attributes = {};
  ASSERT_EQ(fstat(writer.get_value(), &attributes), 0);
  ASSERT_TRUE(write_file_text(writer, "new"));
  const std::array times = {attributes.st_atim, attributes.st_mtim};
  ASSERT_EQ(futimens(writer.get_value(), times.data()), 0);
  ASSERT_EQ(flock(reader.get_value(), LOCK_SH), 0);
  EXPECT_EQ(read_range_text(reader, 0, 3), "new");
}

}  // namespace
}  // namespace reelfs::cluster_test
