#include <gmock/gmock.h>

#include "admin/maintenance.h"
#include "controller/requests.h"
#include "server/data_directory.h"
#include "server/peer_versions.h"
#include "support/cluster_test.h"

namespace reelfs::server {
namespace {

using FeatureVersionTest = ClusterTest;

TEST_F(FeatureVersionTest, RisesOnlyWhenEveryNodeHasAnswered) {
  simulation::ClusterOptions options = make_options(4);
  options.specification.feature_version = kFeatureVersion3;
  options.node.controller.dead_node_timeout = 10s;
  start_cluster(options);
  cluster_->get_host(NodeId(1)).kill_process();
  start_load();
  simulator_.run_for(30s);
  EXPECT_EQ(collect_status().map->nodes[1].state, NodeState::kDead);
  EXPECT_EQ(collect_status().map->feature_version, kFeatureVersion3);
  EXPECT_THAT(admin::format_status_text(collect_status()), testing::HasSubstr("is unfinished"));

  cluster_->start_node(NodeId(1));
  simulator_.run_for(10s);
  const auto manifest = load_manifest(cluster_->get_host(NodeId(1)).get_data_disk(),
                                      collect_status().map->cluster_id, NodeId(1));
  EXPECT_EQ(manifest.value().value().map.feature_version, kNewestFeatureVersion);
  expect_intact_files();
}

TEST_F(FeatureVersionTest, ClientOfThePreviousReleaseDecodesTheFeatures) {
  start_cluster(make_options(3));
  const auto [process, old_client] = cluster_->start_client();
  process.get_host().set_transport_version(kOldestTransportVersion);
  client::Route route;
  const auto features = simulator_.run_task(process.get_main_loop(),
                                            old_client.call(route, GetClusterFeaturesRequest()));
  // The encoding starts with the field count, and release 0.4.0 has four fields.
  EXPECT_LE(encode_value(features.value()).front(), 4);
  EXPECT_NE(client_->client.get_cluster_fingerprint(), 0);
}

TEST_F(FeatureVersionTest, ClientOfFeatureVersion4GetsTheFingerprintAndNoLaterField) {
  start_cluster(make_options(3));
  const auto [process, old_client] = cluster_->start_client();
  process.get_host().set_transport_version(kTransportVersion2);
  client::Route route;
  const auto features = simulator_.run_task(process.get_main_loop(),
                                            old_client.call(route, GetClusterFeaturesRequest()));
  EXPECT_EQ(encode_value(features.value()).front(), 5);
  EXPECT_EQ(features->fingerprint, client_->client.get_cluster_fingerprint());
}

class OldNodeTest : public ClusterTest {
 protected:
  static constexpr NodeId kOldNode{3};

  explicit OldNodeTest(FeatureVersion version = kFeatureVersion3) : old_version_(version) {
    simulation::ClusterOptions options = make_options(4);
    options.specification.feature_version = version;
    options.node.controller.dead_node_timeout = 5s;
    start_cluster(options);
    cluster_->get_host(kOldNode).kill_process();
    simulator_.run_for(40s);
  }

  Task<Result<FeatureVersion>> get_old_version() const {
    if (old_version_ == kFeatureVersion1) co_return make_error(ErrorCode::kNotSupported);
    co_return old_version_;
  }
  Result<std::optional<ClusterMap>> fetch_map_as_old_node() {
    rpc::Channel& channel = endpoint_->get_channel(cluster_->get_address(NodeId(0)), LaneIndex(),
                                                   rpc::TrafficClass::kMetadata);
    return simulator_.run_task(process_->get_main_loop(),
                               channel.call(controller::GetClusterMapRequest(), 1s));
  }
  void expect_old_node_is_refused() {
    const auto map = fetch_map_as_old_node();
    ASSERT_TRUE(has_error(map, ErrorCode::kUnavailable));
    EXPECT_THAT(map.error().message, testing::HasSubstr("install release 0.5.0"));
  }
  void start_old_node(TransportVersion transport_version = kOldestTransportVersion) {
    cluster_->get_host(kOldNode).set_transport_version(transport_version);
    process_ = &cluster_->get_host(kOldNode).start_process();
    const std::string& address = cluster_->get_address(kOldNode);
    endpoint_ = &process_->create_object<rpc::Endpoint>(
        process_->get_network(),
        rpc::Endpoint::Options{.lane = LaneIndex(), .own_address = address});
    endpoint_->register_handler<controller::GetSupportedVersionRequest>(
        PeerRole::kNode, [this](controller::GetSupportedVersionRequest, rpc::CallContext) {
          return get_old_version();
        });
    ASSERT_TRUE(is_ok(process_->get_network().listen_on(address)));
  }
  void remove_old_node() {
    ASSERT_TRUE(is_ok(simulator_.run_task(
        admin::set_node_state(cluster_->get_admin_connection(), kOldNode, NodeState::kRemoved))));
    simulator_.run_for(10s);
  }

