#include "cluster/support/mount_semantics_fixture.h"

namespace reelfs::cluster_test {
namespace {

TEST_F(MountSemanticsTest, TimesOutsideTheYears1678To2262SurviveARestart) {
  ASSERT_TRUE(run_script(R"sh(
    mkdir a/directory
    touch -m -d @99999999999.5 a/file a/directory
    touch -a -d @-99999999999 a/file a/directory
  )sh"));
  ASSERT_TRUE(kill_nodes({0, 1, 2}));
  for (const size_t node : {0, 1, 2}) ASSERT_TRUE(start_node(node));
  EXPECT_TRUE(run_script("stat -c '%X %.1Y' b/file b/directory",
                         "-99999999999 99999999999.5\n-99999999999 99999999999.5\n"));
}

TEST_F(MountSemanticsTest, RsyncFindsEveryEditAfterOneServerWasAnHourAhead) {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  GTEST_SKIP() << "the sanitizers intercept clock_gettime too";
#endif
  ASSERT_TRUE(kill_nodes({0}));
  ASSERT_TRUE(
      run_script("touch is-ahead; WRONG_CLOCK_FILE=$PWD/is-ahead LD_PRELOAD='" WRONG_CLOCK_LIBRARY
                 "' reelfs cluster start-node --directory cluster --node 0"));
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_TRUE(run_script(R"sh(
    is_clock_reported() {
      [[ $(reelfs status --config cluster/client.toml) == *'clock of node 0 '*' s ahead'* ]]
    }
    edit_files() { for directory in a/*; do echo $1 >$directory/file; done; }
    mkdir a/{1..40}
    edit_files 1
    test -z "$(find b -newermt '1 minute')"
    is_clock_reported || { sleep 2; is_clock_reported; }
    rm is-ahead
    while is_clock_reported; do sleep 0.2; done
    for version in 2 3; do
      sleep 1
      edit_files $version
      rsync -a b/ copy
      diff -r b copy
    done
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
