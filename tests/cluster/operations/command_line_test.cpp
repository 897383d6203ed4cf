#include "cluster/support/cluster_fixture.h"
#include "runtime/real/network/tcp_socket.h"

namespace reelfs::cluster_test {
namespace {

using CommandLineTest = ClusterFixture;

TEST_F(CommandLineTest, UsageErrorsNameTheOption) {
  EXPECT_TRUE(expect_failure("reelfs", 2, "subcommand is required"));
  EXPECT_TRUE(expect_failure("reelfs stats", 2, "unknown argument stats"));
  EXPECT_TRUE(expect_failure("reelfs status", 2, "--config is required"));
  EXPECT_TRUE(expect_failure("reelfs status --konfig a", 2, "unknown argument --konfig"));
  EXPECT_TRUE(expect_failure("reelfs cluster start --directory d --nodes many", 2, "--nodes"));
  EXPECT_TRUE(expect_failure("reelfs mount --config a --server b c", 2, "--server: address \"b\""));
  EXPECT_TRUE(expect_failure("reelfs mount --config a --busy-poll x -- c", 2, "x is not a number"));
}

TEST_F(CommandLineTest, OptionValuesAreNotMisread) {
  EXPECT_TRUE(
      expect_failure("reelfs node drain --config a --node ''", 2, "--node: the value is empty"));
  EXPECT_TRUE(expect_failure("reelfs revoke-credentials --config a --name ''", 2, "is empty"));
  EXPECT_TRUE(expect_failure("reelfs bench peak --config a --duration nan", 2, "not a number"));
  EXPECT_TRUE(expect_failure("reelfs cluster start --directory d --nodes 01001", 2, "Value 1001"));
  const std::string init = "reelfs init --directory site --replicas 1 --node ";
  EXPECT_TRUE(expect_failure(init + "a:7000,b:7000", 1, "neither a host name nor an IP address"));
  EXPECT_TRUE(expect_failure(init + "0.0.0.0:7000", 1, "is a wildcard"));
  EXPECT_TRUE(expect_failure(init + "a:7000 >/dev/full", 1, "cannot write to standard output"));
  EXPECT_TRUE(expect_failure("reelfs init --directory large --node=host{1..100}:7000 >/dev/full", 1,
                             "cannot write to standard output"));
  EXPECT_TRUE(expect_failure(
      "reelfs issue-credentials --directory site --name $'a\\nb' --output-directory b", 1,
      "no control character"));
  EXPECT_TRUE(expect_failure(init + "$'a:7000@rack0\\r'", 1, "no control character"));
  EXPECT_TRUE(
      expect_failure(init + "a:7000 --data-directory $'/data\\r'", 1, "no control character"));
  EXPECT_TRUE(expect_failure("reelfs import --config a --source b --path /.snapshot/daily/b", 1,
                             "must not contain '.snapshot'"));
}

TEST_F(CommandLineTest, ExportPathIsPrintedWithoutControlCharacters) {
  ASSERT_TRUE(start_cluster(1));
  ASSERT_TRUE(mount_through_node(0, "mount"));
  EXPECT_TRUE(run_script(R"sh(
    mkdir mount/$'a\e[2Jb'
    reelfs export add --config cluster/client.toml --path /$'a\e[2Jb' --network 127.0.0.1 --read-write >output
    [[ $(<output) != *$'\e'* ]]
    cat output
  )sh",
                         R"(HOST:$'/a\033[2Jb')"));
}

TEST_F(CommandLineTest, ConnectionFailuresNameTheirCause) {
  const std::string address = fmt::format("127.0.0.1:{}", find_free_ports(1).value());
  ASSERT_TRUE(run_script("reelfs init --directory site --replicas 1 --node " + address));
  EXPECT_TRUE(expect_failure("reelfs status --config site/client.toml", 1,
                             "(connection to " + address + " failed: cannot open a connection"));
  // One of these limits leaves room for everything but the socket.
  EXPECT_TRUE(run_script(R"(
    for limit in $(seq 4 64); do prlimit --nofile=$limit reelfs status --config site/client.toml || true; done
  )",
                         "the limit of this process (ulimit -n) is"));
}

TEST_F(CommandLineTest, MissingFilesAreNamed) {
  EXPECT_TRUE(expect_failure("reelfs server --config a.toml", 1, "a.toml: No such file"));
  EXPECT_TRUE(
      expect_failure("reelfs cluster stop --directory d", 1, "d/cluster.json: No such file"));
}

TEST_F(CommandLineTest, MoreReplicasThanNodesAreRefused) {
  EXPECT_TRUE(expect_failure("reelfs cluster start --directory d --nodes 3 --replicas 5", 1,
                             "replica_count is 5"));
}

TEST_F(CommandLineTest, OccupiedPortIsNamed) {
  const uint16_t port = find_free_ports(9).value();
  const std::string address = fmt::format("127.0.0.1:{}", port + 3);
  const FileDescriptor listener = open_listening_socket(address).value();
  EXPECT_TRUE(expect_failure(fmt::format("reelfs cluster start --directory d --base-port {}", port),
                             1, address + ": Address already in use"));
}

TEST_F(CommandLineTest, OccupiedNfsOrHttpPortIsNamedWithItsKey) {
  const uint16_t port = find_free_ports(3).value();
  ASSERT_TRUE(run_script(fmt::format("port={} nfs_port={}", port, port + 1) + R"(
    reelfs init --directory site --node 127.0.0.1:$port --replicas 1 --data-directory data
    sed -i -e '1i volatile_directory = "volatile"' -e "s/0.0.0.0:2049/127.0.0.1:$nfs_port/" \
      site/node-0/server.toml
    reelfs format --config site/node-0/server.toml
  )"));
  for (const auto& [port_offset, key] : {std::pair(1, "nfs_addresses"), {2, "http_address"}}) {
    const std::string address = fmt::format("127.0.0.1:{}", port + port_offset);
    const FileDescriptor listener = open_listening_socket(address).value();
    EXPECT_TRUE(expect_failure("reelfs server --config site/node-0/server.toml", 1,
                               fmt::format("{}: cannot listen on {}", key, address)));
  }
}

TEST_F(CommandLineTest, InitWarnsAboutARepeatedHost) {
  EXPECT_TRUE(run_script("reelfs init --directory site --node a:7000 --node b:7000 --node a:7003",
                         "--node names the host a more than once"));
}

TEST_F(CommandLineTest, InitFormatAndServerBuildACluster) {
  EXPECT_TRUE(run_script(fmt::format("port={}", find_free_ports(3).value()) + R"(
    reelfs init --directory site --node 127.0.0.1:$port@rack1 --replicas 1 --data-directory data
    mkdir volatile
    sed -i '1i volatile_directory = "../../volatile"' site/node-0/server.toml
    reelfs format --config site/node-0/server.toml
    reelfs server --config site/node-0/server.toml &
    trap 'kill $!; wait $!' EXIT
    reelfs issue-credentials --directory site --role administrator --name b --output-directory b
    until reelfs status --config b/client.toml; do sleep 0.1; done
  )"));
}

}  // namespace
}  // namespace reelfs::cluster_test
