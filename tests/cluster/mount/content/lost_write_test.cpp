// Writes that a mount must commit, or report as lost, and the descriptors of an ended session.
#include <sys/file.h>
#include <sys/fsuid.h>
#include <sys/stat.h>

#include <array>
#include <future>
#include <list>

#include "cluster/support/mount_open_files_fixture.h"
#include "runtime/real/wait_until.h"

namespace reelfs::cluster_test {
namespace {

using MountLostWriteTest = MountOpenFilesTest;

// The mapping of a failed descriptor cannot fill its page, so `reader` does that.
bool store_zero_after_read(const SharedMapping& mapping, const FileDescriptor& reader,
                           std::string_view expected_content) {
  const FileDescriptor source(open("/dev/zero", O_RDONLY | O_CLOEXEC));
  return wait_until([&] {
    return read_file_text(reader) == expected_content &&
           read(source.get_value(), mapping.get_data(), 1) == 1;
  });
}

TEST_F(MountLostWriteTest, NoCallPublishesAFileWhoseBufferedWriteWasLost) {
  // The writer starts no program after its write, because that would close the file.
  EXPECT_TRUE(run_script(fmt::format("node_pid={}", get_node(0).pid) + R"sh(
    source functions
    start_daemon stopped
    mkfifo timer
    wait_for_file() { until [[ -e $1 ]]; do read -rt 0.02 <>timer || true; done; }
    mkdir b/wip
    echo finished >b/frame
    { flock 1; : >opened; wait_for_file killed; printf lost; : >written; wait_for_file checked; } \
      >stopped/wip/new 2>/dev/null &
    writer_pid=$!
    trap ": >checked; kill -CONT $daemon_pid; wait $writer_pid; fusermount3 -quz stopped" EXIT
    wait_for_file opened
    kill -KILL $node_pid
    while [[ -e /proc/$node_pid/exe ]]; do sleep 0.02; done
    : >killed
    wait_for_file written
    kill -STOP $daemon_pid
    reelfs cluster start --directory cluster
    evict_session stopped
    # The shard refuses the writes of a session before it releases its locks.
    flock b/wip/new true
    kill -CONT $daemon_pid
    wait_for_session stopped
    for command in 'sync wip/new' 'mv wip/new frame' 'ln wip/new link' 'mv wip final'; do
      echo "$command"
      (cd stopped; ! $command) |& grep 'Input/output error'
    done
    cat b/frame
  )sh",
                         "finished"));
}

TEST_F(MountLostWriteTest, LostStoreFailsRenamesUntilItsDescriptorIsClosed) {
  FileDescriptor file = open_file("a/temporary");
  ASSERT_EQ(ftruncate(file.get_value(), 1), 0);
  // A descriptor with a lock is not opened again in the next session.
  ASSERT_EQ(lock_range(file, F_OFD_SETLK, F_RDLCK), 0);
  auto mapping = std::make_unique<SharedMapping>(file, 1);
  const FileDescriptor reader = open_file("a/temporary", O_RDONLY);
  ASSERT_TRUE(replace_session());
  // The page is read through a descriptor of the new session, and is then dirtied by the old one.
  ASSERT_TRUE(store_zero_after_read(*mapping, reader, std::string(1, '\0')));
  mapping.reset();
  // Otherwise the fence would return the expected errors.
  ASSERT_EQ(lock_range(file, F_OFD_SETLK, F_UNLCK), EIO);
  EXPECT_EQ(rename_path("a/temporary", "a/frame"), EIO);
  EXPECT_EQ(rename_path("a/temporary", "a/frame"), EIO);
  EXPECT_EQ(get_error_number(fsync(open_file("a/temporary").get_value())), EIO);
  file = FileDescriptor();
  EXPECT_TRUE(wait_until([&] { return rename_path("a/temporary", "a/frame") == 0; }));
}

TEST_F(MountLostWriteTest, UnreportedLossOutlastsARestartOfTheDaemon) {
  FileDescriptor file = open_file("a/temporary");
  ASSERT_EQ(ftruncate(file.get_value(), 1), 0);
  ASSERT_EQ(lock_range(file, F_OFD_SETLK, F_RDLCK), 0);
  auto mapping = std::make_unique<SharedMapping>(file, 1);
  const FileDescriptor reader = open_file("a/temporary", O_RDONLY);
  ASSERT_TRUE(replace_session());
  ASSERT_TRUE(store_zero_after_read(*mapping, reader, std::string(1, '\0')));
  mapping.reset();
  ASSERT_EQ(lock_range(file, F_OFD_SETLK, F_UNLCK), EIO);
  file = FileDescriptor();
  // The release of the file follows its close.
  ASSERT_TRUE(run_script("until reelfs mount --restart a; do ((SECONDS < 30)); done"));
  EXPECT_EQ(rename_path("a/temporary", "a/frame"), EIO);
  EXPECT_EQ(rename_path("a/temporary", "a/frame"), 0);
}

TEST_F(MountLostWriteTest, ExpiredLockHolderCannotWriteThroughAnotherMapping) {
  ASSERT_TRUE(run_script("printf initial >b/file"));
  const FileDescriptor expired_file = open_file("a/file");
  ASSERT_EQ(flock(expired_file.get_value(), LOCK_EX), 0);
  const SharedMapping expired_mapping(expired_file, 1);
  ASSERT_TRUE(replace_session());
  ASSERT_TRUE(run_script("flock b/file printf written 1<>b/file"));

  const FileDescriptor file = open_file("a/file");
  const SharedMapping unused_mapping(file, 1);
  ASSERT_TRUE(store_zero_after_read(expired_mapping, file, "written"));
  EXPECT_EQ(expired_mapping.synchronize_pages(), EIO);
  EXPECT_EQ(get_error_number(fsync(file.get_value())), EIO);
  EXPECT_EQ(get_error_number(fsync(file.get_value())), EIO);
  EXPECT_EQ(read_file_text(open_file("b/file")), "written");
}

TEST_F(MountLostWriteTest, LostStoreFailsADirectoryRenameOnlyWhileItsFileHasALink) {
  ASSERT_TRUE(run_script("mkdir a/source; printf old >a/source/file"));
  const FileDescriptor expired_file = open_file("a/source/file");
  ASSERT_EQ(lock_range(expired_file, F_OFD_SETLK, F_RDLCK), 0);
  ASSERT_TRUE(replace_session());
  const SharedMapping mapping(open_file("a/source/file"), 1);
  mapping.store_text(0, "x");
  ASSERT_EQ(mapping.synchronize_pages(), EIO);
  ASSERT_EQ(lock_range(expired_file, F_OFD_SETLK, F_UNLCK), EIO);
  EXPECT_EQ(rename_path("a/source", "a/destination"), EIO);
  ASSERT_TRUE(run_script("mkdir b/other; mv b/source/file b/other"));
  EXPECT_EQ(rename_path("a/other", "a/destination"), EIO);
  ASSERT_TRUE(run_script("mv a/source a/empty; mv a/empty a/source; mv b/other/file b/source"));
  ASSERT_EQ(unlink(get_path("a/source/file").c_str()), 0);
  EXPECT_EQ(rename_path("a/source", "a/destination"), 0);
}

TEST_F(MountLostWriteTest, LostStoreOfAClosedFileFailsTheRenameOfItsNewDirectory) {
  ASSERT_TRUE(run_script("mkdir a/wip; printf old >a/file"));
  const FileDescriptor cached_path = open_file("a/file", O_PATH);
  {
    const FileDescriptor file = open_file("a/file");
    ASSERT_EQ(flock(file.get_value(), LOCK_EX), 0);
    ASSERT_TRUE(replace_session());
    SharedMapping(open_file("a/file"), 1).store_text(0, "x");
  }
  ASSERT_TRUE(run_script("mv b/file b/wip"));
  EXPECT_EQ(rename_path("a/wip", "a/final"), EIO);
}

TEST_F(MountLostWriteTest, OnlyDescriptorsThatLostALockFailAfterAnExpiry) {
  ASSERT_TRUE(run_script("printf old | tee b/{locked,unlocked,shared}"));
  const FileDescriptor locked_file = open_file("a/locked");
  ASSERT_EQ(lock_range(locked_file, F_OFD_SETLK, F_WRLCK), 0);
  ASSERT_EQ(read_file_text(locked_file), "old");
  const FileDescriptor unlocked_file = open_file("a/unlocked");
  ASSERT_EQ(lock_range(unlocked_file, F_OFD_SETLK, F_WRLCK, 0, 3), 0);
  ASSERT_EQ(lock_range(unlocked_file, F_OFD_SETLK, F_UNLCK, 0, 3), 0);
  const FileDescriptor reader = open_file("a/shared", O_RDONLY);
  const FileDescriptor holder = open_file("a/shared", O_RDONLY);
  ASSERT_EQ(flock(holder.get_value(), LOCK_SH), 0);
  ASSERT_TRUE(replace_session());
  EXPECT_EQ(read_file_text(unlocked_file), "old");
  EXPECT_EQ(read_file_text(reader), "old");
  EXPECT_TRUE(wait_until([&] { return read_file_text(locked_file) == "Input/output error"; }));
}

TEST_F(MountLostWriteTest, NewSessionHoldsTheFileOfAnIdleDescriptor) {
  const FileDescriptor file = open_file("a/file");
  ASSERT_TRUE(replace_session());
  EXPECT_TRUE(wait_until([&] {
    return static_cast<bool>(
        run_script(R"(reelfs sessions --config cluster/client.toml | grep -E " 1 +[^ ]*$PWD/a")"));
  }));
}

TEST_F(MountLostWriteTest, CloseOfADescriptorOfAnEndedSessionReleasesNewerPosixLocks) {
  FileDescriptor old_file = open_file("a/file");
  ASSERT_TRUE(replace_session());
  const FileDescriptor file = open_file("a/file");
  ASSERT_EQ(lock_range(file, F_SETLK, F_WRLCK), 0);
  old_file = FileDescriptor();
  EXPECT_EQ(lock_range(open_file("b/file"), F_SETLK, F_WRLCK), 0);
}

TEST_F(MountLostWriteTest, DirectFlagFromFcntlCommitsWritesAndBypassesCaches) {
  ASSERT_TRUE(run_script("printf old >b/file"));
  const FileDescriptor writer = open_file("a/file");
  const FileDescriptor reader = open_file("b/file");
  for (const FileDescriptor* file : {&writer, &reader}) {
    ASSERT_EQ(fcntl(file->get_value(), F_SETFL, O_DIRECT), 0);
  }
  ASSERT_TRUE(write_file_text(writer, "new"));
  std::string text(3, '\0');
  EXPECT_EQ(pread(reader.get_value(), text.data(), text.size(), 0), 3);
  EXPECT_EQ(text, "new");
  EXPECT_EQ(read_file_text(open_file("b/file")), "new");
}

TEST_F(MountLostWriteTest, DirectoryRenameCommitsItsOpenFiles) {
  ASSERT_TRUE(run_script("mkdir -p a/wip/shot; printf ...... >a/wip/shot/mapped"));
  const FileDescriptor file = open_file("a/wip/shot/written");
  ASSERT_TRUE(write_file_text(file, "pixels"));
  const SharedMapping mapping(open_file("a/wip/shot/mapped"), 6);
  mapping.store_text(0, "stored");
  ASSERT_EQ(rename_path("a/wip", "a/final"), 0);
  EXPECT_EQ(read_file_text(open_file("b/final/shot/written")), "pixels");
  EXPECT_EQ(read_file_text(open_file("b/final/shot/mapped")), "stored");
}

TEST_F(MountLostWriteTest, DirectoryRenameCommitsOpenFilesThatWereMovedOrLinked) {
  ASSERT_TRUE(run_script("mkdir -p a/{wip,other/shot}; touch a/wip/exchanged"));
  const std::array files = {open_file("a/other/moved"), open_file("a/other/exchanged"),
                            open_file("a/other/shot/frame"), open_file("a/wip/linked")};
  ASSERT_TRUE(run_script("mv a/other/{moved,shot} a/wip; ln a/wip/linked a/other"));
  ASSERT_EQ(rename_path("a/wip/exchanged", "a/other/exchanged", RENAME_EXCHANGE), 0);
  for (const FileDescriptor& file : files) ASSERT_TRUE(write_file_text(file, "pixels"));
  ASSERT_EQ(rename_path("a/wip", "a/final"), 0);
  for (const std::string name : {"moved", "exchanged", "shot/frame", "linked"})
    EXPECT_EQ(read_file_text(open_file("b/final/" + name)), "pixels") << name;
}

// No timer commits a store within the time of this test.
TEST_F(MountLostWriteTest, DirectoryRenameCommitsOpenFilesThatAnotherMountMovedThere) {
  ASSERT_TRUE(
      run_script("mkdir -p a/{wip/take,shot}; printf ...... | tee a/moved a/linked >a/shot/frame"));
  const std::array files = {open_file("a/moved"), open_file("a/linked"), open_file("a/shot/frame")};
  const FileDescriptor written_file = open_file("a/written", O_WRONLY | O_CREAT);
  std::list<SharedMapping> mappings;
  for (const FileDescriptor& file : files) mappings.emplace_back(file, 6).store_text(0, "pixels");
  for (const std::string name : {"moved", "shot", "written"})
    ASSERT_EQ(rename_path("b/" + name, "b/wip/take/" + name), 0);
  ASSERT_EQ(link(get_path("b/linked").c_str(), get_path("b/wip/take/linked").c_str()), 0);
  ASSERT_TRUE(write_file_text(written_file, "pixels"));
  ASSERT_EQ(rename_path("a/wip", "a/final"), 0);
  for (const std::string name : {"written", "moved", "linked", "shot/frame"})
    EXPECT_EQ(read_file_text(open_file("b/final/take/" + name)), "pixels") << name;
}

// The lock call makes the mount look the file up in its root directory.
TEST_F(MountLostWriteTest, DirectoryRenameCommitsTheStoresOfAFileWhoseSizeWasRefreshed) {
  ASSERT_TRUE(run_script("mkdir a/wip"));
  const FileDescriptor file = open_file("a/wip/frame");
  ASSERT_TRUE(run_script("printf ...... >b/wip/frame"));
  ASSERT_EQ(flock(file.get_value(), LOCK_EX), 0);
  const SharedMapping mapping(file, 6);
  mapping.store_text(0, "stored");
  ASSERT_EQ(rename_path("a/wip", "a/final"), 0);
  EXPECT_EQ(read_file_text(open_file("b/final/frame")), "stored");
}

// The timer of the write buffer can commit the write of any one attempt.
TEST_F(MountLostWriteTest, DirectoryRenameDoesNotWaitForUnrelatedWrites) {
  ASSERT_TRUE(run_script("mkdir a/{logs,0}"));
  const FileDescriptor writer = open_file("a/logs/log");
  const FileDescriptor reader = open_file("b/logs/log", O_RDONLY);
  bool is_write_committed = true;
  for (int index = 0; is_write_committed && index < 200; ++index) {
    ASSERT_TRUE(write_file_text(writer, "x", index));
    ASSERT_EQ(rename_path(fmt::format("a/{}", index), fmt::format("a/{}", index + 1)), 0);
    is_write_committed = lseek(reader.get_value(), 0, SEEK_END) > index;
  }
  EXPECT_FALSE(is_write_committed);
}

TEST_F(MountLostWriteTest, ChangeByAUserThroughADescriptorOfRootClearsSetuid) {
  EXPECT_TRUE(run_script(R"sh(
    touch a/{written,chowned,kept}
    chmod 6755 a/*
    setpriv --reuid 4001 --regid 4001 --clear-groups printf changed 1<>a/written
    chown : a/chowned
    printf changed 1<>a/kept
    stat -c %a b/{written,chowned,kept}
  )sh",
                         "755\n755\n6755\n"));
  EXPECT_TRUE(run_script("[[ ! -u b/written ]]"));
}

// Without a buffer, the second write would wait for the stopped node.
TEST_F(MountLostWriteTest, WriteThatKeepsSetgidIsBuffered) {
  const FileDescriptor kept = open_file("a/kept", O_WRONLY | O_CREAT);
  const FileDescriptor cleared = open_file("a/cleared", O_WRONLY | O_CREAT);
  ASSERT_TRUE(run_script("chgrp 4001 a/kept; chmod 2666 a/kept a/cleared"));
  const auto start_write = [](const FileDescriptor& file, off_t offset) {
    return std::async(std::launch::async, [&file, offset] {
      setfsgid(4001);
      setfsuid(4001);
      return write_file_text(file, "frame", offset);
    });
  };
  ASSERT_TRUE(start_write(cleared, 0).get() && start_write(kept, 0).get());
  EXPECT_TRUE(run_script(fmt::format(R"sh(
    stat -c %a b/cleared
    kill -STOP {0}; until grep -q 'State:.T' /proc/{0}/status; do sleep 0.01; done
  )sh",
                                     get_node(0).pid),
                         "666\n"));
  std::future<bool> is_written = start_write(kept, 5);
  EXPECT_EQ(is_written.wait_for(20s), std::future_status::ready);
  kill(get_node(0).pid, SIGCONT);
  EXPECT_TRUE(is_written.get());
  ASSERT_EQ(fsync(kept.get_value()), 0);
  EXPECT_TRUE(run_script("stat -c '%a %s' b/kept", "2666 10\n"));
}

}  // namespace
}  // namespace reelfs::cluster_test
