#include "cluster/support/linux_guest_fixture.h"

namespace reelfs::cluster_test {
namespace {

class NfsFailoverTest : public LinuxGuestFixture {
 protected:
  // Prints the stalls, which are measurements and not limits.
  void run_scenario(std::string_view mode) const {
    const ShellResult result = run_shell(
        get_path(""),
        fmt::format(R"("$SOURCE_DIRECTORY"/tests/cluster/failover/run-scenario {})", mode));
    fmt::print("{}", result.output);
    EXPECT_EQ(result.exit_code, 0);
  }
};

TEST_F(NfsFailoverTest, KernelClientsKeepFilesAndLocksWhileFloatingAddressesMove) {
  run_scenario("floating");
}

TEST_F(NfsFailoverTest, KernelClientsKeepFilesAndLocksBehindHaproxy) { run_scenario("haproxy"); }

}  // namespace
}  // namespace reelfs::cluster_test
