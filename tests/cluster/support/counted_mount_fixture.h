#pragma once

#include <absl/functional/function_ref.h>
#include <fmt/format.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <fstream>
#include <thread>

#include "cluster/support/mount_semantics_fixture.h"

namespace reelfs::cluster_test {

// Counts the requests of mount `a`, which has a file at a depth of 9.
class CountedMountFixture : public MountSemanticsTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MountSemanticsTest::SetUp());
    ASSERT_TRUE(run_script("mkdir -p b/1/2/3/4/5/6/7/8; touch b/1/2/3/4/5/6/7/8/file"));
    ASSERT_TRUE(mount_again(""));
  }

  Outcome mount_again(std::string_view options) const {
    return run_script(fmt::format(R"sh(
      umount a
      reelfs mount --foreground --config cluster/client.toml --server {} {} a &>/dev/null &
      until mountpoint -q a; do kill -0 $!; sleep 0.05; done
      ln -sfn /proc/$! daemon
    )sh",
                                  get_node(0).address, options));
  }

  // The daemon makes one write per FUSE reply or notification.
  [[nodiscard]] uint64_t read_reply_count() const {
    std::ifstream counters(get_path("daemon/io"));
    uint64_t count = 0;
    for (std::string name; name != "syscw:" && counters >> name >> count;) {
    }
    return count;
  }

  [[nodiscard]] uint64_t count_replies(absl::FunctionRef<void()> call) const {
    const uint64_t start_count = read_reply_count();
    call();
    return read_reply_count() - start_count;
  }

  [[nodiscard]] pid_t get_daemon_id() const {
    return std::stoi(std::filesystem::read_symlink(get_path("daemon")).filename());
  }

  // Returns the number of TCP segments with data that the daemon has sent to the servers.
  [[nodiscard]] uint64_t read_segment_count() const {
    const FileDescriptor daemon(static_cast<int>(syscall(SYS_pidfd_open, get_daemon_id(), 0)));
    uint64_t count = 0;
    for (const auto& entry : std::filesystem::directory_iterator(get_path("daemon/fd"))) {
      const FileDescriptor file(static_cast<int>(
          syscall(SYS_pidfd_getfd, daemon.get_value(), std::stoi(entry.path().filename()), 0)));
      tcp_info statistics = {};
      socklen_t size = sizeof(statistics);
      if (getsockopt(file.get_value(), IPPROTO_TCP, TCP_INFO, &statistics, &size) == 0)
        count += statistics.tcpi_data_segs_out;
    }
    EXPECT_GT(count, 0);
    return count;
  }

  // Repeats a stat until the daemon answers it without the servers.
  [[nodiscard]] bool wait_until_cached(const std::string& path) const {
    for (int attempt = 0; attempt < 3000; ++attempt) {
      const uint64_t start_count = read_segment_count();
      for (int call = 0; call < 4; ++call) read_mode(AT_FDCWD, get_path(path));
      if (read_segment_count() == start_count) return true;
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    return false;
  }

  static mode_t read_mode(int directory, const std::string& path) {
    struct stat attributes = {};
    EXPECT_EQ(fstatat(directory, path.c_str(), &attributes, AT_EMPTY_PATH), 0);
    return attributes.st_mode & ALLPERMS;
  }

  [[nodiscard]] bool does_stat_send_request(int descriptor) const {
    return count_replies([&] {
             read_mode(descriptor, "");
             read_mode(descriptor, "");
           }) > 0;
  }
};

}  // namespace reelfs::cluster_test
