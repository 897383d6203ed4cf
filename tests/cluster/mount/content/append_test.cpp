// Appends that the kernel passes in several requests.
#include <sys/resource.h>
#include <sys/uio.h>

#include <functional>
#include <future>

#include "cluster/support/mount_open_files_fixture.h"

namespace reelfs::cluster_test {
namespace {

constexpr size_t kLargestAtomicAppendSize = size_t{1} << 20;

using AppendFunction = std::function<ssize_t(const FileDescriptor&, std::string&)>;

std::vector<iovec> split_into_buffers(std::string& data, size_t buffer_size) {
  std::vector<iovec> buffers;
  for (size_t offset = 0; offset < data.size(); offset += buffer_size)
    buffers.push_back({data.data() + offset, std::min(buffer_size, data.size() - offset)});
  return buffers;
}

ssize_t append_small_buffers(const FileDescriptor& file, std::string& data) {
  const std::vector<iovec> buffers = split_into_buffers(data, 3);
  return writev(file.get_value(), buffers.data(), static_cast<int>(buffers.size()));
}

ssize_t append_unaligned_buffer(const FileDescriptor& file, std::string& data) {
  std::string padded_data = "." + data;
  return write(file.get_value(), padded_data.data() + 1, data.size());
}

class MountAppendTest : public MountOpenFilesTest {
 protected:
  // Appends records of `size` bytes on both mounts, and returns how many are not whole.
  int count_torn_records(size_t size, int record_count, const AppendFunction& append) const {
    const auto append_records = [&](const std::string& path, char letter) {
      const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_APPEND);
      std::string record(size, letter);
      for (int index = 0; index < record_count; ++index)
        EXPECT_TRUE(std::cmp_equal(append(file, record), size));
    };
    auto remote_appends = std::async(std::launch::async, append_records, "b/log", 'b');
    append_records("a/log", 'a');
    remote_appends.get();
    const FileDescriptor file = open_file("a/log", O_RDONLY);
    EXPECT_EQ(read_descriptor_size(file, 0), 2 * size * record_count);
    int torn_count = 0;
    for (int index = 0; index < 2 * record_count; ++index) {
      const std::string record = read_range_text(file, static_cast<off_t>(index * size), size);
      if (record != std::string(size, 'a') && record != std::string(size, 'b')) ++torn_count;
    }
    return torn_count;
  }
};

TEST_F(MountAppendTest, RecordsOfManyBuffersStayWhole) {
  EXPECT_EQ(count_torn_records(3 * IOV_MAX, 50, append_small_buffers), 0);
}

TEST_F(MountAppendTest, LargestRecordsFromAnUnalignedBufferStayWhole) {
  EXPECT_EQ(count_torn_records(kLargestAtomicAppendSize, 10, append_unaligned_buffer), 0);
}

TEST_F(MountAppendTest, AppendEndsAtAnInvalidBuffer) {
  const FileDescriptor file = open_file("a/log", O_WRONLY | O_CREAT | O_APPEND);
  std::string data(600, 'x');
  std::vector<iovec> buffers = split_into_buffers(data, 1);
  buffers.back().iov_base = nullptr;
  const ssize_t size = writev(file.get_value(), buffers.data(), static_cast<int>(buffers.size()));
  ASSERT_GT(size, 0);
  std::string next_data(1500, 'y');
  EXPECT_EQ(append_small_buffers(file, next_data), std::ssize(next_data));
  EXPECT_EQ(read_file_text(open_file("b/log")), data.substr(0, size) + next_data);
}

TEST_F(MountAppendTest, AppendEndsAtTheCallersFileSizeLimit) {
  const FileDescriptor file = open_file("a/log", O_WRONLY | O_CREAT | O_APPEND);
  std::string data(3000, 'x');
  rlimit original_limit = {};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const rlimit limit{2000, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  const ssize_t size = append_small_buffers(file, data);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original_limit), 0);
  EXPECT_EQ(size, 2000);
  EXPECT_EQ(read_file_text(open_file("b/log")), data.substr(0, 2000));
}

// The read of the caller's memory waits for this mount.
TEST_F(MountAppendTest, AppendFromAnUncachedMappingOfItsOwnFileCompletes) {
  ASSERT_TRUE(run_script("head -c 2M /dev/urandom | tee expected >b/log"));
  const SharedMapping mapping(open_file("a/log"), 2 * kLargestAtomicAppendSize);
  const FileDescriptor file = open_file("a/log", O_WRONLY | O_APPEND);
  EXPECT_EQ(write(file.get_value(), mapping.get_data() + 1, kLargestAtomicAppendSize),
            kLargestAtomicAppendSize);
  EXPECT_TRUE(run_script(
      "cmp b/log <(cat expected; dd if=expected iflag=skip_bytes skip=1 bs=1M count=1)"));
}

}  // namespace
}  // namespace reelfs::cluster_test
