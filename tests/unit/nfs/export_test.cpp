#include <gtest/gtest-spi.h>

#include "admin/exports.h"
#include "admin/snapshots.h"
#include "gateway/access/client_access.h"
#include "nfs/export_view.h"
#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

Export make_export(std::string path, std::string_view network, InodeId root = {}) {
  return {.path = std::move(path), .root = root, .networks = {parse_ip_network(network).value()}};
}

TEST(IpNetwork, ParsesAndFormatsBothFamilies) {
  for (const char* text : {"10.1.0.0/16", "0.0.0.0/0", "192.0.2.7/32", "2001:db8::/32", "::/0"}) {
    EXPECT_EQ(format_ip_network(parse_ip_network(text).value()), text);
  }
  for (const char* text : {"", "farm", "10.0.0.0/33", "10.0.0.0/", "10.0.0.1/8", "::/129"}) {
    EXPECT_TRUE(has_error(parse_ip_network(text), ErrorCode::kInvalidArgument)) << text;
  }
}

TEST(ExportList, RefusesAmbiguousPathsAndReplacesEqualOnes) {
  std::vector<Export> exports;
  for (const char* path : {"", "shots", "/shots/", "//shots", "/shots/../etc", "/."}) {
    EXPECT_FALSE(add_export(exports, make_export(path, "10.0.0.0/8"))) << path;
  }
  for (const char* network : {"10.0.0.0/8", "10.1.0.0/16", "10.0.0.0/8"}) {
    EXPECT_TRUE(is_ok(add_export(exports, make_export("/shots", network))));
  }
  EXPECT_EQ(exports.size(), 2);
}

TEST(ExportView, AppliesTheMostSpecificNetworkAndRequiresAPrivilegedPort) {
  const InodeId root(7);
  ClusterMap map{.exports = {make_export("/shots", "10.0.0.0/8", root),
                             make_export("/shots", "10.1.0.0/16", root)}};
  map.exports.back().is_read_only = false;
  EXPECT_TRUE(ExportView(map, "10.2.0.1:700").find_rules(root)->is_read_only);
  EXPECT_FALSE(ExportView(map, "10.1.0.1:700").find_rules(root)->is_read_only);
  EXPECT_FALSE(ExportView(map, "[::ffff:10.1.0.1]:700").is_empty());
  for (const char* peer : {"10.1.0.1:1024", "11.0.0.1:700", "[2001:db8::1]:700", "host:700"}) {
    EXPECT_TRUE(ExportView(map, peer).is_empty()) << peer;
  }
}

TEST(ExportView, UnprivilegedPortDoesNotSelectALessSpecificExport) {
  const InodeId root(7);
  ClusterMap map{.exports = {make_export("/shots", "10.0.0.0/8", root),
                             make_export("/shots", "10.0.0.1", root)}};
  map.exports.front().allows_unprivileged_ports = true;
  EXPECT_FALSE(ExportView(map, "10.0.0.2:40000").is_empty());
  EXPECT_TRUE(ExportView(map, "10.0.0.1:40000").is_empty());
}

TEST(ExportView, StoredDuplicatesGiveTheRestrictionsOfBoth) {
  const InodeId root(7);
  for (const char* second_path : {"/shots", "/archive"}) {
    ClusterMap map{.exports = {make_export("/shots", "10.0.0.0/8", root),
                               make_export(second_path, "10.0.0.0/8", root)}};
    map.exports.front().is_read_only = false;
    map.exports.back().squashes_root = false;
    const ExportRules rules = *ExportView(map, "10.0.0.1:700").find_rules(root);
    EXPECT_TRUE(rules.is_read_only && rules.squashes_root) << second_path;
  }
}

// The check is expected to fail, because both paths have the same handles.
TEST(ExportView, KnownIssueStoredWritablePathStaysWritableBesideAReadOnlyPath) {
  const InodeId root(7);
  ClusterMap map{.exports = {make_export("/shots", "10.0.0.0/8", root),
                             make_export("/archive", "10.0.0.0/8", root)}};
  map.exports.front().is_read_only = false;
  const ExportView view(map, "10.0.0.1:700");
  const auto is_read_only = [&](const std::string& name) {
    const FileHandle& handle = view.find_pseudo_directory(view.get_root().inode)->entries.at(name);
    return view.find_rules(handle.export_root)->is_read_only;
  };
  EXPECT_TRUE(is_read_only("archive"));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_read_only("shots")), "is_read_only");
}

