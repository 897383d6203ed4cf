// Changes of exports, snapshots and revocations, and nodes that miss them.
#include <gtest/gtest-spi.h>

#include "admin/exports.h"
#include "admin/maintenance.h"
#include "admin/map_change.h"
#include "admin/recovery.h"
#include "admin/snapshots.h"
#include "controller/commands/snapshot_requests.h"
#include "metadata/snapshot/messages.h"
#include "protocol/export_operations.h"
#include "restricted_client.h"

namespace reelfs::server {
namespace {

class ExportChangeTest : public AccessControlTest {
 protected:
  Status set_export(std::string path, bool is_read_only,
                    const std::vector<std::string>& networks = {"192.0.2.0/24"}) {
    Export added{std::move(path), {}, {}, is_read_only, false};
    for (const std::string& text : networks)
      added.networks.push_back(parse_ip_network(text).value());
    return simulator_.run_task(admin::add_export(cluster_->get_admin_connection(), added));
  }
  Status remove_show_export() {
    return simulator_.run_task(admin::remove_export(cluster_->get_admin_connection(), "/show"));
  }
  void rename_entry(const EntryName& source, const EntryName& destination) {
    ASSERT_TRUE(is_ok(run_client(session_->rename_entry({}, source, destination))));
  }
  // Node 0 is the one that RestrictedClient::send_raw calls.
  void separate_first_node() {
    simulator_.get_network().partition_hosts(
        {&cluster_->get_host(NodeId(0))},
        {&cluster_->get_host(NodeId(1)), &cluster_->get_host(NodeId(2))});
    simulator_.run_for(3s);
  }
  static std::optional<ErrorCode> check_write_access(RestrictedClient& client) {
    return get_error_code(client.send_raw(CheckAccessRequest{{}, kRootInode, kAccessWrite}));
  }
};

TEST_F(ExportChangeTest, RuleOfANetworkIsReplacedWhateverTheOtherNetworksAre) {
  const std::string own_network = "192.0.2.0/24";
  const std::string other_network = "198.51.100.0/24";
  RestrictedClient worker = start_worker();
  RestrictedClient other = connect_client({PeerRole::kClient, "other", "/show"}, "198.51.100.1");
  ASSERT_TRUE(is_ok(set_export("/show", /*is_read_only=*/false, {own_network, other_network})));
  ASSERT_TRUE(is_ok(set_export("/show", /*is_read_only=*/true, {other_network, own_network})));
  EXPECT_EQ(check_write_access(worker), ErrorCode::kReadOnly);
  ASSERT_TRUE(is_ok(set_export("/show", /*is_read_only=*/false, {own_network})));
  EXPECT_EQ(check_write_access(worker), std::nullopt);
  EXPECT_EQ(check_write_access(other), ErrorCode::kReadOnly);
}

TEST_F(ExportChangeTest, RenamedExportKeepsItsDirectory) {
  RestrictedClient worker = start_worker();
  rename_entry({kRootInode, "show"}, {kRootInode, "delivered"});
  EXPECT_TRUE(is_ok(set_export("/show", /*is_read_only=*/true)));
  EXPECT_EQ(check_write_access(worker), ErrorCode::kReadOnly);

  rename_entry({kRootInode, "private"}, {kRootInode, "show"});
  EXPECT_TRUE(is_ok(set_export("/show", /*is_read_only=*/true)));
  EXPECT_TRUE(is_ok(worker.send_raw(LookupRequest{{}, {kRootInode, "shot"}})));
  EXPECT_EQ(get_error_code(set_export("/show", /*is_read_only=*/true, {"198.51.100.0/24"})),
            ErrorCode::kInvalidArgument);
}

TEST_F(ExportChangeTest, ExportOfARemovedDirectoryMovesToTheNewOne) {
  RestrictedClient worker = connect_client({PeerRole::kClient, "worker", "/scratch"});
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(is_ok(run_client(session_->create_directory({}, {kRootInode, "scratch"}))));
    ASSERT_TRUE(is_ok(set_export("/scratch", /*is_read_only=*/false)));
    EXPECT_GT(worker.send_raw(GetAttributesRequest{kRootInode}).value().link_count, 0);
    ASSERT_TRUE(
        is_ok(run_client(session_->remove_entry({}, {kRootInode, "scratch"}, RemoveKind::kAny))));
  }
}

TEST_F(ExportChangeTest, DirectoryIsStaleWhileItIsOutsideTheExport) {
  ASSERT_TRUE(is_ok(run_client(publish_file("/show/shot/final/cut", 10))));
  RestrictedClient worker = start_worker();
  const InodeId directory =
      worker.run_task(client::resolve_path(*worker.session, {}, "/shot/final")).value().inode;
  const auto send_request = [&](auto request) {
    return get_error_code(worker.run_task(worker.session->call(std::move(request))));
  };
  const EntryName cut{directory, "cut"};
  ASSERT_EQ(send_request(LookupRequest{{}, cut}), std::nullopt);
  rename_entry({show_, "shot"}, {private_, "shot"});
  EXPECT_THAT((std::array{send_request(LookupRequest{{}, cut}),
                          send_request(ReadDirectoryRequest{{}, directory}),
                          send_request(SetAttributesRequest{.inode = directory, .mode = 0777}),
                          send_request(RenameRequest{{}, {}, {kRootInode, "stolen"}, cut}),
                          send_request(RemoveRequest{{}, {}, cut})}),
              testing::Each(ErrorCode::kStaleInode));
  rename_entry({private_, "shot"}, {show_, "shot"});
  EXPECT_EQ(send_request(RemoveRequest{{}, {}, cut}), std::nullopt);
}

TEST_F(ExportChangeTest, FileIsStaleWhileItIsOutsideTheExportUnlessItIsOpen) {
  ASSERT_TRUE(is_ok(run_client(publish_file("/show/shot/cut", 10))));
  RestrictedClient worker = start_worker();
  const InodeId file =
      worker.run_task(client::resolve_path(*worker.session, {}, "/shot/cut")).value().inode;
  const auto send_request = [&](auto request) {
    return get_error_code(worker.run_task(worker.session->call(std::move(request))));
  };
  const OpenRequest open{worker.session->get_id(), {}, file, kAccessRead | kAccessWrite};
  const OpenToken token = worker.run_task(worker.session->call(open)).value().token;
  const auto use_content = [&](std::optional<OpenToken> sent_token) {
    return std::array{
        send_request(ReadRequest{.inode = file, .token = sent_token, .length = 1}),
        send_request(WriteRequest{.inode = file, .token = sent_token, .data = Bytes("x")}),
        send_request(AllocateRequest{.inode = file, .token = sent_token, .length = 20}),
        send_request(SetAttributesRequest{.inode = file, .token = sent_token, .size = 1})};
  };
  rename_entry({show_, "shot"}, {private_, "shot"});
  EXPECT_EQ(send_request(open), ErrorCode::kStaleInode);
  EXPECT_EQ(send_request(LinkRequest{.entry = {kRootInode, "cut"}, .inode = file}),
            ErrorCode::kStaleInode);
  EXPECT_THAT(use_content(std::nullopt), testing::Each(ErrorCode::kStaleInode));
  EXPECT_THAT(use_content(token), testing::Each(std::nullopt));
  EXPECT_EQ(send_request(SetAttributesRequest{.inode = file, .token = token, .mode = 0600}),
            std::nullopt);
  ASSERT_TRUE(is_ok(run_client(session_->link_inode({}, file, {show_, "cut"}))));
  EXPECT_EQ(send_request(open), std::nullopt);
}

TEST_F(ExportChangeTest, AttributesOfAFileOutsideTheExportNeedAnOpen) {
  RestrictedClient opener = start_worker("opener");
  RestrictedClient worker = start_worker();
  opener.host.process.adopt_object(
      opener.run_task(client::open_path(*opener.session, {}, "/shot/frame")).value());
  ASSERT_TRUE(is_ok(worker.run_task(client::resolve_path(*worker.session, {}, "/shot/frame"))));
  const auto use_attributes = [&](RestrictedClient& client) {
    const auto send_request = [&](auto request) {
      return get_error_code(client.run_task(client.session->call(std::move(request))));
    };
    return std::array{
        send_request(SetAttributesRequest{.inode = frame_, .mode = 0600}),
        send_request(SetExtendedAttributeRequest{.inode = frame_, .name = "user.status"}),
        send_request(GetExtendedAttributeRequest{.inode = frame_, .name = "user.status"}),
        send_request(ListExtendedAttributesRequest{.inode = frame_})};
  };
  EXPECT_THAT(use_attributes(worker), testing::Each(std::nullopt));
  rename_entry({show_, "shot"}, {private_, "shot"});
  EXPECT_THAT(use_attributes(worker), testing::Each(ErrorCode::kStaleInode));
  EXPECT_THAT(use_attributes(opener), testing::Each(std::nullopt));
}

TEST_F(ExportChangeTest, KnownIssueSizeOfAFileOutsideTheExportCannotBeRead) {
  RestrictedClient worker = start_worker();
  ASSERT_TRUE(is_ok(worker.run_task(client::resolve_path(*worker.session, {}, "/shot/frame"))));
  rename_entry({show_, "shot"}, {private_, "shot"});
  const auto reply = worker.run_task(worker.session->call(GetAttributesRequest{frame_}));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(reply.has_value()), "has_value");
}

