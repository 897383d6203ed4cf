#include "fuse/link_protection.h"

#include <gtest/gtest.h>

namespace reelfs::fuse {
namespace {

TEST(LinkProtectionTest, OthersLinkOnlyPlainFilesThatTheyCanReadAndWrite) {
  const auto is_safe = [](uint32_t user, uint16_t mode, FileType type = FileType::kRegular) {
    return is_safe_link_source(
        {UserId(user), GroupId(user)},
        {.type = type, .mode = mode, .user = UserId(1), .group = GroupId(1)});
  };
  EXPECT_TRUE(is_safe(1, 04000));
  EXPECT_TRUE(is_safe(2, 0666));
  EXPECT_TRUE(is_safe(2, 02666));
  EXPECT_FALSE(is_safe(2, 0664));
  EXPECT_FALSE(is_safe(2, 04666));
  EXPECT_FALSE(is_safe(2, 02676));
  EXPECT_FALSE(is_safe(2, 0666, FileType::kFifo));
}

}  // namespace
}  // namespace reelfs::fuse