TEST(ExportView, RenamedDirectoryStaysExportedIfAStoredExportReusesItsPath) {
  const InodeId renamed_root(7);
  const InodeId new_root(8);
  ClusterMap map{.exports = {make_export("/shots", "10.0.0.0/8", renamed_root),
                             make_export("/shots", "10.0.0.0/24", new_root)}};
  map.exports.front().is_read_only = false;
  const ExportView view(map, "10.0.0.1:700");
  ASSERT_NE(view.find_rules(renamed_root), nullptr);
  EXPECT_FALSE(view.find_rules(renamed_root)->is_read_only);
  EXPECT_TRUE(view.find_rules(new_root)->is_read_only);
  EXPECT_EQ(view.find_pseudo_directory(view.get_root().inode)->entries.at("shots").inode, new_root);
}

TEST(ExportView, MostSpecificStoredNetworkOfADirectoryDecidesAtEitherPath) {
  const InodeId root(7);
  ClusterMap map{.exports = {make_export("/shots", "10.0.0.0/8", root),
                             make_export("/final", "10.0.0.0/24", root)}};
  map.exports.back().is_read_only = false;
  for (int order = 0; order < 2; ++order) {
    EXPECT_FALSE(ExportView(map, "10.0.0.1:700").find_rules(root)->is_read_only);
    EXPECT_TRUE(ExportView(map, "10.0.1.1:700").find_rules(root)->is_read_only);
    std::ranges::reverse(map.exports);
  }
}

TEST(ExportList, NativeCredentialGetsTheStoredRulesOfItsOwnPath) {
  const InodeId root(7);
  ClusterMap map{.exports = {make_export("/shots", "10.0.0.0/8", root),
                             make_export("/final", "10.0.0.0/8", root)}};
  map.exports.back().is_read_only = false;
  const auto is_writable = [&](const std::string& path) {
    return gateway::ClientAccess::create_access(map, {PeerRole::kClient, "worker", path},
                                                "10.0.0.1:700")
        .value()
        .check_write_access(RemoveRequest())
        .has_value();
  };
  EXPECT_TRUE(is_writable("/final"));
  EXPECT_FALSE(is_writable("/shots"));
}

TEST(ExportList, WiderNetworkRestrictsOtherPathsExceptWhereItsOwnPathHasARule) {
  const InodeId root(7);
  std::vector exports{make_export("/shots", "10.1.0.0/24", root),
                      make_export("/shots", "10.2.0.0/24", root),
                      make_export("/final", "10.2.0.0/16", root)};
  for (Export& entry : exports) entry.is_read_only = false;
  Export added = make_export("/final", "10.0.0.0/8", root);
  added.squashes_root = false;
  std::vector expected = exports;
  expected.front().is_read_only = true;
  expected.push_back(added);
  for (int addition_count = 0; addition_count < 2; ++addition_count) {
    ASSERT_TRUE(is_ok(add_export(exports, added)));
    EXPECT_EQ(exports, expected);
  }
}

TEST(ExportView, Ipv6NetworkAdmitsNoIpv4Peer) {
  const ClusterMap map{.exports = {make_export("/", "::/0", kRootInode)}};
  EXPECT_FALSE(ExportView(map, "[2001:db8::1]:700").is_empty());
  for (const char* peer : {"10.0.0.1:700", "[::ffff:10.0.0.1]:700"})
    EXPECT_TRUE(ExportView(map, peer).is_empty()) << peer;
}

TEST(ExportViewCache, PeersShareAViewUntilTheExportsChange) {
  ClusterMap map{.version = MapVersion(1), .exports = {make_export("/", "10.0.0.0/8", kRootInode)}};
  ExportViewCache cache;
  ExportViewCache::Peer first{"10.0.0.1:700"};
  ExportViewCache::Peer second{"10.0.0.2:701"};
  ExportViewCache::Peer unprivileged{"10.0.0.2:40000"};
  const ExportView* const view = cache.refresh_view(map, first).get();
  map.version = map.version.get_next();
  EXPECT_EQ(cache.refresh_view(map, second).get(), view);
  EXPECT_TRUE(cache.refresh_view(map, unprivileged)->is_empty());
  map.version = map.version.get_next();
  map.exports.front().is_read_only = false;
  EXPECT_FALSE(cache.refresh_view(map, second)->find_rules(kRootInode)->is_read_only);
}

