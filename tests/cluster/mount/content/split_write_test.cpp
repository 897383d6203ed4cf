// What a FUSE request does not say about its write: the rest of the call, and the flags of
// pwritev2.
#include <gtest/gtest-spi.h>
#include <linux/aio_abi.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <bit>
#include <csignal>
#include <functional>
#include <future>
#include <thread>

#include "cluster/support/mount_open_files_fixture.h"
#include "runtime/real/wait_until.h"

namespace reelfs::cluster_test {
namespace {

// RWF_NOAPPEND.
constexpr int kNoAppendWriteFlag = 0x20;

class MountSplitWriteTest : public MountOpenFilesTest {
 protected:
  void SetUp() override {
    if (!faults_.is_open()) GTEST_SKIP() << "userfaultfd is not available";
    MountOpenFilesTest::SetUp();
  }

  // Writes `text` and one zero byte in one call, which waits between them while `function` runs.
  // The text must end at a page boundary of the file.
  void write_with_pause(const FileDescriptor& file, std::string_view text,
                        const std::function<void()>& function) {
    write_with_pause([&](std::string_view data) { return write_file_text(file, data); }, text,
                     function);
  }
  void write_with_pause(const std::function<bool(std::string_view)>& write_data,
                        std::string_view text, const std::function<void()>& function) {
    auto* const buffer = static_cast<char*>(mmap(
        nullptr, 2 * kMappedPageSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    char* const source = buffer + kMappedPageSize - text.size();
    text.copy(source, text.size());
    uffdio_api handshake{.api = UFFD_API};
    uffdio_register registration{
        {std::bit_cast<uint64_t>(buffer + kMappedPageSize), kMappedPageSize},
        UFFDIO_REGISTER_MODE_MISSING};
    ASSERT_EQ(ioctl(faults_.get_value(), UFFDIO_API, &handshake), 0);
    ASSERT_EQ(ioctl(faults_.get_value(), UFFDIO_REGISTER, &registration), 0);
    auto is_written =
        std::async(std::launch::async, write_data, std::string_view(source, text.size() + 1));
    uffd_msg fault = {};
    EXPECT_GT(read(faults_.get_value(), &fault, sizeof(fault)), 0);
    function();
    faults_ = FileDescriptor();
    EXPECT_TRUE(is_written.get());
    munmap(buffer, 2 * kMappedPageSize);
  }

  // Returns whether a record stays whole while another mount appends.
  bool is_append_atomic(int access_mode) {
    const FileDescriptor remote = open_file("b/log", O_WRONLY | O_CREAT | O_APPEND);
    EXPECT_TRUE(write_file_text(remote, std::string(kMappedPageSize - 1, '.')));
    const FileDescriptor file = open_file("a/log", access_mode);
    EXPECT_EQ(fcntl(file.get_value(), F_SETFL, O_APPEND), 0);
    write_with_pause(file, "L", [&] { EXPECT_TRUE(write_file_text(remote, "R")); });
    return read_file_text(open_file("b/log")).ends_with(std::string_view("RL\0", 3));
  }

  // Returns whether a record stays whole that `append_buffers` passes as one buffer per byte.
  bool is_vector_append_atomic(const std::function<bool(int, std::vector<iovec>)>& append_buffers) {
    const FileDescriptor remote = open_file("b/log", O_WRONLY | O_CREAT | O_APPEND);
    const FileDescriptor file = open_file("a/log", O_WRONLY | O_APPEND);
    const auto append_bytes = [&](std::string_view data) {
      std::vector<iovec> buffers;
      for (const char& byte : data) buffers.push_back({std::bit_cast<void*>(&byte), 1});
      return append_buffers(file.get_value(), std::move(buffers));
    };
    const std::string text(300, 'L');
    write_with_pause(append_bytes, text, [&] { EXPECT_TRUE(write_file_text(remote, "R")); });
    return read_file_text(open_file("b/log")) == "R" + text + '\0';
  }

  // This open drops the pages.
  [[nodiscard]] FileDescriptor open_after_remote_write() const {
    EXPECT_TRUE(write_file_text(open_file("b/file"), "o", kMappedPageSize + 1));
    return open_file("a/file", O_RDONLY);
  }

  // Reads a page while a write of its first byte has begun, after `prepare_read`, and restores that
  // byte to "o" before the write returns. Returns the committed byte.
  char restore_written_byte(const std::function<void()>& prepare_read) {
    const FileDescriptor file = open_file("a/file", O_RDWR | O_CREAT | O_SYNC);
    EXPECT_TRUE(
        write_file_text(open_file("a/file", O_WRONLY), std::string(2 * kMappedPageSize, 'o')));
    const SharedMapping mapping(file, 1);
    std::future<void> store;
    write_with_pause(file, "", [&] {
      prepare_read();
      EXPECT_EQ(*mapping.get_data(), 'o');
      EXPECT_EQ(kill(get_node(0).pid, SIGSTOP), 0);
      store = std::async(std::launch::async, [&] {
        const auto access = std::async(std::launch::async, [&] {
          EXPECT_TRUE(wait_until([&] { return *mapping.get_data() == '\0'; }));
          // An earlier store becomes part of the write's request.
          std::this_thread::sleep_for(200ms);
          mapping.store_text(0, "o");
        });
        // If the page has been dropped, its fault waits for the stopped node.
        const std::future_status status = access.wait_for(20s);
        EXPECT_EQ(kill(get_node(0).pid, SIGCONT), 0);
        if (status != std::future_status::ready) GTEST_SKIP() << "the store followed the write";
      });
    });
    store.get();
    EXPECT_EQ(mapping.synchronize_pages(), 0);
    return read_file_text(open_file("b/file")).at(0);
  }

 private:
  FileDescriptor faults_{static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC))};
};

TEST_F(MountSplitWriteTest, WriterReadsItsWriteAfterAnotherThreadHasRefilledThePage) {
  const FileDescriptor file = open_file("a/file");
  ASSERT_TRUE(write_file_text(file, std::string(2 * kMappedPageSize, 'o')));
  const auto read_first_byte = [](const FileDescriptor& source) {
    char byte = 0;
    EXPECT_EQ(pread(source.get_value(), &byte, 1, 0), 1);
    return byte;
  };
  FileDescriptor reader;
  write_with_pause(file, std::string(kMappedPageSize, 'n'), [&] {
    EXPECT_EQ(read_first_byte(file), 'n');
    reader = open_after_remote_write();
    EXPECT_EQ(read_first_byte(reader), 'o');
  });
  EXPECT_EQ(read_first_byte(file), 'n');
}

TEST_F(MountSplitWriteTest, StoreToARefilledPageDoesNotRevertTheWrite) {
  const FileDescriptor file = open_file("a/file");
  ASSERT_TRUE(write_file_text(file, std::string(2 * kMappedPageSize, 'o')));
  const SharedMapping mapping(file, 1);
  FileDescriptor reader;
  write_with_pause(file, std::string(kMappedPageSize, 'n'), [&] {
    reader = open_after_remote_write();
    mapping.store_text(0, "n");
  });
  ASSERT_EQ(fsync(file.get_value()), 0);
  EXPECT_EQ(read_file_text(open_file("b/file")).substr(0, 3), "nnn");
}

TEST_F(MountSplitWriteTest, StoreRestoresAByteOfARunningWrite) {
  EXPECT_EQ(restore_written_byte([] {}), 'o');
}

TEST_F(MountSplitWriteTest, StoreRestoresAByteOfAWriteThatOverlapsAnInvalidation) {
  FileDescriptor earlier_reader;
  FileDescriptor reader;
  const char content = restore_written_byte([&] {
    earlier_reader = open_file("a/file", O_RDONLY);
    EXPECT_EQ(read_range_text(earlier_reader, 0, 1), "o");
    reader = open_after_remote_write();
  });
  EXPECT_EQ(content, 'o');
}

TEST_F(MountSplitWriteTest, AppendFlagFromFcntlIsAtomicForAWriteOnlyDescriptor) {
  EXPECT_TRUE(is_append_atomic(O_WRONLY));
}

TEST_F(MountSplitWriteTest, AppendOfTwoRequestsIsAtomic) {
  EXPECT_TRUE(is_vector_append_atomic([](int descriptor, const std::vector<iovec>& buffers) {
    return writev(descriptor, buffers.data(), static_cast<int>(buffers.size())) ==
           std::ssize(buffers);
  }));
}

// The check is expected to fail, because /proc does not show the buffers of this call.
TEST_F(MountSplitWriteTest, KnownIssueAsynchronousAppendOfTwoRequestsIsAtomic) {
  const bool is_atomic =
      is_vector_append_atomic([](int descriptor, const std::vector<iovec>& buffers) {
        aio_context_t context = 0;
        iocb request{.aio_lio_opcode = IOCB_CMD_PWRITEV,
                     .aio_fildes = static_cast<uint32_t>(descriptor),
                     .aio_buf = std::bit_cast<uint64_t>(buffers.data()),
                     .aio_nbytes = buffers.size()};
        iocb* requests = &request;
        return syscall(SYS_io_setup, 1, &context) == 0 &&
               syscall(SYS_io_submit, context, 1, &requests) == 1 &&
               syscall(SYS_io_destroy, context) == 0;
      });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_atomic), "is_atomic");
}

