// Known issues of calls whose file another client changes during the reply to their first lookup.
#include <gtest/gtest-spi.h>
#include <linux/fuse.h>
#include <sys/mount.h>

#include "cluster/support/mount_semantics_fixture.h"

namespace reelfs::cluster_test {
namespace {

class MountDelayedLookupTest : public MountSemanticsTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(start_cluster(1));
    ASSERT_TRUE(mount_through_node(0, "b"));
    ASSERT_TRUE(run_script(
        "mkdir a; chmod 755 b; REELFS_DELAY_DIRECTORY=$PWD LD_PRELOAD=" DELAYED_MESSAGE_LIBRARY
        " reelfs mount --config cluster/client.toml --kernel-cache-mode off a"));
  }

  void TearDown() override {
    umount2(get_path("a").c_str(), MNT_FORCE | MNT_DETACH);
    MountSemanticsTest::TearDown();
  }

  // Runs `command` in "a", and `remote_command` in "b" during the reply to its first lookup.
  [[nodiscard]] Outcome run_during_lookup(std::string_view command,
                                          std::string_view remote_command) const {
    return run_script(fmt::format(R"sh(
      touch delay-{}
      (cd a; {}) &
      until [[ -e delayed ]]; do ((SECONDS < 60)); sleep 0.01; done
      (cd b; {})
      rm delayed
      wait $!
    )sh",
                                  sizeof(fuse_out_header) + sizeof(fuse_entry_out), command,
                                  remote_command));
  }
};

TEST_F(MountDelayedLookupTest, KnownIssueDirectoryThatIsRemovedDuringAStatHasLinks) {
  ASSERT_TRUE(run_script("mkdir b/shot"));
  const Outcome outcome = run_during_lookup(
      R"(perl -e '@status = stat("shot"); @status && !$status[3] and die "link_count=0"')",
      "rmdir shot");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outcome), "link_count=0 at");
}

TEST_F(MountDelayedLookupTest, KnownIssueRenameBetweenLinksOfAChangingFileNeedsNoRight) {
  ASSERT_TRUE(run_script("touch b/first; ln b/first b/second"));
  constexpr auto kRename = R"(perl -e '$> = 4001; rename("first", "second") or die $!')";
  ASSERT_TRUE(run_during_lookup(kRename, "true"));
  const Outcome outcome = run_during_lookup(kRename, "touch first");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outcome), "Permission denied");
}

}  // namespace
}  // namespace reelfs::cluster_test
