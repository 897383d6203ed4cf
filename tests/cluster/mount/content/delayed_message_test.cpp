// Races for the kernel's names, sizes and pages, forced by the delay of one message of the daemon.
#include <gtest/gtest-spi.h>
#include <linux/aio_abi.h>
#include <linux/fuse.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <functional>
#include <future>

#include "cluster/support/mount_open_files_fixture.h"
#include "fuse/kernel/kernel_version.h"
#include "runtime/real/wait_until.h"

namespace reelfs::cluster_test {
namespace {

class MountDelayedMessageTest : public MountSemanticsTest {
 protected:
  static constexpr off_t kOldSize = 64 * kMappedPageSize;
  static constexpr off_t kTailOffset = 16 * kMappedPageSize;

  void SetUp() override {
    ASSERT_TRUE(start_cluster(1));
    ASSERT_TRUE(mount_through_node(0, "b"));
    ASSERT_TRUE(
        run_script("mkdir a; REELFS_DELAY_DIRECTORY=$PWD LD_PRELOAD=" DELAYED_MESSAGE_LIBRARY
                   " reelfs mount --config cluster/client.toml a"));
    remote_ = open_file("b/file", O_WRONLY | O_CREAT | O_SYNC);
    ASSERT_TRUE(write_file_text(remote_, std::string(kOldSize, 'x')));
    local_ = open_file("a/file");
  }

  void TearDown() override {
    local_ = FileDescriptor();
    remote_ = FileDescriptor();
    EXPECT_TRUE(run_script("fusermount3 -uz a"));
    MountSemanticsTest::TearDown();
  }

  static std::string format_delay_name(size_t body_length) {
    return fmt::format("delay-{}", sizeof(fuse_out_header) + body_length);
  }

  // Delays the first message of `call` with a body of `body_length` bytes, until the file "delayed"
  // is removed.
  [[nodiscard]] std::future<void> start_delayed_call(size_t body_length,
                                                     const std::function<void()>& call) const {
    EXPECT_TRUE(open_file(format_delay_name(body_length)).is_open());
    auto completion = std::async(std::launch::async, call);
    EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(get_path("delayed")); }));
    // After a failure, nothing would release a later message.
    std::filesystem::remove(get_path(format_delay_name(body_length)));
    return completion;
  }

  // Starts `second_call` during that delay. It may wait for the message.
  void run_during_delay(size_t body_length, const std::function<void()>& first_call,
                        const std::function<void()>& second_call) const {
    const auto first_completion = start_delayed_call(body_length, first_call);
    const auto second_completion = std::async(std::launch::async, second_call);
    second_completion.wait_for(200ms);
    std::filesystem::remove(get_path("delayed"));
    first_completion.wait();
  }

  // Makes `call` while a direct read of "new" has pinned a mapped page. Returns the page's
  // committed content.
  std::string read_into_mapping_during(const std::function<void()>& call,
                                       size_t file_size = kMappedPageSize) const {
    EXPECT_TRUE(run_script(
        fmt::format("printf new >b/source; mkdir b/wip; truncate -s {} b/wip/frame", file_size)));
    const FileDescriptor source = open_file("a/source", O_RDONLY | O_DIRECT);
    const SharedMapping mapping(open_file("a/wip/frame"), 3);
    // The reply that fills the page can have the length of the delayed one.
    EXPECT_STREQ(mapping.get_data(), "");
    const auto completion = start_delayed_call(
        3, [&] { EXPECT_EQ(read(source.get_value(), mapping.get_data(), 3), 3); });
    call();
    std::filesystem::remove(get_path("delayed"));
    completion.wait();
    EXPECT_EQ(mapping.synchronize_pages(), 0);
    return read_file_text(open_file("b/wip/frame")).substr(0, 3);
  }

  // Runs `remote_script` in "b" between the kernel's lookups of "source" and "destination" in "a".
  // Returns the errno of the rename.
  [[nodiscard]] int rename_during_script(unsigned flags, const std::string& remote_script) const {
    const FileDescriptor root = open_file("a", O_PATH);
    int error_number = 0;
    const auto completion = start_delayed_call(sizeof(fuse_entry_out), [&] {
      error_number = get_error_number(
          renameat2(root.get_value(), "source", root.get_value(), "destination", flags));
    });
    EXPECT_TRUE(run_script("cd b; " + remote_script));
    std::filesystem::remove(get_path("delayed"));
    completion.wait();
    return error_number;
  }

  FileDescriptor local_;
  FileDescriptor remote_;
};

