// Each last check is expected to fail; docs/guarantees.md describes the causes.
#include <gtest/gtest-spi.h>
#include <sys/mount.h>

#include "cluster/mount_semantics_fixture.h"

namespace reelfs::cluster_test {
namespace {

using MountKnownIssueTest = MountSemanticsTest;

TEST_F(MountKnownIssueTest, NewOwnerChangesTheModeThroughADescriptor) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(run_script(R"sh(
    perl -e 'open(F, ">a/frame") && chown(9, 0, "b/frame") or die; $> = 9; chmod(0600, \*F) or die $!'
  )sh")),
                          "Operation not permitted");
}

TEST_F(MountKnownIssueTest, RemovedFileIsOpenedThroughAPathDescriptor) {
  ASSERT_TRUE(run_script("touch a/frame"));
  const FileDescriptor file = open_file("a/frame", O_PATH);
  const std::string path = fmt::format("/proc/{}/fd/{}", getpid(), file.get_value());
  ASSERT_TRUE(run_script("rm a/frame; while getfattr -d " + path + "; do sleep 0.2; done"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(run_script("cat " + path)), "Stale file handle");
}

TEST_F(MountKnownIssueTest, MountFollowsADirectoryWhoseOldNameIsReusedAtOnce) {
  ASSERT_TRUE(run_script("mkdir -p b/{shot/cache,other}; mount -t tmpfs tmpfs a/shot/cache"));
  ASSERT_EQ(renameat2(AT_FDCWD, get_path("b/shot").c_str(), AT_FDCWD, get_path("b/other").c_str(),
                      RENAME_EXCHANGE),
            0);
  ASSERT_EQ(access(get_path("a/shot").c_str(), F_OK), 0);
  const int error_number = get_error_number(umount(get_path("a/other/cache").c_str()));
  if (error_number == 0) GTEST_SKIP() << "the mount has followed the move before the lookup";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_number, 0), "error_number");
}

}  // namespace
}  // namespace reelfs::cluster_test
