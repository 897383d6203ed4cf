#include "cluster/support/linux_guest_fixture.h"
#include "cluster/support/private_network.h"
#include "failover/host_network.h"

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

TEST(LinuxNetworkTest, FindsOnlyTheRoutersOfItsInterface) {
  const PrivateNetwork private_network;
  ASSERT_TRUE(has_outcome(run_shell(testing::TempDir(), R"sh(
    ip link add front type veth peer name back
    ip link set front up && ip address add 10.1.0.1/24 dev front
    ip link set back up && ip address add 10.2.0.1/24 dev back
    ip route add 10.3.0.0/24 via 10.1.0.254
    ip route add 10.4.0.0/24 via 10.2.0.254
  )sh"),
                          0, ""));
  const auto network = failover::open_linux_network("front").value();
  for (const auto& [host, expected] :
       {std::pair("10.5.0.1", ""), std::pair("10.3.0.1", "10.1.0.254"), std::pair("10.1.0.2", ""),
        std::pair("10.4.0.1", "")}) {
    const auto router = network->find_router(failover::parse_ipv4_address(host).value());
    EXPECT_EQ(router ? failover::format_ipv4_address(*router) : "", expected) << host;
  }
}

}  // namespace
}  // namespace reelfs::cluster_test
