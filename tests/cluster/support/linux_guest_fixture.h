#pragma once

#include "cluster/support/cluster_fixture.h"

namespace reelfs::cluster_test {

// For tests that boot a Linux guest.
class LinuxGuestFixture : public ClusterFixture {
 protected:
  // The first guest downloads its kernel, which is not possible in a test's private network.
  static void SetUpTestSuite() {
    ASSERT_TRUE(has_outcome(
        run_shell("/", R"("$SOURCE_DIRECTORY"/tests/cluster/run-in-linux-guest --prepare)"), 0,
        ""));
  }
};

}  // namespace reelfs::cluster_test
