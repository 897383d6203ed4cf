// The truncation that the kernel sends after a failed direct write, and the ftruncate that equals
// it.
#include <linux/aio_abi.h>
#include <sys/file.h>
#include <sys/syscall.h>

#include <bit>

#include "cluster/support/mount_open_files_fixture.h"
#include "runtime/real/wait_until.h"

namespace reelfs::cluster_test {
namespace {

constexpr off_t kSecondTileOffset = 1 << 20;

// The parameter says whether the daemon of the mount `c` can inspect its callers.
class MountFailedDirectWriteTest : public MountOpenFilesTest,
                                   public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    MountOpenFilesTest::SetUp();
    ASSERT_TRUE(run_script(fmt::format(R"sh(
      mkdir c
      {} reelfs mount --config cluster/client.toml --foreground c >c.log 2>&1 3>&- &
      until mountpoint -q c; do kill -0 $!; sleep 0.05; done
    )sh",
                                       GetParam() ? "" : "unshare --pid --fork")));
  }
  void TearDown() override {
    EXPECT_TRUE(run_script("fusermount3 -quz c"));
    MountOpenFilesTest::TearDown();
  }

  void write_remote_tile() const { EXPECT_TRUE(write_file_text(open_file("b/file"), "tile")); }
  [[nodiscard]] std::string read_remote_file() const { return read_file_text(open_file("b/file")); }

  // An address in the first page, which is never mapped.
  static const void* get_invalid_buffer() { return std::bit_cast<const void*>(uintptr_t{1}); }
};

INSTANTIATE_TEST_SUITE_P(, MountFailedDirectWriteTest, testing::Bool(), [](const auto& parameter) {
  return parameter.param ? "InspectedCaller" : "InvisibleCaller";
});

TEST_P(MountFailedDirectWriteTest, InvalidBufferKeepsTheDataOfAnotherMount) {
  const FileDescriptor file = open_file("c/file");
  ASSERT_EQ(fcntl(file.get_value(), F_SETFL, O_DIRECT), 0);
  write_remote_tile();
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_EQ(
        get_error_number(pwrite(file.get_value(), get_invalid_buffer(), 1, kSecondTileOffset)),
        EFAULT);
    EXPECT_EQ(read_remote_file(), "tile");
  }
}

TEST_P(MountFailedDirectWriteTest, AsynchronousWriteDoesNotUndoTheTruncationOfAnotherMount) {
  write_remote_tile();
  const FileDescriptor file = open_file("c/file", O_WRONLY | O_DIRECT);
  ASSERT_EQ(truncate(get_path("b/file").c_str(), 1), 0);
  aio_context_t context = 0;
  ASSERT_EQ(syscall(SYS_io_setup, 1, &context), 0);
  iocb request{.aio_lio_opcode = IOCB_CMD_PWRITE,
               .aio_fildes = static_cast<uint32_t>(file.get_value()),
               .aio_buf = std::bit_cast<uint64_t>(get_invalid_buffer()),
               .aio_nbytes = 1,
               .aio_offset = kSecondTileOffset};
  iocb* requests = &request;
  ASSERT_EQ(syscall(SYS_io_submit, context, 1, &requests), 1);
  io_event completion = {};
  EXPECT_EQ(syscall(SYS_io_getevents, context, 1, 1, &completion, nullptr), 1);
  EXPECT_EQ(completion.res, -EFAULT);
  syscall(SYS_io_destroy, context);
  EXPECT_EQ(read_remote_file(), "t");
}

TEST_P(MountFailedDirectWriteTest, TruncationToTheOutdatedSizeAppliesOrIsInterrupted) {
  const FileDescriptor file = open_file("c/file");
  write_remote_tile();
  int error_number = get_error_number(ftruncate(file.get_value(), 0));
  EXPECT_EQ(error_number, GetParam() ? 0 : EINTR);
  EXPECT_EQ(read_remote_file(), GetParam() ? "" : "tile");
  EXPECT_TRUE(wait_until([&] {
    if (error_number != 0) error_number = get_error_number(ftruncate(file.get_value(), 0));
    return error_number == 0;
  }));
  EXPECT_EQ(read_remote_file(), "");
}

TEST_P(MountFailedDirectWriteTest, TruncationSucceedsAfterAnOpenALockOrAnOwnWrite) {
  write_remote_tile();
  const FileDescriptor file = open_file("c/file");
  for (const off_t size : {4, 0, 0}) EXPECT_EQ(ftruncate(file.get_value(), size), 0) << size;
  write_remote_tile();
  ASSERT_EQ(flock(file.get_value(), LOCK_EX), 0);
  EXPECT_EQ(ftruncate(file.get_value(), 0), 0);
  ASSERT_TRUE(write_file_text(file, "padded"));
  EXPECT_EQ(ftruncate(file.get_value(), 3), 0);
  EXPECT_EQ(read_remote_file(), "pad");
}

TEST_P(MountFailedDirectWriteTest, TruncationSucceedsAfterATruncatingOpenBesideAnotherWriter) {
  const FileDescriptor other_file = open_file("c/file");
  for (const int flags : {O_RDWR | O_TRUNC, O_RDWR | O_CREAT | O_TRUNC}) {
    ASSERT_TRUE(write_file_text(other_file, "pixels"));
    EXPECT_EQ(ftruncate(open_file("c/file", flags).get_value(), 3), 0);
    EXPECT_EQ(read_remote_file(), std::string(3, '\0'));
  }
}

TEST_P(MountFailedDirectWriteTest, TruncationToThePresentSizeClearsSetuid) {
  EXPECT_TRUE(run_script(R"sh(
    printf tile >c/file; chmod 6777 c/file
    setpriv --reuid 4001 --regid 4001 --clear-groups perl -e 'truncate(STDOUT, 4) or die $!' 1<>c/file
    [[ $(stat -c %a b/file) == 777 ]]
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
