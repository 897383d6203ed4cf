#include "metadata/attributes/attribute_rules.h"

#include <gtest/gtest.h>

namespace reelfs::metadata::file {
namespace {

class AttributeRulesTest : public testing::Test {
 protected:
  // Returns the errno, or 0.
  int apply_changes(const Credentials& credentials, SetAttributesRequest request) {
    request.credentials = credentials;
    const Status status = apply_attribute_changes(request, {now_}, row_);
    return status ? 0 : convert_to_errno(status.error().code);
  }

  const Credentials root_{};
  const Credentials owner_{UserId(10), GroupId(20), {GroupId(21)}};
  const Credentials group_member_{UserId(11), GroupId(20)};
  const Credentials other_{UserId(12), GroupId(30)};
  const WallTime now_{100s};
  InodeRow row_{.permissions = {06775, UserId(10), GroupId(20)}};
};

TEST_F(AttributeRulesTest, OnlyOwnerAndRootChangeMode) {
  EXPECT_EQ(apply_changes(group_member_, {.mode = 0777}), EPERM);
  EXPECT_EQ(apply_changes(owner_, {.mode = 02700}), 0);
  EXPECT_EQ(row_.permissions.mode, 02700);
  EXPECT_EQ(row_.change_time, now_);
}

TEST_F(AttributeRulesTest, ModeChangeOutsideGroupDropsSetgid) {
  row_.permissions.group = GroupId(99);
  EXPECT_EQ(apply_changes(owner_, {.mode = 02755}), 0);
  EXPECT_EQ(row_.permissions.mode, 0755);
}

TEST_F(AttributeRulesTest, OwnerMayOnlyChangeToOwnGroup) {
  EXPECT_EQ(apply_changes(owner_, {.user = UserId(11)}), EPERM);
  EXPECT_EQ(apply_changes(owner_, {.group = GroupId(30)}), EPERM);
  EXPECT_EQ(apply_changes(group_member_, {.group = GroupId(20)}), EPERM);
  EXPECT_EQ(apply_changes(owner_, {.user = UserId(10), .group = GroupId(21)}), 0);
  EXPECT_EQ(row_.permissions.group, GroupId(21));
}

TEST_F(AttributeRulesTest, OwnerChangeClearsPrivilegeBitsExceptOnDirectories) {
  row_.type = FileType::kDirectory;
  EXPECT_EQ(apply_changes(root_, {.user = UserId(1)}), 0);
  EXPECT_EQ(row_.permissions.mode, 06775);
  row_.type = FileType::kRegular;
  EXPECT_EQ(apply_changes(root_, {.user = UserId(2)}), 0);
  EXPECT_EQ(row_.permissions.mode, 0775);
}

TEST_F(AttributeRulesTest, EmptyChangeClearsPrivilegeBitsOnlyWithOwnerRights) {
  EXPECT_EQ(apply_changes(group_member_, {}), 0);
  EXPECT_EQ(row_.permissions.mode, 06775);
  EXPECT_EQ(apply_changes(root_, {}), 0);
  EXPECT_EQ(row_.permissions.mode, 0775);
  EXPECT_EQ(row_.permissions.user, owner_.user);
}

TEST_F(AttributeRulesTest, ExplicitTimeNeedsOwnershipAndCurrentTimeNeedsWriteAccess) {
  EXPECT_EQ(apply_changes(group_member_, {.modification_time = TimeUpdate{WallTime(5s)}}), EPERM);
  EXPECT_EQ(apply_changes(other_, {.modification_time = TimeUpdate()}), EACCES);
  EXPECT_EQ(apply_changes(group_member_, {.modification_time = TimeUpdate()}), 0);
  EXPECT_EQ(row_.modification_time, now_);
  EXPECT_EQ(apply_changes(owner_, {.size = 0, .modification_time = TimeUpdate{WallTime(5s)}}), 0);
  EXPECT_EQ(row_.modification_time, WallTime(5s));
}

TEST_F(AttributeRulesTest, TruncationNeedsWritePermissionOrToken) {
  row_.permissions.mode = 04444;
  EXPECT_EQ(apply_changes(owner_, {.size = 0}), EACCES);
  EXPECT_EQ(apply_changes(root_, {.size = kMaximumFileSize + 1}), EFBIG);
  EXPECT_EQ(apply_changes(other_, {.token = OpenToken{.access_mask = kAccessWrite}, .size = 0}), 0);
  EXPECT_EQ(row_.permissions.mode, 0444);
  row_.type = FileType::kDirectory;
  EXPECT_EQ(apply_changes(root_, {.size = 0}), EISDIR);
}

TEST_F(AttributeRulesTest, TokenOverridesModeForData) {
  const Permissions closed{0, UserId(10), GroupId(20)};
  const OpenToken read_token{.access_mask = kAccessRead};
  EXPECT_TRUE(check_data_access(other_, read_token, closed, kAccessRead));
  EXPECT_FALSE(check_data_access(owner_, read_token, closed, kAccessWrite));
  EXPECT_FALSE(check_data_access(other_, std::nullopt, closed, kAccessRead));
  EXPECT_TRUE(check_data_access(owner_, std::nullopt, closed, kAccessWrite));
}

}  // namespace
}  // namespace reelfs::metadata::file