// The kernel discards the dirty pages beyond a size that it lowers.
TEST_F(MountDelayedMessageTest, ReplyToASetattrDoesNotLowerTheSize) {
  uint64_t cached_size = 0;
  run_during_delay(
      sizeof(fuse_attr_out), [&] { EXPECT_EQ(fchmod(local_.get_value(), 0644), 0); },
      [&] {
        EXPECT_EQ(ftruncate(remote_.get_value(), 2 * kOldSize), 0);
        read_range_text(local_, kOldSize, 1);
        cached_size = read_descriptor_size(local_, AT_STATX_DONT_SYNC);
      });
  EXPECT_GE(read_descriptor_size(local_, AT_STATX_DONT_SYNC), cached_size);
}

TEST_F(MountDelayedMessageTest, RaiseForAReaderDoesNotFollowALocalTruncation) {
  ASSERT_TRUE(write_file_text(remote_, "x", kOldSize));
  run_during_delay(
      sizeof(fuse_notify_inval_inode_out),
      [&] { read_descriptor_size(local_, AT_STATX_FORCE_SYNC); },
      [&] { EXPECT_EQ(ftruncate(local_.get_value(), 0), 0); });
  EXPECT_EQ(read_descriptor_size(local_, AT_STATX_DONT_SYNC), 0);
}

TEST_F(MountDelayedMessageTest, AppendDoesNotRestoreTheOldSizeAfterAnOpen) {
  const FileDescriptor appender = open_file("a/file", O_WRONLY | O_APPEND);
  FileDescriptor reader;
  run_during_delay(
      sizeof(fuse_write_out), [&] { EXPECT_TRUE(write_file_text(appender, "x")); },
      [&] {
        EXPECT_EQ(ftruncate(remote_.get_value(), 0), 0);
        reader = open_file("a/file", O_RDONLY);
      });
  EXPECT_EQ(read_descriptor_size(reader, AT_STATX_DONT_SYNC), 0);
}

// The write makes the kernel ignore the end of the file in the short reply.
TEST_F(MountDelayedMessageTest, ReadAfterARemoteTruncationReturnsNoZeros) {
  ASSERT_EQ(ftruncate(remote_.get_value(), kTailOffset + 3), 0);
  run_during_delay(
      3, [&] { EXPECT_EQ(read_range_text(local_, kTailOffset, 6), "xxx"); },
      [&] { EXPECT_TRUE(write_file_text(local_, "x")); });
}

TEST_F(MountDelayedMessageTest, ReadDuringALocalTruncationReturnsNoZeros) {
  run_during_delay(
      sizeof(fuse_attr_out), [&] { EXPECT_EQ(ftruncate(local_.get_value(), kTailOffset + 3), 0); },
      [&] { EXPECT_EQ(read_range_text(local_, kTailOffset, 6), "xxx"); });
}

// The kernel computes its size after an append from the old one.
TEST_F(MountDelayedMessageTest, AppendAfterARemoteTruncationExposesNoPadding) {
  const FileDescriptor appender = open_file("a/file", O_WRONLY | O_APPEND);
  ASSERT_EQ(ftruncate(remote_.get_value(), 0), 0);
  run_during_delay(
      sizeof(fuse_write_out), [&] { EXPECT_TRUE(write_file_text(appender, "new")); },
      [&] { EXPECT_EQ(read_range_text(local_, 0, 6), "new"); });
  EXPECT_EQ(read_range_text(local_, 0, 6), "new");
}

// The dirty page stays in the cache until its write-back has a reply.
TEST_F(MountDelayedMessageTest, KnownIssueExtensionOfADirtyPageExposesNoPadding) {
  ASSERT_EQ(ftruncate(local_.get_value(), 3), 0);
  const SharedMapping mapping(local_, 3);
  mapping.store_text(0, "own");
  ASSERT_TRUE(write_file_text(remote_, "new", 3));
  const auto completion = start_delayed_call(
      sizeof(fuse_write_out), [&] { EXPECT_EQ(ftruncate(local_.get_value(), kOldSize), 0); });
  const std::string content = read_range_text(local_, 0, 6);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(content, "ownnew"), "ownnew");
  std::filesystem::remove(get_path("delayed"));
  completion.wait();
  ASSERT_EQ(mapping.synchronize_pages(), 0);
  EXPECT_EQ(read_range_text(open_file("b/file"), 0, 6), "ownnew");
}