TEST_F(ExportChangeTest, ClientWithoutAnExportCanOnlyReleaseItsLocks) {
  RestrictedClient worker = start_worker();
  ASSERT_TRUE(is_ok(worker.run_task(client::resolve_path(*worker.session, {}, "/shot/frame"))));
  const SessionId session = worker.session->get_id();
  const auto set_lock = [&](LockType type, uint64_t offset) {
    return get_error_code(worker.run_task(worker.session->call(SetLockRequest{
        .inode = frame_,
        .lock = {.session = session, .type = type, .first_byte = offset, .last_byte = offset}})));
  };
  const auto is_locked = [&](uint64_t offset) {
    const FileLock lock{.type = LockType::kExclusive, .first_byte = offset, .last_byte = offset};
    return run_client(session_->call(TestLockRequest{frame_, lock})).value().has_value();
  };
  for (const uint64_t offset : {0, 2})
    ASSERT_EQ(set_lock(LockType::kExclusive, offset), std::nullopt);
  ASSERT_TRUE(is_ok(remove_show_export()));
  EXPECT_EQ(set_lock(LockType::kShared, 4), ErrorCode::kAccessDenied);
  EXPECT_EQ(set_lock(LockType::kUnlock, 0), std::nullopt);
  EXPECT_FALSE(is_locked(0));
  EXPECT_EQ(get_error_code(worker.send_raw(CloseSessionRequest{session})),
            ErrorCode::kUnauthenticated);
  EXPECT_TRUE(is_locked(2));
  EXPECT_TRUE(is_ok(worker.run_task(worker.session->call(CloseSessionRequest{session}))));
  simulator_.run_for(2s);
  EXPECT_FALSE(is_locked(2));
}

