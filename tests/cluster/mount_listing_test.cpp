// Listings of a directory that changes while it is open.
#include "cluster/mount_semantics_fixture.h"

namespace reelfs::cluster_test {
namespace {

using MountListingTest = MountSemanticsTest;

TEST_F(MountListingTest, DirectoryOfADeletedSnapshotIsStaleAndNotEmpty) {
  EXPECT_TRUE(run_script(R"sh(
    mkdir a/shot; touch a/shot/frame
    reelfs snapshot create --config cluster/client.toml --name nightly
    perl -e 'opendir(D, "a/.snapshot/nightly/shot") or die $!;
      system("reelfs snapshot delete --config cluster/client.toml --name nightly") == 0 or die;
      $path = "/proc/self/fd/" . fileno(D) . "/frame";
      1 while stat($path);
      $!{ESTALE} or die "stat: $!";
      do { rewinddir(D); $! = 0 } while defined(readdir(D));
      $!{ESTALE} or die "readdir: $!"'
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
