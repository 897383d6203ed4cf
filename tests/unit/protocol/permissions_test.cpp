#include "protocol/permissions.h"

#include <gtest/gtest.h>

namespace reelfs {
namespace {

bool is_access_allowed(const Credentials& credentials, uint16_t mode, uint8_t access_mask) {
  return check_access(credentials, {mode, UserId(10), GroupId(20)}, FileType::kRegular, access_mask)
      .has_value();
}

TEST(Permissions, OnlyTheFirstMatchingClassApplies) {
  EXPECT_FALSE(is_access_allowed({UserId(10), GroupId(20)}, 0077, kAccessRead));
  EXPECT_FALSE(is_access_allowed({UserId(11), GroupId(20)}, 0707, kAccessRead));
  EXPECT_TRUE(is_access_allowed({UserId(11), GroupId(21)}, 0004, kAccessRead));
}

TEST(Permissions, SupplementaryGroupGrantsAccess) {
  EXPECT_TRUE(is_access_allowed({UserId(11), GroupId(1), {GroupId(20)}}, 0060, kAccessWrite));
  EXPECT_FALSE(is_access_allowed({UserId(11), GroupId(1), {GroupId(21)}}, 0060, kAccessWrite));
}

TEST(Permissions, RootExecutesOnlyFilesWithAnExecuteBit) {
  EXPECT_TRUE(is_access_allowed({}, 0, kAccessRead | kAccessWrite));
  EXPECT_FALSE(is_access_allowed({}, 0666, kAccessExecute));
  EXPECT_TRUE(is_access_allowed({}, 0001, kAccessExecute));
}

TEST(Names, AnyBytesUpTo255AreAccepted) {
  EXPECT_TRUE(check_name(std::string(255, '\xff')));
  EXPECT_TRUE(has_error(check_name(std::string(256, 'a')), ErrorCode::kNameTooLong));
  for (const std::string& name :
       {std::string(), std::string(".."), std::string("a/b"), std::string("a\0b", 3)}) {
    EXPECT_TRUE(has_error(check_name(name), ErrorCode::kInvalidArgument));
  }
}

}  // namespace
}  // namespace reelfs