// The stat has seen a larger size, so the truncation shrinks the file and extends the kernel's.
TEST_F(MountDelayedMessageTest, TruncationBesideAStatWritesNoPaddingBack) {
  ASSERT_EQ(ftruncate(local_.get_value(), 3), 0);
  const SharedMapping mapping(local_, 3);
  mapping.store_text(0, "own");
  ASSERT_TRUE(write_file_text(remote_, "new and longer", 3));
  run_during_delay(
      sizeof(fuse_notify_inval_inode_out),
      [&] { read_descriptor_size(local_, AT_STATX_FORCE_SYNC); },
      [&] { EXPECT_EQ(ftruncate(local_.get_value(), 6), 0); });
  ASSERT_EQ(fsync(local_.get_value()), 0);
  EXPECT_EQ(read_file_text(open_file("b/file")), "ownnew");
}

// The daemon has seen the smaller size, and the kernel has not.
TEST_F(MountDelayedMessageTest, TruncationAfterARemoteShrinkAndRegrowthWritesNoPaddingBack) {
  ASSERT_EQ(ftruncate(local_.get_value(), kTailOffset + 3), 0);
  const SharedMapping mapping(local_, kTailOffset + 3);
  mapping.store_text(kTailOffset, "own");
  ASSERT_EQ(ftruncate(remote_.get_value(), 3), 0);
  const auto completion = start_delayed_call(
      sizeof(fuse_attr_out), [&] { read_descriptor_size(local_, AT_STATX_FORCE_SYNC); });
  EXPECT_TRUE(write_file_text(remote_, "new and longer", kTailOffset + 3));
  EXPECT_EQ(ftruncate(local_.get_value(), kTailOffset + 6), 0);
  std::filesystem::remove(get_path("delayed"));
  completion.wait();
  ASSERT_EQ(fsync(local_.get_value()), 0);
  EXPECT_EQ(read_range_text(open_file("b/file"), kTailOffset + 3, 3), "new");
}

// Some builds of Linux omit the zeroing of a write-back during a write, so these tests also do it.
class MountWrittenPaddingTest : public MountDelayedMessageTest {
 protected:
  using WriteFunction = std::function<ssize_t(char* data, size_t length)>;

  static constexpr off_t kHeaderSize = 3;
  static constexpr size_t kPaddingLength = kMappedPageSize - kHeaderSize;

  void SetUp() override {
    MountDelayedMessageTest::SetUp();
    ASSERT_EQ(ftruncate(local_.get_value(), 0), 0);
    ASSERT_TRUE(write_file_text(local_, "old"));
    mapping_.emplace(local_, kHeaderSize);
    mapping_->store_text(0, "1st");
  }

  void TearDown() override {
    mapping_.reset();
    MountDelayedMessageTest::TearDown();
  }

  static bool can_zero_padding() { return !fuse::is_kernel_older_than("6.17"); }

  void start_write_back() const {
    const uint64_t size = read_descriptor_size(local_, AT_STATX_DONT_SYNC);
    if (can_zero_padding()) mapping_->store_text(size, std::string(kMappedPageSize - size, '\0'));
    EXPECT_EQ(sync_file_range(local_.get_value(), 0, 0, SYNC_FILE_RANGE_WRITE), 0);
  }

  [[nodiscard]] std::string store_and_read_remotely() const {
    mapping_->store_text(0, "2nd");
    EXPECT_EQ(fsync(local_.get_value()), 0);
    return read_file_text(open_file("b/file"));
  }

