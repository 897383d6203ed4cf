#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include "runtime/real/network/socket_acceptor.h"
#include "runtime/real/posix_disk.h"
#include "runtime/real/real_process.h"
#include "runtime/real/run_on_loop.h"
#include "runtime/real/wait_until.h"
#include "support/temporary_directory.h"

namespace reelfs {
namespace {

class DescriptorLimitTest : public testing::Test {
 protected:
  ~DescriptorLimitTest() override {
    descriptors_.clear();
    setrlimit(RLIMIT_NOFILE, &original_limit_);
  }

  void occupy_descriptors(size_t free_count) {
    const rlimit limit{512, original_limit_.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
    while (descriptors_.emplace_back(open("/dev/null", O_RDONLY | O_CLOEXEC)).is_open()) {
    }
    descriptors_.resize(descriptors_.size() - 1 - free_count);
  }
  static Task<> accept_one_socket(FileDescriptor listener, std::atomic<bool>& has_accepted) {
    SocketAcceptor acceptor(std::move(listener));
    co_await acceptor.wait_for_socket();
    has_accepted = true;
  }

  rlimit original_limit_ = [] {
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    return limit;
  }();
  TemporaryDirectory directory_;
  std::vector<FileDescriptor> descriptors_;
};

TEST_F(DescriptorLimitTest, ConnectionsDoNotGetTheLastDescriptors) {
  const std::string address = fmt::format("127.0.0.1:{}", find_free_ports(1).value());
  FileDescriptor listener = open_listening_socket(address).value();
  const auto process = RealProcess::create({}).value();
  EventLoop& loop = process->create_loop("test");
  std::atomic<bool> has_accepted = false;
  TaskScope tasks;
  run_on_loop(loop,
              [&] { tasks.spawn_task(accept_one_socket(std::move(listener), has_accepted)); });

  occupy_descriptors(50);
  const FileDescriptor refused_socket = start_connecting(*resolve_address(address)).value();
  char byte = 0;
  EXPECT_TRUE(wait_until(
      [&] { return has_accepted || recv(refused_socket.get_value(), &byte, 1, 0) == 0; }));
  EXPECT_FALSE(run_on_loop(loop, [&] { return has_accepted.load(); }));

  descriptors_.clear();
  const Result<FileDescriptor> accepted_socket = start_connecting(*resolve_address(address));
  EXPECT_TRUE(wait_until([&] { return has_accepted.load(); }));
  run_on_loop(loop, [&] { tasks.cancel_tasks(); });
  process->stop_threads();
}

TEST_F(DescriptorLimitTest, LackOfDescriptorsIsNoFaultOfTheDisk) {
  PosixDisk disk(directory_.get_path());
  occupy_descriptors(0);
  const auto file = disk.open_file("file", OpenMode::kCreateIfMissing);
  descriptors_.clear();
  EXPECT_TRUE(has_error(file, ErrorCode::kUnavailable));
  EXPECT_EQ(disk.get_monitor().get_condition(), DiskCondition::kHealthy);
}

}  // namespace
}  // namespace reelfs
