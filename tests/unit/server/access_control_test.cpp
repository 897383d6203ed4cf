// What a credential with the role client can and cannot do.
#include "admin/exports.h"
#include "admin/snapshots.h"
#include "client/session/directory_reader.h"
#include "protocol/conditional_operations.h"
#include "protocol/export_operations.h"
#include "protocol/location_operations.h"
#include "restricted_client.h"

namespace reelfs::server {
namespace {

TEST_F(AccessControlTest, EachRoleCanCallOnlyItsMethods) {
  const std::set<uint16_t> client_methods = {
      300, 301, 302, 303, 304, 305, 308, 309,  // Directory entries
      361,                                     // Names of directories
      307,                                     // Listing capabilities
      310, 311, 312, 313, 314, 315, 316, 317,  // Attributes
      318, 319, 329,                           // Conditional deletions
      320, 321, 322, 323, 324, 325, 326, 327,  // Content
      330, 331,                                // Locks
      340, 341, 342, 343, 344, 345, 348, 349,  // Sessions
      380, 353, 354, 360, 365, 370, 391};      // Leases
  std::set<uint16_t> administrator_methods = client_methods;
  administrator_methods.insert(
      {100,  1101, 114,  120,  160,         // Leaders, the cluster map, status and activity
       1121, 1122, 1123, 1126, 124,  127,   // Shard status, rows and digests
       1395, 1396, 1397,                    // Summaries of rows
       205,  206,  223,  228,  1290, 1293,  // Chunk verification, usage and audits
       217,  1294,                          // Corrupt blocks, and the fence of uploads
       685,  686,  1682, 1683, 1684,        // Empty restarts, and the repairs of a recovery
       1111, 1112, 1150, 1151, 125,  1170,  // Membership, forced recovery and command ids
       1342, 1453, 1490, 1491, 1492, 1493,  // Evicting and listing sessions
       1562, 1563, 1564,                    // Snapshots, and the announcement of a recovery
       1731, 1733, 1734, 1735, 1736,        // Usage and quotas
       1760, 1761, 1762,                    // The trash
       1130, 1530});                        // Revocations and exports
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
  ASSERT_TRUE(is_ok(worker.run_task(session.create_entry({.entry = {kRootInode, "up"},
                                                          .type = FileType::kSymlink,
                                                          .mode = 0777,
                                                          .symlink_target = "/private/secret"}))));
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
    for (const Capability capability :
         {Capability(), worker.get_capability(frame_), worker.get_capability(kRootInode),
          other.get_capability(secret_)}) {
      const auto expect_refusal = [&]<typename Request>(Request request) {
        const RequestCapabilities capabilities{
            worker.host.client.get_capabilities().find_session(session), {capability, capability}};
        if constexpr (requires { request.read_request; }) {
          request.read_request.capabilities = capabilities;
        } else {
          request.capabilities = capabilities;
        }
        const auto response = worker.send_raw(request);
        ASSERT_FALSE(response.has_value()) << Request::kMethod.value;
        EXPECT_THAT(response.error().message, testing::HasSubstr("not reached through the export"))
            << Request::kMethod.value;
      };
      const EntryName outside{inode, "secret"};
      std::apply(
          [&](auto... requests) { (expect_refusal(requests), ...); },
          std::tuple(
              LookupRequest{{}, outside}, CreateRequest{id, {}, outside},
              LinkRequest{id, {}, inside, inode}, LinkRequest{id, {}, outside, frame_},
              RemoveRequest{id, {}, outside}, RemoveExpectedDirectoryRequest{id, {}, outside},
              ReplaceExpectedDirectoryRequest{id, {}, inside, outside},
              ReplaceExpectedFileRequest{id, {}, inside, outside},
              RenameRequest{id, {}, inside, outside}, RenameRequest{id, {}, outside, inside},
              ReadDirectoryRequest{{}, inode}, GetDirectoryLayoutRequest{inode},
              GetAttributesRequest{inode}, SetAttributesRequest{id, {}, inode},
              CheckAccessRequest{{}, inode}, ReadSymlinkRequest{inode},
              GetExtendedAttributeRequest{{}, inode}, ListExtendedAttributesRequest{{}, inode},
              SetExtendedAttributeRequest{id, {}, inode}, OpenRequest{session, {}, inode},
              ReadRequest{{}, inode}, WriteRequest{id, {}, inode}, AllocateRequest{id, {}, inode},
              LocateDataRequest{inode}, UploadRequest{inode}, SeekRequest{inode},
              SetLockRequest{id, inode}, TestLockRequest{inode},
              LeasedRequest<LookupRequest>{{}, {{}, outside}},
              LeasedRequest<GetAttributesRequest>{{}, {inode}},
              LeasedRequest<ReadDirectoryRequest>{{}, {{}, inode}}));
    }
  }
  EXPECT_EQ(get_error_code(worker.send_raw(LookupRequest{{}, {kRootInode, ".."}})),
            ErrorCode::kInvalidArgument);
}

TEST_F(AccessControlTest, ParentIsReturnedOnlyInsideTheExport) {
  RestrictedClient worker = start_worker();
  const InodeId shot =
      worker.run_task(client::resolve_path(*worker.session, {}, "/shot")).value().inode;
  const auto get_parent = [&](InodeId inode) {
    return worker.run_task(worker.session->call(GetParentRequest{inode}));
  };
  EXPECT_EQ(get_parent(shot).value().inode, kRootInode);
  EXPECT_EQ(get_error_code(get_parent(kRootInode)), ErrorCode::kStaleInode);
  ASSERT_TRUE(is_ok(run_client(session_->rename_entry({}, {show_, "shot"}, {private_, "shot"}))));
  EXPECT_EQ(get_error_code(get_parent(shot)), ErrorCode::kStaleInode);
}

TEST_F(AccessControlTest, NameOfADirectoryIsReturnedOnlyInsideTheExport) {
  RestrictedClient worker = start_worker();
  const InodeId shot =
      worker.run_task(client::resolve_path(*worker.session, {}, "/shot")).value().inode;
  const auto find_name = [&](InodeId inode, const char* expected_name) {
    return worker.run_task(worker.session->call(FindDirectoryNameRequest{inode, expected_name}));
  };
  for (const char* expected_name : {"", "shot", "other", "../private"})
    EXPECT_EQ(find_name(shot, expected_name).value().name, "shot") << expected_name;
  EXPECT_EQ(find_name(shot, "").value().attributes.inode, kRootInode);
  EXPECT_EQ(get_error_code(find_name(kRootInode, "")), ErrorCode::kStaleInode);
  EXPECT_EQ(get_error_code(find_name(private_, "")), ErrorCode::kStaleInode);
  ASSERT_TRUE(is_ok(run_client(session_->rename_entry({}, {show_, "shot"}, {private_, "shot"}))));
  EXPECT_EQ(get_error_code(find_name(shot, "shot")), ErrorCode::kStaleInode);
}

TEST_F(AccessControlTest, SquashedClientOfTheWholeTreeGetsNoNameForAnInodeNumber) {
  add_test_export(*cluster_, {"/", kRootInode, {}, /*is_read_only=*/false, /*squashes_root=*/true});
  for (const char* export_path : {"", "/"}) {
    RestrictedClient worker = start_worker("worker", export_path);
    EXPECT_EQ(get_error_code(worker.send_raw(FindDirectoryNameRequest{private_})),
              ErrorCode::kAccessDenied)
        << "export_path=" << export_path;
  }
}

TEST_F(AccessControlTest, SnapshotOfADirectoryThatWasOutsideTheExportIsHidden) {
  const auto create_snapshot = [&](const char* name) {
    return simulator_.run_task(admin::create_snapshot(cluster_->get_admin_connection(), name));
  };
  ASSERT_TRUE(is_ok(create_snapshot("outside")));
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {private_, "secret"}))));
  ASSERT_TRUE(
      is_ok(run_client(session_->rename_entry({}, {kRootInode, "private"}, {show_, "delivery"}))));
  ASSERT_TRUE(is_ok(create_snapshot("inside")));

  RestrictedClient worker = start_worker();
  const auto resolve_path = [&](const char* path) {
    return worker.run_task(client::resolve_path(*worker.session, {}, path));
  };
  EXPECT_EQ(get_error_code(resolve_path("/delivery/.snapshot/outside/secret")),
            ErrorCode::kNotFound);
  const InodeId directory = resolve_path("/delivery/.snapshot").value().inode;
  EXPECT_EQ(get_error_code(
                worker.run_task(worker.session->call(LookupRequest{{}, {directory, "outside"}}))),
            ErrorCode::kNotFound);
  EXPECT_THAT(worker.run_task(client::list_directory(*worker.session, {}, directory)).value(),
              testing::ElementsAre(testing::Field(&DirectoryEntry::name, "inside")));
  EXPECT_TRUE(is_ok(resolve_path("/delivery/.snapshot/inside")));
  EXPECT_TRUE(is_ok(resolve_path("/shot/.snapshot/outside/frame")));
  EXPECT_TRUE(is_ok(
      run_client(client::resolve_path(*session_, {}, "/show/delivery/.snapshot/outside/secret"))));
}

