#include "fuse/permissions/private_directory.h"

#include <gtest/gtest.h>

namespace reelfs::fuse {
namespace {

Permissions make_owned_permissions(uint16_t mode, Acl masked_entries = {}) {
  return {mode, UserId(1000), GroupId(2000), {.masked_entries = std::move(masked_entries)}};
}

TEST(PrivateDirectoryTest, ContinuesOnlyAParentWithTheSameRights) {
  const Permissions parent = make_owned_permissions(02770);
  EXPECT_TRUE(continues_private_parent(make_owned_permissions(0770), parent));
  for (const Permissions& directory :
       {make_owned_permissions(0750), make_owned_permissions(0775),
        make_owned_permissions(0770, {{AclTag::kUser, 1001, kAccessAll}}),
        Permissions{0770, UserId(1001), parent.group}, Permissions{0770, parent.user, GroupId(7)}})
    EXPECT_FALSE(continues_private_parent(directory, parent)) << std::oct << directory.mode;
}

TEST(PrivateDirectoryTest, DoesNotContinueIfItIsPublicOrGrantsARightWithoutSearch) {
  for (const Permissions& permissions :
       {make_owned_permissions(0755), make_owned_permissions(0774), make_owned_permissions(0760),
        make_owned_permissions(0070),
        make_owned_permissions(0770, {{AclTag::kUser, 1001, kAccessRead}})})
    EXPECT_FALSE(continues_private_parent(permissions, permissions))
        << std::oct << permissions.mode;
}

}  // namespace
}  // namespace reelfs::fuse