TEST_F(ExportChangeTest, SeparatedNodeDoesNotRefuseByItsOldMap) {
  RestrictedClient worker = start_worker();
  ASSERT_TRUE(is_ok(set_export("/show", /*is_read_only=*/true)));
  separate_first_node();
  ASSERT_TRUE(is_ok(set_export("/show", /*is_read_only=*/false)));
  EXPECT_EQ(check_write_access(worker), ErrorCode::kUnavailable);
  ASSERT_TRUE(is_ok(set_export("/private", /*is_read_only=*/false)));
  RestrictedClient other = connect_client({PeerRole::kClient, "other", "/private"});
  EXPECT_EQ(check_write_access(other), ErrorCode::kUnavailable);
}

TEST_F(ExportChangeTest, NodeThatMissedARevocationGrantsNothingAfterTheCommand) {
  for (const PeerIdentity& identity : {PeerIdentity{PeerRole::kClient, "confined", "/show"},
                                       PeerIdentity{PeerRole::kClient, "unconfined"},
                                       PeerIdentity{PeerRole::kAdministrator, "second"}}) {
    RestrictedClient client = connect_client(identity);
    const GetAttributesRequest request{kRootInode};
    ASSERT_TRUE(is_ok(client.send_raw(request)));
    separate_first_node();
    // A node stores a map before it uses it.
    cluster_->get_host(NodeId(0)).set_disk_latency(50ms);
    ASSERT_TRUE(is_ok(simulator_.run_task(
        admin::revoke_credential(cluster_->get_admin_connection(), {identity.name}))));
    simulator_.get_network().heal_partitions();
    for (int attempt = 0; attempt < 3; ++attempt)
      EXPECT_FALSE(client.send_raw(request).has_value()) << identity.name;
    simulator_.run_for(5s);
  }
}

