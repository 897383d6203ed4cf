// Open files of a mount: their publication, their mappings, and the replacement of their session.
#include <absl/strings/str_join.h>
#include <sys/mman.h>
#include <sys/statvfs.h>

#include "cluster/support/linux_guest_fixture.h"
#include "cluster/support/mount_open_files_fixture.h"

namespace reelfs::cluster_test {
namespace {

TEST_F(MountOpenFilesTest, RenameAndLinkCommitTheStoresToAMapping) {
  ASSERT_TRUE(run_script("mkdir a/wip"));
  auto mapping = store_after_close("a/first", 1);
  ASSERT_EQ(rename_path("a/first", "a/frame"), 0);
  EXPECT_EQ(count_stored_bytes("b/frame"), 1);

  mapping = store_after_close("a/second", 1);
  ASSERT_EQ(rename_path("a/frame", "a/second", RENAME_EXCHANGE), 0);
  EXPECT_EQ(count_stored_bytes("b/frame"), 1);

  mapping = store_after_close("a/third", 1);
  ASSERT_EQ(link(get_path("a/third").c_str(), get_path("a/link").c_str()), 0);
  EXPECT_EQ(count_stored_bytes("b/link"), 1);

  mapping = store_after_close("a/wip/frame", 1);
  ASSERT_EQ(rename_path("a/wip", "a/final"), 0);
  EXPECT_EQ(count_stored_bytes("b/final/frame"), 1);
}

TEST_F(MountOpenFilesTest, RenameWaitsForMoreWriteBacksThanTheKernelSendsAtOnce) {
  constexpr size_t kStoreCount = 4000;
  ASSERT_TRUE(raise_dirty_page_limit());
  const auto mapping = store_after_close("a/temporary", 2 * kStoreCount);
  ASSERT_EQ(rename_path("a/temporary", "a/frame"), 0);
  EXPECT_EQ(count_stored_bytes("b/frame"), kStoreCount);
}

TEST_F(MountOpenFilesTest, RenameCommitsTheWritesOfAnOpenDescriptor) {
  const FileDescriptor file = open_file("a/temporary");
  ASSERT_TRUE(write_file_text(file, "pixels"));
  ASSERT_EQ(rename_path("a/temporary", "a/frame"), 0);
  EXPECT_EQ(read_file_text(open_file("b/frame", O_RDONLY)), "pixels");
}

TEST_F(MountOpenFilesTest, DescriptorsWorkAfterTheSessionOfAStoppedDaemonHasEnded) {
  // The eviction replaces the expiry after 70 s. The calls are queued before the daemon continues.
  EXPECT_TRUE(run_script(R"sh(
    source functions
    start_daemon stopped
    run_while_stopped() {
      "$@"
      until [[ -e evicted ]]; do read -rt 0.1 <>timer || true; done
      "$@"
    }
    mkfifo timer
    run_while_stopped echo appended >>stopped/appended &
    appender_pid=$!
    run_while_stopped printf written >stopped/written &
    writer_pid=$!
    until [[ -s b/appended && -s b/written ]]; do sleep 0.05; done
    kill -STOP $daemon_pid
    evict_session stopped
    touch evicted
    sleep 10
    kill -CONT $daemon_pid
    wait $appender_pid
    wait $writer_pid
    cat b/appended b/written
  )sh",
                         "appended\nappended\nwrittenwritten"));
}

TEST_F(MountOpenFilesTest, AnonymousFileIsPublishedByALink) {
  ASSERT_TRUE(run_script("install -d -m 2777 -g 4002 a/shot"));
  const FileDescriptor file = open_file("a/shot", O_RDWR | O_TMPFILE);
  if (!file.is_open() && errno == EOPNOTSUPP &&
      run_script("dpkg --compare-versions $(uname -r) lt 6.1")) {
    GTEST_SKIP() << "the kernel lacks FUSE_TMPFILE";
  }
  ASSERT_TRUE(write_file_text(file, "pixels"));
  struct stat attributes = {};
  ASSERT_EQ(fstat(file.get_value(), &attributes), 0);
  EXPECT_EQ(attributes.st_nlink, 0);
  EXPECT_TRUE(std::filesystem::is_empty(get_path("b/shot")));

  const auto link_descriptor = [&](const FileDescriptor& source, const std::string& path) {
    return get_error_number(linkat(AT_FDCWD,
                                   fmt::format("/proc/self/fd/{}", source.get_value()).c_str(),
                                   AT_FDCWD, get_path(path).c_str(), AT_SYMLINK_FOLLOW));
  };
  ASSERT_TRUE(write_file_text(file, "P"));
  ASSERT_EQ(link_descriptor(file, "a/shot/frame"), 0);
  EXPECT_TRUE(run_script("cat b/shot/frame; stat -c ' %i %h %g' b/shot/frame; rm b/shot/frame",
                         fmt::format("Pixels {} 1 4002", attributes.st_ino)));
  EXPECT_EQ(link_descriptor(file, "a/shot/again"), ENOENT);
  const FileDescriptor exclusive_file = open_file("a/shot", O_RDWR | O_TMPFILE | O_EXCL);
  ASSERT_TRUE(write_file_text(exclusive_file, "scratch"));
  EXPECT_EQ(link_descriptor(exclusive_file, "a/shot/exclusive"), ENOENT);
  EXPECT_TRUE(run_script("rmdir b/shot"));
  EXPECT_EQ(read_file_text(exclusive_file), "scratch");
  EXPECT_TRUE(run_fsck());
}

TEST_F(MountOpenFilesTest, AppendDescriptorCanBeMapped) {
  const FileDescriptor file = open_file("a/log", O_RDWR | O_CREAT | O_APPEND);
  ASSERT_EQ(write(file.get_value(), "one", 3), 3);
  const SharedMapping mapping(file, kMappedPageSize);
  if (mapping.get_error_number() == ENODEV &&
      run_script("dpkg --compare-versions $(uname -r) lt 6.6")) {
    GTEST_SKIP() << "the kernel lacks FUSE_DIRECT_IO_ALLOW_MMAP";
  }
  ASSERT_EQ(mapping.get_error_number(), 0);
  mapping.get_data()[0] = 'O';
  ASSERT_TRUE(run_script("printf two >>b/log"));
  ASSERT_EQ(write(file.get_value(), "three", 5), 5);
  EXPECT_EQ(read_file_text(file), "Onetwothree");
  EXPECT_STREQ(mapping.get_data(), "Onetwothree");
  mapping.get_data()[3] = 'T';
  ASSERT_EQ(msync(mapping.get_data(), kMappedPageSize, MS_SYNC), 0);
  EXPECT_EQ(read_file_text(open_file("b/log", O_RDONLY)), "OneTwothree");
}

TEST_F(MountOpenFilesTest, MountReportsThatReadsKeepTheAccessTime) {
  struct statvfs usage = {};
  ASSERT_EQ(statvfs(get_path("a").c_str(), &usage), 0);
  EXPECT_EQ(usage.f_flag & (ST_NOATIME | ST_RELATIME), ST_NOATIME);
}

TEST_F(MountOpenFilesTest, DaemonOfADetachedMountLeavesTheNextMountAlone) {
  EXPECT_TRUE(run_script(R"sh(
    mkdir reused
    reelfs mount --config cluster/client.toml $PWD/reused
    trap 'fusermount3 -quz reused' EXIT
    old_pid=$(pgrep --oldest --full "client.toml $PWD/reused$")
    exec 3>reused/file
    umount -l reused
    reelfs mount --config cluster/client.toml reused 3>&-
    kill $old_pid
    while [[ -e /proc/$old_pid/exe ]]; do sleep 0.05; done
    ls reused
  )sh",
                         "file"));
}