TEST_F(AccessControlTest, EveryRequestForASnapshotInodeIsAnsweredAndChangesNothing) {
  ASSERT_TRUE(is_ok(
      simulator_.run_task(admin::create_snapshot(cluster_->get_admin_connection(), "night"))));
  const EntryName live{show_, "shot"};
  const SessionId session = session_->get_id();
  const FileLock lock{.session = session, .type = LockType::kExclusive, .last_byte = 1};
  const auto send_request = [&]<typename Request>(Request request) {
    const std::optional<ErrorCode> code = get_error_code(
        run_client(session_->call_node(cluster_->get_address(NodeId()), std::move(request), 10s)));
    EXPECT_FALSE(code && is_transient(*code)) << Request::kMethod.value;
    return code;
  };
  const auto expect_refusal = [&]<typename Request>(Request request) {
    EXPECT_NE(send_request(std::move(request)), std::nullopt) << Request::kMethod.value;
  };
  // No snapshot has tag 2.
  for (const SnapshotTag tag : {SnapshotTag(1), SnapshotTag(2), kSnapshotDirectoryTag}) {
    for (const InodeId live_inode : {private_, frame_}) {
      const InodeId inode = assign_snapshot_tag(live_inode, tag);
      const EntryName entry{inode, "secret"};
      std::apply(
          [&](auto... requests) { (expect_refusal(requests), ...); },
          std::tuple(
              CreateRequest{{}, {}, {inode, "new"}}, LinkRequest{{}, {}, {show_, "new"}, inode},
              LinkRequest{{}, {}, {inode, "new"}, frame_}, RemoveRequest{{}, {}, entry},
              RemoveExpectedDirectoryRequest{{}, {}, entry},
              ReplaceExpectedDirectoryRequest{{}, {}, live, entry},
              ReplaceExpectedFileRequest{{}, {}, live, entry},
              RenameRequest{{}, {}, {show_, "new"}, entry},
              RenameRequest{{}, {}, {inode, "new"}, live},
              SetAttributesRequest{.inode = inode, .mode = 0700},
              SetExtendedAttributeRequest{{}, {}, inode, "user.state"},
              WriteRequest{.inode = inode, .data = Bytes(std::string("x"))},
              AllocateRequest{.inode = inode, .length = 1}, UploadRequest{inode},
              SetLockRequest{{}, inode, lock}, OpenRequest{session, {}, inode, kAccessWrite}));
      std::apply([&](auto... requests) { (send_request(requests), ...); },
                 std::tuple(LookupRequest{{}, entry}, ReadDirectoryRequest{{}, inode},
                            GetDirectoryLayoutRequest{inode}, GetAttributesRequest{inode},
                            CheckAccessRequest{{}, inode}, ReadSymlinkRequest{inode},
                            GetExtendedAttributeRequest{{}, inode, "user.state"},
                            ListExtendedAttributesRequest{{}, inode},
                            OpenRequest{session, {}, inode, kAccessRead},
                            ReadRequest{.inode = inode, .length = 1}, LocateDataRequest{inode},
                            SeekRequest{inode}, TestLockRequest{inode, lock}));
    }
  }
  EXPECT_TRUE(cluster_->run_fsck().is_clean());
}