// The check is expected to fail, because the page cache sends each page's part as a request.
TEST_F(MountSplitWriteTest, KnownIssueAppendFlagFromFcntlIsAtomicForAReadableDescriptor) {
  const bool is_atomic = is_append_atomic(O_RDWR);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_atomic), "is_atomic");
}

TEST_F(MountOpenFilesTest, NoAppendFlagWritesAtItsOffsetExceptThroughAsynchronousIo) {
  const FileDescriptor file = open_file("a/file", O_WRONLY | O_CREAT | O_APPEND | O_SYNC);
  ASSERT_TRUE(write_file_text(file, "01"));
  char byte = 'x';
  const iovec buffer{&byte, 1};
  if (pwritev2(file.get_value(), &buffer, 1, 0, kNoAppendWriteFlag) < 0 && errno == EOPNOTSUPP) {
    GTEST_SKIP() << "the kernel lacks RWF_NOAPPEND";
  }
  EXPECT_EQ(read_file_text(open_file("b/file")), "x1");

  aio_context_t context = 0;
  ASSERT_EQ(syscall(SYS_io_setup, 1, &context), 0);
  iocb request{.aio_rw_flags = kNoAppendWriteFlag,
               .aio_lio_opcode = IOCB_CMD_PWRITE,
               .aio_fildes = static_cast<uint32_t>(file.get_value()),
               .aio_buf = std::bit_cast<uint64_t>(&byte),
               .aio_nbytes = 1,
               .aio_offset = 1};
  iocb* requests = &request;
  ASSERT_EQ(syscall(SYS_io_submit, context, 1, &requests), 1);
  ASSERT_EQ(syscall(SYS_io_destroy, context), 0);
  // The check is expected to fail, because /proc does not show the flag of this call.
  const std::string content = read_file_text(open_file("b/file"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(content, "xx"), "content");
}

}  // namespace
}  // namespace reelfs::cluster_test
