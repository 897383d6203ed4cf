// The cases are in tests/cluster/moves/cached_walks.py.
#include "cluster/support/guest_mount_fixture.h"
#include "cluster/support/mount_semantics_fixture.h"

namespace reelfs::cluster_test {
namespace {

// Needs the mounts `a` and `b`, and the path of client.toml in $config.
constexpr auto kCachedWalkScript =
    R"sh(
  umount a
  reelfs mount --foreground --busy-poll 0 --kernel-cache-mode full --config "$config" a &>/dev/null &
  until mountpoint -q a; do kill -0 $!; sleep 0.05; done
  python3 )sh" REELFS_SOURCE_DIRECTORY "/tests/cluster/moves/cached_walks.py $!";

TEST_F(MountSemanticsTest, CachedWalksChangeNoResult) {
  EXPECT_TRUE(run_script(std::string("config=cluster/client.toml") + kCachedWalkScript));
}

TEST_F(InspectableGuestMountTest, CachedWalksChangeNoResult) {
  EXPECT_TRUE(run_in_guest(std::string("config=$OLDPWD/cluster/client.toml") + kCachedWalkScript));
}

}  // namespace
}  // namespace reelfs::cluster_test
