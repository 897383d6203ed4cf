// Two mounts of one cluster, and the system calls that their tests share.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <string>
#include <utility>

#include "cluster/support/cluster_fixture.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::cluster_test {

// Returns 0, or the errno of a failed system call.
inline int get_error_number(ssize_t result) { return result < 0 ? errno : 0; }

inline int lock_range(const FileDescriptor& file, int command, int16_t type, off_t start = 0,
                      off_t length = 0) {
  struct flock lock = {.l_type = type, .l_whence = SEEK_SET, .l_start = start, .l_len = length};
  return get_error_number(fcntl(file.get_value(), command, &lock));
}

inline std::string read_file_text(const FileDescriptor& file) {
  std::string text(size_t{1} << 20, '\0');
  const ssize_t size = pread(file.get_value(), text.data(), text.size(), 0);
  return size < 0 ? std::generic_category().message(errno) : text.substr(0, size);
}

inline bool write_file_text(const FileDescriptor& file, std::string_view text, off_t offset = 0) {
  return std::cmp_equal(pwrite(file.get_value(), text.data(), text.size(), offset), text.size());
}

// Mounts `a` again, so that its daemon lacks the rights of root.
inline constexpr auto kSquashRootScript = R"sh(
  reelfs export add --config cluster/client.toml --path / --network 127.0.0.1 --read-write
  reelfs issue-credentials --directory cluster --name worker --export / --output-directory worker
  umount a
  until reelfs mount --config worker/client.toml a; do ((SECONDS < 30)); sleep 0.2; done
)sh";

class MountSemanticsTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ASSERT_TRUE(start_cluster(3));
    ASSERT_TRUE(mount_through_node(0, "a"));
    ASSERT_TRUE(mount_through_node(1, "b"));
  }

  [[nodiscard]] FileDescriptor open_file(const std::string& path,
                                         int flags = O_RDWR | O_CREAT) const {
    return FileDescriptor(open(get_path(path).c_str(), flags | O_CLOEXEC, 0644));
  }
};

}  // namespace reelfs::cluster_test