TEST_F(MountOpenFilesTest, EvictionDropsOnlyUnusedInodes) {
  // The kernel drops a file's pages with its inode.
  EXPECT_TRUE(run_script(R"sh(
    source functions
    mkdir -p b/shot/mounted b/many
    touch b/many/{1..200}
    echo content | tee b/unused >b/open
    start_daemon small --cached-inodes 100 --flag ro
    mount -t tmpfs tmpfs small/shot/mounted
    options=$(findmnt -no OPTIONS small)
    exec 3<small/open
    (
      cd small/shot
      count_pages() { fincore --noheadings --output PAGES ../$1; }
      cat ../unused ../open
      (($(count_pages unused) == 1))
      du -s ../many
      until (($(count_pages unused) == 0)); do ((SECONDS < 60)); sleep 0.3; du -s ../many; done
      (($(count_pages open) == 1))
      mountpoint mounted
      [[ $(env pwd -P) == "$PWD" ]]
    )
    [[ $(findmnt -no OPTIONS small) == "$options" ]]
  )sh"));
}

class MountOlderKernelTest : public LinuxGuestFixture {
 protected:
  // Runs the tests of this program with `names` in the guest.
  void run_guest_tests(const std::vector<std::string>& names) {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
    GTEST_SKIP() << "the sanitizers do not work in a Linux guest";
#endif
    EXPECT_TRUE(run_script(fmt::format(R"sh(
      "$SOURCE_DIRECTORY"/tests/cluster/run-in-linux-guest --memory 2048 sh -ec '
        modprobe fuse
        REELFS_TEST_IS_GUEST=1 TMPDIR=/mnt "{}" --gtest_filter="{}"'
    )sh",
                                       std::filesystem::read_symlink("/proc/self/exe").native(),
                                       absl::StrJoin(names, ":")),
                           fmt::format("[  PASSED  ] {} tests", names.size())));
  }
};

