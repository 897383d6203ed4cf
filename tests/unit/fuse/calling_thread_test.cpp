#include "fuse/calling_thread.h"

#include <unistd.h>

#include <array>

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

}  // namespace
}  // namespace reelfs::fuse