TEST_F(ExportChangeTest, DeletedSnapshotIsStaleAlthoughItsShardHasTheOldMap) {
  admin::ClusterConnection& connection = cluster_->get_admin_connection();
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::create_snapshot(connection, "daily"))));
  const GetAttributesRequest request{
      assign_snapshot_tag(secret_, connection.get_map().snapshot_catalog.last_tag)};
  const NodeId leader = connection.get_map().find_shard(get_home_shard(secret_))->replicas.front();
  const NodeId gateway((leader.value + 1) % 3);
  RestrictedClient reader = connect_client({PeerRole::kClient, "reader"}, "", gateway);
  ASSERT_TRUE(is_ok(reader.send_raw(request)));
  cluster_->get_host(leader).set_disk_latency(50ms);
  const MapVersion version =
      simulator_
          .run_task(admin::send_command(
              connection, controller::ChangeSnapshotsRequest{.deleted_snapshot = "daily"}))
          .value();
  while (cluster_->get_node(gateway).get_map()->version < version) simulator_.run_for(1ms);
  simulator_.run_for(1ms);
  ASSERT_LT(cluster_->get_node(leader).get_map()->version, version);
  EXPECT_EQ(get_error_code(reader.send_raw(request)), ErrorCode::kStaleInode);
}

TEST_F(ExportChangeTest, DeletionOfASnapshotOutlastsTheLeaseOfASilentNode) {
  admin::ClusterConnection& connection = cluster_->get_admin_connection();
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::create_snapshot(connection, "daily"))));
  cluster_->get_host(NodeId(2)).kill_process();
  simulator_.run_for(5s);
  const Duration start_time = simulator_.get_time();
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::delete_snapshot(connection, "daily"))));
  EXPECT_GT(simulator_.get_time() - start_time, kMapLeaseDuration);
}

TEST_F(ExportChangeTest, NodeWithAnOldMapFindsANewSnapshot) {
  // A node stores a map before it uses it.
  cluster_->get_host(NodeId(0)).set_disk_latency(50ms);
  RestrictedClient reader = connect_client({PeerRole::kAdministrator});
  for (const char* name : {"first", "second"}) {
    ASSERT_TRUE(is_ok(simulator_.run_task(admin::send_command(
        cluster_->get_admin_connection(), controller::CreateSnapshotRequest{name}))));
    const auto directory = reader.send_raw(LookupRequest{{}, {show_, ".snapshot"}});
    ASSERT_TRUE(is_ok(directory));
    EXPECT_TRUE(is_ok(reader.send_raw(LookupRequest{{}, {directory->inode, name}})));
  }
}

TEST_F(ExportChangeTest, SnapshotThatOnlyTheShardsKnowIsNotStale) {
  // The controller may have committed this attempt, and given its map only to a failed node.
  admin::ClusterConnection& connection = cluster_->get_admin_connection();
  const SnapshotEpoch epoch(1);
  const SnapshotTag tag(1);
  const ShardId shard = get_home_shard(secret_);
  ASSERT_TRUE(is_ok(simulator_.run_task(connection.get_router().call_leader(
      shard, metadata::snapshot::EnterBarrierRequest{.epoch = epoch, .tag = tag}))));
  ASSERT_TRUE(is_ok(simulator_.run_task(
      connection.get_router().call_leader(shard, metadata::snapshot::LeaveBarrierRequest{epoch}))));
  RestrictedClient reader = connect_client({PeerRole::kAdministrator});
  const auto read_attributes = [&](SnapshotTag read_tag) {
    return get_error_code(
        reader.send_raw(GetAttributesRequest{assign_snapshot_tag(secret_, read_tag)}));
  };
  EXPECT_EQ(read_attributes(tag), ErrorCode::kUnavailable);
  EXPECT_EQ(read_attributes(tag.get_next()), ErrorCode::kStaleInode);
}