// On Linux 6.1, munmap returns before its write-backs are answered.
TEST_F(MountOlderKernelTest, OpenFilesOfAMountWorkOnAnOlderKernel) {
  run_guest_tests({"MountOpenFilesTest.RenameWaitsForMoreWriteBacksThanTheKernelSendsAtOnce",
                   "MountOpenFilesTest.AnonymousFileIsPublishedByALink",
                   "MountOpenFilesTest.EvictionDropsOnlyUnusedInodes",
                   "MountSizeOrderTest.ReplyToAStarvedSetattrDoesNotLowerTheSize",
                   "MountSplitWriteTest.WriterReadsItsWriteAfterAnotherThreadHasRefilledThePage"});
}

TEST_F(MountOlderKernelTest, WriteBacksWorkOnAnOlderKernel) {
  run_guest_tests(
      {"MountMappingTest.WriteBackKeepsTheRecordThatAnotherMountHasLocked",
       "MountMappingTest.KnownIssueWriteBackWithoutALockKeepsTheBytesOfAnotherMount",
       "MountMappingTest.WriteBackKeepsAWriteThatBypassedItsPage",
       "MountMappingTest.WriteBackDoesNotUndoATruncatingOpen",
       "MountDelayedMessageTest.TruncationAfterARemoteShrinkAndRegrowthWritesNoPaddingBack"});
}

TEST_F(MountOlderKernelTest, MappingsWorkOnAnOlderKernel) {
  run_guest_tests({"MountMappingTest.UnlockAndDowngradeCommitTheStores",
                   "MountMappingTest.StoresAreNotReportedAsHoles",
                   "MountMappingTest.StoreSurvivesARemoteTruncationAndRegrowth",
                   "MountMappingTest.ExtensionKeepsWhatAnotherMountHasAppended",
                   "MountMappingTest.WriteBehindTheEndOfAnEvictedPageReturns"});
}

TEST_F(MountOlderKernelTest, MappedStoreRevertsNoConcurrentChange) {
  run_guest_tests(
      {"MountConcurrentStoreTest.StoreDuringASynchronousWriteDoesNotRevertIt",
       "MountConcurrentStoreTest.StoreDuringASynchronousWriteAndALockCallDoesNotRevertTheWrite",
       "MountConcurrentStoreTest.StoreAfterAVisibleWriteSurvivesItsCommit",
       "MountConcurrentStoreTest.StoreDuringAHolePunchDoesNotRevertIt",
       "MountSplitWriteTest.StoreToARefilledPageDoesNotRevertTheWrite"});
}

TEST_F(MountOlderKernelTest, LockCallsKeepPagesAndWaitForNoOtherFile) {
  run_guest_tests({"MountDelayedMessageTest.OpensAndLockCallsAfterLocalChangesKeepAPinnedPage",
                   "MountUnavailableFilesTest.ReadsAtTheBackgroundLimitDoNotDelayALockCall"});
}

// On Linux 7.3, these tests pass without the supervisor.
TEST_F(MountOlderKernelTest, SupervisorEndsTheCallsOfAKilledDaemon) {
  run_guest_tests(
      {"Signals/KilledDaemonTest.CallsFailAlthoughAnInvalidationWasWaiting/1",
       "Signals/KilledDaemonTest.CallsFailAlthoughAnInvalidationWasWaitingForAWriteBack/0",
       "MountDeadDaemonTest.KnownIssueKilledDaemonExitsDuringABlockedInvalidation"});
}

TEST_F(MountOlderKernelTest, LateWriteBacksTruncationsAndExpiriesCauseNoWrongContent) {
  run_guest_tests({"MountDelayedMessageTest.ReadAfterARemoteTruncationReturnsNoZeros",
                   "MountExpiredHolderTest.EarlierReaderSeesTheChangesOfTheNextHolder",
                   "MountLateWriteBackTest.DoesNotOverwriteTheContentAfterATruncatingOpen",
                   "MountLateWriteBackTest.DoesNotReplaceALaterModificationTime",
                   "MountLateWriteBackTest.PrecedesADirectoryRenameDuringATruncation"});
}

}  // namespace
}  // namespace reelfs::cluster_test
