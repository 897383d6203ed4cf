// Two mounts of a cluster of one node, with mappings and the replacement of a session.
#pragma once

#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <memory>

#include "cluster/support/mount_semantics_fixture.h"

namespace reelfs::cluster_test {

inline constexpr size_t kMappedPageSize = 4096;

// With AT_STATX_DONT_SYNC it is the size that limits reads and mappings.
inline uint64_t read_descriptor_size(const FileDescriptor& file, int sync_flag) {
  struct statx attributes = {};
  EXPECT_EQ(statx(file.get_value(), "", AT_EMPTY_PATH | sync_flag, STATX_SIZE, &attributes), 0);
  return attributes.stx_size;
}

// Within the kernel's size, this sends no getattr.
inline std::string read_range_text(const FileDescriptor& file, off_t offset, size_t length) {
  std::string text(length, '\0');
  text.resize(std::max<ssize_t>(pread(file.get_value(), text.data(), length, offset), 0));
  return text;
}

// Makes the kernel drop the file's pages without a request. `appender` must be open with O_RDWR and
// O_APPEND.
inline void drop_pages(const FileDescriptor& appender) {
  EXPECT_EQ(munmap(mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, appender.get_value(), 0), 1), 0);
}

class SharedMapping {
 public:
  SharedMapping(const FileDescriptor& file, size_t size)
      : address_(mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get_value(), 0)),
        error_number_(address_ == MAP_FAILED ? errno : 0),
        size_(size) {}
  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping() { munmap(address_, size_); }

  [[nodiscard]] int get_error_number() const { return error_number_; }
  [[nodiscard]] char* get_data() const { return static_cast<char*>(address_); }
  void store_text(size_t offset, std::string_view text) const {
    text.copy(get_data() + offset, text.size());
  }
  // Returns 0 or an errno.
  [[nodiscard]] int synchronize_pages() const {
    return cluster_test::get_error_number(msync(address_, size_, MS_SYNC));
  }

 private:
  void* address_;
  int error_number_;
  size_t size_;
};

class MountOpenFilesTest : public MountSemanticsTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(start_cluster(1));
    ASSERT_TRUE(mount_through_node(0, "a"));
    ASSERT_TRUE(mount_through_node(0, "b"));
    std::ofstream(get_path("functions")) << R"sh(
      # Mounts at $1 with further options, and sets daemon_pid.
      start_daemon() {
        mkdir -p $1
        reelfs mount --config cluster/client.toml --foreground "$@" >>$1.log 2>&1 3>&- &
        daemon_pid=$!
        trap "kill -CONT $daemon_pid; fusermount3 -quz $1" EXIT
        until mountpoint -q $1; do kill -0 $daemon_pid; sleep 0.05; done
      }
      evict_session() {
        reelfs evict --config cluster/client.toml --session \
          "$(reelfs sessions --config cluster/client.toml | grep "$PWD/$1" | awk '{ print $1 }')"
      }
      wait_for_session() {
        until reelfs sessions --config cluster/client.toml | grep "$PWD/$1"; do
          ls $1 || true
          sleep 0.1
        done
      }
    )sh";
  }

  // Ends the session of the mount `a`, and waits for its next one.
  [[nodiscard]] Outcome replace_session() const {
    return run_script("source functions; evict_session a; wait_for_session a");
  }

  // By default only a machine with much memory lets a mount have thousands of dirty pages.
  [[nodiscard]] Outcome raise_dirty_page_limit() const {
    return run_script(
        "file=/sys/class/bdi/$(mountpoint -d a)/max_ratio; [[ ! -w $file ]] || echo 100 >$file");
  }

  // Creates `path`, and stores to every second page after the close, so that each page needs its
  // own write-back. Returns an unused mapping, which postpones the release of the handle.
  [[nodiscard]] std::unique_ptr<SharedMapping> store_after_close(const std::string& path,
                                                                 size_t page_count) const {
    const size_t size = page_count * kMappedPageSize;
    FileDescriptor file = open_file(path);
    EXPECT_EQ(ftruncate(file.get_value(), static_cast<off_t>(size)), 0);
    auto unused_mapping = std::make_unique<SharedMapping>(file, 1);
    const SharedMapping mapping(file, size);
    file = FileDescriptor();
    for (size_t offset = 0; offset < size; offset += 2 * kMappedPageSize) {
      mapping.get_data()[offset] = 'x';
    }
    return unused_mapping;
  }

  // Begins at the end of the file, which is written back last.
  [[nodiscard]] size_t count_stored_bytes(const std::string& path) const {
    const FileDescriptor file = open_file(path, O_RDONLY);
    std::string block(size_t{1} << 20, '\0');
    size_t byte_count = 0;
    for (off_t end = lseek(file.get_value(), 0, SEEK_END); end > 0; end -= std::ssize(block)) {
      const off_t size = std::min(end, std::ssize(block));
      EXPECT_EQ(pread(file.get_value(), block.data(), size, end - size), size);
      byte_count += std::count(block.begin(), block.begin() + size, 'x');
    }
    return byte_count;
  }

  [[nodiscard]] int rename_path(const std::string& source, const std::string& destination,
                                unsigned flags = 0) const {
    return get_error_number(renameat2(AT_FDCWD, get_path(source).c_str(), AT_FDCWD,
                                      get_path(destination).c_str(), flags));
  }
};

}  // namespace reelfs::cluster_test
