// The conditions of attribute timeouts: a running supervisor, and a guard against a suspend.
#include "cluster/support/guest_mount_fixture.h"
#include "cluster/support/mount_semantics_fixture.h"

namespace reelfs::cluster_test {
namespace {

// Needs the mount `b`, and the path of client.toml in $config. Mounts `cached`, and opens its
// directory `shot` as descriptor 3.
constexpr auto kSupervisedMountScript = R"sh(
  set +x
  trap 'echo "failed in line $LINENO: $BASH_COMMAND"' ERR
  mkdir -p cached b/shot
  REELFS_DELAY_DIRECTORY=$PWD LD_PRELOAD=)sh" DELAYED_MESSAGE_LIBRARY R"sh( \
    reelfs mount --foreground --busy-poll 0 --kernel-cache-mode full --config "$config" cached &>cached.log &
  daemon=$!
  trap 'rm -f delayed; kill -CONT $daemon; exec 3<&-; umount -l cached' EXIT
  until mountpoint -q cached; do kill -0 $daemon; sleep 0.05; done
  exec 3<cached/shot

  # The daemon makes one write per reply.
  read_reply_count() {
    while read -r name value; do [[ $name != syscw: ]] || reply_count=$value; done </proc/$daemon/io
  }
  has_cached_attributes() {
    read_reply_count
    local first_count=$reply_count
    for _ in 1 2 3; do test -d /dev/fd/3; done
    read_reply_count
    ((reply_count == first_count))
  }
  wait_until_cached() {
    SECONDS=0
    until has_cached_attributes; do ((SECONDS < 60)); done
  }
  expect_no_caching() {
    for _ in {1..50}; do
      if has_cached_attributes; then return 1; fi
      sleep 0.005
    done
  }
)sh";

// The kernel applies a fill after its lease and a change, while the daemon is stopped.
constexpr auto kLateFillScript = R"sh(
  sleep 0.3
  touch delay-fill
  # A getattr that followed the request of the fill would make the kernel ignore its reply.
  until test -e delayed; do test -d /dev/fd/3; sleep 0.05; ((SECONDS < 120)); done
  fill_thread=$(dirname "$(grep -lx cache-fill /proc/$daemon/task/*/comm)")
  kill -STOP $daemon
  chmod 1777 b/shot
  rm delayed
  until grep -q '^State:.T' "$fill_thread/status"; do ((SECONDS < 120)); done
  { sleep 0.3; kill -CONT $daemon; } &
  test -k /dev/fd/3
  wait_until_cached
)sh";

TEST_F(MountSemanticsTest, SupervisorInvalidatesALateFillOfAStoppedDaemon) {
  EXPECT_TRUE(run_script(std::string("config=cluster/client.toml") + kSupervisedMountScript +
                         kLateFillScript));
}

TEST_F(InspectableGuestMountTest, SupervisorInvalidatesALateFillOfAStoppedDaemon) {
  EXPECT_TRUE(run_in_guest(std::string("config=$OLDPWD/cluster/client.toml") +
                           kSupervisedMountScript + kLateFillScript));
}

TEST_F(MountSemanticsTest, AttributeTimeoutsNeedTheSuspendUnitAndEndWithItsCommand) {
  std::ofstream(get_path("in-namespace")) << R"sh(
    config=cluster/client.toml
    mount -t tmpfs tmpfs /run
    mount -t tmpfs tmpfs /sys/power
    echo freeze mem disk >/sys/power/state
    mkdir -p /run/systemd/system/sleep.target.requires
  )sh" << kSupervisedMountScript << R"sh(
    # The packages may be installed on this machine.
    link=/run/systemd/system/sleep.target.requires/reelfs-suspend.service
    ln -s /dev/null $link
    sleep 1.1
    expect_no_caching
    grep 'does not require reelfs-suspend.service' cached.log

    unit=$SOURCE_DIRECTORY/packaging/reelfs-suspend.service
    ln -sf "$unit" $link
    wait_until_cached
    (while :; do test -d /dev/fd/3; sleep 0.002; done) &
    $(sed -n 's|^ExecStart=/usr/bin/||p' "$unit")
    kill $!
    expect_no_caching

    rmdir "/run/$(sed -n 's/^RuntimeDirectory=//p' "$unit")"
    wait_until_cached
  )sh";
  EXPECT_TRUE(run_script("unshare --mount bash -euo pipefail in-namespace"));
}

}  // namespace
}  // namespace reelfs::cluster_test
