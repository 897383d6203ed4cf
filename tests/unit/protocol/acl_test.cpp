// tests/cluster/acl compares the evaluation and the inheritance with ext4.
#include "protocol/acl.h"

#include <gtest/gtest.h>

#include "support/acl_examples.h"

namespace reelfs {
namespace {

bool has_file_access(const Credentials& credentials, const Permissions& permissions, int mask) {
  return check_access(credentials, permissions, FileType::kRegular, mask).has_value();
}

TEST(AclTest, MalformedAndOversizedAclsAreRefused) {
  for (const char* text : {"g::7,o::7", "u::7,o::7", "u::7,g::7", "u::7,u:1:7,g::7,o::7",
                           "u::8,g::7,o::7", "u::7,u:1:7,u:1:0,g::7,m::7,o::7",
                           "u::7,g::7,m::7,m::0,o::7", "u::7,u:4294967295:7,g::7,m::7,o::7"}) {
    EXPECT_TRUE(
        has_error(decode_linux_acl(encode_linux_acl(parse_acl(text))), ErrorCode::kInvalidArgument))
        << text;
  }
  EXPECT_FALSE(check_acl(parse_acl("u::7,u:2:7,u:1:7,g::7,m::7,o::7")));
  EXPECT_TRUE(check_acl(make_large_acl(kMaximumAclEntryCount)));
  EXPECT_TRUE(
      has_error(check_acl(make_large_acl(kMaximumAclEntryCount + 1)), ErrorCode::kValueTooLarge));
}

TEST(AclTest, ShortcutsAndConversionsNeverWidenAccess) {
  const std::vector<Credentials> users = list_acl_test_credentials();
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Permissions permissions = generate_permissions(random);
    const Permissions restrictive{compute_restrictive_mode(permissions), permissions.user,
                                  permissions.group};
    Permissions read_only = permissions;
    remove_write_rights(read_only);
    for (const Credentials& user : users) {
      Credentials partial_user = user;
      partial_user.supplementary_groups.resize(random() % (user.supplementary_groups.size() + 1));
      for (int mask = 1; mask <= kAccessAll; ++mask) {
        const bool has_access = has_file_access(user, permissions, mask);
        ASSERT_LE(has_file_access(user, restrictive, mask), has_access);
        ASSERT_LE(is_granted_to_everyone(permissions, mask), has_access);
        ASSERT_EQ(has_file_access(user, read_only, mask), has_access && (mask & kAccessWrite) == 0);
        ASSERT_TRUE(depends_on_groups(partial_user, permissions, mask) ||
                    has_file_access(partial_user, permissions, mask) == has_access);
      }
    }
  }
}

}  // namespace
}  // namespace reelfs