class NfsExport : public NfsTest {
 protected:
  void SetUp() override {
    NfsTest::SetUp();
    shots_ = native_.create_directory(native_.create_directory(kRootInode, "show"), "shots");
    native_.create_directory(kRootInode, "secret");
  }

  void export_shots(bool is_read_only, bool resolves_groups = false) {
    Export added = make_export("/show/shots", "10.0.0.0/8");
    added.is_read_only = is_read_only;
    added.resolves_groups = resolves_groups;
    ASSERT_TRUE(is_ok(
        simulator_.run_task(admin::add_export(cluster_.get_admin_connection(), std::move(added)))));
    remote_client_.connect_to(NodeId(1));
    if (remote_client_.client == SessionId()) remote_client_.start_session();
    const auto reply =
        remote_client_.run_compound(PutRootHandleOperation(), LookupOperation{"show"},
                                    LookupOperation{"shots"}, GetHandleOperation());
    ASSERT_EQ(reply.status, NfsStatus::kOk);
    shots_handle_ = reply.get_result();
  }

  InodeId shots_;
  std::string shots_handle_;
  NfsClient remote_client_{cluster_, "10.0.0.1"};
};

TEST_F(NfsExport, PeerWithoutAnExportIsRefused) {
  remote_client_.connect_to(NodeId(0));
  remote_client_.send_record(
      remote_client_.make_raw_call(ExchangeIdOperation{.owner = "farm"}).record);
  EXPECT_EQ(remote_client_.receive_record().value().get_view(),
            encode_xdr(DeniedReplyHeader{1}, AuthStatus::kTooWeak));
}

TEST_F(NfsExport, PseudoDirectoriesShowOnlyThePathsToExports) {
  export_shots(true);
  const auto listing = remote_client_.run_compound(PutRootHandleOperation(),
                                                   ReadDirectoryOperation{.maximum_size = 4096});
  ASSERT_EQ(listing.get_result().entries.size(), 1);
  EXPECT_EQ(listing.get_result().entries.front().name, "show");
  EXPECT_EQ(remote_client_.run_compound(PutRootHandleOperation(), LookupOperation{"secret"}).status,
            NfsStatus::kNotFound);
  EXPECT_EQ(
      remote_client_.run_compound(PutRootHandleOperation(), NfsClient::make_open("file")).status,
      NfsStatus::kReadOnly);
}

TEST_F(NfsExport, ReadOnlyExportRefusesEveryChange) {
  export_shots(true);
  native_.create_file(shots_, "file");
  const PutHandleOperation put_shots{shots_handle_};
  const LookupOperation look_up_file{"file"};
  for (const NfsStatus status : {
           remote_client_.run_compound(put_shots, NfsClient::make_open("new", kNfsShareRead))
               .status,
           remote_client_.run_compound(put_shots, NfsClient::make_open("file")).status,
           remote_client_.run_compound(put_shots, CreateOperation{.name = "new"}).status,
           remote_client_.run_compound(put_shots, RemoveOperation{"file"}).status,
           remote_client_
               .run_compound(put_shots, SaveHandleOperation(), RenameOperation{"file", "b"})
               .status,
           remote_client_.run_compound(put_shots, look_up_file, WriteOperation()).status,
           remote_client_.run_compound(put_shots, look_up_file, SetAttributesOperation()).status,
       }) {
    EXPECT_EQ(status, NfsStatus::kReadOnly);
  }
  EXPECT_EQ(remote_client_.run_compound(put_shots, OpenOperation{.name = "file"}).status,
            NfsStatus::kOk);
}

