// The order of write-backs and other calls.
#include <sys/stat.h>

#include <array>
#include <csignal>
#include <functional>
#include <future>
#include <map>

#include "cluster/support/mount_open_files_fixture.h"

namespace reelfs::cluster_test {
namespace {

// Before Linux 6.16, munmap does not wait for its write-backs.
class MountLateWriteBackTest : public MountOpenFilesTest {
 protected:
  static constexpr size_t kPageCount = 4000;

  void SetUp() override {
    MountOpenFilesTest::SetUp();
    ASSERT_TRUE(raise_dirty_page_limit());
  }
};

TEST_F(MountLateWriteBackTest, DoesNotOverwriteTheContentAfterATruncatingOpen) {
  const auto mapping = store_after_close("a/file", kPageCount);
  const FileDescriptor file = open_file("a/file", O_WRONLY | O_TRUNC);
  // The last page has no write-back, so the kernel does not delay this write.
  ASSERT_TRUE(write_file_text(file, "n", kPageCount * kMappedPageSize - 1));
  ASSERT_EQ(fsync(file.get_value()), 0);
  EXPECT_EQ(count_stored_bytes("b/file"), 0);
}

TEST_F(MountLateWriteBackTest, DoesNotReplaceALaterModificationTime) {
  const auto mapping = store_after_close("a/file", kPageCount);
  const std::array<timespec, 2> times = {{{.tv_sec = 7}, {.tv_sec = 7}}};
  ASSERT_EQ(utimensat(AT_FDCWD, get_path("a/file").c_str(), times.data(), 0), 0);
  ASSERT_EQ(fsync(open_file("a/file").get_value()), 0);
  EXPECT_TRUE(run_script("stat -c 'time %Y.' b/file", "time 7."));
}

// The lease of the stopped daemon delays only the truncation.
TEST_F(MountLateWriteBackTest, PrecedesADirectoryRenameDuringATruncation) {
  ASSERT_TRUE(run_script(R"sh(
    source functions
    start_daemon stopped
    trap - EXIT
    echo $daemon_pid >daemon_pid
    mkdir a/wip
    printf old >a/wip/frame
  )sh"));
  const pid_t daemon_id = std::stoi(read_file_text(open_file("daemon_pid")));
  const FileDescriptor file = open_file("a/wip/frame");
  const FileDescriptor leased_file = open_file("stopped/wip/frame", O_RDONLY);
  ASSERT_TRUE(run_script("fusermount3 -uz stopped; sleep 1.5"));
  const SharedMapping mapping(file, 3);
  mapping.store_text(0, "new");
  for (int count = 0; count < 5; ++count) read_descriptor_size(leased_file, AT_STATX_FORCE_SYNC);
  ASSERT_EQ(kill(daemon_id, SIGSTOP), 0);
  const auto truncation =
      std::async(std::launch::async, [&] { return ftruncate(file.get_value(), 3); });
  truncation.wait_for(100ms);
  EXPECT_EQ(rename_path("a/wip", "a/final"), 0);
  EXPECT_EQ(read_file_text(open_file("b/final/frame", O_RDONLY)), "new");
  EXPECT_EQ(kill(daemon_id, SIGCONT), 0);
}

TEST_F(MountOpenFilesTest, CallsThatCommitStoresKeepAWriteLease) {
  const FileDescriptor file = open_file("a/file");
  ASSERT_TRUE(write_file_text(file, "x"));
  // The default action of this signal is to ignore it.
  ASSERT_EQ(fcntl(file.get_value(), F_SETSIG, SIGURG), 0);
  ASSERT_EQ(fcntl(file.get_value(), F_SETLEASE, F_WRLCK), 0);
  const SharedMapping mapping(file, 1);
  const std::map<std::string, std::function<int()>> calls = {
      {"1", [&] { return link(get_path("a/file").c_str(), get_path("a/link").c_str()); }},
      {"2", [&] { return rename_path("a/file", "a/renamed"); }},
      {"3", [&] { return get_error_number(lseek(file.get_value(), 0, SEEK_DATA)); }},
      {"4", [&] { return lock_range(file, F_SETLK, F_WRLCK); }}};
  for (const auto& [text, call] : calls) {
    mapping.store_text(0, text);
    ASSERT_EQ(call(), 0);
    EXPECT_EQ(fcntl(file.get_value(), F_GETLEASE), F_WRLCK) << text;
    EXPECT_EQ(read_file_text(open_file("b/link")), text);
  }
}

}  // namespace
}  // namespace reelfs::cluster_test
