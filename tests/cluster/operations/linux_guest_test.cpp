// The runner of the tests that need another kernel.
#include "cluster/support/guest_mount_fixture.h"

namespace reelfs::cluster_test {
namespace {

class LinuxGuestTest : public InspectableGuestMountTest {
 protected:
  void SetUp() override {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
    GTEST_SKIP() << "the test runs no sanitized code";
#endif
  }
};

// Each write switches a static key in the scheduler, which the other CPU is executing.
TEST_F(LinuxGuestTest, KernelSurvivesPatchesOfItsRunningCode) {
  EXPECT_TRUE(run_script(R"sh(
    "$SOURCE_DIRECTORY"/tests/cluster/run-in-linux-guest --backend qemu bash -ec '
      yes | dd of=/dev/null bs=1 status=none &
      while true; do /bin/true; done &
      for value in {0..399}; do echo $((value % 2)) >/proc/sys/kernel/sched_schedstats; done'
  )sh"));
}

TEST_F(LinuxGuestTest, TimeoutPrintsTheStackOfABlockedThread) {
  EXPECT_TRUE(expect_failure(R"sh(
    "$SOURCE_DIRECTORY"/tests/cluster/run-in-linux-guest --timeout 100 sh -c 'mkfifo /mnt/fifo; cat /mnt/fifo'
  )sh",
                             124, "fifo_open"));
}

}  // namespace
}  // namespace reelfs::cluster_test
