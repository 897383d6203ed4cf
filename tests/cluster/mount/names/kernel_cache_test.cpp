// The timeouts that the kernel has for leased directories and symbolic links end before a change.
#include "cluster/support/guest_mount_fixture.h"
#include "cluster/support/mount_semantics_fixture.h"

namespace reelfs::cluster_test {
namespace {

// Needs the mounts `a` and `b`, and the path of client.toml in $config.
constexpr auto kKernelCacheScript = R"sh(
  set +x
  trap 'echo "failed in line $LINENO: $BASH_COMMAND"' ERR
  chmod 755 .
  umount a
  reelfs mount --foreground --busy-poll 0 --kernel-cache-mode full --config "$config" a &>/dev/null &
  daemon=$!
  until mountpoint -q a; do kill -0 $daemon; sleep 0.05; done
  mkdir -p b/show/{moved,private,local,changed,stopped,package/{1,2}}/shot b/show/package/2/new
  ln -s 1 b/show/package/current

  # The daemon makes one write per reply.
  read_reply_count() {
    while read -r name value; do [[ $name != syscw: ]] || reply_count=$value; done </proc/$daemon/io
  }
  wait_until_cached() {
    local deadline=$((SECONDS + 60)) first_count
    while ((SECONDS < deadline)); do
      read_reply_count; first_count=$reply_count
      for _ in 1 2 3; do test -d "$1"; done
      read_reply_count
      if ((reply_count == first_count + ${2:-0})); then return; fi
    done
    return 1
  }

  wait_until_cached a/show/moved/shot
  mv b/show/moved/{shot,final}
  test ! -e a/show/moved/shot

  wait_until_cached a/show/package/current/shot
  ln -sfn 2 b/show/package/current
  test -e a/show/package/current/new

  wait_until_cached a/show/private/shot
  chmod 700 b/show/private
  if setpriv --reuid 4001 stat a/show/private/shot; then exit 1; fi

  wait_until_cached a/show/changed/shot
  : >b/show/changed/shot/frame
  test ! a/show/changed/shot -ot b/show/changed/shot

  wait_until_cached a/show/local/shot
  perl -e 'rename("a/show/local/shot", "a/show/local/second") &&
           rename("b/show/local/second", "b/show/local/third") && !-e "a/show/local/second" or die'

  wait_until_cached a/show/stopped/shot
  kill -STOP $daemon
  mv b/show/stopped/{shot,final}
  { sleep 0.3; kill -CONT $daemon; } &
  test ! -e a/show/stopped/shot

  # Each of the three walks sends a getattr of the private directory.
  wait_until_cached a/show/private/shot 3
  umount a
  wait $daemon
  reelfs mount --config "$config" a
)sh";

TEST_F(MountSemanticsTest, KernelCacheIsInvalidatedBeforeEachChange) {
  EXPECT_TRUE(run_script(std::string("config=cluster/client.toml") + kKernelCacheScript));
}

TEST_F(InspectableGuestMountTest, KernelCacheIsInvalidatedBeforeEachChange) {
  EXPECT_TRUE(run_in_guest(std::string("config=$OLDPWD/cluster/client.toml") + kKernelCacheScript));
}

}  // namespace
}  // namespace reelfs::cluster_test