  FeatureVersion old_version_;
  SimulatedProcess* process_ = nullptr;
  rpc::Endpoint* endpoint_ = nullptr;
};

TEST_F(OldNodeTest, VersionRisesOnlyAfterItsRemovalAndExit) {
  start_old_node();
  remove_old_node();
  EXPECT_EQ(collect_status().map->feature_version, kFeatureVersion3);
  cluster_->get_host(kOldNode).kill_process();
  simulator_.run_for(5s);
  EXPECT_EQ(collect_status().map->feature_version, kNewestFeatureVersion);
  EXPECT_TRUE(collect_status().map->revocations.empty());
}

TEST_F(OldNodeTest, IsAdmittedOnlyUntilTheVersionRises) {
  start_old_node();
  EXPECT_TRUE(is_ok(fetch_map_as_old_node()));
  simulator_.get_network().isolate_host(cluster_->get_host(kOldNode));
  remove_old_node();
  ASSERT_EQ(collect_status().map->feature_version, kNewestFeatureVersion);
  simulator_.get_network().heal_partitions();
  simulator_.run_for(5s);
  expect_old_node_is_refused();
}

TEST_F(OldNodeTest, IsRevokedIfItReturnsWithTheNewestTransport) {
  remove_old_node();
  const admin::ClusterStatus status = collect_status();
  ASSERT_EQ(status.map->feature_version, kNewestFeatureVersion);
  start_old_node(kNewestTransportVersion);
  auto& map_holder = process_->create_object<ClusterMapHolder>(status.map);
  auto& router = process_->create_object<ShardRouter>(*endpoint_, map_holder, kOldNode);
  const controller::ReportNodeRequest report{{status.map->cluster_id, {.node = kOldNode}}};
  ASSERT_TRUE(is_ok(simulator_.run_task(process_->get_main_loop(),
                                        router.call_leader(kControllerShard, report))));
  simulator_.run_for(5s);
  EXPECT_THAT(collect_status().map->revocations, testing::ElementsAre(Revocation{"node-3"}));
}

class Version4NodeTest : public OldNodeTest {
 protected:
  Version4NodeTest() : OldNodeTest(kFeatureVersion4) {}
};

TEST_F(Version4NodeTest, IsAdmittedOnlyUntilTheVersionRises) {
  start_old_node(kTransportVersion2);
  simulator_.run_for(10s);
  const auto map = fetch_map_as_old_node();
  ASSERT_TRUE(is_ok(map));
  EXPECT_EQ(map->value().feature_version, kFeatureVersion4);
  // That release refuses a map with a later field.
  EXPECT_EQ(map->value().usage_generation, 0);
  EXPECT_EQ(map->value().name_hash_version, NameHashVersion::kCaseSensitive);
  simulator_.get_network().isolate_host(cluster_->get_host(kOldNode));
  remove_old_node();
  ASSERT_EQ(collect_status().map->feature_version, kNewestFeatureVersion);
  simulator_.get_network().heal_partitions();
  simulator_.run_for(5s);
  expect_old_node_is_refused();
}

TEST_F(Version4NodeTest, ExcludesANodeOfFeatureVersion3) {
  start_old_node();
  expect_old_node_is_refused();
}

class UnsupportedNodeTest : public OldNodeTest, public testing::WithParamInterface<uint32_t> {
 protected:
  UnsupportedNodeTest() : OldNodeTest(FeatureVersion(GetParam())) {}
};

TEST_P(UnsupportedNodeTest, IsRefusedByRunningNodesAndTheirDataDirectories) {
  start_old_node();
  expect_old_node_is_refused();
  EXPECT_THAT(std::string(read_whole_file(cluster_->get_host(NodeId(0)).get_data_disk(), "manifest")
                              .value()
                              .get_view()),
              testing::StartsWith("reelfs data directory, format 3\n"));
}

TEST_P(UnsupportedNodeTest, PreventsTheStartOfANode) {
  start_old_node();
  const admin::ClusterStatus status = collect_status();
  cluster_->get_host(NodeId(1)).kill_process();
  SimulatedProcess& process = cluster_->get_host(NodeId(1)).start_process();
  const auto check_start = [&] {
    return simulator_.run_task(
        process.get_main_loop(),
        check_older_nodes_are_stopped(process.get_network(), *status.map, NodeId(1)));
  };
  const Status refusal = check_start();
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("stop every node"));
  cluster_->get_host(kOldNode).kill_process();
  EXPECT_TRUE(is_ok(check_start()));
}

INSTANTIATE_TEST_SUITE_P(FeatureVersions, UnsupportedNodeTest, testing::Values(1, 2));

TEST(CheckMembershipTest, RefusesNewerFeatureVersion) {
  ClusterMap map;
  map.nodes.emplace_back();
  map.feature_version = kNewestFeatureVersion;
  ASSERT_TRUE(is_ok(check_membership(map, {.cluster_id = map.cluster_id})));
  map.feature_version = kNewestFeatureVersion.get_next();
  EXPECT_TRUE(has_error(check_membership(map, {.cluster_id = map.cluster_id}),
                        ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace reelfs::server
