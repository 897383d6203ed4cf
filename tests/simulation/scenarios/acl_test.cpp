// ACLs with splits, snapshots, failures, caches and clients of the previous release.
#include "admin/snapshots.h"
#include "client/path.h"
#include "simulation/scenarios/file_system_test.h"
#include "support/acl_examples.h"

namespace reelfs::simulation {
namespace {

class AclScenarioTest : public FileSystemTest {
 protected:
  void SetUp() override { ASSERT_TRUE(is_ok(cluster_.wait_until_healthy())); }

  Result<Attributes> set_acls(InodeId inode, Acl access_acl, std::optional<Acl> default_acl = {}) {
    return client_.run_task(session_.set_attributes({.inode = inode,
                                                     .access_acl = std::move(access_acl),
                                                     .default_acl = std::move(default_acl)}));
  }
  // Root's lookups fill the cache first.
  Result<Attributes> look_up_as_vendor(TestClient& client, const EntryName& entry) {
    for (int round = 0; round < 3; ++round) {
      client.find_inode(entry.directory, entry.name);
      simulator_.run_for(10ms);
    }
    return client.run_task(client.get_session().lookup_entry(vendor_, entry));
  }

  const Credentials vendor_{UserId(4001), GroupId(4001)};
  const Acl denial_ = parse_acl("u::7,u:4001:0,g::5,m::7,o::5");
  InodeId directory_ = client_.create_directory(kRootInode, "shot");
};

TEST_F(AclScenarioTest, EveryPartitionEnforcesAndInheritsAfterAPowerLoss) {
  const Acl admission = parse_acl("u::7,u:4001:7,g::0,m::7,o::0");
  ASSERT_TRUE(is_ok(set_acls(directory_, denial_, denial_)));
  const std::multiset<std::string> names = split_directory(directory_);
  TestClient reader(cluster_);
  simulator_.run_for(2 * kIdleTimeout);
  for (const std::string& name : names)
    EXPECT_TRUE(has_error(look_up_as_vendor(reader, {directory_, name}), ErrorCode::kAccessDenied));
  ASSERT_TRUE(is_ok(set_acls(directory_, admission, admission)));
  for (const std::string& name : names)
    EXPECT_TRUE(is_ok(look_up_as_vendor(reader, {directory_, name})));
  for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next())
    cluster_.get_host(node).cut_power();
  restart_dead_nodes();
  for (const std::string& name : names) {
    const auto created =
        client_.run_task(session_.create_entry({.credentials = vendor_,
                                                .entry = {directory_, "new-" + name},
                                                .mode = 0600,
                                                .umasked_bits = 0066}));
    EXPECT_EQ(get_access_acl(get_permissions(created.value())),
              parse_acl("u::6,u:4001:7,g::0,m::6,o::0"));
  }
}

TEST_F(AclScenarioTest, SnapshotKeepsTheAclsOfItsTime) {
  const InodeId plates = client_.create_directory(directory_, "plates");
  client_.create_file(plates, "plate");
  ASSERT_TRUE(is_ok(set_acls(directory_, denial_)));
  ASSERT_TRUE(is_ok(
      simulator_.run_task(admin::create_snapshot(cluster_.get_admin_connection(), "monday"))));
  ASSERT_TRUE(is_ok(set_acls(directory_, {})));
  const auto open_as_vendor = [&](const std::string& path) {
    return client_.run_task(client::resolve_path(session_, vendor_, path));
  };
  EXPECT_TRUE(is_ok(open_as_vendor("/shot/plates/plate")));
  for (const char* path :
       {"/.snapshot/monday/shot/plates/plate", "/shot/plates/.snapshot/monday/plate"})
    EXPECT_TRUE(has_error(open_as_vendor(path), ErrorCode::kAccessDenied)) << path;
}

TEST_F(AclScenarioTest, PreviousReleaseGetsNoAclAndNoWiderRights) {
  const InodeId file = client_.create_file(directory_, "plate");
  const InodeId pipe =
      client_
          .run_task(session_.create_entry({.entry = {directory_, "pipe"}, .type = FileType::kFifo}))
          .value()
          .inode;
  for (const InodeId inode : {directory_, file, pipe}) ASSERT_TRUE(is_ok(set_acls(inode, denial_)));
  TestClient old_client(cluster_, cluster_.start_client_of_previous_release());
  simulator_.run_for(5s);
  EXPECT_TRUE(
      has_error(look_up_as_vendor(old_client, {directory_, "plate"}), ErrorCode::kAccessDenied));
  EXPECT_EQ(get_permissions(old_client.get_attributes(file)), Permissions{0755});
  EXPECT_EQ(get_permissions(old_client.get_attributes(pipe)), Permissions{0700});
  EXPECT_FALSE(
      old_client.run_task(old_client.get_session().check_access(vendor_, file, kAccessRead)));
}

TEST_F(AclScenarioTest, RelativeChmodOfThePreviousReleaseKeepsADenial) {
  const InodeId file = client_.create_file(directory_, "plate");
  ASSERT_TRUE(is_ok(set_acls(file, parse_acl("u::6,u:4001:0,u:4002:6,g::0,m::6,o::4"))));
  TestClient old_client(cluster_, cluster_.start_client_of_previous_release());
  const uint16_t mode = old_client.get_attributes(file).mode | S_IXUSR;
  ASSERT_TRUE(is_ok(
      old_client.run_task(old_client.get_session().set_attributes({.inode = file, .mode = mode}))));
  EXPECT_FALSE(client_.run_task(session_.check_access(vendor_, file, kAccessRead)));
}

TEST_F(AclScenarioTest, PageOfDirectoriesWithTheLargestAclsIsListed) {
  const Acl acl = make_large_acl(kMaximumAclEntryCount);
  EXPECT_TRUE(
      has_error(set_acls(directory_, make_large_acl(acl.size() + 1)), ErrorCode::kValueTooLarge));
  EXPECT_TRUE(has_error(set_acls(directory_, acl, parse_acl("u::7")), ErrorCode::kInvalidArgument));
  EXPECT_EQ(get_permissions(client_.get_attributes(directory_)), Permissions{0755});
  ASSERT_TRUE(is_ok(set_acls(directory_, acl, acl)));
  for (uint32_t index = 0; index < ReadDirectoryRequest::kMaximumEntryCount; ++index)
    client_.create_directory(directory_, std::to_string(index));
  const auto page =
      client_.send_copy(ReadDirectoryRequest{.directory = directory_, .with_attributes = true});
  ASSERT_TRUE(is_ok(page));
  for (const DirectoryEntry& entry : page->entries)
    EXPECT_TRUE(entry.attributes.value().acls.default_acl == acl);
}

}  // namespace
}  // namespace reelfs::simulation
