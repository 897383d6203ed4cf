// Mounts of an export, whose root is squashed and whose rules and location can change.
#include <dirent.h>
#include <gtest/gtest-spi.h>
#include <linux/openat2.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include <future>

#include "base/time.h"
#include "cluster/support/mount_semantics_fixture.h"

namespace reelfs::cluster_test {
namespace {

class MountExportTest : public MountSemanticsTest {
 protected:
  // Mounts a/show at `show`.
  [[nodiscard]] Outcome mount_export(std::string_view options) const {
    return run_script(fmt::format(R"sh(
      chmod 755 .; mkdir show; mkdir -m 777 a/show
      reelfs export add --config cluster/client.toml --path /show --network 127.0.0.1 {}
      reelfs issue-credentials --directory cluster --name worker --export /show --output-directory worker
      until reelfs mount --config worker/client.toml show; do ((SECONDS < 30)); sleep 0.2; done
    )sh",
                                  options));
  }
  void TearDown() override {
    umount2(get_path("show").c_str(), MNT_FORCE | MNT_DETACH);
    MountSemanticsTest::TearDown();
  }
};

TEST_F(MountExportTest, SquashedRootGetsNoReferenceBelowAPrivateDirectory) {
  ASSERT_TRUE(mount_export("--read-write"));
  ASSERT_TRUE(run_script(R"sh(
    setpriv --reuid 4001 sh -ec 'cd show; mkdir -m 700 private; mkdir private/idle private/entered
      cd private/entered'
  )sh"));
  for (const std::string path : {"show/private/idle", "show/private/entered"}) {
    EXPECT_FALSE(open_file(path, O_PATH).is_open()) << path;
    EXPECT_TRUE(expect_failure("stat " + path, 1, "Permission denied"));
  }
}

TEST_F(MountExportTest, ReplacedNameOpensAlthoughItsFilesHaveLinksOutsideTheExport) {
  ASSERT_TRUE(mount_export("--read-write"));
  EXPECT_TRUE(run_script(R"sh(
    mkdir a/store; echo version | tee a/store/{a,b}{0..7} a/show/latest
    for mount in a b; do
      perl -e '$mount = shift; chdir $mount;
        until (-e "../stop") {
          link("store/$mount" . $count++ % 8, "show/$mount") && rename("show/$mount", "show/latest")
            or die $!;
        }' $mount &
    done
    trap 'touch stop; wait' EXIT
    perl -e 'for (1..200) { open(F, "show/latest") or die $!; <F> eq "version\n" or die }'
  )sh"));
}

TEST_F(MountExportTest, SquashedRootHasOnlyTheRightsOfItsGroups) {
  ASSERT_TRUE(mount_export("--read-write"));
  ASSERT_TRUE(
      run_script("install -d -o 4001 -g 3000 -m 770 a/show/artists; mkfifo -m 600 a/show/fifo"));
  for (const char* command : {"cd show/artists", ": <show/artists", ": <>show/fifo"})
    EXPECT_TRUE(expect_failure(command, 1, "Permission denied")) << command;
  EXPECT_TRUE(run_script("setpriv --groups 3000 env -C show/artists ls"));
}

// The kernel passes the last two callers, and the servers refuse them.
TEST_F(MountExportTest, CachedNameNeedsTheGroupThatTheServersRequire) {
  ASSERT_TRUE(mount_export("--read-write"));
  EXPECT_TRUE(run_script(R"sh(
    for group in 0 3000; do
      install -d -o 4001 -g $group -m 770 a/show/$group; touch a/show/$group/frame
    done
    sleep 2  # The servers lease no directory that has just changed.
    cache_name() {
      for run in $(seq 20); do setpriv --reuid 4001 stat show/$1/frame >/dev/null; done
    }
    stat_as() { setpriv --reuid 4002 --regid 4002 "${@:2}" stat show/$1/frame 2>&1 || true; }
    cache_name 3000; stat_as 3000 --groups 3000 | grep 'regular empty file'
    cache_name 3000; stat_as 3000 --clear-groups | grep 'Permission denied'
    cache_name 3000
    stat_as 3000 --clear-groups --inh-caps +dac_read_search --ambient-caps +dac_read_search |
      grep 'Permission denied'
    cache_name 0; stat_as 0 --groups 0 | grep 'Permission denied'
  )sh"));
}

TEST_F(MountExportTest, RootThatIsMovedBelowAFormerChildStaysUsable) {
  ASSERT_TRUE(mount_export("--read-write"));
  ASSERT_TRUE(run_script("mkdir -p show/{season,shot/take}"));
  const FileDescriptor season = open_file("show/season", O_RDONLY);
  ASSERT_TRUE(run_script("mv a/show/season a; mv a/show a/season/pilot"));
  auto error_number = std::async(std::launch::async, [&] {
    return get_error_number(faccessat(season.get_value(), "pilot/shot/take", F_OK, 0));
  });
  if (error_number.wait_for(1min) != std::future_status::ready)
    umount2(get_path("show").c_str(), MNT_FORCE);
  // The child has left the export.
  const int result = error_number.get();
  ASSERT_TRUE(result == ESTALE || result == ENOENT) << result;
  EXPECT_TRUE(run_script("ls show/shot/take"));
}

TEST_F(MountExportTest, DirectoryThatLeftTheExportIsStaleAndNotEmpty) {
  ASSERT_TRUE(mount_export(""));
  EXPECT_TRUE(run_script(R"sh(
    mkdir a/show/shot; touch a/show/shot/frame
    perl -e 'opendir(D, "show/shot") && rename("a/show/shot", "a/shot") or die $!;
      do { rewinddir(D); $! = 0 } while defined(readdir(D));
      $!{ESTALE} or die "readdir: $!"'
  )sh"));
}

TEST_F(MountExportTest, MountKeepsItsSyncFlagWhenItBecomesWritable) {
  ASSERT_TRUE(mount_export(""));
  EXPECT_TRUE(run_script(R"sh(
    mount --internal-only -o remount,ro,sync show
    mount --internal-only -o remount,bind,rw show
    reelfs export add --config cluster/client.toml --path /show --network 127.0.0.1 --read-write
    until test -w show; do ((SECONDS < 60)); sleep 0.2; done
    findmnt -no FS-OPTIONS show | grep -w sync
  )sh"));
}

TEST_F(MountExportTest, MountBecomesWritableWithItsExport) {
  ASSERT_TRUE(mount_export(""));
  EXPECT_TRUE(run_script(R"sh(
    test ! -w show
    reelfs export add --config cluster/client.toml --path /show --network 127.0.0.1 --read-write
    until touch show/frame; do ((SECONDS < 60)); sleep 0.2; done
    findmnt -no VFS-OPTIONS show
  )sh",
                         "rw,nosuid,nodev,noatime"));
}

TEST_F(MountExportTest, ChangeOfRootSquashingAppliesToCachedFiles) {
  ASSERT_TRUE(mount_export("--read-write"));
  EXPECT_TRUE(run_script(R"sh(
    install -o 4001 -m 600 /dev/null a/show/secret
    change_export() {
      reelfs export add --config cluster/client.toml --path /show --network 127.0.0.1 --read-write "$@"
    }
    change_export --no-root-squash
    until cat show/secret; do ((SECONDS < 60)); sleep 0.1; done
    sleep 1
    for _ in {1..20}; do cat show/secret; sleep 0.1; done
    change_export
    while cat show/secret; do ((SECONDS < 120)); sleep 0.1; done
  )sh"));
}

TEST_F(MountExportTest, CachedFileAndListingAreStaleAfterAnAncestorHasLeftTheExport) {
  ASSERT_TRUE(mount_export(""));
  ASSERT_TRUE(run_script(R"sh(
    mkdir -p a/show/shot/frames; echo old >a/show/shot/frames/frame
    # Outlasts the time for which a changed directory gets no lease.
    for _ in {1..30}; do ls show/shot/frames; cat show/shot/frames/frame; sleep 0.1; done
  )sh"));
  const FileDescriptor directory = open_file("show/shot/frames", O_RDONLY);
  const FileDescriptor frame = open_file("show/shot/frames/frame", O_PATH);
  ASSERT_TRUE(run_script("cat show/shot/frames/frame; mv a/show/shot a/internal"));
  const std::string path = fmt::format("/proc/self/fd/{}", frame.get_value());
  EXPECT_FALSE(FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)).is_open());
  std::array<char, 4096> entries;
  EXPECT_EQ(get_error_number(getdents64(directory.get_value(), entries.data(), entries.size())),
            ESTALE);
}

TEST_F(MountExportTest, WorkingDirectoryFollowsIntoAParentThatWasNotLookedUp) {
  ASSERT_TRUE(mount_export("--read-write"));
  EXPECT_TRUE(run_script(R"sh(
    top=$PWD
    mkdir -p a/show/{wip/shot,final/sequence}
    cd show/wip/shot
    mv "$top"/a/show/{wip/shot,final/sequence}
    until [[ $(readlink /proc/self/cwd) == */final/sequence/shot ]]; do ((SECONDS < 60)); sleep 0.1; done
  )sh"));
}

// The check is expected to fail, because a daemon without CAP_SYS_PTRACE cannot decode the chdir.
TEST_F(MountExportTest, UninspectableSquashedRootCannotEnterAPrivateDirectory) {
  ASSERT_TRUE(mount_export(""));
  ASSERT_TRUE(run_script(R"sh(
    install -d -o 4001 -m 700 a/show/private
    umount show
    setpriv --bounding-set -sys_ptrace reelfs mount --config worker/client.toml show
  )sh"));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(run_script("cd show/private")), "show/private");
}

TEST_F(MountExportTest, BindMountBecomesWritableWithItsExport) {
  ASSERT_TRUE(mount_export(""));
  EXPECT_TRUE(run_script(R"sh(
    mkdir bound protected; mount --bind show bound; mount -o bind,ro show protected
    trap 'umount -l bound protected' EXIT
    grep " $PWD/bound fuse.reelfs ro," /proc/mounts
    reelfs export add --config cluster/client.toml --path /show --network 127.0.0.1 --read-write
    until test -w show; do ((SECONDS < 60)); sleep 0.2; done
    touch bound/frame
    test ! -w protected
  )sh"));
}

TEST_F(MountExportTest, KnownIssueMountWithoutRootBecomesWritableWithItsExport) {
  ASSERT_TRUE(mount_export(""));
  const Outcome outcome = run_script(R"sh(
    unshare --mount bash -euc '
      mount -t tmpfs -o uid=65534 tmpfs /mnt
      cp worker/* "$(command -v reelfs)" /mnt; mkdir /mnt/show; chown 65534 /mnt/*
      mknod -m 666 /mnt/fuse c 10 229; mount --bind /mnt/fuse /dev/fuse
      run_as_user() { setpriv --reuid 65534 --regid 65534 --clear-groups env -C /mnt "$@"; }
      run_as_user ./reelfs mount --config client.toml --foreground show &>user.log &
      trap "umount -lc /mnt/show; wait" EXIT
      until grep -q " /mnt/show " /proc/mounts; do kill -0 $!; sleep 0.1; done
      reelfs export add --config cluster/client.toml --path /show --network 127.0.0.1 --read-write
      until grep -q "stays read-only" user.log || run_as_user test -w show; do sleep 0.2; done
      run_as_user touch show/frame'
  )sh");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outcome), "Read-only file system");
}

TEST_F(MountExportTest, AccessReportsThatAnExportHasBecomeReadOnly) {
  ASSERT_TRUE(mount_export("--read-write"));
  ASSERT_TRUE(run_script(R"sh(
    install -m 666 /dev/null a/show/frame; mkfifo -m 666 a/show/fifo
    reelfs export add --config cluster/client.toml --path /show --network 127.0.0.1
    while touch show/frame; do ((SECONDS < 60)); sleep 0.1; done
  )sh"));
  for (const std::string path : {"show", "show/frame"}) {
    EXPECT_FALSE(run_script("setpriv --reuid 4001 test -w " + path));
    EXPECT_EQ(get_error_number(access(get_path(path).c_str(), W_OK)), EROFS) << path;
  }
  EXPECT_EQ(get_error_number(access(get_path("show/missing").c_str(), W_OK)), ENOENT);
  EXPECT_TRUE(run_script("test -w show/fifo; : <>show/fifo"));
}

constexpr char kRestrictedExportScript[] = R"sh(
  mkdir -m 777 a/show/shot
  [[ $path == /show ]] || mv a/show "a$path"
  # Keeps the attributes cached. Unlike access, it does not ask the servers for write access.
  perl -e 'until (-e "done") { stat "show/shot"; select undef, undef, undef, 0.002 }' &
  trap 'touch done; wait' EXIT
  sleep 2  # The servers lease no directory that has just changed.
  reelfs export add --config cluster/client.toml --path "$path" --network 127.0.0.1
  setpriv --reuid 4001 bash -c 'test -x show/shot && test ! -w show/shot'
)sh";

TEST_F(MountExportTest, CachedDirectoryIsNotWritableWhenTheExportCommandReturns) {
  ASSERT_TRUE(mount_export("--read-write"));
  EXPECT_TRUE(run_script(std::string("path=/show") + kRestrictedExportScript));
}

TEST_F(MountExportTest, CachedDirectoryIsNotWritableAfterAnExportAtItsNewPath) {
  ASSERT_TRUE(mount_export("--read-write"));
  EXPECT_TRUE(run_script(std::string("path=/delivered") + kRestrictedExportScript));
}

constexpr char kOverlayAccessScript[] = R"sh(
  mkdir a/show/shot layers; touch a/show/shot/frame
  unshare --mount bash -euxc '
    mount -t tmpfs tmpfs layers; cd layers; mkdir upper work merged
    mount -t overlay -o lowerdir=../show,upperdir=upper,workdir=work overlay merged
    test -w merged/shot; test -w merged/shot/frame'
)sh";

TEST_F(MountExportTest, OverlayOfAReadOnlyExportIsWritable) {
  if (!run_script("grep -w overlay /proc/filesystems")) GTEST_SKIP() << "overlayfs is not loaded";
  ASSERT_TRUE(mount_export("--no-root-squash"));
  EXPECT_TRUE(run_script(kOverlayAccessScript));
}

TEST_F(MountExportTest, OverlayOfARootSquashedExportIsWritable) {
  if (!run_script("grep -w overlay /proc/filesystems")) GTEST_SKIP() << "overlayfs is not loaded";
  ASSERT_TRUE(mount_export("--read-write"));
  EXPECT_TRUE(run_script(kOverlayAccessScript));
  EXPECT_TRUE(run_script("test ! -w show/shot; test ! -w show/shot/frame"));
}

TEST_F(MountExportTest, KnownIssuePropagatedMountBecomesWritableWithItsExport) {
  ASSERT_TRUE(mount_export(""));
  const Outcome outcome = run_script(R"sh(
    mkdir shared copy; mount -t tmpfs --make-shared tmpfs shared; mkdir shared/show
    mount --bind --make-slave shared copy
    trap 'umount -l copy shared' EXIT
    reelfs mount --config worker/client.toml shared/show
    reelfs export add --config cluster/client.toml --path /show --network 127.0.0.1 --read-write
    until test -w shared/show; do ((SECONDS < 60)); sleep 0.2; done
    touch copy/show/frame
  )sh");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outcome), "Read-only file system");
}

TEST_F(MountExportTest, RemountedReadOnlyMountStaysReadOnly) {
  ASSERT_TRUE(mount_export(""));
  EXPECT_TRUE(run_script(R"sh(
    umount show
    reelfs mount --config worker/client.toml --foreground show &>show.log &
    trap 'umount -l show; wait' EXIT
    until findmnt -no VFS-OPTIONS show | grep -w rw; do kill -0 $!; sleep 0.1; done
    mount -i -o remount,ro show
    reelfs export add --config cluster/client.toml --path /show --network 127.0.0.1 --read-write
    until grep -q "stays read-only" show.log || test -w show; do sleep 0.2; done
    if touch show/frame; then exit 1; fi
    mount -i -o remount,rw show
    touch show/frame
  )sh"));
}

TEST_F(MountExportTest, ListingOfAPrivateDirectoryEndsWithItsSession) {
  ASSERT_TRUE(mount_export("--read-write"));
  ASSERT_TRUE(run_script("mkdir -m 755 a/show/bids a/show/public"));
  const FileDescriptor bids = open_file("show/bids", O_RDONLY);
  const FileDescriptor public_directory = open_file("show/public", O_RDONLY);
  const auto list_directory = [](const FileDescriptor& directory) {
    std::array<char, 4096> entries;
    lseek(directory.get_value(), 0, SEEK_SET);
    return getdents64(directory.get_value(), entries.data(), entries.size()) > 0 ? 0 : errno;
  };
  ASSERT_TRUE(run_script("chmod 700 a/show/bids"));
  EXPECT_EQ(list_directory(bids), 0);
  ASSERT_TRUE(run_script(R"sh(
    find_session() {
      reelfs sessions --config cluster/client.toml | awk -v name=":$PWD/show" '$0 ~ name { print $1 }'
    }
    session=$(find_session)
    reelfs evict --config cluster/client.toml --session "$session"
    until touch show/frame && find_session | grep -vx "$session"; do sleep 0.1; done
  )sh"));
  EXPECT_EQ(list_directory(bids), EACCES);
  EXPECT_EQ(list_directory(public_directory), 0);
}

TEST_F(MountExportTest, RootSquashingAppliesToTheCachedFilesOfSupplementaryGroupZero) {
  ASSERT_TRUE(mount_export("--read-write --no-root-squash"));
  EXPECT_TRUE(run_script(R"sh(
    # The kernel cache would refresh the rules too.
    umount show; reelfs mount --config worker/client.toml --kernel-cache-mode off show
    install -m 640 /dev/null a/show/secret
    read_secret() { setpriv --reuid 4001 --regid 4001 --groups 0 cat show/secret; }
    for _ in {1..30}; do read_secret; sleep 0.1; done
    reelfs export add --config cluster/client.toml --path /show --network 127.0.0.1 --read-write
    sleep 1  # The lifetime of the mount's copy of the rules.
    if read_secret; then exit 1; fi
  )sh"));
}

TEST_F(MountExportTest, AttributesChangeOnlyThroughAnOpenFileOutsideTheExport) {
  ASSERT_TRUE(mount_export("--read-write --no-root-squash"));
  ASSERT_TRUE(run_script("mkdir a/show/shot; touch a/show/shot/{open,closed}"));
  const FileDescriptor opened = open_file("show/shot/open", O_RDONLY);
  const FileDescriptor closed = open_file("show/shot/closed", O_PATH);
  ASSERT_TRUE(run_script("mv a/show/shot a/internal; reelfs mount --restart show"));
  EXPECT_EQ(fchmod(opened.get_value(), 0600), 0);
  EXPECT_EQ(fsetxattr(opened.get_value(), "user.status", "", 0, 0), 0);
  const std::string path = fmt::format("/proc/self/fd/{}", closed.get_value());
  EXPECT_EQ(get_error_number(chmod(path.c_str(), 0666)), ESTALE);
}

// The walks to `frame` make the kernel cache `shot`.
TEST_F(MountExportTest, AccessReportsThatACachedDirectoryHasBecomeReadOnly) {
  ASSERT_TRUE(mount_export("--read-write"));
  EXPECT_TRUE(run_script(R"sh(
    mkdir -m 777 a/show/shot; install -m 666 /dev/null a/show/shot/frame
    reelfs export add --config cluster/client.toml --path /show --network 127.0.0.1
    while touch show/shot/frame; do ((SECONDS < 60)); sleep 0.1; done
    setpriv --reuid 4001 bash -c 'while ((SECONDS < 30)); do
      if [[ -e show/shot/frame && -w show/shot ]]; then echo "shot is writable"; exit 1; fi
      sleep 0.01
    done'
  )sh"));
}

TEST_F(MountExportTest, AccessReportsThatACachedDirectoryIsReadOnlyWithoutAFailedChange) {
  ASSERT_TRUE(mount_export("--read-write"));
  EXPECT_TRUE(run_script(R"sh(
    mkdir -m 777 a/show/shot
    reelfs export add --config cluster/client.toml --path /show --network 127.0.0.1
    setpriv --reuid 4001 bash -c 'for ((count = 0; count < 200; ++count)); do
      ((SECONDS < 60)) || exit 1
      if [[ -d show/shot && -w show/shot ]]; then count=0; fi
      sleep 0.01
    done'
  )sh"));
}

TEST_F(MountExportTest, AccessReportsThatASnapshotIsReadOnly) {
  ASSERT_TRUE(run_script(
      "touch a/frame; reelfs snapshot create --config cluster/client.toml --name nightly"));
  EXPECT_EQ(get_error_number(access(get_path("a/.snapshot/nightly/frame").c_str(), W_OK)), EROFS);
}

TEST_F(MountExportTest, SquashedRootCannotOpenAPrivateFifoOfAReadOnlyExport) {
  ASSERT_TRUE(mount_export(""));
  EXPECT_TRUE(expect_failure("mkfifo -m 600 a/show/fifo; : <>show/fifo", 1, "Permission denied"));
}

TEST_F(MountExportTest, SquashedRootGetsAccessDeniedForADirectoryInUse) {
  ASSERT_TRUE(mount_export("--read-write"));
  ASSERT_TRUE(run_script(R"sh(
    setpriv --reuid 4001 sh -ec 'cd show; mkdir -m 700 private private/shot; cd private/shot'
  )sh"));
  for (const std::string command : {"mkdir", "rmdir", "readlink -v"})
    EXPECT_TRUE(expect_failure(command + " show/private/shot", 1, "Permission denied")) << command;
  EXPECT_TRUE(expect_failure("stat show/private/..", 1, "Permission denied"));
}

// The mount does not decode chroot, as it does not decode the chdir of a 32-bit program.
TEST_F(MountExportTest, SquashedRootCannotEnterAPrivateDirectoryWithChroot) {
  ASSERT_TRUE(mount_export(""));
  EXPECT_TRUE(expect_failure(R"sh(
    install -d -o 4001 -m 700 a/show/private; perl -e 'chroot("show/private") or warn($!), exit 1'
  )sh",
                             1, "Permission denied"));
}

TEST_F(MountExportTest, SquashedRootOfA32BitProgramIsRefused) {
  ASSERT_TRUE(mount_export("--read-write"));
  // The program makes one call, and exits with its errno. AT_SYSINFO is the first auxiliary value.
  const std::string functions = R"sh(
    expect_errno() {
      as --32 -o call.o <<<".globl _start; _start: mov 20(%esp), %ebp; $2; $instruction
        neg %eax; mov %eax, %ebx; mov \$1, %eax; int \$0x80; path: .asciz \"show/fifo\""
      ld -m elf_i386 -o call call.o
      status=0; env -i ./call || status=$?
      ((status == $1)) || { echo "$2; $instruction: status=$status"; exit 1; }
    }
    instruction='int $0x80'
  )sh";
  // The shell's status for ENOEXEC is 126.
  if (run_script(functions + "expect_errno 126 'mov $33, %eax; mov $path, %ebx'"))
    GTEST_SKIP() << "the kernel runs no 32-bit programs";
  EXPECT_TRUE(run_script(functions + R"sh(
    mkfifo -m 604 a/show/fifo
    for instruction in 'int $0x80' 'call *%ebp'; do
      # access with R_OK and W_OK, and open with O_RDWR
      expect_errno 0 'mov $33, %eax; mov $path, %ebx; mov $4, %ecx'
      for number in 33 5; do expect_errno 13 'mov $'$number', %eax; mov $path, %ebx; mov $2, %ecx'; done
      # openat, faccessat and faccessat2
      for number in 295 307 439; do
        expect_errno 13 'mov $'$number', %eax; mov $-100, %ebx; mov $path, %ecx; mov $2, %edx'
      done
    done
  )sh"));
}

TEST_F(MountExportTest, KnownIssueSquashedRootCannotOpenAPrivateFifoWithOpenat2) {
  ASSERT_TRUE(mount_export(""));
  ASSERT_TRUE(run_script("mkfifo -m 600 a/show/fifo"));
  const open_how options{.flags = O_RDWR | O_CLOEXEC};
  const FileDescriptor fifo(static_cast<int>(
      syscall(SYS_openat2, AT_FDCWD, get_path("show/fifo").c_str(), &options, sizeof(options))));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(fifo.is_open()), "is_open");
}

TEST_F(MountExportTest, OpenFifoKeepsItsRightsOutsideTheExport) {
  ASSERT_TRUE(mount_export("--read-write --no-root-squash"));
  ASSERT_TRUE(run_script("mkfifo a/show/fifo"));
  const FileDescriptor fifo = open_file("show/fifo", O_RDWR);
  ASSERT_EQ(fchmod(fifo.get_value(), 0640), 0);
  ASSERT_TRUE(run_script("mv a/show/fifo a/fifo; reelfs mount --restart show"));
  EXPECT_EQ(get_error_number(fchmod(fifo.get_value(), 0600)), 0);
  EXPECT_EQ(get_error_number(fchown(fifo.get_value(), 4001, 4002)), 0);
  EXPECT_EQ(get_error_number(futimens(fifo.get_value(), nullptr)), 0);
  EXPECT_TRUE(run_script("test $(stat -c %a:%u:%g a/fifo) = 600:4001:4002"));
}

TEST_F(MountExportTest, KnownIssueOpenFifoOfAnUninspectableCallerKeepsItsRights) {
  ASSERT_TRUE(mount_export("--read-write --no-root-squash"));
  ASSERT_TRUE(run_script(R"sh(
    mkfifo a/show/fifo
    umount show
    setpriv --bounding-set -sys_ptrace reelfs mount --config worker/client.toml show
  )sh"));
  const FileDescriptor fifo = open_file("show/fifo", O_RDWR);
  ASSERT_EQ(fchmod(fifo.get_value(), 0640), 0);
  ASSERT_TRUE(run_script("mv a/show/fifo a/fifo"));
  const int error_number = get_error_number(fchmod(fifo.get_value(), 0600));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_number, 0), "error_number");
}

TEST_F(MountExportTest, ClosedFifoHasNoRightsOutsideTheExport) {
  ASSERT_TRUE(mount_export("--read-write --no-root-squash"));
  ASSERT_TRUE(run_script("mkfifo a/show/fifo"));
  const FileDescriptor reference = open_file("show/fifo", O_PATH);
  ASSERT_TRUE(open_file("show/fifo", O_RDWR).is_open());
  ASSERT_TRUE(run_script("mv a/show/fifo a/fifo"));
  const std::string path = fmt::format("/proc/self/fd/{}", reference.get_value());
  EXPECT_EQ(get_error_number(chmod(path.c_str(), 0666)), ESTALE);
  EXPECT_EQ(get_error_number(utimensat(reference.get_value(), "", nullptr, AT_EMPTY_PATH)), ESTALE);
  const FileDescriptor reopened(open(path.c_str(), O_RDWR | O_CLOEXEC));
  EXPECT_EQ(get_error_number(fchmod(reopened.get_value(), 0666)), ESTALE);
}

TEST_F(MountExportTest, OpenDirectoryOfRootStaysReadableAfterAChmod) {
  ASSERT_TRUE(mount_export(""));
  EXPECT_TRUE(run_script(R"sh(
    perl -e 'opendir(D, "show") && chmod(0700, "a/show") or die; defined(readdir(D)) or die $!'
  )sh"));
}

// The listings of `wide` are a burst of misses, so those of `tree` prefetch its subdirectories.
TEST_F(MountExportTest, PrefetchedDirectoryIsOpenedWithTheRightsOfTheCaller) {
  ASSERT_TRUE(mount_export(""));
  EXPECT_TRUE(run_script(R"sh(
    mkdir -p a/show/wide/{1..64} a/show/tree/{shot,private}; touch a/show/tree/shot/frame
    chown 4001 a/show/tree/private; chmod 711 a/show/tree/private
    sleep 1
    ls show/wide/* show/tree >/dev/null
    if ls show/tree/private; then exit 1; fi
    perl -e 'opendir(D, "show/tree/shot") && chmod(0, "a/show/tree/shot") or die $!;
      grep(/frame/, readdir(D)) or die $!'
  )sh"));
}

TEST_F(MountExportTest, OpenDirectoryStaysReadableWithoutAnyPermission) {
  ASSERT_TRUE(mount_export(""));
  EXPECT_TRUE(run_script(R"sh(
    install -d -o 4001 -m 755 a/show/shot; touch a/show/shot/frame
    perl -e 'opendir(D, "show/shot") && chmod(0, "a/show/shot") or die $!;
      for (1, 2) { grep($_ eq "frame", readdir(D)) or die "readdir: $!"; rewinddir(D) }
      opendir(E, "show/shot") || stat("show/shot/frame") and die "the mode was ignored"'
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