  // The write-back starts when `write_data` has copied to the first page, and waits for the last
  // byte of its buffer. Returns the number of the written bytes that are stored.
  [[nodiscard]] size_t write_back_before_request(const WriteFunction& write_data) const {
    EXPECT_TRUE(run_script(fmt::format("printf n%{}s '' >b/source", kMappedPageSize - 1)));
    auto* const buffer = static_cast<char*>(mmap(
        nullptr, 2 * kMappedPageSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    std::fill_n(buffer, kMappedPageSize, 'n');
    EXPECT_NE(mmap(buffer + kMappedPageSize, kMappedPageSize, PROT_READ, MAP_PRIVATE | MAP_FIXED,
                   open_file("a/source", O_RDONLY).get_value(), 0),
              MAP_FAILED);
    // The open may have dropped the page.
    mapping_->store_text(0, "1st");
    const auto completion = start_delayed_call(kMappedPageSize, [&] {
      EXPECT_EQ(write_data(buffer + kHeaderSize, kPaddingLength + 1), kPaddingLength + 1);
    });
    start_write_back();
    std::filesystem::remove(get_path("delayed"));
    completion.wait();
    munmap(buffer, 2 * kMappedPageSize);
    return std::ranges::count(store_and_read_remotely().substr(kHeaderSize), 'n');
  }

  std::optional<SharedMapping> mapping_;
};

TEST_F(MountWrittenPaddingTest, WriteBackKeepsTheBytesOfAnExtendingWrite) {
  const auto completion = start_delayed_call(
      sizeof(fuse_write_out), [&] { EXPECT_TRUE(write_file_text(local_, "new", kHeaderSize)); });
  start_write_back();
  std::filesystem::remove(get_path("delayed"));
  completion.wait();
  EXPECT_EQ(store_and_read_remotely(), "2ndnew");
}

TEST_F(MountWrittenPaddingTest, WriteBackBeforeTheRequestKeepsTheBytesOfAPwrite) {
  const auto write_data = [&](char* data, size_t length) {
    return pwrite(local_.get_value(), data, length, kHeaderSize);
  };
  EXPECT_EQ(write_back_before_request(write_data), kPaddingLength + 1);
}

TEST_F(MountWrittenPaddingTest, SecondWriteBackBeforeTheRequestKeepsTheBytesOfAWritev) {
  ASSERT_EQ(mapping_->synchronize_pages(), 0);
  ASSERT_EQ(lseek(local_.get_value(), 1, SEEK_SET), 1);
  const auto write_data = [&](char* data, size_t length) {
    std::string prefix = "st";
    const std::array<iovec, 2> buffers = {{{prefix.data(), prefix.size()}, {data, length}}};
    return writev(local_.get_value(), buffers.data(), buffers.size()) - std::ssize(prefix);
  };
  EXPECT_EQ(write_back_before_request(write_data), kPaddingLength + 1);
}

TEST_F(MountWrittenPaddingTest, WriteBackBeforeTheRequestKeepsTheBytesOfASplitWrite) {
  ASSERT_EQ(lseek(local_.get_value(), kHeaderSize, SEEK_SET), kHeaderSize);
  const auto write_data = [&](char* data, size_t length) {
    std::string suffix(size_t{2} << 20, 'x');
    const std::array<iovec, 2> buffers = {{{data, length}, {suffix.data(), suffix.size()}}};
    return writev(local_.get_value(), buffers.data(), buffers.size()) - std::ssize(suffix);
  };
  EXPECT_EQ(write_back_before_request(write_data), kPaddingLength + 1);
}

// The size rises after the kernel has chosen the offset, while it waits for the buffer.
TEST_F(MountDelayedMessageTest, AppendKeepsItsZerosBesideARemoteAppend) {
  ASSERT_TRUE(run_script("printf own >b/source; truncate -s 4096 b/source; printf old >b/log"));
  const FileDescriptor log = open_file("a/log");
  ASSERT_EQ(fcntl(log.get_value(), F_SETFL, O_APPEND), 0);
  ASSERT_EQ(read_range_text(log, 0, 3), "old");
  const SharedMapping buffer(open_file("a/source"), kMappedPageSize);
  const auto completion = start_delayed_call(
      kMappedPageSize, [&] { EXPECT_EQ(write(log.get_value(), buffer.get_data(), 9), 9); });
  EXPECT_TRUE(run_script("printf new >>b/log"));
  EXPECT_EQ(read_descriptor_size(log, AT_STATX_FORCE_SYNC), 6);
  EXPECT_EQ(read_range_text(log, 0, 3), "old");
  std::filesystem::remove(get_path("delayed"));
  completion.wait();
  EXPECT_EQ(read_file_text(open_file("b/log")), "oldnewown" + std::string(6, '\0'));
}

// The daemon cannot find the buffer of this call.
TEST_F(MountWrittenPaddingTest, KnownIssueWriteBackBeforeTheRequestKeepsAnAsynchronousWrite) {
  if (!can_zero_padding()) GTEST_SKIP() << "a write-back zeroes no padding before Linux 6.17";
  const auto write_data = [&](char* data, size_t length) {
    aio_context_t context = 0;
    EXPECT_EQ(syscall(SYS_io_setup, 1, &context), 0);
    iocb request{.aio_lio_opcode = IOCB_CMD_PWRITE,
                 .aio_fildes = static_cast<uint32_t>(local_.get_value()),
                 .aio_buf = std::bit_cast<uint64_t>(data),
                 .aio_nbytes = length,
                 .aio_offset = kHeaderSize};
    iocb* requests = &request;
    io_event event = {};
    EXPECT_EQ(syscall(SYS_io_submit, context, 1, &requests), 1);
    EXPECT_EQ(syscall(SYS_io_getevents, context, 1, 1, &event, nullptr), 1);
    syscall(SYS_io_destroy, context);
    return event.res;
  };
  const size_t stored_count = write_back_before_request(write_data);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stored_count, kPaddingLength + 1), "stored_count");
}

