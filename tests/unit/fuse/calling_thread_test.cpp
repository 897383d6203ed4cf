#include "fuse/caller/calling_thread.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/personality.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "fuse/caller/background_read.h"
#include "fuse/caller/kernel_stack.h"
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
  EXPECT_EQ(read_unless_blocked(path, 100).text, "line\n");
  EXPECT_EQ(read_unless_blocked(path, 100).error_number, EAGAIN);
  EXPECT_EQ(read_unless_blocked("/proc/self/status", 5).text, "Name:");
}

// Runs `check` in a new process, with the parent's id and an empty directory in place of its files
// in /proc.
void expect_true_with_fake_proc(const std::function<bool(pid_t, const std::string&)>& check) {
  if (geteuid() != 0) GTEST_SKIP() << "a mount namespace needs root";
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto run_check = [&] {
    alarm(20);
    const std::string directory = fmt::format("/proc/{0}/task/{0}", getppid());
    return unshare(CLONE_NEWNS) == 0 && mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) == 0 &&
           mount("tmpfs", directory.c_str(), "tmpfs", 0, nullptr) == 0 &&
           check(getppid(), directory);
  };
  EXPECT_EXIT(_exit(run_check() ? EXIT_SUCCESS : EXIT_FAILURE),
              testing::ExitedWithCode(EXIT_SUCCESS), "");
}

// The FIFO blocks like the mutex that an execve holds.
TEST(CallingThreadDeathTest, BlockedStackOfAnOldKernelIsEmpty) {
  expect_true_with_fake_proc([](pid_t thread_id, const std::string& directory) {
    return personality(UNAME26) != -1 && mkfifo((directory + "/stack").c_str(), 0600) == 0 &&
           read_kernel_stack(thread_id).empty();
  });
}

TEST(CallingThreadDeathTest, PageWaiterIsRecognizedByEachFunctionName) {
  expect_true_with_fake_proc([](pid_t thread_id, const std::string& directory) {
    const auto is_page_wait = [&](const char* function) {
      std::ofstream(directory + "/wchan") << function;
      return is_waiting_for_page(thread_id);
    };
    return is_page_wait("__lock_page") && is_page_wait("__lock_page_killable") &&
           is_page_wait("__folio_lock") && is_page_wait("folio_wait_bit_common") &&
           !is_page_wait("request_wait_answer");
  });
}

TEST(KernelStackTest, GetattrIsRecognizedAfterATailCall) {
  const std::string frames = "[<0>] request_wait_answer+0x1/0x2\n[<0>] fuse_do_getattr+0x1/0x2\n";
  EXPECT_TRUE(KernelStack(frames + "[<0>] vfs_fstat+0x1/0x2\n").is_getattr_outside_walk());
  EXPECT_FALSE(KernelStack(frames + "[<0>] link_path_walk+0x1/0x2\n").is_getattr_outside_walk());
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
