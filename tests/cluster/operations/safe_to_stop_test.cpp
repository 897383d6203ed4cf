#include "cluster/support/cluster_fixture.h"

namespace reelfs::cluster_test {
namespace {

using SafeToStopCommandTest = ClusterFixture;

// The fixture's network namespace has no other listener.
TEST_F(SafeToStopCommandTest, RefusesANodeWhoseMachineHasAMajority) {
  EXPECT_TRUE(run_script(R"sh(
    reelfs init --directory site --data-directory data --metadata-lanes 1 --data-lanes 1 \
      --node 127.0.1.1:7000 --node 127.0.1.2:7000 --node 127.0.1.1:7003
    trap 'kill $(jobs -p); wait' EXIT
    for node in 0 1 2; do
      sed -i '1i volatile_directory = "volatile"' site/node-$node/server.toml
      reelfs format --config site/node-$node/server.toml --allow-shared-file-system
      reelfs server --config site/node-$node/server.toml &
    done
    check_node() { reelfs node safe-to-stop --config site/client.toml --node "$@"; }
    until check_node 1; do sleep 0.1; done
    for node in 0 2; do
      until check_node $node --node-only; do sleep 0.1; done
      check_node $node 2>error && exit 1
      grep 'without node 0 and node 2, .* add --node-only' error
    done
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