TEST_F(MountDelayedMessageTest, TruncatingOpenWritesNoPageBackAfterItsTruncation) {
  const SharedMapping mapping(local_, 3);
  mapping.store_text(0, "old");
  run_during_delay(
      sizeof(fuse_notify_inval_inode_out),
      [&] { EXPECT_TRUE(open_file("a/file", O_WRONLY | O_TRUNC).is_open()); },
      [&] { EXPECT_TRUE(write_file_text(remote_, "new")); });
  ASSERT_EQ(fsync(local_.get_value()), 0);
  const std::string content = read_file_text(open_file("b/file"));
  EXPECT_TRUE(content.empty() || content == "new") << content;
}

// The kernel keeps its size during such a write, which can wait for the page of a read.
TEST_F(MountDelayedMessageTest, ShortReadDuringAnExtendingWriteReturnsItsContent) {
  const FileDescriptor writer = open_file("a/file", O_RDWR | O_SYNC);
  const auto completion = start_delayed_call(
      sizeof(fuse_write_out), [&] { EXPECT_TRUE(write_file_text(writer, "x", kOldSize)); });
  EXPECT_EQ(ftruncate(remote_.get_value(), 3), 0);
  EXPECT_EQ(read_range_text(local_, 0, 3), "xxx");
  std::filesystem::remove(get_path("delayed"));
  completion.wait();
}

// The create finds a FIFO, whose repeated open sends no request. The next call has equal arguments.
TEST_F(MountDelayedMessageTest, EntryThatWonACreateRaceIsNotReturnedToTheNextCall) {
  std::ofstream(get_path("creator.py")) << R"py(
import concurrent.futures, ctypes, os, stat, time
base, path = os.getcwd(), ctypes.create_string_buffer(4096)
os.mkdir("b/shot")
open("b/shot/new", "w").close()
os.chdir("a/shot")
def open_type(name):
    path.value = name.encode()
    libc = ctypes.CDLL(None)
    arguments = (-100, ctypes.addressof(path), os.O_CREAT | os.O_RDWR, 0o644, 0, 0)
    openat_number = {"x86_64": 257, "aarch64": 56}[os.uname().machine]
    return stat.S_IFMT(os.fstat(libc.syscall(*map(ctypes.c_long, (openat_number, *arguments)))).st_mode)
def open_twice():
    assert open_type(f"{base}/a/shot/x") == stat.S_IFIFO
    os.rename(f"{base}/b/shot/new", f"{base}/b/shot/x")
    assert open_type("x") == stat.S_IFREG
open(f"{base}/delay-16", "w").close()
with concurrent.futures.ThreadPoolExecutor(1) as executor:
    calls = executor.submit(open_twice)
    while not os.path.exists(f"{base}/delayed"):
        time.sleep(0.01)
    os.mkfifo(f"{base}/b/shot/x")
    os.unlink(f"{base}/delayed")
    calls.result()
)py";
  EXPECT_TRUE(run_script("python3 creator.py"));
}

