#include "nfs/acl_translation.h"
#include "support/acl_examples.h"
#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

constexpr uint32_t kAceReadWrite = Ace::kReadData | Ace::kWriteData | Ace::kAppendData;

// RFC 8881, section 6.2.1, for a file of user 1 and group 1.
bool is_allowed_by_aces(const std::vector<Ace>& aces, const Credentials& user, uint32_t right) {
  for (const Ace& ace : aces) {
    const uint32_t id = ace.principal.ends_with('@') ? 1 : std::stoul(ace.principal);
    const bool is_group = ace.principal == "GROUP@" || (ace.flags & Ace::kIdentifiesGroup) != 0;
    const bool matches = ace.principal == "EVERYONE@" ||
                         (is_group ? is_group_member(user, GroupId(id)) : user.user == UserId(id));
    if (matches && (ace.rights & right) != 0) return ace.type == AceType::kAllow;
  }
  return false;
}

bool has_same_rights(const std::vector<Ace>& aces, const Acl& acl) {
  Permissions permissions{.user = UserId(1), .group = GroupId(1)};
  set_access_acl(permissions, acl);
  for (const Credentials& user : list_acl_test_credentials()) {
    for (const auto& [right, mask] : {std::pair(Ace::kReadData, kAccessRead),
                                      {Ace::kWriteData, kAccessWrite},
                                      {Ace::kAppendData, kAccessWrite},
                                      {Ace::kExecute, kAccessExecute}}) {
      if (is_allowed_by_aces(aces, user, right) !=
          check_access(user, permissions, FileType::kRegular, mask).has_value())
        return false;
    }
  }
  return true;
}

TEST(AclTranslationTest, EveryPosixAclKeepsItsRightsInBothDirections) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    const Permissions permissions = generate_permissions(random);
    const std::vector<Ace> aces = convert_to_nfs_acl(permissions, FileType::kRegular);
    ASSERT_TRUE(has_same_rights(aces, get_access_acl(permissions))) << seed;
    const Result<PosixAcls> acls = convert_to_posix_acls(aces, FileType::kRegular);
    ASSERT_TRUE(acls && has_same_rights(aces, acls->access_acl)) << seed;
  }
}

TEST(AclTranslationTest, RandomNfsAclIsRefusedOrKeepsItsRights) {
  const std::array principals{"OWNER@", "GROUP@", "EVERYONE@", "1", "2", "3"};
  const std::array rights{Ace::kReadData, Ace::kExecute, Ace::kWriteData, kAceReadWrite,
                          kAceReadWrite | Ace::kExecute};
  int accepted_count = 0;
  for (uint64_t seed = 0; seed < 20000; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<Ace> aces(1 + (random() % 6));
    for (Ace& ace : aces) {
      ace = {static_cast<AceType>(random() % 2), 0, rights[random() % rights.size()],
             principals[random() % principals.size()]};
      if (ace.principal.size() == 1 && random() % 2 == 0) ace.flags = Ace::kIdentifiesGroup;
    }
    if (const auto acls = convert_to_posix_acls(aces, FileType::kRegular)) {
      ++accepted_count;
      ASSERT_TRUE(has_same_rights(aces, acls->access_acl)) << seed;
    }
  }
  EXPECT_GT(accepted_count, 5000);
}

TEST(AclTranslationTest, EntriesWithoutAPosixEquivalentAreRefused) {
  constexpr uint32_t kInheritance = Ace::kFileInherit | Ace::kDirectoryInherit;
  const Ace everyone{AceType::kAllow, 0, kAceReadWrite, "EVERYONE@"};
  for (const Ace& ace : {Ace{AceType::kDeny, 0, Ace::kDelete, "7"},
                         {AceType::kDeny, 0, Ace::kDeleteChild, "7"},
                         {AceType::kAllow, Ace::kFileInherit, Ace::kReadData, "OWNER@"},
                         {AceType::kAllow, kInheritance, Ace::kReadData, "7"}}) {
    const auto acls = convert_to_posix_acls({ace, everyone}, FileType::kDirectory);
    ASSERT_FALSE(acls);
    EXPECT_EQ(find_nfs_status(acls.error()), NfsStatus::kInvalidArgument);
  }
}

NfsStatus grant_read_access(NfsClient& client, const std::string& principal) {
  const std::string values =
      encode_xdr(std::vector<Ace>{{AceType::kAllow, 0, kAceReadWrite, "OWNER@"},
                                  {AceType::kAllow, 0, Ace::kReadData, principal}});
  return client
      .run_compound(PutRootHandleOperation(), LookupOperation{"plate"},
                    SetAttributesOperation{.attributes = {{Attribute::kAcl}, values}})
      .status;
}

using NfsAclTest = NfsTest;

TEST_F(NfsAclTest, PrincipalsAreResolvedAndOnlyTheOwnerSetsAnAcl) {
  const InodeId file = native_.create_file(kRootInode, "plate");
  owner_ids_[{OwnerKind::kUser, "vendor"}] = 4001;
  EXPECT_EQ(grant_read_access(nfs_, "unknown@studio"), NfsStatus::kBadOwner);
  nfs_.user = 4001;
  EXPECT_EQ(grant_read_access(nfs_, "vendor@studio"), NfsStatus::kNotPermitted);
  EXPECT_EQ(get_permissions(native_.get_attributes(file)), Permissions{0644});
  nfs_.user = 0;
  EXPECT_EQ(grant_read_access(nfs_, "vendor@studio"), NfsStatus::kOk);
  EXPECT_EQ(get_access_acl(get_permissions(native_.get_attributes(file))),
            parse_acl("u::6,u:4001:4,g::0,m::4,o::0"));
}

TEST_F(NfsUpgradeTest, AclIsRefusedUntilTheUpgradeIsComplete) {
  const InodeId file = native_.create_file(kRootInode, "plate");
  const SetAttributesRequest request{.inode = file, .access_acl = parse_acl("u::6,g::0,m::7,o::0")};
  EXPECT_FALSE(native_.run_task(session_.get_client().confirm_acl_support()));
  EXPECT_TRUE(
      has_error(native_.run_task(session_.set_attributes(request)), ErrorCode::kNotSupported));
  // A change of attributes that directly follows an idle time gets NFS4ERR_DELAY.
  nfs_.run_compound();
  EXPECT_EQ(grant_read_access(nfs_, "4001"), NfsStatus::kNotSupported);
  EXPECT_EQ(get_permissions(native_.get_attributes(file)), Permissions{0644});
  finish_upgrade();
  EXPECT_TRUE(native_.run_task(session_.get_client().confirm_acl_support()));
  nfs_.run_compound();
  EXPECT_EQ(grant_read_access(nfs_, "4001"), NfsStatus::kOk);
  EXPECT_EQ(cluster_.collect_status()->map->name_hash_version, NameHashVersion::kCaseSensitive);
}

}  // namespace
}  // namespace reelfs::nfs
