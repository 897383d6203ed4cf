// The Linux kernel's NFS client on one node, and a native mount on another.
#include <fcntl.h>
#include <gtest/gtest-spi.h>

#include <future>

#include "cluster/support/linux_guest_fixture.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::cluster_test {
namespace {

class NfsMountTest : public LinuxGuestFixture {
 protected:
  void SetUp() override {
    ASSERT_TRUE(start_cluster(3));
    ASSERT_TRUE(mount_through_node(1, "native"));
  }

  // Runs `script` in a guest that has mounted `path` at /mnt, in the fixture's directory.
  Outcome run_in_guest(const std::string& path, const std::string& script) const {
    const std::string address = get_node(0).nfs_address;
    return run_script(fmt::format(R"sh(
cat >guest-script <<'END'
mount -t nfs4 -o vers={3},nconnect=2,addr=10.0.2.2,port={0} 10.0.2.2:{1} /mnt
{2}
umount /mnt
END
"$SOURCE_DIRECTORY"/tests/cluster/run-in-linux-guest --forward {0} bash -euxo pipefail guest-script
)sh",
                                  address.substr(address.rfind(':') + 1), path, script,
                                  get_nfs_version()));
  }
  [[nodiscard]] virtual std::string get_nfs_version() const { return "4.2"; }
  Outcome wait_for_file(const std::string& name) const {
    return run_script("until test -e " + name + "; do sleep 0.05; done");
  }
};

// Locks or unlocks the whole file without waiting.
bool set_posix_lock(const FileDescriptor& file, int16_t type) {
  const struct flock lock{.l_type = type};
  return fcntl(file.get_value(), F_SETLK, &lock) == 0;
}

