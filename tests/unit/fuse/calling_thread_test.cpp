#include "fuse/caller/calling_thread.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>

#include "fuse/caller/system_call.h"
#include "runtime/real/file_descriptor.h"
#include "support/simulated_test.h"

namespace reelfs::fuse {
namespace {

using CallingThreadTest = SimulatedTest;

TEST_F(CallingThreadTest, BlockedReadDoesNotBlockTheEventLoop) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  const std::string path = fmt::format("/proc/self/fd/{}", read_end.get_value());
  ASSERT_EQ(write(write_end.get_value(), "line\n", 5), 5);
  EXPECT_EQ(simulator_.run_task(read_line_unless_blocked(path)), "line");
  EXPECT_EQ(simulator_.run_task(read_line_unless_blocked(path)), "");
}

TEST_F(CallingThreadTest, CallThroughInterruptIsNotDecoded) {
  if (read_kernel_stack(gettid()).empty()) GTEST_SKIP() << "kernel stacks are not readable";
  const std::string path = fmt::format("{}/reelfs-fifo-{}", testing::TempDir(), getpid());
  void* low_path = mmap(nullptr, PATH_MAX, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0);
  ASSERT_NE(low_path, MAP_FAILED);
  path.copy(static_cast<char*>(low_path), path.size());
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  const pid_t child_id = fork();
  ASSERT_GE(child_id, 0);
  if (child_id == 0) {
    // This is open on i386, which blocks, and fstat on x86-64.
    int number = 5;
    asm volatile("int $0x80" : "+a"(number) : "b"(low_path), "c"(O_RDONLY) : "memory");
    _exit(0);
  }
  bool has_exited = false;
  while (!has_exited && !absl::StrContains(read_kernel_stack(child_id), "fifo_open")) {
    usleep(1000);
    has_exited = waitpid(child_id, nullptr, WNOHANG) != 0;
  }
  unlink(path.c_str());
  munmap(low_path, PATH_MAX);
  if (has_exited) GTEST_SKIP() << "the kernel has no 32-bit calls";
  SystemCall call;
  while (!call.is_known()) call = SystemCall(simulator_.run_task(read_system_call(child_id)));
  kill(child_id, SIGKILL);
  waitpid(child_id, nullptr, 0);
  EXPECT_FALSE(call.is_decoded());
}

}  // namespace
}  // namespace reelfs::fuse