TEST_F(NfsExport, SnapshotOfADirectoryThatWasOutsideTheExportIsHidden) {
  export_shots(true);
  admin::ClusterConnection& connection = cluster_.get_admin_connection();
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::create_snapshot(connection, "outside"))));
  ASSERT_TRUE(is_ok(native_.run_task(
      native_.get_session().rename_entry({}, {kRootInode, "secret"}, {shots_, "delivery"}))));
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::create_snapshot(connection, "inside"))));
  const auto run_in_snapshot_directory = [&](auto operation) {
    return remote_client_.run_compound(PutHandleOperation{shots_handle_},
                                       LookupOperation{"delivery"}, LookupOperation{".snapshot"},
                                       operation);
  };
  EXPECT_EQ(run_in_snapshot_directory(LookupOperation{"outside"}).status, NfsStatus::kNotFound);
  EXPECT_EQ(run_in_snapshot_directory(LookupOperation{"inside"}).status, NfsStatus::kOk);
  const auto listing = run_in_snapshot_directory(ReadDirectoryOperation{.maximum_size = 4096});
  ASSERT_EQ(listing.get_result().entries.size(), 1);
  EXPECT_EQ(listing.get_result().entries.front().name, "inside");
}

TEST_F(NfsExport, RootIsSquashed) {
  export_shots(false);
  const auto create_file = [&] {
    return remote_client_.run_compound(PutHandleOperation{shots_handle_},
                                       NfsClient::make_open("file"));
  };
  EXPECT_EQ(create_file().status, NfsStatus::kAccessDenied);
  ASSERT_TRUE(is_ok(native_.send_copy(
      SetAttributesRequest{.id = native_.make_request_id(1), .inode = shots_, .mode = 0777})));
  const Attributes attributes = native_.get_attributes(create_file().get_result().state.inode);
  EXPECT_EQ(std::tie(attributes.user.value, attributes.group.value),
            std::tuple(kAnonymousId, kAnonymousId));
}

TEST_F(NfsExport, HandlesDoNotLeadOutOfTheExport) {
  export_shots(false);
  const auto use_handle = [&](std::string_view handle) {
    return remote_client_.run_compound(PutHandleOperation{handle}).status;
  };
  for (size_t index = 0; index < shots_handle_.size(); ++index) {
    std::string altered = shots_handle_;
    altered[index] ^= 1;
    EXPECT_NE(use_handle(altered), NfsStatus::kOk);
  }
  EXPECT_EQ(use_handle(nfs_.open_file("of-another-export").handle), NfsStatus::kStale);
  EXPECT_EQ(remote_client_.run_compound(PutHandleOperation{shots_handle_}, LookupParentOperation())
                .status,
            NfsStatus::kNotFound);

  native_.create_directory(shots_, "shot");
  const auto shot = remote_client_.run_compound(PutHandleOperation{shots_handle_},
                                                LookupOperation{"shot"}, GetHandleOperation());
  const auto look_up_parent = [&] {
    return remote_client_
        .run_compound(PutHandleOperation{shot.get_result()}, LookupParentOperation())
        .status;
  };
  EXPECT_EQ(look_up_parent(), NfsStatus::kOk);
  rename_natively({shots_, "shot"}, {kRootInode, "shot"});
  EXPECT_EQ(look_up_parent(), NfsStatus::kStale);
}

TEST_F(NfsExport, ResolvedGroupsDecideAndOutlastAShortOutageOfTheNameService) {
  const GroupId show_group(5017);
  ASSERT_TRUE(is_ok(native_.run_task(
      session_.call(SetAttributesRequest{.inode = shots_, .mode = 0070, .group = show_group}))));
  remote_client_.user = 1000;
  name_service_answer_ = std::vector<GroupId>(40, GroupId(100));
  name_service_answer_->push_back(show_group);
  const auto list_shots = [&] {
    return remote_client_
        .run_compound(PutHandleOperation{shots_handle_},
                      ReadDirectoryOperation{.maximum_size = 4096})
        .status;
  };
  const auto list_shots_after = [&](Duration delay) {
    for (; delay > Duration(); delay -= 30s) {
      list_shots();
      simulator_.run_for(30s);
    }
    return list_shots();
  };
  export_shots(true);
  EXPECT_EQ(list_shots(), NfsStatus::kAccessDenied);
  export_shots(true, /*resolves_groups=*/true);
  EXPECT_EQ(list_shots(), NfsStatus::kOk);
  name_service_answer_ = make_error(ErrorCode::kUnavailable);
  EXPECT_EQ(list_shots_after(2min), NfsStatus::kOk);
  EXPECT_EQ(list_shots_after(9min), NfsStatus::kDelay);
  name_service_answer_ = std::vector<GroupId>();
  EXPECT_EQ(list_shots_after(30s), NfsStatus::kAccessDenied);
}