TEST_F(NfsMountTest, ExportShowsItsQuotaAndGetsEdquot) {
  ASSERT_TRUE(run_script(R"sh(
    mkdir -m 777 native/show
    head -c 3000000 /dev/urandom | tee original | install -m 666 /dev/stdin native/show/scene
    config=(--config cluster/client.toml --path /show)
    reelfs quota set "${config[@]}" --size 2MiB --entries 100
    reelfs export add "${config[@]}" --network 127.0.0.1 --read-write --any-port
  )sh"));
  EXPECT_TRUE(run_in_guest("/show", R"sh(
    while mkdir /mnt/probe; do rmdir /mnt/probe; sleep 0.5; done
    (touch /mnt/new 2>&1 || true) | grep 'Disk quota exceeded'
    (cp /etc/passwd /mnt/scene 2>&1 || true) | grep 'Disk quota exceeded'
    (dd if=original of=/mnt/scene oflag=append conv=notrunc,fsync 2>&1 || true) | grep 'Disk quota'
    cmp original /mnt/scene
    [[ $(df -B1 --output=size,avail,itotal /mnt | tail -1 | xargs) == '2097152 0 100' ]]
  )sh"));
}

class NfsVersionTest : public NfsMountTest, public testing::WithParamInterface<std::string> {
  [[nodiscard]] std::string get_nfs_version() const override { return GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(, NfsVersionTest, testing::Values("4.1", "4.2"));

TEST_P(NfsVersionTest, TreesAreCopiedInBothDirections) {
  ASSERT_TRUE(run_script(R"sh(
    mkdir -p tree/many
    cp -r "$SOURCE_DIRECTORY"/src/base tree
    head -c 5000001 /dev/urandom >tree/plate
    ln tree/plate tree/hard_link
    ln -s ../missing tree/symbolic_link
    mkfifo tree/fifo
    touch tree/many/frame.{1..300}.exr
    chmod 400 tree/many/frame.1.exr
    chown 1234:5678 tree/plate
    find tree -exec touch -h -d '2020-02-03 04:05:06' {} +
    cp -a tree native/from-native
  )sh"));
  ASSERT_TRUE(run_in_guest("/", R"sh(
    cp -a /mnt/from-native /mnt/temporary
    mv /mnt/temporary /mnt/from-nfs
    rm -r /mnt/from-native
  )sh"));
  EXPECT_TRUE(run_script(R"sh(
    test -z "$(rsync --archive --hard-links --checksum --delete --dry-run --itemize-changes \
      tree/ native/from-nfs/)"
    test "$(ls native)" = from-nfs
  )sh"));
  EXPECT_TRUE(run_fsck());
}

// The mount that caches names shows that the check can fail.
TEST_F(NfsMountTest, PrintedMountLineShowsAMovedShotOnlyAtItsNewPath) {
  ASSERT_TRUE(run_script(R"sh(
    mkdir -p native/first/shot native/second
    touch native/first/shot/frame
    reelfs export add --config cluster/client.toml --path / --network 192.0.2.1 >output
    sed -nE 's|.*mount -t nfs -o (\S+) HOST:/ /mnt|\1|p' output >options
    test -s options
  )sh"));
  auto mover = std::async(std::launch::async, [this] {
    return run_script(R"sh(
      until test -e is-finished; do
        if test -e requested-move; then
          read -r source destination <requested-move
          mv native/"$source"/shot native/"$destination"
          mv requested-move moved-to-"$destination"
        fi
        sleep 0.05
      done
    )sh");
  });
  EXPECT_TRUE(run_in_guest("/", R"sh(
    common=nosharecache,addr=10.0.2.2,$(grep -oE '\bport=[0-9]+' /proc/mounts),actimeo=3600
    mount --mkdir -t nfs4 -o "$common,$(<options)" 10.0.2.2:/ /run/printed
    mount --mkdir -t nfs4 -o "vers=4.2,$common" 10.0.2.2:/ /run/cached
    move_shot() {
      echo "$1 $2" >next-move
      mv next-move requested-move
      until test -e moved-to-"$2"; do sleep 0.05; done
      test ! -e /run/printed/"$1"/shot/frame
      test -e /run/printed/"$2"/shot/frame
      test -z "$(ls /run/printed/"$1")"
      test "$(ls /run/printed/"$2")" = shot
    }
    ls -lR /run/printed /run/cached
    test ! -e /run/printed/second/shot
    move_shot first second
    test -e /run/cached/first/shot/frame
    move_shot second first
    umount /run/printed /run/cached
  )sh"));
  EXPECT_TRUE(run_script("touch is-finished"));
  EXPECT_TRUE(mover.get());
}

TEST_P(NfsVersionTest, LocksExcludeTheOtherProtocol) {
  ASSERT_TRUE(run_script("touch native/first native/second"));
  const FileDescriptor first(open(get_path("native/first").c_str(), O_RDWR | O_CLOEXEC));
  const FileDescriptor second(open(get_path("native/second").c_str(), O_RDWR | O_CLOEXEC));
  ASSERT_TRUE(set_posix_lock(first, F_WRLCK));
  // The kernel sends flock as a lock on all bytes.
  auto guest = std::async(std::launch::async, [this] {
    return run_in_guest("/", R"sh(
      if flock --nonblock /mnt/first true; then exit 1; fi
      flock /mnt/second sh -c 'touch is-locked; flock /mnt/first true'
    )sh");
  });
  EXPECT_TRUE(wait_for_file("is-locked"));
  EXPECT_FALSE(set_posix_lock(second, F_RDLCK));
  EXPECT_TRUE(set_posix_lock(first, F_UNLCK));
  EXPECT_TRUE(guest.get());
  EXPECT_TRUE(set_posix_lock(second, F_WRLCK));
}

TEST_F(NfsMountTest, FlockOfBothProtocolsProtectsACounter) {
  ASSERT_TRUE(run_script(R"sh(
    touch native/first native/second
    echo 0 >native/counter
    echo 'read -r count <"$1" && sleep 0.01 && echo $((count + 1)) >"$1"' >increment
  )sh"));
  auto native = std::async(std::launch::async, [this] {
    return run_script(R"sh(
      exec 3<native/first
      flock 3
      touch is-native-locked
      until test -e is-guest-locked || test -e is-finished; do sleep 0.05; done
      flock --shared --nonblock native/second touch is-granted-twice || true
      flock --unlock 3
      until test -e is-finished; do
        flock native/counter sh increment native/counter
        echo >>native-increments
        sleep 0.05
      done
    )sh");
  });
  EXPECT_TRUE(wait_for_file("is-native-locked"));
  EXPECT_TRUE(run_in_guest("/", R"sh(
    if flock --shared --nonblock /mnt/first true; then exit 1; fi
    flock /mnt/second sh -c 'touch is-guest-locked; flock /mnt/first true'
    for _ in {1..20}; do flock /mnt/counter sh increment /mnt/counter; done
  )sh"));
  EXPECT_TRUE(run_script("touch is-finished"));
  EXPECT_TRUE(native.get());
  EXPECT_TRUE(run_script(R"sh(
    test ! -e is-granted-twice
    test "$(<native/counter)" = $((20 + $(wc -l <native-increments)))
  )sh"));
}

TEST_F(NfsMountTest, HolesAndExtendedAttributesUseTheServerAndCopiesTheClient) {
  ASSERT_TRUE(run_script(R"sh(
    head -c 20000000 /dev/urandom >plate
    cp plate native/plate
    setfattr -n user.shot -v 010 native/plate
    fallocate --punch-hole --offset 1MiB --length 2MiB plate
  )sh"));
  ASSERT_TRUE(run_in_guest("/", R"sh(
    cp --preserve=xattr /mnt/plate /mnt/copy
    fallocate --punch-hole --offset 1MiB --length 2MiB /mnt/copy
    fallocate --length 5000 /mnt/allocated
    cp /mnt/copy sparse-copy
    setfattr -x user.shot /mnt/plate
    for operation in COPY WRITE SEEK ALLOCATE DEALLOCATE; do
      grep -E "\s$operation: [1-9]" /proc/self/mountstats
    done
  )sh"));
  EXPECT_TRUE(run_script(R"sh(
    cmp plate native/copy
    cmp plate sparse-copy
    test "$(stat -c %s native/allocated)" = 5000
    test "$(du -B1 native/copy | cut -f1)" -lt 19000000
    test "$(getfattr --only-values -n user.shot native/copy)" = 010
    test -z "$(getfattr -d native/plate)"
  )sh"));
}

TEST_P(NfsVersionTest, RemovedOpenFileIsReachedByItsDescriptorButNotByItsName) {
  EXPECT_TRUE(run_in_guest("/", R"sh(
    mount -t nfs4 -o "nosharecache,$(findmnt -t nfs4 -no FS-OPTIONS /mnt)" 10.0.2.2:/ /media
    mkdir /mnt/job
    exec 5<>/mnt/job/scratch 6<>/mnt/frame
    echo first >&5
    rm -r /mnt/job
    echo second >>/dev/fd/5
    test "$(xargs </dev/fd/5)" = "first second"
    test "$(stat -L -c %h /dev/fd/5)" = 0

    stat /mnt/frame
    rm /media/frame
    touch /media/frame
    echo pixels >/mnt/frame
    test "$(cat /media/frame)" = pixels
    exec 5>&- 6>&-
    umount /media
  )sh"));
  EXPECT_TRUE(run_fsck());
}

// Each check is expected to fail; docs/nfs.md describes the causes. A second mount with its own
// cache stands for another machine.
TEST_F(NfsMountTest, KnownIssuesOfTheLinuxClient) {
  ASSERT_TRUE(run_in_guest("/", R"sh(
mount -t nfs4 -o "nosharecache,$(findmnt -t nfs4 -no FS-OPTIONS /mnt)" 10.0.2.2:/ /media
python3 - <<'PYTHON'
import contextlib, fcntl, os, pathlib

def record_result(name, is_correct):
    pathlib.Path(name).write_text(str(is_correct))

def open_cached_file(name):
    pathlib.Path("/media", name).write_bytes(b"o" * 20000)
    descriptor = os.open(f"/mnt/{name}", os.O_RDWR)
    os.read(descriptor, 20000)
    return descriptor

open_cached_file("counter")
pathlib.Path("/media/counter").write_bytes(b"n" * 20000)
record_result("open-sees-closed-write", pathlib.Path("/mnt/counter").read_bytes()[:1] == b"n")

for holder, lock_type, locked_length in (("lock-holder", fcntl.LOCK_EX, 0),
                                         ("range-holder", fcntl.LOCK_EX, 20000),
                                         ("shared-holder", fcntl.LOCK_SH, 0)):
    descriptor = open_cached_file(holder)
    os.truncate(f"/media/{holder}", 10000)
    fcntl.lockf(descriptor, lock_type, locked_length)
    os.pwrite(descriptor, b"h" * 4096, 0)
    record_result(f"{holder}-sees-truncation", os.lseek(descriptor, 0, os.SEEK_END) == 10000)

descriptor = open_cached_file("scratch")
pathlib.Path("/media/replacement").touch()
os.rename("/media/replacement", "/media/scratch")
record_result("removed-file-reopens", os.system(f"true </proc/{os.getpid()}/fd/{descriptor}") == 0)

open_cached_file("frame")
pathlib.Path("/mnt/next").touch()
os.stat("/mnt/next")
os.unlink("/media/next")
with contextlib.suppress(FileNotFoundError):
    os.rename("/mnt/next", "/mnt/frame")
record_result("failed-rename-keeps-destination", "frame" in os.listdir("/media"))

os.mkdir("/mnt/shot")
os.stat("/mnt/shot")
os.rename("/media/shot", "/media/moved")
record_result("moved-shot-has-one-path", not os.path.exists("/mnt/shot"))
PYTHON
umount /media
  )sh"));
  EXPECT_TRUE(run_script("grep True lock-holder-sees-truncation"));
  EXPECT_TRUE(run_script("grep True range-holder-sees-truncation"));
  for (const std::string name :
       {"open-sees-closed-write", "shared-holder-sees-truncation", "removed-file-reopens",
        "failed-rename-keeps-destination", "moved-shot-has-one-path"}) {
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(run_script("grep True " + name)) << name, name);
  }
}

// The kernel polls every 30 s if it expects a notification, and otherwise more than once in 2 s.
TEST_F(NfsMountTest, WaitingLockIsNotified) {
  ASSERT_TRUE(run_script("touch native/file"));
  const FileDescriptor file(open(get_path("native/file").c_str(), O_RDWR | O_CLOEXEC));
  ASSERT_TRUE(set_posix_lock(file, F_WRLCK));
  auto guest = std::async(std::launch::async, [this] {
    return run_in_guest("/", R"sh(
      flock --timeout 28 /mnt/file true &
      until grep -qE '\sLOCK: [1-9]' /proc/self/mountstats; do sleep 0.1; done
      sleep 2
      touch is-denied
      wait $!
      grep -E '\sLOCK: 2 ' /proc/self/mountstats
    )sh");
  });
  EXPECT_TRUE(wait_for_file("is-denied"));
  EXPECT_TRUE(set_posix_lock(file, F_UNLCK));
  EXPECT_TRUE(guest.get());
}

TEST_F(NfsMountTest, DeletedShotIsRestoredFromASnapshotThroughBothProtocols) {
  ASSERT_TRUE(run_script(R"sh(
    mkdir -p shot/frames native/show
    head -c 3000000 /dev/urandom >shot/frames/1.exr
    echo scene >shot/scene
    ln -s scene shot/latest
    cp -a shot native/show
    reelfs snapshot create --config cluster/client.toml --name night
    rm -r native/show/shot
    cat >restore <<'END'
    set -eux
    test -z "$(ls -A "$1"/show)"
    test "$(ls "$1"/show/.snapshot)" = night
    cp -a "$1"/show/.snapshot/night/shot "$1"/show
    diff -r --no-dereference shot "$1"/show/shot
    rm -r "$1"/show/shot
    cd "$1"/.snapshot/night/show/shot
    ls "$1"/show/.snapshot/night/shot
    test "$(env pwd -P)" = "$1"/.snapshot/night/show/shot
    for change in 'rm -f scene' 'mkdir new' 'truncate -s 0 scene' 'chmod 600 scene'; do
      $change 2>&1 | grep 'Read-only file system'
    done
END
    sh restore "$PWD"/native
  )sh"));
  EXPECT_TRUE(run_in_guest("/", "sh restore /mnt"));
  EXPECT_TRUE(run_fsck());
}

TEST_F(NfsMountTest, ExportsAreReadOnlyAndSquashRootByDefault) {
  ASSERT_TRUE(run_script(R"sh(
    mkdir -p native/show/textures
    echo public >native/show/textures/public
    (umask 077 && echo private >native/show/textures/private)
    reelfs export remove --config cluster/client.toml --path /
    reelfs export add --config cluster/client.toml --path /show/textures --network 127.0.0.1 \
      --any-port
  )sh",
                         "/show/textures  127.0.0.1/32  read-only, root squashed, any port"));
  EXPECT_TRUE(expect_failure(
      "reelfs export add --config cluster/client.toml --path /absent --network 127.0.0.1", 1,
      "cannot export /absent"));
  EXPECT_TRUE(run_in_guest("/", R"sh(
    test "$(ls /mnt)" = show
    test "$(cat /mnt/show/textures/public)" = public
    (cat /mnt/show/textures/private || true) 2>&1 | grep 'Permission denied'
    (mkdir /mnt/show/textures/new || true) 2>&1 | grep -E 'Read-only|Permission denied'
    umount /mnt/show/textures
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
