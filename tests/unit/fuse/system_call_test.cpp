#include "fuse/caller/system_call.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>

#include <cstdio>

namespace reelfs::fuse {
namespace {

SystemCall make_system_call(int number, int third_argument = 0, int fifth_argument = 0) {
  return SystemCall(
      fmt::format("{} 0xffffffffffffff9c 0x7ffd0 {:#x} 0x0 {:#x} 0x0 0x7ffd00000000 0x2", number,
                  third_argument, fifth_argument));
}

TEST(SystemCallTest, OnlyKnownCallsMayGetOldTimes) {
  EXPECT_TRUE(make_system_call(SYS_openat).needs_only_permissions());
  for (const int number : {SYS_newfstatat, SYS_statx, SYS_io_uring_enter})
    EXPECT_FALSE(make_system_call(number).needs_only_permissions());
  for (const char* description : {"", "running", "-1 0x1 0x2"})
    EXPECT_FALSE(SystemCall(description).needs_only_permissions());
}

TEST(SystemCallTest, OnlyKnownCallsKeepNoHiddenReference) {
  EXPECT_FALSE(make_system_call(SYS_statx).may_keep_hidden_reference());
  EXPECT_FALSE(make_system_call(SYS_openat, O_RDWR).may_keep_hidden_reference());
  EXPECT_TRUE(make_system_call(SYS_openat, O_PATH).may_keep_hidden_reference());
  for (const int number : {SYS_chdir, SYS_chroot, SYS_mount, SYS_openat2, SYS_io_uring_enter})
    EXPECT_TRUE(make_system_call(number).may_keep_hidden_reference());
  EXPECT_TRUE(SystemCall().may_keep_hidden_reference());
}

TEST(SystemCallTest, OpenOfA32BitProgramMayKeepAHiddenReference) {
  EXPECT_TRUE(SystemCall("5 0x804a000 0x200000 0x0 0x0 0x0 0x0 0xffd01000 0x8049000")
                  .may_keep_hidden_reference());
}

TEST(SystemCallTest, NumberOfAnIoUringWorkerIsIgnored) {
  const SystemCall call(fmt::format("{} 0xffffff9c 0x7ffd0 0x0 0x0 0x0 0x0 0x0 0x0", SYS_openat));
  EXPECT_TRUE(call.may_keep_hidden_reference());
  EXPECT_FALSE(call.needs_only_permissions());
}

TEST(SystemCallTest, FlagsDecideWhetherACreateIsExclusive) {
  EXPECT_TRUE(make_system_call(SYS_openat, O_CREAT | O_EXCL).creates_exclusively());
  for (const int flags : {O_CREAT, O_EXCL, O_CREAT | O_EXCL | O_PATH})
    EXPECT_FALSE(make_system_call(SYS_openat, flags).creates_exclusively());
}

TEST(SystemCallTest, FlagsDecideWhetherADirectoryIsDeleted) {
  EXPECT_TRUE(make_system_call(SYS_unlinkat, AT_REMOVEDIR).may_delete_directory());
  EXPECT_FALSE(make_system_call(SYS_unlinkat).may_delete_directory());
  EXPECT_TRUE(make_system_call(SYS_renameat, 0, RENAME_NOREPLACE).may_delete_directory());
  EXPECT_FALSE(make_system_call(SYS_renameat2, 0, RENAME_NOREPLACE).may_delete_directory());
}

// The check is expected to fail: int 0x80 has the numbers of a 32-bit program, where 195 is stat64.
// A daemon that cannot read kernel stacks has only this description.
TEST(SystemCallTest, NumberOfA32BitCallInA64BitProgramIsIgnored) {
  const SystemCall call("195 0x804a000 0x804b000 0x0 0x0 0x0 0x0 0x7ffc00001000 0x401000");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(call.needs_only_permissions()), "needs_only_permissions");
}

// 195 is stat64 there, and llistxattr here.
TEST(SystemCallTest, NumberOfA32BitProgramIsIgnored) {
  EXPECT_FALSE(SystemCall("195 0x804a000 0x804b000 0x0 0x0 0x0 0x0 0xffd01000 0x8049000")
                   .needs_only_permissions());
}

}  // namespace
}  // namespace reelfs::fuse