// glibc reports an outage as an unknown user, unless the failed service is the last one.
TEST_F(NfsExport, UserWhoBecomesUnknownKeepsTheLastAnswerAndNeverGetsTheGroupsOfTheClient) {
  const GroupId resolved_group(5017);
  const GroupId stated_group(5018);
  const auto list_shots = [&](GroupId group) {
    EXPECT_TRUE(is_ok(native_.run_task(
        session_.call(SetAttributesRequest{.inode = shots_, .mode = 0070, .group = group}))));
    return remote_client_
        .run_compound(PutHandleOperation{shots_handle_},
                      ReadDirectoryOperation{.maximum_size = 4096})
        .status;
  };
  remote_client_.user = 1000;
  remote_client_.groups = {stated_group.value};
  name_service_answer_ = std::vector{resolved_group};
  export_shots(true, /*resolves_groups=*/true);
  ASSERT_EQ(list_shots(resolved_group), NfsStatus::kOk);
  name_service_answer_ = make_error(ErrorCode::kNotFound);
  for (Duration age = 35s; age < 12min; age += 35s) {
    simulator_.run_for(35s);
    EXPECT_EQ(list_shots(resolved_group), age < 10min ? NfsStatus::kOk : NfsStatus::kAccessDenied);
    EXPECT_EQ(list_shots(stated_group), NfsStatus::kAccessDenied);
  }
}

TEST_F(NfsExport, ResentMutationIsNotAnsweredWhileItsGroupsAreUnknown) {
  ASSERT_TRUE(
      is_ok(native_.run_task(session_.call(SetAttributesRequest{.inode = shots_, .mode = 0777}))));
  native_.create_file(shots_, "frame");
  export_shots(false, /*resolves_groups=*/true);
  const auto call =
      remote_client_.make_call(PutHandleOperation{shots_handle_}, RemoveOperation{"frame"});
  ASSERT_EQ(remote_client_.send_call(call).status, NfsStatus::kOk);

  name_service_answer_ = make_error(ErrorCode::kUnavailable);
  remote_client_.connect_to(NodeId(2));
  remote_client_.send_record(call.record);
  EXPECT_FALSE(remote_client_.receive_record());
  name_service_answer_ = std::vector<GroupId>();
  EXPECT_EQ(remote_client_.send_call(call).status, NfsStatus::kOk);
}

TEST_F(NfsExport, SquashedRootDoesNotGetTheResolvedGroupsOfRoot) {
  const GroupId administrator_group(5017);
  ASSERT_TRUE(is_ok(native_.run_task(session_.call(
      SetAttributesRequest{.inode = shots_, .mode = 0070, .group = administrator_group}))));
  root_groups_ = {administrator_group};
  export_shots(true, /*resolves_groups=*/true);
  EXPECT_EQ(remote_client_.run_compound(PutHandleOperation{shots_handle_}, LookupOperation{"frame"})
                .status,
            NfsStatus::kAccessDenied);
}

TEST(SystemGroups, RootHasGroupZeroAndAnUnknownUserIsNotFound) {
  EXPECT_THAT(gateway::look_up_system_groups(kRootUser).value(), testing::Contains(GroupId(0)));
  EXPECT_TRUE(
      has_error(gateway::look_up_system_groups(UserId(4'000'000'017)), ErrorCode::kNotFound));
}

TEST_F(NfsExport, RemovalTakesEffectOnOpenConnections) {
  export_shots(true);
  admin::ClusterConnection& connection = cluster_.get_admin_connection();
  ASSERT_TRUE(is_ok(
      simulator_.run_task(admin::add_export(connection, make_export("/secret", "10.0.0.1")))));
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::remove_export(connection, "/show/shots"))));
  simulator_.run_for(10ms);
  EXPECT_EQ(remote_client_.run_compound(PutHandleOperation{shots_handle_}).status,
            NfsStatus::kStale);
  EXPECT_TRUE(has_error(
      simulator_.run_task(admin::add_export(connection, make_export("/absent", "10.0.0.1"))),
      ErrorCode::kNotFound));
}

}  // namespace
}  // namespace reelfs::nfs
