#include "cluster/support/private_network.h"

#include <fcntl.h>
#include <sched.h>

#include "base/check.h"
#include "cluster/support/shell.h"

namespace reelfs::cluster_test {

PrivateNetwork::PrivateNetwork()
    : original_namespace_(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)) {
  REELFS_CHECK(unshare(CLONE_NEWNET) == 0, "cannot create a network namespace; run as root");
  const ShellResult result = run_shell("/", "ip link set lo up");
  REELFS_CHECK(result.exit_code == 0, "cannot start the loopback interface: {}", result.output);
}

PrivateNetwork::~PrivateNetwork() {
  REELFS_CHECK(setns(original_namespace_.get_value(), CLONE_NEWNET) == 0,
               "cannot return to the original network namespace");
}

}  // namespace reelfs::cluster_test