TEST_F(ExportChangeTest, CreationOfASnapshotFailsIfAShardMajorityMayMissIt) {
  RestrictedClient administrator = connect_client({PeerRole::kAdministrator});
  SimulatedProcess& process = administrator.host.process;
  auto& connection =
      process.adopt_object(administrator
                               .run_task(admin::ClusterConnection::connect_to_cluster(
                                   process.get_network(), {cluster_->get_address(NodeId(0))}))
                               .value());
  for (const NodeInfo& node : connection.get_map().nodes) {
    if (node.id != connection.get_map().controller.replicas.front())
      simulator_.get_network().block_link(process.get_host(), cluster_->get_host(node.id));
  }
  const Status status = administrator.run_task(admin::create_snapshot(connection, "daily"));
  ASSERT_FALSE(status);
  EXPECT_THAT(describe_error(status.error()), testing::HasSubstr("the change is stored"));
}

TEST_F(ExportChangeTest, CommandFailsIfAShardMajorityMayKeepTheOldMap) {
  RestrictedClient administrator = connect_client({PeerRole::kAdministrator});
  SimulatedProcess& process = administrator.host.process;
  auto& connection =
      process.adopt_object(administrator
                               .run_task(admin::ClusterConnection::connect_to_cluster(
                                   process.get_network(), {cluster_->get_address(NodeId(0))}))
                               .value());
  const NodeId leader = connection.get_map().controller.replicas.front();
  for (const NodeInfo& node : connection.get_map().nodes) {
    if (node.id != leader)
      simulator_.get_network().block_link(process.get_host(), cluster_->get_host(node.id));
  }
  const Status status = administrator.run_task(admin::remove_export(connection, "/show"));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr("the change is stored"));
}

TEST_F(ExportChangeTest, RevokedNodeGetsNoFileData) {
  const NodeId node(2);
  const auto count_chunk_bytes = [&] {
    simulator_.run_for(3s);
    uint64_t byte_count = 0;
    for (const auto& group : cluster_->get_node(node).get_statistics().chunk_groups)
      byte_count += group.byte_count;
    return byte_count;
  };
  revoke_credential({cluster_->get_host(node).get_name()});
  const uint64_t expected = count_chunk_bytes();
  ASSERT_TRUE(is_ok(run_client(publish_file("/show/cut", kChunkedFileSize))));
  EXPECT_EQ(count_chunk_bytes(), expected);
}

TEST_F(ExportChangeTest, StatusNamesARevokedNode) {
  revoke_credential({cluster_->get_host(NodeId(2)).get_name()});
  EXPECT_THAT(admin::format_status_text(collect_status()),
              testing::ContainsRegex("certificate of node 2 .* is revoked"));
}

