#include "fuse/relocation/placeholder_table.h"

#include <gtest/gtest.h>
#include <linux/fuse.h>

#include <cstring>

namespace reelfs::fuse {
namespace {

class PlaceholderTableTest : public testing::Test {
 protected:
  static constexpr KernelNodeId kParent{2};
  static constexpr KernelNodeId kPlaceholder{3};
  static constexpr pid_t kCaller = 100;
  static constexpr pid_t kOtherThread = 101;
  static constexpr pid_t kInvisibleThread = 0;

  bool must_request_wait(pid_t thread_id, KernelNodeId node, uint32_t opcode = FUSE_GETATTR,
                         const std::string& attribute_name = "") {
    const fuse_in_header header{
        .opcode = opcode, .nodeid = node.value, .pid = static_cast<uint32_t>(thread_id)};
    std::string request =
        std::string(sizeof(header) + sizeof(fuse_getxattr_in), '\0') + attribute_name;
    std::memcpy(request.data(), &header, sizeof(header));
    return table_.record_request(request.c_str()).has_value();
  }

  Future<RelocationOutcome> relocation_;
  PlaceholderTable table_;
};

TEST_F(PlaceholderTableTest, RequestsWaitUntilTheRelocationEnds) {
  table_.add_placeholder(kPlaceholder, {relocation_, kParent, kCaller});
  EXPECT_FALSE(must_request_wait(kOtherThread, kParent));
  EXPECT_TRUE(must_request_wait(kCaller, kPlaceholder));
  EXPECT_TRUE(must_request_wait(kOtherThread, kPlaceholder));
  relocation_.set_value(RelocationOutcome::kRelocated);
  EXPECT_FALSE(must_request_wait(kCaller, kPlaceholder));
}

TEST_F(PlaceholderTableTest, RenameOfThePlaceholderDoesNotWait) {
  for (const pid_t thread_id : {kCaller, kInvisibleThread}) {
    table_.add_placeholder(kPlaceholder, {relocation_, kParent, thread_id});
    EXPECT_FALSE(must_request_wait(thread_id, kParent));
    EXPECT_FALSE(must_request_wait(thread_id, kPlaceholder));
  }
}

TEST_F(PlaceholderTableTest, UnrelatedRequestOfAnInvisibleThreadKeepsTheWait) {
  table_.add_placeholder(kPlaceholder, {relocation_, kParent, kInvisibleThread});
  EXPECT_FALSE(must_request_wait(kInvisibleThread, kRootNode));
  EXPECT_TRUE(must_request_wait(kInvisibleThread, kPlaceholder));
}

TEST_F(PlaceholderTableTest, ReadOfASecurityLabelDoesNotWait) {
  table_.add_placeholder(kPlaceholder, {relocation_, kParent, kCaller});
  EXPECT_FALSE(must_request_wait(kCaller, kPlaceholder, FUSE_GETXATTR, "security.selinux"));
  EXPECT_TRUE(must_request_wait(kCaller, kPlaceholder, FUSE_GETXATTR, "user.state"));
}

}  // namespace
}  // namespace reelfs::fuse
