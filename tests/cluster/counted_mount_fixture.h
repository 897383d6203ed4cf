#pragma once

#include <absl/functional/function_ref.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "cluster/mount_semantics_fixture.h"

namespace reelfs::cluster_test {

// Counts the FUSE requests of mount `a`, which has a file at a depth of 9.
class CountedMountFixture : public MountSemanticsTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MountSemanticsTest::SetUp());
    ASSERT_TRUE(run_script(fmt::format(R"sh(
      mkdir -p b/1/2/3/4/5/6/7/8; touch b/1/2/3/4/5/6/7/8/file
      umount a
      reelfs mount --foreground --config cluster/client.toml --server {} a &>/dev/null &
      until mountpoint -q a; do kill -0 $!; sleep 0.05; done
      ln -s /proc/$! daemon
    )sh",
                                       get_node(0).address)));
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

  // Repeats a stat until it sends at most `request_limit` FUSE requests.
  [[nodiscard]] bool wait_until_cached(const std::string& path, uint64_t request_limit) const {
    constexpr uint64_t kCallCount = 4;
    for (int attempt = 0; attempt < 3000; ++attempt) {
      // The counter can lag behind by one reply.
      const uint64_t reply_count = count_replies([&] {
        for (uint64_t call = 0; call < kCallCount; ++call) read_mode(AT_FDCWD, get_path(path));
      });
      if (reply_count <= kCallCount * request_limit) return true;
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