TEST_F(ExportChangeTest, ResendKeepsItsReplyAfterAnotherDirectoryIsExported) {
  RestrictedClient worker = start_worker();
  const SessionId session = worker.session->get_id();
  const InodeId shot =
      worker.run_task(client::resolve_path(*worker.session, {}, "/shot")).value().inode;
  const CreateRequest request{
      .id = {session, SlotIndex(100), SequenceNumber(1)},
      .entry = {shot, "new"},
      .capabilities = {worker.host.client.get_capabilities().find_session(session),
                       {worker.get_capability(shot)}}};
  CreateRequest root_request = request;
  root_request.id.slot = SlotIndex(101);
  root_request.entry.directory = kRootInode;
  ASSERT_TRUE(is_ok(worker.run_task(worker.session->get_attributes(kRootInode))));
  worker.host.client.get_capabilities().attach_capabilities(root_request);
  const InodeId created = worker.send_raw(request).value().attributes.inode;
  const InodeId created_in_root = worker.send_raw(root_request).value().attributes.inode;
  const auto resend_request = [&](const CreateRequest& copy) {
    return worker.send_raw(copy).value_or(CreateResponse()).attributes.inode;
  };
  ASSERT_TRUE(is_ok(remove_show_export()));
  rename_entry({kRootInode, "show"}, {kRootInode, "delivered"});
  EXPECT_EQ(resend_request(request), created);
  rename_entry({kRootInode, "private"}, {kRootInode, "show"});
  ASSERT_TRUE(is_ok(set_export("/show", /*is_read_only=*/false)));
  EXPECT_EQ(resend_request(request), created);
  CreateRequest new_request = request;
  new_request.id.sequence = SequenceNumber(2);
  new_request.entry.name = "refused";
  EXPECT_EQ(get_error_code(worker.send_raw(new_request)), ErrorCode::kStaleInode);
  EXPECT_EQ(resend_request(root_request), created_in_root);
  EXPECT_EQ(get_error_code(run_client(session_->lookup_entry({}, {private_, "new"}))),
            ErrorCode::kNotFound);
}

TEST_F(ExportChangeTest, NewChangeOfTheRootRunsInTheDirectoryThatIsExportedNow) {
  RestrictedClient worker = start_worker();
  ASSERT_TRUE(is_ok(worker.run_task(worker.session->get_attributes(kRootInode))));
  ASSERT_TRUE(is_ok(remove_show_export()));
  rename_entry({kRootInode, "show"}, {kRootInode, "delivered"});
  rename_entry({kRootInode, "private"}, {kRootInode, "show"});
  ASSERT_TRUE(is_ok(set_export("/show", /*is_read_only=*/false)));
  EXPECT_TRUE(is_ok(worker.run_task(worker.session->create_directory({}, {kRootInode, "new"}))));
  EXPECT_TRUE(is_ok(run_client(session_->lookup_entry({}, {private_, "new"}))));
  EXPECT_EQ(get_error_code(run_client(session_->lookup_entry({}, {show_, "new"}))),
            ErrorCode::kNotFound);
}

TEST_F(ExportChangeTest, ListingCapabilityGrantsOnlyTheNamesOfOneDirectoryToOneCredential) {
  export_show(/*is_read_only=*/true, /*squashes_root=*/true);
  RestrictedClient worker = start_worker();
  RestrictedClient other_worker = start_worker("other");
  const InodeId shot =
      worker.run_task(client::resolve_path(*worker.session, {}, "/shot")).value().inode;
  const OpenDirectoryRequest open_request{{}, kRootInode};
  ReadDirectoryRequest request{.directory = kRootInode, .with_attributes = true};
  const Capability capability = worker.send_raw(open_request).value().listing_capability;
  for (const InodeId directory : {show_, shot})
    ASSERT_TRUE(is_ok(run_client(session_->set_attributes({.inode = directory, .mode = 0700}))));
  EXPECT_EQ(get_error_code(worker.send_raw(open_request)), ErrorCode::kAccessDenied);
  EXPECT_EQ(get_error_code(worker.send_raw(request)), ErrorCode::kAccessDenied);
  request.listing_capability = capability;
  const std::vector<DirectoryEntry> entries = worker.send_raw(request).value().entries;
  ASSERT_EQ(entries.size(), 1);
  EXPECT_FALSE(entries.front().attributes.has_value());
  EXPECT_EQ(get_error_code(other_worker.send_raw(request)), ErrorCode::kAccessDenied);
  request.directory = shot;
  EXPECT_EQ(get_error_code(worker.run_task(worker.session->call(request))),
            ErrorCode::kAccessDenied);
}

