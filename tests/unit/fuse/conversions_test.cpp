#include "fuse/kernel/conversions.h"

#include <fuse_lowlevel.h>
#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/codec.h"
#include "fuse/caller/group_reader.h"
#include "fuse/daemon.h"

namespace reelfs::fuse {
namespace {

TEST(ConversionsTest, TimeBeforeEpochHasPositiveNanoseconds) {
  const struct stat converted = convert_to_stat({.modification_time = WallTime(-1500ms)});
  EXPECT_EQ(converted.st_mtim.tv_sec, -2);
  EXPECT_EQ(converted.st_mtim.tv_nsec, 500'000'000);
}

TEST(ConversionsTest, EveryTimeSurvivesEncoding) {
  for (const time_t seconds : {std::numeric_limits<time_t>::min(), time_t{-1}, time_t{1} << 34,
                               std::numeric_limits<time_t>::max()}) {
    struct stat values = {};
    values.st_mtim = {.tv_sec = seconds, .tv_nsec = 999'999'999};
    const auto changes = decode_value<SetAttributesRequest>(
        encode_value(convert_to_changes(values, FUSE_SET_ATTR_MTIME)));
    const FileTime time = changes.value().modification_time.value().time.value();
    const struct stat converted = convert_to_stat({.modification_time = time});
    EXPECT_EQ(converted.st_mtim.tv_sec, seconds);
    EXPECT_EQ(converted.st_mtim.tv_nsec, 999'999'999);
  }
}

TEST(ConversionsTest, FileTimeHasTheEncodingOfWallTimeWithinItsRange) {
  for (const WallTime time : {WallTime::min(), WallTime(-5s), WallTime(), WallTime::max()}) {
    EXPECT_EQ(encode_value(FileTime(time)), encode_value(time));
  }
  EXPECT_FALSE(decode_value<FileTime>(std::string(18, '\xff') + '\x04'));
}

TEST(ConversionsTest, LockRangesSurviveRoundTrip) {
  for (const off_t length : {0, 1, 100}) {
    const struct flock lock = {.l_type = F_WRLCK, .l_start = 7, .l_len = length, .l_pid = 42};
    const struct flock converted =
        convert_to_posix_lock(convert_to_byte_range_lock(lock, LockOwnerId(1)));
    EXPECT_EQ(std::tie(converted.l_type, converted.l_start, converted.l_len, converted.l_pid),
              std::tie(lock.l_type, lock.l_start, lock.l_len, lock.l_pid));
  }
}

TEST(ConversionsTest, UnsupportedFlagsAreRefused) {
  EXPECT_TRUE(has_error(convert_to_rename_mode(RENAME_WHITEOUT), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(
      has_error(convert_to_allocation(FALLOC_FL_COLLAPSE_RANGE, 0, 1), ErrorCode::kNotSupported));
}

TEST(GroupReaderTest, ParsesOnlyTheGroupsLine) {
  EXPECT_THAT(
      parse_status_groups("Name:\tGroups:\t0\nGroups:\t5 4294967294 \nNStgid:\t9\n").value(),
      testing::ElementsAre(GroupId(5), GroupId(4294967294)));
  EXPECT_THAT(parse_status_groups("Name:\ta\nGroups:\t \nNStgid:\t9\n").value(),
              testing::IsEmpty());
}

TEST(GroupReaderTest, ReadsGroupsOfCallingThread) {
  std::vector<gid_t> groups(kMaximumGroupCount);
  groups.resize(getgroups(static_cast<int>(groups.size()), groups.data()));
  const std::vector<GroupId> expected(groups.begin(), groups.end());
  GroupReader reader;
  EXPECT_EQ(reader.read_groups(gettid()).value(), expected);
  EXPECT_EQ(reader.read_groups(gettid()).value(), expected);
}

TEST(GroupReaderTest, FailsIfTheStatusCannotBeRead) {
  EXPECT_TRUE(
      has_error(GroupReader().read_groups(std::numeric_limits<pid_t>::max()), ErrorCode::kIoError));
}

TEST(DaemonTest, ReturnsErrorWithWhichDaemonFailedToStart) {
  const Status status = start_daemon([](const std::function<void()>& /*report_ready*/) -> Status {
    return make_error(ErrorCode::kNotFound, "the cause");
  });
  ASSERT_TRUE(has_error(status, ErrorCode::kNotFound));
  EXPECT_EQ(status.error().message, "the cause");
}

}  // namespace
}  // namespace reelfs::fuse
