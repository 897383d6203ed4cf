// File times on servers whose wall clocks are wrong.
#include <gmock/gmock.h>

#include "simulation/scenarios/file_system_test.h"

namespace reelfs::simulation {
namespace {

class FileTimeTest : public FileSystemTest {
 protected:
  // Longer than the nodes need to notice a step of another clock.
  static constexpr Duration kSettlingDelay = 6s;

  void SetUp() override { ASSERT_TRUE(is_ok(cluster_.wait_until_healthy())); }

  void shift_clocks(const std::vector<Duration>& offsets) {
    for (uint32_t node = 0; node < offsets.size(); ++node)
      cluster_.get_host(NodeId(node)).shift_wall_clock(offsets[node]);
  }
  // A restart also discards what the nodes know of earlier times.
  void shift_all_clocks_and_restart(Duration offset) {
    for (uint32_t node = 0; node < cluster_.get_node_count(); ++node)
      cluster_.get_host(NodeId(node)).kill_process();
    shift_clocks(std::vector(cluster_.get_node_count(), offset));
    restart_dead_nodes();
    ASSERT_TRUE(is_ok(cluster_.wait_until_healthy()));
  }
  WallTime get_true_time() { return client_.get_process().get_main_loop().get_wall_time(); }

  FileTime write_file(InodeId file) {
    const WriteRequest request{.inode = file, .offset = 0, .data = Bytes(std::string("x"))};
    return client_.run_task(session_.call(request)).value().attributes.modification_time;
  }
  void set_modification_time(InodeId inode, std::optional<FileTime> time) {
    ASSERT_TRUE(is_ok(client_.run_task(
        session_.set_attributes({.inode = inode, .modification_time = TimeUpdate{time}}))));
  }
  // Each is in its own directory, so they are on many shards.
  std::vector<InodeId> create_scattered_files() {
    std::vector<InodeId> files(40);
    for (size_t index = 0; index < files.size(); ++index) {
      files[index] =
          client_.create_file(client_.create_directory(kRootInode, std::to_string(index)), "file");
    }
    return files;
  }
  void expect_creates_to_advance_times(InodeId directory, const std::string& prefix) {
    for (int index = 0; index < 30; ++index) {
      const Attributes before = client_.get_attributes(directory);
      client_.create_file(directory, prefix + std::to_string(index));
      const Attributes after = client_.get_attributes(directory);
      ASSERT_GT(after.modification_time, before.modification_time);
      ASSERT_GT(after.change_time, before.change_time);
    }
  }
};

TEST_F(FileTimeTest, OneWrongClockAffectsNoFileAndIsReported) {
  const std::vector<InodeId> files = create_scattered_files();
  for (const auto& [offset, description] :
       {std::pair(60min, "3600.0 s ahead of"), std::pair(-120min, "3600.0 s behind")}) {
    shift_clocks({0s, offset});
    for (const InodeId file : files) {
      const WallTime start_time = get_true_time();
      const FileTime time = write_file(file);
      ASSERT_TRUE(time >= start_time && time <= get_true_time());
      simulator_.run_for(250ms);
    }
    EXPECT_THAT(admin::format_status_text(cluster_.collect_status().value()),
                testing::ContainsRegex(fmt::format("clock of node 1 .* is {}", description)));
  }
  shift_clocks({0s, 60min});
  simulator_.run_for(kSettlingDelay);
  EXPECT_THAT(admin::format_status_text(cluster_.collect_status().value()),
              testing::Not(testing::HasSubstr("clock")));
}

TEST_F(FileTimeTest, ClocksThatAreDaysApartOrderTheChangesOfDifferentFiles) {
  const std::vector<InodeId> files = create_scattered_files();
  constexpr Duration kDay = std::chrono::days(1);
  shift_clocks({-2 * kDay, 5 * kDay, kDay, -4 * kDay, 3 * kDay});
  simulator_.run_for(kSettlingDelay);
  FileTime previous_time;
  for (const InodeId file : files) {
    const FileTime time = write_file(file);
    ASSERT_GT(time, std::exchange(previous_time, time));
  }
}

TEST_F(FileTimeTest, FileWithAFutureTimeAdvancesByWholeSeconds) {
  shift_all_clocks_and_restart(60min);
  const InodeId file = client_.create_file(kRootInode, "file");
  FileTime previous_time = write_file(file);
  shift_all_clocks_and_restart(-60min);
  for (int index = 0; index < 4; ++index) {
    if (index == 2) shift_all_clocks_and_restart(0s);
    const FileTime time = write_file(file);
    ASSERT_EQ(time, std::exchange(previous_time, time) + 1s);
    simulator_.run_for(1s);
  }
  previous_time = write_file(file);
  const FileTime limit = previous_time + 1s;
  for (int index = 0; index < 20; ++index) {
    const FileTime time = write_file(file);
    ASSERT_TRUE(time > std::exchange(previous_time, time) && time < limit);
  }
  set_modification_time(file, get_true_time());
  EXPECT_LT(write_file(file), get_true_time() + 1s);
}

TEST_F(FileTimeTest, EveryPartitionAdvancesADirectoryWithAFutureTime) {
  shift_all_clocks_and_restart(60min);
  const InodeId directory = client_.create_directory(kRootInode, "shot");
  split_directory(directory);
  expect_creates_to_advance_times(directory, "future");
  shift_all_clocks_and_restart(-60min);
  expect_creates_to_advance_times(directory, "present");

  const Attributes before = client_.get_attributes(directory);
  ASSERT_TRUE(is_ok(client_.run_task(session_.set_attributes({.inode = directory, .mode = 0700}))));
  EXPECT_GT(client_.get_attributes(directory).change_time, before.change_time);
  EXPECT_EQ(client_.get_attributes(directory).modification_time, before.modification_time);
  set_modification_time(directory, std::nullopt);
  EXPECT_GT(client_.get_attributes(directory).modification_time, before.modification_time);

  for (int index = 0; index < 6; ++index) {
    if (index % 2 == 1) simulator_.run_for(3 * kIdleTimeout);
    const WallTime change_time = client_.get_attributes(directory).change_time;
    set_modification_time(directory, WallTime(1000s));
    ASSERT_EQ(client_.get_attributes(directory).modification_time, WallTime(1000s));
    ASSERT_GT(client_.get_attributes(directory).change_time, change_time);
    expect_creates_to_advance_times(directory, fmt::format("explicit{}-", index));
  }
  EXPECT_GT(get_coverage("metadata.partition_idle"), 0);
}

TEST_F(FileTimeTest, WideTimeIsKeptUntilTheNextWrite) {
  const InodeId file = client_.create_file(kRootInode, "file");
  const FileTime time = convert_to_file_time({.tv_sec = time_t{1} << 40, .tv_nsec = 7});
  set_modification_time(file, time);
  EXPECT_EQ(client_.get_attributes(file).modification_time, time);
  EXPECT_LT(write_file(file), get_true_time() + 1s);
}

}  // namespace
}  // namespace reelfs::simulation