// The parameter is true if an open precedes the store.
class MountHolePunchTest : public MountDelayedMessageTest,
                           public testing::WithParamInterface<bool> {};

TEST_P(MountHolePunchTest, MountsAgreeAfterAStoreDuringAHolePunch) {
  const SharedMapping mapping(local_, 1);
  ASSERT_EQ(read_file_text(local_).size(), kOldSize);
  // After a write the kernel sends no getxattr, whose reply would be the delayed one.
  ASSERT_TRUE(write_file_text(local_, "x"));
  const auto completion = start_delayed_call(0, [&] {
    EXPECT_EQ(fallocate(local_.get_value(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 1), 0);
  });
  const auto store = std::async(std::launch::async, [&] {
    if (GetParam()) EXPECT_TRUE(open_file("a/file", O_RDONLY).is_open());
    mapping.store_text(0, "S");
    EXPECT_EQ(sync_file_range(local_.get_value(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT), 0);
  });
  store.wait_for(1s);
  std::filesystem::remove(get_path("delayed"));
  completion.wait();
  store.wait();
  ASSERT_EQ(mapping.synchronize_pages(), 0);
  EXPECT_EQ(read_range_text(open_file("a/file"), 0, 1), read_range_text(open_file("b/file"), 0, 1));
}

INSTANTIATE_TEST_SUITE_P(ConcurrentOpen, MountHolePunchTest, testing::Bool());

class MountPinnedPageTest : public MountDelayedMessageTest,
                            public testing::WithParamInterface<size_t> {};

TEST_P(MountPinnedPageTest, StatAndRenamesKeepAPinnedPage) {
  const auto use_file = [&] {
    EXPECT_EQ(std::filesystem::file_size(get_path("a/wip/frame")), GetParam());
    for (const std::string path : {"a/wip", "a/wip/frame"}) {
      std::filesystem::rename(get_path(path), get_path("a/renamed"));
      std::filesystem::rename(get_path("a/renamed"), get_path(path));
    }
  };
  EXPECT_EQ(read_into_mapping_during(use_file, GetParam()), "new");
}

INSTANTIATE_TEST_SUITE_P(FileSizes, MountPinnedPageTest, testing::Values(3, kMappedPageSize));

TEST_F(MountDelayedMessageTest, OpensAndLockCallsAfterLocalChangesKeepAPinnedPage) {
  const auto use_file = [&] {
    const FileDescriptor file = open_file("a/wip/frame");
    for (const int16_t type : {F_RDLCK, F_WRLCK, F_UNLCK}) {
      EXPECT_TRUE(write_file_text(file, "x", 100));
      EXPECT_TRUE(open_file("a/wip/frame", O_RDONLY).is_open());
      EXPECT_EQ(lock_range(file, F_OFD_SETLK, type), 0);
      EXPECT_EQ(fchmod(file.get_value(), 0644), 0);
    }
  };
  EXPECT_EQ(read_into_mapping_during(use_file), "new");
}

TEST_F(MountDelayedMessageTest, ExtensionsKeepAPinnedPage) {
  const auto extend_file = [&] {
    const FileDescriptor file = open_file("a/wip/frame");
    EXPECT_EQ(ftruncate(file.get_value(), 2 * kMappedPageSize), 0);
    EXPECT_EQ(fallocate(file.get_value(), 0, 0, 3 * kMappedPageSize), 0);
    EXPECT_TRUE(open_file("a/wip/frame", O_RDONLY).is_open());
  };
  EXPECT_EQ(read_into_mapping_during(extend_file), "new");
}

// The check is expected to fail, because the lock call must drop the outdated page.
TEST_F(MountDelayedMessageTest, KnownIssueLockCallAfterARemoteWriteKeepsAPinnedPage) {
  const std::string content = read_into_mapping_during([&] {
    EXPECT_TRUE(write_file_text(open_file("b/wip/frame"), "x", 100));
    EXPECT_EQ(lock_range(open_file("a/wip/frame"), F_SETLK, F_RDLCK), 0);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(content, "new"), "content");
}

// The lookup of the moved directory uses the kernel's only repetition of the call. Each later
// lookup finds another directory.
TEST_F(MountDelayedMessageTest, RepeatedRenameOntoItselfIsNotStale) {
  ASSERT_TRUE(run_script("mkdir -p a/parent/name; mv b/parent/name b/name"));
  const FileDescriptor root = open_file("a", O_PATH);
  const auto completion = start_delayed_call(sizeof(fuse_entry_out), [&] {
    EXPECT_EQ(get_error_number(renameat(root.get_value(), "name", root.get_value(), "name")), 0);
  });
  const std::string delay_name = format_delay_name(sizeof(fuse_entry_out));
  while (completion.wait_for(1ms) != std::future_status::ready) {
    if (!std::filesystem::exists(get_path("delayed"))) continue;
    EXPECT_TRUE(run_script("mkdir b/next; mv -T b/next b/name"));
    EXPECT_TRUE(open_file(delay_name).is_open());
    std::filesystem::remove(get_path("delayed"));
  }
  std::filesystem::remove(get_path(delay_name));
  std::filesystem::remove(get_path("delayed"));
}

// The checks are expected to fail, because the kernel refuses by two lookups and sends no rename.
TEST_F(MountDelayedMessageTest, KnownIssueRenameIsNotRefusedByEntriesOfDifferentInstants) {
  struct Race {
    const char* setup_script;
    unsigned flags;
    const char* remote_script;
    int expected_error = ENOENT;
  };
  for (const Race& race : std::initializer_list<Race>{
           {"touch b/source", RENAME_NOREPLACE, "mv source destination"},
           {"mkdir b/source", RENAME_NOREPLACE, "mv source destination"},
           {"touch b/source", RENAME_NOREPLACE, "rm source; touch destination"},
           {"ln -s x a/destination; mv b/destination b/other; touch b/source", RENAME_NOREPLACE,
            "rm source; mv other destination"},
           {"mkdir b/source", 0, "rmdir source; touch destination"},
           {"touch b/source; mkdir a/destination; mv b/destination b/other", 0,
            "rm source; mv other destination"},
           {"mkdir b/source", 0, "rmdir source; touch source destination", 0}}) {
    ASSERT_TRUE(run_script(fmt::format("rm -rf a/source a/destination; {}", race.setup_script)));
    SCOPED_TRACE(fmt::format("{}; {}", race.setup_script, race.remote_script));
    const int error_number = rename_during_script(race.flags, race.remote_script);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_number, race.expected_error), "error_number");
  }
}

// The check is expected to fail, because the kernel links the inode that its lookup has found.
TEST_F(MountDelayedMessageTest, KnownIssueLinkFindsAReplacedSource) {
  ASSERT_TRUE(run_script("touch b/source b/next"));
  int error_number = 0;
  const auto completion = start_delayed_call(sizeof(fuse_entry_out), [&] {
    error_number =
        get_error_number(link(get_path("a/source").c_str(), get_path("a/backup").c_str()));
  });
  EXPECT_TRUE(run_script("mv b/next b/source"));
  std::filesystem::remove(get_path("delayed"));
  completion.wait();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(error_number, ENOENT), "error_number");
}

// The check is expected to fail, because the mount confirms the ancestors before the path walk.
TEST_F(MountDelayedMessageTest, KnownIssueRenameIsNotRefusedByAFormerAncestor) {
  ASSERT_TRUE(run_script("mkdir -p b/ancestor/parent/source"));
  const FileDescriptor root = open_file("a", O_PATH);
  const FileDescriptor parent = open_file("a/ancestor/parent", O_PATH);
  int error_number = 0;
  const auto completion = start_delayed_call(sizeof(fuse_attr_out), [&] {
    error_number =
        get_error_number(renameat(parent.get_value(), "source", root.get_value(), "destination"));
  });
  EXPECT_TRUE(run_script("cd b; mv ancestor/parent parent; mv ancestor destination"));
  std::filesystem::remove(get_path("delayed"));
  completion.wait();
  if (error_number == 0) GTEST_SKIP() << "the mount has followed the move before the lookups";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_number, 0), "error_number");
}

}  // namespace
}  // namespace reelfs::cluster_test