class MapConfirmationTest : public ExportChangeTest {
 protected:
  void SetUp() override {
    ExportChangeTest::SetUp();
    ASSERT_TRUE(is_ok(simulator_.run_task(admin::send_command(
        cluster_->get_admin_connection(), controller::CreateSnapshotRequest{"first"}))));
    simulator_.run_for(1s);
  }
  void recover_to_first_node() {
    for (const NodeId node : {NodeId(1), NodeId(2)}) cluster_->get_host(node).cut_power();
    simulator_.run_for(5s);
    const auto plans = admin::plan_recovery(collect_status(), {NodeId(1), NodeId(2)}).value();
    for (const admin::RecoveryPlan& plan : plans) {
      ASSERT_TRUE(
          is_ok(simulator_.run_task(admin::recover_shard(cluster_->get_admin_connection(), plan))));
    }
    simulator_.run_for(8s);
  }
  Duration measure_snapshot_lookup(RestrictedClient& reader) {
    const Duration start_time = simulator_.get_time();
    EXPECT_TRUE(is_ok(reader.send_raw(LookupRequest{{}, {kRootInode, ".snapshot"}})));
    return simulator_.get_time() - start_time;
  }
};

TEST_F(MapConfirmationTest, KnownIssueDoesNotWaitForASilentMinority) {
  RestrictedClient reader = connect_client({PeerRole::kAdministrator});
  measure_snapshot_lookup(reader);
  const ClusterMap& map = cluster_->get_admin_connection().get_map();
  const NodeId leader = map.shards[get_home_shard(kRootInode).value].replicas.front();
  simulator_.get_network().isolate_host(cluster_->get_host(NodeId(leader == NodeId(1) ? 2 : 1)));
  // Excludes the shard's own reaction to the failure from the measurement.
  ASSERT_TRUE(is_ok(reader.send_raw(GetAttributesRequest{kRootInode})));
  const Duration latency = measure_snapshot_lookup(reader);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(latency, 50ms), "latency");
}

TEST_F(MapConfirmationTest, DoesNotWaitForTheLostNodesOfAForcedRecovery) {
  RestrictedClient reader = connect_client({PeerRole::kAdministrator});
  recover_to_first_node();
  measure_snapshot_lookup(reader);
  for (int count = 0; count < 10; ++count) {
    EXPECT_LT(measure_snapshot_lookup(reader), 50ms);
    simulator_.run_for(count * 500ms);
  }
}

TEST_F(MapConfirmationTest, ExportChangeIsConfirmedAfterAForcedRecovery) {
  recover_to_first_node();
  EXPECT_TRUE(is_ok(set_export("/show", /*is_read_only=*/true)));
}

// The controller's lane of a peer can be reachable while the lane that returns the map is not.
class SeparateControllerLaneTest : public ExportChangeTest {
 protected:
  void SetUp() override {
    simulation::ClusterOptions options = make_options(3);
    options.specification.metadata_lane_count = 2;
    start_cluster(options);
  }
};

// The delay moves the end of the partition through each phase of a failing confirmation.
TEST_F(SeparateControllerLaneTest, ReconnectedNodeDoesNotApplyTheFormerExport) {
  RestrictedClient worker = connect_client({PeerRole::kClient, "worker", "/"});
  for (Duration delay{}; delay < 2s; delay += 100ms) {
    ASSERT_TRUE(is_ok(set_export("/", /*is_read_only=*/false)));
    ASSERT_EQ(check_write_access(worker), std::nullopt);
    separate_first_node();
    ASSERT_TRUE(is_ok(set_export("/", /*is_read_only=*/true)));
    const auto heal_later = [](Simulator& simulator, Duration duration) -> Task<> {
      co_await sleep_for(duration);
      simulator.get_network().heal_partitions();
    };
    auto& scope = worker.host.process.create_object<TaskScope>();
    worker.host.process.get_main_loop().call_function(
        [&] { scope.spawn_task(heal_later(simulator_, delay)); });
    std::optional<ErrorCode> error = ErrorCode::kUnavailable;
    while (error == ErrorCode::kUnavailable) error = check_write_access(worker);
    ASSERT_EQ(error, ErrorCode::kReadOnly) << delay / 1ms;
    simulator_.run_for(5s);
  }
}

class ExportWithoutControllerTest : public ExportChangeTest {
 protected:
  void SetUp() override { start_cluster(make_options(7)); }
};

