// What a credential with the role client can and cannot do.
#include <gmock/gmock.h>

#include <set>

#include "admin/maintenance.h"
#include "client/directory_reader.h"
#include "metadata/session/messages.h"
#include "support/add_export.h"
#include "support/cluster_test.h"

namespace reelfs::server {
namespace {

struct RestrictedClient {
  template <typename T>
  T run_task(Task<T> task) {
    return simulator.run_task(host.process.get_main_loop(), std::move(task));
  }
  // Sends the request with the proofs that it has, and not those of the client library.
  template <typename Request>
  Result<typename Request::Response> send_raw(Request request) {
    return run_task(channel.call(std::move(request), 10s));
  }
  Proof get_proof(InodeId inode) const { return host.client.get_proofs().find_inode(inode); }

  Simulator& simulator;
  simulation::SimulatedClient host;
  rpc::Channel& channel;
  client::Session* session = nullptr;
};

template <typename T>
std::optional<ErrorCode> get_error_code(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

// The files /show/shot/frame and /private/secret, of which /show is exported.
class AccessControlTest : public ClusterTest {
 protected:
  static constexpr size_t kSmallLimit = 4;

  void SetUp() override {
    simulation::ClusterOptions options = make_options(3);
    options.specification.metadata_lane_count = 1;
    options.node.metadata.lease_holder_limit = kSmallLimit;
    options.node.metadata.lease_limit = 2 * kSmallLimit;
    options.node.metadata.sessions.session_limit_per_name = kSmallLimit;
    options.node.metadata.sessions.held_inode_limit_per_name = kSmallLimit;
    start_cluster(options);
    frame_ = run_client(publish_file("/show/shot/frame", kChunkedFileSize)).value();
    secret_ = run_client(publish_file("/private/secret", 10)).value();
    show_ = run_client(client::resolve_path(*session_, {}, "/show")).value().inode;
    private_ = run_client(client::resolve_path(*session_, {}, "/private")).value().inode;
    export_show(/*is_read_only=*/false, /*squashes_root=*/false);
  }

  void export_show(bool is_read_only, bool squashes_root) {
    add_test_export(*cluster_, {"/show", show_, {}, is_read_only, squashes_root});
  }
  RestrictedClient connect_client(PeerIdentity identity, std::string host_name = "") {
    if (host_name.empty()) host_name = fmt::format("192.0.2.{}", ++host_count_);
    const simulation::SimulatedClient host =
        cluster_->start_client({}, std::move(identity), host_name);
    auto& endpoint = host.process.create_object<rpc::Endpoint>(host.process.get_network(),
                                                               rpc::Endpoint::Options());
    return {
        simulator_, host,
        endpoint.get_channel(cluster_->get_address(NodeId()), {}, rpc::TrafficClass::kMetadata)};
  }
  RestrictedClient start_worker(std::string name = "worker", std::string export_path = "/show",
                                uint64_t serial_number = 1) {
    RestrictedClient worker =
        connect_client({PeerRole::kClient, std::move(name), std::move(export_path), serial_number});
    worker.session = &worker.host.process.adopt_object(
        worker.run_task(client::Session::create_session(worker.host.client)).value());
    return worker;
  }
  void revoke_credential(Revocation revocation) {
    ASSERT_TRUE(is_ok(simulator_.run_task(
        admin::revoke_credential(cluster_->get_admin_connection(), std::move(revocation)))));
    simulator_.run_for(200ms);
  }

  // Sends an empty request for each method to each lane. Returns those that pass the role check.
  std::set<uint16_t> list_allowed_methods(PeerRole role) {
    constexpr uint16_t kMethodEnd = 2000;
    SimulatedProcess& process = connect_client({role}).host.process;
    std::set<uint16_t> methods;
    const auto record_response = [&](const Bytes& frame) {
      const rpc::FrameHeader header = rpc::read_frame_header(frame.get_view()).value();
      const auto status = decode_value<Status>(frame.get_slice(rpc::kFrameHeaderSize));
      if (status && has_error(*status, ErrorCode::kCorruptData))
        methods.insert(header.method.value);
    };
    for (const uint16_t lane : {0, 1}) {
      std::unique_ptr<Connection> connection;
      process.get_main_loop().call_function([&] {
        connection =
            process.get_network().connect_to(cluster_->get_address(NodeId()), LaneIndex(lane));
        connection->start_receiving({record_response, [](const Error&) {}});
        for (uint16_t method = 1; method < kMethodEnd; ++method) {
          std::string frame = rpc::allocate_frame();
          rpc::write_frame_header({rpc::FrameKind::kRequest, MethodId(method), rpc::CallId(method)},
                                  frame);
          connection->send_frame(std::move(frame));
        }
      });
      simulator_.run_for(1s);
      process.get_main_loop().call_function([&] { connection.reset(); });
    }
    return methods;
  }

  InodeId show_;
  InodeId frame_;
  InodeId private_;
  InodeId secret_;
  int host_count_ = 0;
};

TEST_F(AccessControlTest, EachRoleCanCallOnlyItsMethods) {
  const std::set<uint16_t> client_methods = {
      300, 301, 302, 303, 304, 305, 309,       // Directory entries
      310, 311, 312, 313, 314, 315, 316, 317,  // Attributes
      320, 321, 322, 323, 324,                 // Content
      330, 331,                                // Locks
      340, 341, 342, 343,                      // Sessions
      350, 351, 352};                          // Leases
  std::set<uint16_t> administrator_methods = client_methods;
  administrator_methods.insert(
      {100,  1101, 114,  120,  160,       // Leaders, the cluster map, status and activity
       1121, 1122, 1123, 1126, 124, 127,  // Shard status, rows and digests
       205,  206,  223,                   // Chunk verification and usage
       1111, 1112, 125,                   // Membership and forced recovery
       1342, 1453,                        // Evicting and listing sessions
       1130, 1530});                      // Revocations and exports
  EXPECT_EQ(list_allowed_methods(PeerRole::kClient), client_methods);
  EXPECT_THAT(list_allowed_methods(PeerRole::kAdministrator),
              testing::ContainerEq(administrator_methods));
  EXPECT_THAT(list_allowed_methods(PeerRole::kNode), testing::IsSupersetOf(administrator_methods));
}

TEST_F(AccessControlTest, ClientWorksInItsExportAndSeesItAsTheRoot) {
  RestrictedClient worker = start_worker();
  client::Session& session = *worker.session;
  const auto resolve = [&](std::string path) {
    return worker.run_task(client::resolve_path(session, {}, std::move(path)));
  };
  EXPECT_EQ(resolve("/shot/frame").value().inode, frame_);
  EXPECT_EQ(resolve("/shot/../../..").value().inode, kRootInode);
  EXPECT_EQ(get_error_code(resolve("/../private")), ErrorCode::kNotFound);
  ASSERT_TRUE(
      is_ok(worker.run_task(session.create_symlink({}, {kRootInode, "up"}, "/private/secret"))));
  EXPECT_EQ(get_error_code(resolve("/up")), ErrorCode::kNotFound);

  const InodeId shot = resolve("/shot").value().inode;
  EXPECT_TRUE(is_ok(worker.run_task(session.link_inode({}, frame_, {shot, "link"}))));
  EXPECT_TRUE(
      is_ok(worker.run_task(session.rename_entry({}, {shot, "link"}, {kRootInode, "moved"}))));
  EXPECT_EQ(run_client(client::resolve_path(*session_, {}, "/show/moved")).value().inode, frame_);
  auto& file = worker.host.process.adopt_object(
      worker.run_task(client::open_path(session, {}, "/moved")).value());
  EXPECT_EQ(worker.run_task(file.read_at(0, kChunkedFileSize)).value().get_view(),
            published_files_.at("/show/shot/frame"));

  // A file that is moved into the export is usable, and the directory of its creation is not.
  ASSERT_TRUE(
      is_ok(run_client(session_->rename_entry({}, {private_, "secret"}, {shot, "published"}))));
  EXPECT_EQ(resolve("/shot/published").value().inode, secret_);
  EXPECT_TRUE(is_ok(worker.run_task(session.call(GetAttributesRequest{secret_}))));
  EXPECT_EQ(get_error_code(worker.run_task(session.get_attributes(private_))),
            ErrorCode::kStaleInode);
}

TEST_F(AccessControlTest, CachedEntryOfTheExportRootIsRecalled) {
  RestrictedClient worker = start_worker();
  const auto look_up = [&] {
    return worker.run_task(worker.session->lookup_entry({}, {kRootInode, "new"}));
  };
  for (int count = 0; count < 20; ++count) {
    EXPECT_EQ(get_error_code(look_up()), ErrorCode::kNotFound);
    simulator_.run_for(100ms);
  }
  ASSERT_GT(simulator_.get_hooks().get_coverage_count("lease.lookup_from_cache"), 0);
  ASSERT_TRUE(is_ok(run_client(session_->create_directory({}, {show_, "new"}))));
  EXPECT_TRUE(is_ok(look_up()));
}

TEST_F(AccessControlTest, NoRequestReachesAnInodeOutsideTheExport) {
  add_test_export(*cluster_, {"/private", private_});
  RestrictedClient other = start_worker("other", "/private");
  ASSERT_TRUE(is_ok(other.run_task(other.session->lookup_entry({}, {kRootInode, "secret"}))));
  RestrictedClient worker = start_worker();
  ASSERT_TRUE(is_ok(worker.run_task(client::resolve_path(*worker.session, {}, "/shot/frame"))));
  const SessionId session = worker.session->get_id();
  const RequestId id{session, SlotIndex(kMaximumSlotCount - 1), SequenceNumber(1)};
  const EntryName inside{kRootInode, "shot"};

  // In the client's view, the number of the export's root names the root of the file system.
  for (const InodeId inode : {secret_, private_, show_}) {
    for (const Proof proof : {Proof(), worker.get_proof(frame_), worker.get_proof(kRootInode),
                              other.get_proof(secret_)}) {
      const auto expect_refusal = [&]<typename Request>(Request request) {
        request.proofs = {worker.host.client.get_proofs().find_session(session), {proof, proof}};
        const auto response = worker.send_raw(request);
        ASSERT_FALSE(response.has_value()) << Request::kMethod.value;
        EXPECT_THAT(response.error().message, testing::HasSubstr("not reached through the export"))
            << Request::kMethod.value;
      };
      const EntryName outside{inode, "secret"};
      std::apply(
          [&](auto... requests) { (expect_refusal(requests), ...); },
          std::tuple(LookupRequest{{}, outside}, CreateRequest{id, {}, outside},
                     LinkRequest{id, {}, inside, inode}, LinkRequest{id, {}, outside, frame_},
                     RemoveRequest{id, {}, outside}, RenameRequest{id, {}, inside, outside},
                     RenameRequest{id, {}, outside, inside}, ReadDirectoryRequest{{}, inode},
                     GetDirectoryLayoutRequest{inode}, GetAttributesRequest{inode},
                     SetAttributesRequest{id, {}, inode}, CheckAccessRequest{{}, inode},
                     ReadSymlinkRequest{inode}, GetExtendedAttributeRequest{{}, inode},
                     ListExtendedAttributesRequest{{}, inode},
                     SetExtendedAttributeRequest{id, {}, inode}, OpenRequest{session, {}, inode},
                     ReadRequest{{}, inode}, WriteRequest{id, {}, inode},
                     AllocateRequest{id, {}, inode}, SeekRequest{inode}, SetLockRequest{id, inode},
                     TestLockRequest{inode}, AcquireLeaseRequest{{}, inode},
                     AcquirePathLeaseRequest{{}, inode}));
    }
  }
  EXPECT_EQ(get_error_code(worker.send_raw(LookupRequest{{}, {kRootInode, ".."}})),
            ErrorCode::kInvalidArgument);
}

// An encoded conflicting lock is also a valid CreateResponse, whose inode number is a session id.
TEST_F(AccessControlTest, RequestIdOfAnotherMethodDoesNotReplayItsReply) {
  RestrictedClient worker = start_worker();
  const SessionId session = worker.session->get_id();
  const InodeId file =
      worker.run_task(worker.session->create_entry({.entry = {kRootInode, "file"}})).value().inode;
  const RequestProofs proofs{worker.host.client.get_proofs().find_session(session),
                             {Proof(), worker.get_proof(file)}};
  FileLock lock{.session = session, .type = LockType::kExclusive, .last_byte = 1};
  ASSERT_TRUE(
      is_ok(worker.run_task(worker.session->call(SetLockRequest{.inode = file, .lock = lock}))));
  lock.owner = LockOwnerId(1);
  const RequestId id{session, SlotIndex(kMaximumSlotCount - 1), SequenceNumber(1)};
  ASSERT_TRUE(worker.send_raw(SetLockRequest{id, file, lock, proofs}).value().has_value());
  EXPECT_EQ(get_error_code(worker.send_raw(
                CreateRequest{.id = id, .entry = {kRootInode, "new"}, .proofs = proofs})),
            ErrorCode::kSupersededRequest);
}

TEST_F(AccessControlTest, ExportRulesApplyToARunningClient) {
  RestrictedClient worker = start_worker();
  client::Session& session = *worker.session;
  const auto create_directory = [&](std::string name) {
    return worker.run_task(session.create_directory({}, {kRootInode, std::move(name)}));
  };
  EXPECT_EQ(create_directory("root").value().user, kRootUser);
  export_show(/*is_read_only=*/false, /*squashes_root=*/true);
  EXPECT_EQ(get_error_code(create_directory("squashed")), ErrorCode::kAccessDenied);
  ASSERT_TRUE(is_ok(run_client(session_->set_attributes({.inode = show_, .mode = 0777}))));
  EXPECT_EQ(get_permissions(create_directory("squashed").value()),
            (Permissions{0755, UserId(kAnonymousId), GroupId(kAnonymousId)}));

  export_show(/*is_read_only=*/true, /*squashes_root=*/false);
  ASSERT_TRUE(is_ok(worker.run_task(client::resolve_path(session, {}, "/shot/frame"))));
  EXPECT_EQ(get_error_code(create_directory("refused")), ErrorCode::kReadOnly);
  EXPECT_EQ(get_error_code(worker.run_task(session.call(WriteRequest{.inode = frame_}))),
            ErrorCode::kReadOnly);
  EXPECT_EQ(
      get_error_code(worker.run_task(session.open_file({}, frame_, {.access_mask = kAccessWrite}))),
      ErrorCode::kReadOnly);
  EXPECT_TRUE(is_ok(worker.run_task(session.call(ReadRequest{.inode = frame_, .length = 1}))));
}

TEST_F(AccessControlTest, CredentialNeedsAnExportForItsPathAndNetwork) {
  EXPECT_EQ(
      get_error_code(
          connect_client({PeerRole::kClient, "a", "/private"}).send_raw(CreateSessionRequest())),
      ErrorCode::kAccessDenied);
  EXPECT_EQ(get_error_code(connect_client({PeerRole::kClient, "b", "/show"}, "198.51.100.1")
                               .send_raw(GetAttributesRequest{kRootInode})),
            ErrorCode::kAccessDenied);
  // Without an export, a client has the whole file system, and its root is squashed.
  RestrictedClient worker = start_worker("c", "");
  EXPECT_TRUE(is_ok(worker.send_raw(GetAttributesRequest{secret_})));
  EXPECT_EQ(get_error_code(worker.run_task(worker.session->remove_entry({}, {private_, "secret"}))),
            ErrorCode::kAccessDenied);
}

TEST_F(AccessControlTest, ClientCannotSpeakForAnotherSession) {
  RestrictedClient victim = start_worker("victim", "");
  const SessionId victim_session = victim.session->get_id();
  const Proof victim_proof = victim.host.client.get_proofs().find_session(victim_session);
  const OpenToken token =
      victim.run_task(victim.session->call(OpenRequest{victim_session, {}, frame_, kAccessRead}))
          .value()
          .token;
  for (const std::string name : {"victim", "intruder"}) {
    RestrictedClient intruder = start_worker(name, "");
    const Proof own_proof =
        intruder.host.client.get_proofs().find_session(intruder.session->get_id());
    // Another credential cannot even use a stolen proof.
    const Proof proof = name == "victim" ? own_proof : victim_proof;
    for (const SessionId session :
         {victim_session, SessionId(victim_session.value + 1000), SessionId()}) {
      const auto expect_refusal = [&](auto request) {
        request.proofs.session = proof;
        EXPECT_EQ(get_error_code(intruder.send_raw(request)), ErrorCode::kUnauthenticated);
      };
      expect_refusal(CloseSessionRequest{session});
      expect_refusal(KeepAliveRequest{session});
      expect_refusal(OpenRequest{session, {}, frame_});
      expect_refusal(SetLockRequest{{session, {}, SequenceNumber(1)}, frame_, {session}});
      expect_refusal(
          ReadRequest{{}, frame_, OpenToken{session, token.access_mask, token.signature}});
    }
    EXPECT_EQ(get_error_code(intruder.run_task(
                  intruder.session->call(SetAttributesRequest{.inode = frame_, .token = token}))),
              ErrorCode::kBadHandle);
  }
  EXPECT_EQ(get_error_code(victim.send_raw(RemoveRequest{
                .id = {victim_session, SlotIndex(kMaximumSlotCount), SequenceNumber(1)},
                .entry = {kRootInode, "name"},
                .proofs = {victim_proof}})),
            ErrorCode::kInvalidArgument);
  RestrictedClient intruder = start_worker("intruder", "");
  EXPECT_NE(victim.send_raw(CreateSessionRequest{"", 1}).value().session,
            intruder.send_raw(CreateSessionRequest{"", 1}).value().session);
}

TEST_F(AccessControlTest, ClientCannotGiveUpTheLeasesOfAnotherCredential) {
  RestrictedClient victim = start_worker("victim");
  const LeaseHolderId holder(1);
  simulator_.run_for(5s);
  ASSERT_TRUE(victim.send_raw(AcquireLeaseRequest{holder, kRootInode}).value().has_value());
  ASSERT_TRUE(is_ok(
      start_worker("intruder").send_raw(PollRecallsRequest{.holder = holder, .is_final = true})));
  start_on_loop(client_->process.get_main_loop(), session_->create_directory({}, {show_, "new"}));
  EXPECT_THAT(victim.send_raw(PollRecallsRequest{holder}).value(),
              testing::ElementsAre(testing::Field(&LeaseRecall::directory, kRootInode)));
}

TEST_F(AccessControlTest, RevocationEndsConnectionsAndSessionsAndSparesARenewedCertificate) {
  RestrictedClient old_worker = start_worker("worker", "", 1);
  RestrictedClient new_worker = start_worker("worker", "", 2);
  const auto lock_frame = [&](RestrictedClient& worker) {
    return worker.run_task(worker.session->call(SetLockRequest{
        .inode = frame_,
        .lock = {.session = worker.session->get_id(), .type = LockType::kExclusive}}));
  };
  ASSERT_FALSE(lock_frame(old_worker).value().has_value());
  ASSERT_TRUE(lock_frame(new_worker).value().has_value());

  revoke_credential({"worker", 1});
  EXPECT_THAT(lock_frame(old_worker).error().message, testing::HasSubstr("is revoked"));
  simulator_.run_for(4s);
  EXPECT_FALSE(lock_frame(new_worker).value().has_value());

  revoke_credential({"worker"});
  cluster_->get_host(NodeId()).kill_process();
  cluster_->start_node(NodeId());
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  EXPECT_EQ(get_error_code(new_worker.send_raw(ListNodesRequest())), ErrorCode::kUnauthenticated);
  EXPECT_TRUE(is_ok(start_worker("other").send_raw(ListNodesRequest())));
}

TEST_F(AccessControlTest, SessionsAndHeldInodesAreLimitedForEachCredential) {
  RestrictedClient worker = start_worker();
  const KeepAliveRequest report{
      worker.session->get_id(),
      worker.run_task(worker.session->call(KeepAliveRequest{worker.session->get_id()})).value(),
      std::vector(kSmallLimit + 1, frame_)};
  EXPECT_THAT(worker.run_task(worker.session->call(report)).error().message,
              testing::HasSubstr("4 inodes"));

  const size_t limit = kSmallLimit * cluster_->get_admin_connection().get_map().session_shard_count;
  std::vector<CreateSessionResponse> sessions;
  const auto create_sessions = [&] {
    for (size_t attempt = 0; attempt < 10 * limit; ++attempt) {
      if (const auto response = worker.send_raw(CreateSessionRequest()))
        sessions.push_back(*response);
    }
  };
  create_sessions();
  EXPECT_EQ(sessions.size(), limit - 1);
  EXPECT_THAT(worker.send_raw(CreateSessionRequest()).error().message,
              testing::HasSubstr("maximum of 4 sessions"));
  EXPECT_TRUE(is_ok(start_worker("other").send_raw(CreateSessionRequest())));
  ASSERT_TRUE(
      is_ok(worker.send_raw(CloseSessionRequest{sessions[0].session, {sessions[0].proof}})));
  create_sessions();
  EXPECT_EQ(sessions.size(), limit);
}

TEST_F(AccessControlTest, DirectoryMoveAcrossTooManyLevelsIsRefused) {
  InodeId directory = private_;
  for (int depth = 0; depth < 4100; ++depth) {
    directory = run_client(session_->create_directory({}, {directory, "child"})).value().inode;
  }
  EXPECT_EQ(
      get_error_code(run_client(session_->rename_entry({}, {show_, "shot"}, {directory, "shot"}))),
      ErrorCode::kNameTooLong);
}

TEST_F(AccessControlTest, LeasesAndTheirHoldersAreLimitedUntilTheyExpire) {
  RestrictedClient worker = start_worker("worker", "");
  const auto get_refusal = [&](uint64_t holder, uint64_t directory) {
    const auto grant =
        worker.send_raw(AcquireLeaseRequest{LeaseHolderId(holder), InodeId(directory)});
    return has_error(grant, ErrorCode::kUnavailable) ? grant.error().message : "";
  };
  for (int round = 0; round < 2; ++round) {
    simulator_.run_for(15s);
    for (uint64_t holder = 0; holder < kSmallLimit; ++holder) EXPECT_EQ(get_refusal(holder, 1), "");
    EXPECT_THAT(get_refusal(kSmallLimit, 1), testing::HasSubstr("4 lease holders"));
    for (uint64_t holder = 0; holder < kSmallLimit; ++holder) EXPECT_EQ(get_refusal(holder, 2), "");
    EXPECT_THAT(get_refusal(0, 3), testing::HasSubstr("8 leases"));
  }
}

}  // namespace
}  // namespace reelfs::server