// An encoded conflicting lock is also a valid CreateResponse, whose inode number is a session id.
TEST_F(AccessControlTest, RequestIdOfAnotherMethodDoesNotReplayItsReply) {
  RestrictedClient worker = start_worker();
  const SessionId session = worker.session->get_id();
  const InodeId file =
      worker.run_task(worker.session->create_entry({.entry = {kRootInode, "file"}})).value().inode;
  const RequestCapabilities capabilities{
      worker.host.client.get_capabilities().find_session(session),
      {Capability(), worker.get_capability(file)}};
  FileLock lock{.session = session, .type = LockType::kExclusive, .last_byte = 1};
  ASSERT_TRUE(
      is_ok(worker.run_task(worker.session->call(SetLockRequest{.inode = file, .lock = lock}))));
  lock.owner = LockOwnerId(1);
  const RequestId id{session, SlotIndex(kMaximumSlotCount - 1), SequenceNumber(1)};
  ASSERT_TRUE(worker.send_raw(SetLockRequest{id, file, lock, capabilities}).value().has_value());
  EXPECT_EQ(get_error_code(worker.send_raw(CreateRequest{
                .id = id, .entry = {kRootInode, "new"}, .capabilities = capabilities})),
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
  EXPECT_EQ(get_error_code(worker.run_task(session.call(UploadRequest{.inode = frame_}))),
            ErrorCode::kReadOnly);
  EXPECT_EQ(get_error_code(worker.run_task(session.call(WriteRequest{.inode = frame_}))),
            ErrorCode::kReadOnly);
  EXPECT_EQ(
      get_error_code(worker.run_task(session.open_file({}, frame_, {.access_mask = kAccessWrite}))),
      ErrorCode::kReadOnly);
  EXPECT_TRUE(is_ok(worker.run_task(session.call(ReadRequest{.inode = frame_, .length = 1}))));
}

TEST_F(AccessControlTest, EveryCopyOfAMutationGetsTheSameReplyAfterItsExportHasChanged) {
  RestrictedClient worker = start_worker();
  const SessionId session = worker.session->get_id();
  const auto create_file = [&](uint32_t slot) {
    return get_error_code(worker.send_raw(CreateRequest{
        .id = {session, SlotIndex(slot), SequenceNumber(1)},
        .entry = {kRootInode, std::to_string(slot)},
        .capabilities = {worker.host.client.get_capabilities().find_session(session)}}));
  };
  ASSERT_EQ(create_file(100), std::nullopt);
  export_show(/*is_read_only=*/true, /*squashes_root=*/false);
  EXPECT_EQ(create_file(100), std::nullopt);
  EXPECT_EQ(create_file(101), ErrorCode::kReadOnly);

  ASSERT_TRUE(
      is_ok(simulator_.run_task(admin::remove_export(cluster_->get_admin_connection(), "/show"))));
  EXPECT_EQ(create_file(100), std::nullopt);
  EXPECT_EQ(create_file(102), ErrorCode::kAccessDenied);

  export_show(/*is_read_only=*/false, /*squashes_root=*/false);
  EXPECT_EQ(create_file(101), ErrorCode::kReadOnly);
  EXPECT_EQ(create_file(102), ErrorCode::kAccessDenied);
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

TEST_F(AccessControlTest, ClientCannotUseAnotherSession) {
  RestrictedClient owner = start_worker("owner", "");
  const SessionId owner_session = owner.session->get_id();
  const Capability owner_capability =
      owner.host.client.get_capabilities().find_session(owner_session);
  const OpenToken token =
      owner.run_task(owner.session->call(OpenRequest{owner_session, {}, frame_, kAccessRead}))
          .value()
          .token;
  for (const std::string name : {"owner", "other"}) {
    RestrictedClient other = start_worker(name, "");
    const Capability own_capability =
        other.host.client.get_capabilities().find_session(other.session->get_id());
    // Another credential cannot even use a stolen capability.
    const Capability capability = name == "owner" ? own_capability : owner_capability;
    for (const SessionId session :
         {owner_session, SessionId(owner_session.value + 1000), SessionId()}) {
      const auto expect_refusal = [&](auto request) {
        request.capabilities.session = capability;
        EXPECT_EQ(get_error_code(other.send_raw(request)), ErrorCode::kUnauthenticated);
      };
      expect_refusal(CloseSessionRequest{session});
      expect_refusal(AdoptSessionRequest{session});
      expect_refusal(KeepAliveRequest{session});
      expect_refusal(OpenRequest{session, {}, frame_});
      expect_refusal(SetLockRequest{{session, {}, SequenceNumber(1)}, frame_, {session}});
      expect_refusal(
          ReadRequest{{}, frame_, OpenToken{session, token.access_mask, token.signature}});
    }
    EXPECT_EQ(get_error_code(other.run_task(
                  other.session->call(SetAttributesRequest{.inode = frame_, .token = token}))),
              ErrorCode::kBadHandle);
  }
  EXPECT_EQ(get_error_code(owner.send_raw(RemoveRequest{
                .id = {owner_session, SlotIndex(kMaximumSlotCount), SequenceNumber(1)},
                .entry = {kRootInode, "name"},
                .capabilities = {owner_capability}})),
            ErrorCode::kInvalidArgument);
  RestrictedClient other = start_worker("other", "");
  EXPECT_NE(owner.send_raw(CreateSessionRequest{"", 1}).value().session,
            other.send_raw(CreateSessionRequest{"", 1}).value().session);
}

TEST_F(AccessControlTest, ClientCannotGiveUpTheLeasesOfAnotherCredential) {
  RestrictedClient owner = start_worker("owner");
  LeaseHolder holder{LeaseHolderId(1)};
  simulator_.run_for(5s);
  holder.epoch = owner.send_raw(RenewLeaseRequest{holder}).value().epoch;
  ASSERT_TRUE(
      owner.send_raw(LeasedRequest<GetAttributesRequest>{holder, {kRootInode}}).value().grant);
  ASSERT_TRUE(is_ok(start_worker("other").send_raw(
      AcknowledgeRecallsRequest{.holder = holder, .is_final = true})));
  ASSERT_TRUE(is_ok(run_client(session_->create_directory({}, {show_, "new"}))));
  EXPECT_THAT(owner.send_raw(RenewLeaseRequest{holder}).value().keys,
              testing::ElementsAre(testing::Field(&LeaseKey::directory, kRootInode)));
}

TEST_F(AccessControlTest, AdoptedSessionEndsOnlyWithItsNewCertificate) {
  RestrictedClient old_worker = start_worker("worker", "", 1);
  RestrictedClient new_worker = start_worker("worker", "", 2);
  const SessionId session = old_worker.session->get_id();
  const RequestCapabilities capabilities{
      old_worker.session->get_client().get_capabilities().find_session(session)};
  const AdoptSessionRequest adoption{session, capabilities};
  EXPECT_EQ(get_error_code(start_worker("worker").send_raw(adoption)), ErrorCode::kUnauthenticated);
  ASSERT_TRUE(is_ok(new_worker.send_raw(adoption)));

  revoke_credential({"worker", 1});
  simulator_.run_for(4s);
  EXPECT_TRUE(is_ok(new_worker.send_raw(adoption)));
  revoke_credential({"worker", 2});
  simulator_.run_for(4s);
  EXPECT_EQ(get_error_code(start_worker("worker", "", 3).send_raw(adoption)),
            ErrorCode::kSessionExpired);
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

}  // namespace
}  // namespace reelfs::server
