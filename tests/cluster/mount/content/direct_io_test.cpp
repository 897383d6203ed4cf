// Direct reads and writes, which the kernel must send one at a time and complete in their caller.
#include <linux/aio_abi.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/syscall.h>

#include <bit>
#include <fstream>
#include <future>
#include <thread>

#include "base/time.h"
#include "cluster/support/mount_semantics_fixture.h"

namespace reelfs::cluster_test {
namespace {

using MountDirectIoTest = MountSemanticsTest;

TEST_F(MountDirectIoTest, AsynchronousAppendIsStoredInOrder) {
  // The short last part would be committed first.
  std::string data;
  for (const char letter : {'a', 'b', 'c', 'd'}) data.append(size_t{1} << 20, letter);
  data.append(4096, 'e');
  std::ofstream(get_path("expected")) << data;
  const FileDescriptor file = open_file("a/log", O_WRONLY | O_CREAT | O_APPEND | O_DIRECT);
  aio_context_t context = 0;
  ASSERT_EQ(syscall(SYS_io_setup, 1, &context), 0);
  iocb append{.aio_lio_opcode = IOCB_CMD_PWRITE,
              .aio_fildes = static_cast<uint32_t>(file.get_value()),
              .aio_buf = std::bit_cast<uint64_t>(data.data()),
              .aio_nbytes = data.size()};
  iocb* requests = &append;
  ASSERT_EQ(syscall(SYS_io_submit, context, 1, &requests), 1);
  io_event completion = {};
  EXPECT_EQ(syscall(SYS_io_getevents, context, 1, 1, &completion, nullptr), 1);
  EXPECT_EQ(completion.res, std::ssize(data));
  syscall(SYS_io_destroy, context);
  EXPECT_TRUE(run_script("cmp expected b/log"));
}

// Each open invalidates the mapping's pages, and holds their locks during the write-back.
TEST_F(MountDirectIoTest, ReadIntoAMappingCompletesBesideOpens) {
  constexpr ssize_t kReadSize = 64 << 10;
  ASSERT_TRUE(run_script("head -c 64K /dev/urandom >a/input; truncate -s 64K a/output"));
  const FileDescriptor input = open_file("a/input", O_RDONLY | O_DIRECT);
  const FileDescriptor output = open_file("a/output");
  void* mapping =
      mmap(nullptr, kReadSize, PROT_READ | PROT_WRITE, MAP_SHARED, output.get_value(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  {
    const std::jthread opener([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) std::ignore = open_file("a/output", O_RDONLY);
    });
    const auto reads = std::async(std::launch::async, [&] {
      for (int index = 1; index <= 200; ++index) {
        ASSERT_EQ(pread(input.get_value(), mapping, kReadSize, 0), kReadSize);
        if (index % 10 == 0) ASSERT_EQ(msync(mapping, kReadSize, MS_SYNC), 0);
      }
    });
    if (reads.wait_for(2min) != std::future_status::ready) {
      ADD_FAILURE() << "the mount is deadlocked";
      umount2(get_path("a").c_str(), MNT_FORCE);
    }
  }
  munmap(mapping, kReadSize);
}

}  // namespace
}  // namespace reelfs::cluster_test
