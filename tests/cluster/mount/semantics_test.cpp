// System calls on the mounts "a" and "b", which are separate sessions on different nodes.
#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <atomic>
#include <csignal>
#include <future>
#include <thread>

#include "cluster/support/mount_semantics_fixture.h"
#include "runtime/real/wait_until.h"

namespace reelfs::cluster_test {
namespace {

int lock_file(const FileDescriptor& file, int operation) {
  return get_error_number(flock(file.get_value(), operation));
}

TEST_F(MountSemanticsTest, RenameAfterALookupOfAnotherLinkKeepsThePathOfADescriptor) {
  EXPECT_TRUE(run_script(R"sh(
    cd a
    perl -e 'open(F, ">old") && link("old", "link") && stat("link") && rename("old", "new") or die $!;
      $path = readlink("/proc/self/fd/" . fileno(F)); $path =~ m{/new$} or die $path'
  )sh"));
}

TEST_F(MountSemanticsTest, EndOfAnExclusiveLockCommitsTheWritesToOtherFiles) {
  for (const std::string call : {"unlock", "downgrade", "close"}) {
    FileDescriptor lock_file = open_file("a/lock");
    const FileDescriptor file = open_file("a/" + call);
    ASSERT_EQ(lock_range(lock_file, F_SETLK, F_WRLCK, 0, 1), 0);
    ASSERT_TRUE(write_file_text(file, "record"));
    ASSERT_EQ(lock_range(lock_file, F_SETLK, F_WRLCK, 2, 1), 0);
    if (call == "close") {
      lock_file = FileDescriptor();
    } else {
      ASSERT_EQ(lock_range(lock_file, F_SETLK, call == "unlock" ? F_UNLCK : F_RDLCK), 0);
    }
    EXPECT_EQ(read_file_text(open_file("b/" + call)), "record") << call;
  }
}

TEST_F(MountSemanticsTest, LocksExcludeOtherMountAndSurviveNodeFailure) {
  FileDescriptor holder = open_file("a/file");
  const FileDescriptor other = open_file("b/file");
  ASSERT_EQ(lock_range(holder, F_SETLK, F_WRLCK, 10, 10), 0);
  ASSERT_EQ(lock_range(holder, F_OFD_SETLK, F_WRLCK, 30, 10), 0);
  ASSERT_EQ(lock_file(holder, LOCK_EX), 0);
  ASSERT_TRUE(kill_nodes({0}));

  EXPECT_EQ(lock_range(other, F_SETLK, F_RDLCK, 19, 1), EAGAIN);
  EXPECT_EQ(lock_range(other, F_SETLK, F_WRLCK, 20, 10), 0);
  EXPECT_EQ(lock_file(other, LOCK_SH | LOCK_NB), EAGAIN);
  struct flock query = {.l_type = F_WRLCK, .l_len = 15};
  ASSERT_EQ(fcntl(other.get_value(), F_GETLK, &query), 0);
  EXPECT_EQ(std::tuple(query.l_type, query.l_start, query.l_len), std::tuple(F_WRLCK, 10, 10));

  // Closing any descriptor releases the process's POSIX locks, but no OFD or flock lock.
  std::ignore = open_file("a/file");
  EXPECT_EQ(lock_range(other, F_SETLK, F_WRLCK, 10, 10), 0);
  EXPECT_EQ(lock_range(other, F_SETLK, F_WRLCK, 30, 10), EAGAIN);
  holder = FileDescriptor();
  EXPECT_EQ(lock_range(other, F_SETLKW, F_WRLCK), 0);
  EXPECT_EQ(lock_file(other, LOCK_EX), 0);
}

TEST_F(MountSemanticsTest, SignalInterruptsBlockedLock) {
  const FileDescriptor holder = open_file("a/file");
  const FileDescriptor other = open_file("b/file");
  ASSERT_EQ(lock_range(holder, F_SETLK, F_WRLCK), 0);
  struct sigaction action = {};
  action.sa_handler = [](int /*signal_number*/) {};
  ASSERT_EQ(sigaction(SIGUSR1, &action, nullptr), 0);
  std::atomic<int> error_number = -1;
  std::thread waiter([&] { error_number = lock_range(other, F_SETLKW, F_WRLCK); });
  EXPECT_TRUE(wait_until([&] {
    pthread_kill(waiter.native_handle(), SIGUSR1);
    return error_number != -1;
  }));
  EXPECT_EQ(lock_range(holder, F_SETLK, F_UNLCK), 0);
  waiter.join();
  EXPECT_EQ(error_number, EINTR);
}

TEST_F(MountSemanticsTest, UnlinkedFileStaysUsableWhileUnheldOneIsReclaimed) {
  const std::string content(300'000, 'x');
  const FileDescriptor held = open_file("a/held", O_RDWR | O_CREAT | O_SYNC);
  ASSERT_TRUE(write_file_text(held, content));
  ASSERT_TRUE(run_script("touch a/unheld"));
  // An O_PATH descriptor names the inode without opening it.
  const FileDescriptor unheld = open_file("a/unheld", O_PATH);
  ASSERT_TRUE(run_script("rm b/held; rm b/unheld"));
  const std::string unheld_path = fmt::format("/proc/self/fd/{}", unheld.get_value());
  struct stat attributes = {};
  ASSERT_TRUE(wait_until(
      [&] { return get_error_number(listxattr(unheld_path.c_str(), nullptr, 0)) == ESTALE; }));

  ASSERT_EQ(fstat(held.get_value(), &attributes), 0);
  EXPECT_EQ(attributes.st_nlink, 0);
  ASSERT_TRUE(write_file_text(held, "end", static_cast<off_t>(content.size())));
  ASSERT_EQ(posix_fadvise(held.get_value(), 0, 0, POSIX_FADV_DONTNEED), 0);
  EXPECT_TRUE(read_file_text(held) == content + "end");
}

TEST_F(MountSemanticsTest, OpenNeverFailsWhileOtherMountReplacesFile) {
  ASSERT_TRUE(run_script("printf frame >a/frame"));
  std::atomic<bool> is_finished = false;
  std::jthread publisher([&] {
    for (int index = 0; index < 200; ++index) {
      EXPECT_TRUE(write_file_text(open_file("b/frame.tmp"), "frame"));
      EXPECT_EQ(rename(get_path("b/frame.tmp").c_str(), get_path("b/frame").c_str()), 0);
    }
    is_finished = true;
  });
  while (!is_finished) ASSERT_EQ(read_file_text(open_file("a/frame", O_RDONLY)), "frame");
}

TEST_F(MountSemanticsTest, RemoteDirectoryMovesCauseNoError) {
  EXPECT_TRUE(run_script(R"sh(
    top=$PWD
    mkdir -p a/outer/inner a/{first/shot,second,third}
    mv b/first/shot b/second; mv a/second/shot a/third
    mv a/third/shot a/first; cd a/first/shot; mv "$top"/a/first/shot "$top"/a/second
    test -d "$top"/a/second/shot; test "$(env pwd -P)" = "$top"/a/second/shot
    echo found >"$top"/a/outer/file
    cd "$top"/a/outer/inner
    mv "$top"/b/outer/inner "$top"/b; mv "$top"/b/outer "$top"/b/inner
    cat outer/file
  )sh",
                         "found"));
}

TEST_F(MountSemanticsTest, DirectoryThatEscapesADeletionStaysUsable) {
  const FileDescriptor first = open_file("a", O_PATH);
  const FileDescriptor second = open_file("b", O_PATH);
  for (int round = 0; round < 200; ++round) {
    const std::array names = {fmt::format("x{}", round), fmt::format("y{}", round),
                              fmt::format("z{}", round)};
    for (const std::string& name : names)
      ASSERT_EQ(mkdirat(first.get_value(), name.c_str(), 0755), 0);
    const FileDescriptor held = open_file("a/" + names[0], O_PATH);
    std::jthread exchanger([&] {
      renameat2(second.get_value(), names[0].c_str(), second.get_value(), names[1].c_str(),
                RENAME_EXCHANGE);
    });
    std::this_thread::sleep_for(round * 10us);
    ASSERT_EQ(round % 2 == 0 ? unlinkat(first.get_value(), names[0].c_str(), AT_REMOVEDIR)
                             : renameat(first.get_value(), names[2].c_str(), first.get_value(),
                                        names[0].c_str()),
              0);
    exchanger.join();
    struct stat attributes = {};
    if (fstat(held.get_value(), &attributes) != 0 || attributes.st_nlink == 0) continue;
    EXPECT_EQ(get_error_number(mkdirat(held.get_value(), "child", 0755)), 0) << round;
  }
}

TEST_F(MountSemanticsTest, OnlyOneOfTwoMountsWinsTheSameRename) {
  constexpr int kRaceCount = 400;
  const FileDescriptor first = open_file("a", O_PATH);
  const FileDescriptor second = open_file("b", O_PATH);
  for (int index = 0; index < kRaceCount; ++index) {
    const std::string source = fmt::format("job{}", index);
    const std::string destination = source + ".tmp";
    ASSERT_EQ(index % 2 == 0 ? mknodat(first.get_value(), source.c_str(), S_IFREG, 0)
                             : mkdirat(first.get_value(), source.c_str(), S_IRWXU),
              0);
    const auto claim_job = [&](const FileDescriptor& mount) {
      return get_error_number(
          renameat(mount.get_value(), source.c_str(), mount.get_value(), destination.c_str()));
    };
    auto first_result = std::async(std::launch::async, [&] { return claim_job(first); });
    // The delay sweeps the first rename across the two lookups of the second.
    std::this_thread::sleep_for(index % 100 * 30us);
    const int second_result = claim_job(second);
    ASSERT_EQ(first_result.get() + second_result, ENOENT) << source;
  }
}

TEST_F(MountSemanticsTest, OnlyOneOfTwoMountsReplacesADestinationWithAStaleEntry) {
  const FileDescriptor first = open_file("a", O_PATH);
  const FileDescriptor second = open_file("b", O_PATH);
  const auto rename_to_claimed = [](const FileDescriptor& mount, const char* source) {
    return get_error_number(renameat(mount.get_value(), source, mount.get_value(), "claimed"));
  };
  ASSERT_EQ(mknodat(first.get_value(), "claimed", S_IFREG, 0), 0);
  for (int round = 0; round < 300; ++round) {
    // The second kernel's entry becomes stale, so its rename looks the destination up twice.
    ASSERT_EQ(faccessat(second.get_value(), "claimed", F_OK, 0), 0);
    ASSERT_EQ(mknodat(first.get_value(), "other", S_IFREG, 0), 0);
    ASSERT_EQ(rename_to_claimed(first, "other"), 0);
    ASSERT_EQ(mknodat(first.get_value(), "job", S_IFREG, 0), 0);
    auto first_result = std::async(std::launch::async, rename_to_claimed, std::cref(first), "job");
    std::this_thread::sleep_for(round % 100 * 20us);
    const int second_result = rename_to_claimed(second, "job");
    ASSERT_EQ(first_result.get() + second_result, ENOENT) << round;
  }
}

TEST_F(MountSemanticsTest, MappingsHolesExtendedAttributesAndExecutionWork) {
  constexpr off_t kSize = 4 << 20;
  {
    const FileDescriptor file = open_file("a/file");
    ASSERT_EQ(fallocate(file.get_value(), 0, 0, kSize), 0);
    void* mapping = mmap(nullptr, kSize, PROT_WRITE, MAP_SHARED, file.get_value(), 0);
    ASSERT_NE(mapping, MAP_FAILED);
    std::fill_n(static_cast<char*>(mapping), kSize, 'm');
    ASSERT_EQ(munmap(mapping, kSize), 0);
    ASSERT_EQ(
        fallocate(file.get_value(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, kSize / 2, kSize),
        0);
    ASSERT_EQ(fsetxattr(file.get_value(), "user.shot", "010", 3, XATTR_CREATE), 0);
  }
  const FileDescriptor file = open_file("b/file");
  EXPECT_EQ(read_file_text(file).find_first_not_of('m'), std::string::npos);
  EXPECT_EQ(lseek(file.get_value(), 0, SEEK_HOLE), kSize / 2);
  EXPECT_EQ(fgetxattr(file.get_value(), "user.shot", nullptr, 0), 3);
  EXPECT_TRUE(run_script("cp /bin/echo a/program; b/program executed", "executed"));
}

}  // namespace
}  // namespace reelfs::cluster_test