TEST_F(ExportWithoutControllerTest, RunningAndRestartedNodesApplyTheirExports) {
  ASSERT_TRUE(is_ok(set_export("/", /*is_read_only=*/true)));
  const ClusterMap map = cluster_->get_admin_connection().get_map();
  for (const NodeId node : map.controller.replicas) {
    if (node != NodeId(0)) cluster_->get_host(node).kill_process();
  }
  for (const bool should_restart : {false, true}) {
    if (should_restart) {
      cluster_->get_host(NodeId(0)).kill_process();
      cluster_->start_node(NodeId(0));
    }
    simulator_.run_for(10s);
    RestrictedClient worker = connect_client({PeerRole::kClient, "worker", "/"});
    EXPECT_EQ(check_write_access(worker), ErrorCode::kReadOnly);
  }
}

using FormerReplicasTest = ExportWithoutControllerTest;

// The nodes would have to vote for a replacement without receiving its map, so the test adds the
// set.
TEST_F(FormerReplicasTest, CommandFailsIfAMajorityOfAFormerSetIsSilent) {
  admin::ClusterConnection& connection = cluster_->get_admin_connection();
  const std::vector replicas{NodeId(0), NodeId(5), NodeId(6)};
  for (const NodeId node : {NodeId(5), NodeId(6)}) cluster_->get_host(node).kill_process();
  const MapVersion version = connection.get_map().version;
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::wait_for_map_enforcement(connection, version))));
  ClusterMap map = connection.get_map();
  map.version.value += 1000;
  map.former_replica_sets = {{version, replicas}};
  connection.offer_map(std::make_shared<const ClusterMap>(map));
  const Status status = simulator_.run_task(admin::wait_for_map_enforcement(connection, version));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr("most of the nodes 0, 5, 6"));
}

TEST_F(FormerReplicasTest, ControllerRecordsTheSetsOfADrainedNodeUntilTheyAreInformed) {
  admin::ClusterConnection& connection = cluster_->get_admin_connection();
  ASSERT_TRUE(is_ok(simulator_.run_task(
      admin::set_node_state(connection, NodeId(6), NodeState::kDraining, false))));
  size_t peak_count = 0;
  for (int step = 0; step < 3000; ++step) {
    simulator_.run_for(10ms);
    peak_count =
        std::max(peak_count, cluster_->get_node(NodeId(0)).get_map()->former_replica_sets.size());
  }
  EXPECT_GT(peak_count, 0);
  ASSERT_TRUE(is_ok(set_export("/", /*is_read_only=*/true)));
  EXPECT_THAT(connection.get_map().former_replica_sets, testing::IsEmpty());
}

TEST_F(ExportChangeTest, RenewalOfTheMapLeaseDoesNotWaitForASilentMinority) {
  RestrictedClient worker = connect_client({PeerRole::kClient, "worker"});
  simulator_.run_for(2 * kMapLeaseDuration);
  simulator_.get_network().isolate_host(cluster_->get_host(NodeId(2)));
  const Duration start_time = simulator_.get_time();
  // The node refuses the name without a shard.
  EXPECT_EQ(get_error_code(worker.send_raw(LookupRequest{{}, {kRootInode, std::string(256, 'x')}})),
            ErrorCode::kNameTooLong);
  EXPECT_LT(simulator_.get_time() - start_time, 50ms);
}

using StalledManifestTest = ClusterTest;

TEST_F(StalledManifestTest, NodeInstallsTheMapsOfANewFeatureVersion) {
  simulation::ClusterOptions options = make_options(4);
  options.specification.feature_version = kFeatureVersion3;
  start_cluster(options);
  const NodeId stalled_node(3);
  const auto get_feature_version = [&] {
    return cluster_->get_node(stalled_node).get_map()->feature_version;
  };
  ASSERT_EQ(get_feature_version(), kFeatureVersion3);
  cluster_->get_host(stalled_node).set_disk_stalled(true);
  simulator_.run_for(20s);
  EXPECT_EQ(get_feature_version(), kNewestFeatureVersion);
}

}  // namespace
}  // namespace reelfs::server
