#include "raft/log/segmented_log.h"

#include <gmock/gmock.h>

#include <map>

#include "base/codec.h"
#include "base/hash.h"
#include "support/simulated_test.h"

namespace reelfs::raft {
namespace {

constexpr ShardId kBusyShard{1};
constexpr ShardId kIdleShard{2};
constexpr HardState kVerifiedState{.term = Term(7), .is_verified = true};

Entry make_log_test_entry(uint64_t index, uint64_t term = 1, size_t size = 100) {
  std::string payload = fmt::format("payload {} {}", index, term);
  payload.resize(size, static_cast<char>(index + term));
  return {LogIndex(index), Term(term), EntryType::kData, Bytes(std::move(payload))};
}

SnapshotMetadata make_log_test_base(LogIndex index) { return {{Term(1), index}}; }

class SegmentedLogTest : public SimulatedTest {
 protected:
  explicit SegmentedLogTest(uint64_t seed = 1) : SimulatedTest(seed) {
    EXPECT_TRUE(is_ok(start_log()));
  }

  Status start_log() {
    SimulatedProcess& process = host_.start_process();
    ASSIGN_OR_RETURN(auto log, process.get_main_loop().call_function(
                                   [&] { return SegmentedLog::open_log(process, options_); }));
    log_ = &process.adopt_object(std::move(log));
    log_->start_maintenance();
    return {};
  }

  Status restart_log() {
    host_.kill_process();
    return start_log();
  }

  void submit_write(LogWrite write) {
    host_.get_process()->get_main_loop().call_function([&] {
      log_->submit_writes({std::move(write)}, [this, position = submitted_count_++] {
        EXPECT_EQ(completed_count_++, position);
      });
    });
  }

  [[nodiscard]] bool wait_for_writes() {
    return simulator_.run_until([&] { return completed_count_ == submitted_count_; }, 5s);
  }

  void write_durably(LogWrite write) {
    submit_write(std::move(write));
    EXPECT_TRUE(wait_for_writes());
  }

  // Appends to kBusyShard, and compacts it as far as the log asks.
  void append_entries(size_t count) {
    for (; count > 0; --count) {
      LogWrite write{.shard = kBusyShard, .entries = {make_log_test_entry(++last_index_)}};
      const LogIndex target = log_->get_compaction_target(kBusyShard);
      if (target != LogIndex()) write.base = make_log_test_base(target);
      write_durably(std::move(write));
    }
  }

  Result<std::vector<Entry>> read_entries(ShardId shard, uint64_t first, uint64_t last,
                                          size_t byte_limit = SIZE_MAX) {
    return simulator_.run_task(
        host_.get_process()->get_main_loop(),
        log_->read_entries(shard, LogIndex(first), LogIndex(last), byte_limit));
  }

  void corrupt_payload(uint64_t index) {
    for (const std::string& path : disk_.list_file_paths()) {
      const auto file = disk_.open_file(path, OpenMode::kExisting).value();
      const Bytes content = file->read_at(0, file->get_size().value()).value();
      const size_t offset = content.get_view().find(make_log_test_entry(index).payload.get_view());
      if (offset != std::string_view::npos && disk_.corrupt_byte(path, offset)) return;
    }
    FAIL() << "no file holds entry " << index;
  }

  bool is_verified() { return log_->take_recovered_group(kBusyShard).hard_state.is_verified; }

  SimulatedHost& host_ = simulator_.create_host("node");
  SimulatedDisk& disk_ = host_.get_data_disk();
  LogOptions options_{.segment_bytes = 4096, .retained_segment_count = 4, .reserve_bytes = 16384};
  SegmentedLog* log_ = nullptr;
  uint64_t last_index_ = 0;
  size_t submitted_count_ = 0;
  size_t completed_count_ = 0;
};

TEST_F(SegmentedLogTest, ConcurrentWritesShareOneSync) {
  simulator_.run_for(1ms);
  const uint64_t old_sync_count = disk_.get_sync_count();
  for (uint32_t shard = 0; shard < 3; ++shard) {
    submit_write({.shard = ShardId(shard), .entries = {make_log_test_entry(1)}});
  }
  ASSERT_TRUE(wait_for_writes());
  EXPECT_EQ(disk_.get_sync_count(), old_sync_count + 1);
}

TEST_F(SegmentedLogTest, ReadHonorsLimitsAndCompaction) {
  append_entries(10);
  write_durably({.shard = kBusyShard, .base = make_log_test_base(LogIndex(3))});
  EXPECT_TRUE(has_error(read_entries(kBusyShard, 3, 10), ErrorCode::kNotFound));
  EXPECT_EQ(read_entries(kBusyShard, 4, 6)->size(), 3);
  EXPECT_EQ(read_entries(kBusyShard, 4, 10, 0)->size(), 1);
  EXPECT_EQ(read_entries(kBusyShard, 4, 10, 150)->size(), 2);
}

TEST_F(SegmentedLogTest, RecoveryReturnsConfigurationPayloads) {
  Entry entry = make_log_test_entry(1);
  entry.type = EntryType::kConfiguration;
  write_durably({.shard = kIdleShard, .entries = {entry}});
  ASSERT_TRUE(is_ok(restart_log()));
  EXPECT_EQ(log_->take_recovered_group(kIdleShard).entries.at(0).payload, entry.payload);
}

TEST_F(SegmentedLogTest, GroupThatCannotCompactDoesNotPinSegments) {
  write_durably(
      {.shard = kIdleShard, .entries = {make_log_test_entry(1)}, .hard_state = kVerifiedState});
  append_entries(2000);
  EXPECT_LT(disk_.get_used_bytes(), options_.reserve_bytes + 13 * options_.segment_bytes);
  ASSERT_TRUE(is_ok(restart_log()));
  EXPECT_EQ(log_->take_recovered_group(kIdleShard).hard_state, kVerifiedState);
  EXPECT_EQ(read_entries(kIdleShard, 1, 1)->at(0).payload, make_log_test_entry(1).payload);
}

TEST_F(SegmentedLogTest, GroupsBehindOneThatIsTooLargeToCopyAreNotCopied) {
  options_.copy_limit_bytes = 20000;
  ASSERT_TRUE(is_ok(restart_log()));
  write_durably({.shard = kIdleShard, .entries = {make_log_test_entry(1, 1, 20000)}});
  append_entries(50);
  write_durably({.shard = ShardId(3), .entries = {make_log_test_entry(1, 1, 10000)}});
  append_entries(2000);
  EXPECT_EQ(simulator_.get_hooks().get_coverage_count("raft.log.stalled_group_copied"), 0);
}

// Each copy fills a segment, and thereby makes the copy of the next group due.
TEST_F(SegmentedLogTest, CopiesOfManyGroupsDoNotExceedTheSubmittedBytes) {
  constexpr uint32_t kGroupCount = 20;
  constexpr size_t kGroupBytes = 15000;
  constexpr size_t kEntryCount = 2000;
  const size_t write_bytes = estimate_encoded_size({{.entries = {make_log_test_entry(1)}}});
  options_.copy_limit_bytes = 20000;
  ASSERT_TRUE(is_ok(restart_log()));
  for (uint32_t shard = 10; shard < 10 + kGroupCount; ++shard)
    write_durably({.shard = ShardId(shard), .entries = {make_log_test_entry(1, 1, kGroupBytes)}});
  append_entries(kEntryCount);
  const uint64_t copy_count =
      simulator_.get_hooks().get_coverage_count("raft.log.stalled_group_copied");
  EXPECT_GE(copy_count, kGroupCount);
  EXPECT_LE(copy_count * kGroupBytes, kGroupCount * kGroupBytes + kEntryCount * write_bytes);
}

// On a slow disk, the writer uses the segments as fast as they are prepared.
TEST_F(SegmentedLogTest, SpaceIsMeasuredAfterEachPreparedSegment) {
  append_entries(1);
  simulator_.run_for(1s);
  const uint64_t initial_bytes = log_->get_space().usable_bytes;
  const uint64_t initial_used_bytes = disk_.get_used_bytes();
  while (disk_.get_used_bytes() == initial_used_bytes) append_entries(1);
  EXPECT_EQ(log_->get_space().usable_bytes, initial_bytes - options_.segment_bytes);
}

TEST_F(SegmentedLogTest, EmptiedDiskGetsNewId) {
  const DiskId first_id = log_->get_disk_id();
  ASSERT_TRUE(is_ok(restart_log()));
  EXPECT_EQ(log_->get_disk_id(), first_id);
  host_.kill_process();
  disk_.wipe_content();
  ASSERT_TRUE(is_ok(start_log()));
  EXPECT_NE(log_->get_disk_id(), first_id);
}

TEST_F(SegmentedLogTest, ProcessCrashKeepsVerifiedFlag) {
  write_durably({.shard = kBusyShard, .hard_state = kVerifiedState});
  for (const char* const crash_point : {"raft.log.before_marker", "raft.log.before_sync"}) {
    simulator_.get_hooks().arm_crash_point(crash_point);
    submit_write({.shard = kIdleShard});
    EXPECT_FALSE(wait_for_writes());
    ASSERT_TRUE(is_ok(start_log()));
    EXPECT_TRUE(is_verified());
  }
}

TEST_F(SegmentedLogTest, RebootClearsVerifiedFlagAndRestartDoesNotSetIt) {
  write_durably({.shard = kBusyShard, .hard_state = kVerifiedState});
  host_.cut_power();
  ASSERT_TRUE(is_ok(start_log()));
  EXPECT_FALSE(is_verified());
  ASSERT_TRUE(is_ok(restart_log()));
  EXPECT_FALSE(is_verified());
}

TEST_F(SegmentedLogTest, DiskRolledBackByOneRecordIsNotVerified) {
  write_durably({.shard = kBusyShard, .hard_state = kVerifiedState});
  const DiskImage image = disk_.copy_image();
  append_entries(1);
  host_.kill_process();
  disk_.restore_image(image);
  ASSERT_TRUE(is_ok(start_log()));
  EXPECT_FALSE(is_verified());
}

TEST_F(SegmentedLogTest, LongerLogOfAnotherHistoryIsNotVerified) {
  write_durably({.shard = kBusyShard, .hard_state = kVerifiedState});
  const DiskImage short_image = disk_.copy_image();
  append_entries(3);
  const DiskImage long_image = disk_.copy_image();
  for (const DiskImage& image : {short_image, long_image}) {
    host_.kill_process();
    disk_.restore_image(image);
    ASSERT_TRUE(is_ok(start_log()));
    EXPECT_FALSE(is_verified());
    write_durably({.shard = kBusyShard, .hard_state = kVerifiedState});
  }
}

TEST_F(SegmentedLogTest, DamageBeforeLastRecordIsLostDisk) {
  append_entries(70);
  host_.kill_process();
  const DiskImage image = disk_.copy_image();
  for (uint64_t index = 1; index < last_index_; ++index) {
    disk_.restore_image(image);
    corrupt_payload(index);
    EXPECT_TRUE(has_error(start_log(), ErrorCode::kCorruptData)) << index;
    EXPECT_TRUE(has_error(restart_log(), ErrorCode::kCorruptData)) << index;
    host_.kill_process();
  }
}

TEST_F(SegmentedLogTest, DamagedLastRecordClearsVerifiedFlag) {
  write_durably({.shard = kBusyShard, .hard_state = kVerifiedState});
  append_entries(3);
  corrupt_payload(3);
  ASSERT_TRUE(is_ok(restart_log()));
  EXPECT_EQ(log_->take_recovered_group(kBusyShard).entries.size(), 2);
  EXPECT_FALSE(is_verified());
}

TEST_F(SegmentedLogTest, MissingFileIsLostDisk) {
  append_entries(70);
  host_.kill_process();
  const DiskImage image = disk_.copy_image();
  for (const char* const path : {"raft/identity", "raft/segment-0", "raft/segment-1"}) {
    disk_.restore_image(image);
    ASSERT_TRUE(is_ok(disk_.remove_file(path)));
    EXPECT_TRUE(has_error(start_log(), ErrorCode::kCorruptData)) << path;
    host_.kill_process();
  }
}

TEST_F(SegmentedLogTest, RefusesANewerFormat) {
  struct IdentityEnvelope {
    uint32_t checksum;
    uint32_t format_version;
    std::string identity;
  };
  host_.kill_process();
  const std::string content =
      encode_value(IdentityEnvelope{compute_crc32c("new", 999), 999, "new"});
  const auto file = disk_.open_file("raft/identity", OpenMode::kExisting).value();
  ASSERT_TRUE(is_ok(file->set_size(0)));
  ASSERT_TRUE(is_ok(file->write_at(0, std::array{std::string_view(content)})));
  const Status status = start_log();
  ASSERT_TRUE(has_error(status, ErrorCode::kNotSupported));
  EXPECT_THAT(status.error().message, testing::HasSubstr("format version 999"));
}

TEST_F(SegmentedLogTest, ReadingDamagedEntryEndsProcess) {
  append_entries(3);
  corrupt_payload(2);
  host_.get_process()->get_main_loop().spawn_task(
      log_->read_entries(kBusyShard, LogIndex(1), LogIndex(3), SIZE_MAX));
  simulator_.run_for(1s);
  EXPECT_THAT(host_.get_latest_process().get_exit_message(), testing::HasSubstr("checksum"));
}

TEST_F(SegmentedLogTest, FailedSyncEndsProcessWithoutAcknowledgement) {
  append_entries(1);
  simulator_.run_for(1s);
  disk_.set_next_sync_failing(true);
  submit_write({.shard = kBusyShard, .entries = {make_log_test_entry(2)}});
  EXPECT_FALSE(wait_for_writes());
  EXPECT_THAT(host_.get_latest_process().get_exit_message(), testing::HasSubstr("fdatasync"));
  ASSERT_TRUE(is_ok(start_log()));
  EXPECT_TRUE(is_ok(read_entries(kBusyShard, 1, 1)));
}

TEST_F(SegmentedLogTest, FullDiskKeepsAcceptingCompactedWrites) {
  append_entries(10);
  disk_.set_capacity(disk_.get_used_bytes());
  ASSERT_TRUE(simulator_.run_until([&] { return log_->is_low_on_space(); }, 1s));
  append_entries(1000);
  disk_.set_capacity(uint64_t{1} << 30);
  EXPECT_TRUE(simulator_.run_until([&] { return !log_->is_low_on_space(); }, 1s));
}

TEST_F(SegmentedLogTest, WriteWaitsForTheDescriptorOfANewSegment) {
  append_entries(1);
  disk_.set_descriptor_shortage(true);
  do {
    ASSERT_LT(last_index_, 1000);
    submit_write({.shard = kBusyShard, .entries = {make_log_test_entry(++last_index_)}});
  } while (wait_for_writes());
  ASSERT_EQ(host_.get_latest_process().get_exit_message(), "");
  disk_.set_descriptor_shortage(false);
  ASSERT_TRUE(wait_for_writes());
  host_.cut_power();
  ASSERT_TRUE(is_ok(start_log()));
  EXPECT_EQ(read_entries(kBusyShard, 1, last_index_).value().size(), last_index_);
}

TEST_F(SegmentedLogTest, StartupOnFullDiskReleasesReservedSpace) {
  append_entries(10);
  host_.cut_power();
  disk_.set_capacity(disk_.get_used_bytes());
  EXPECT_TRUE(has_error(release_space_for_startup(disk_, options_), ErrorCode::kNoSpace));
  EXPECT_TRUE(is_ok(release_space_for_startup(disk_, options_)));
  EXPECT_GT(disk_.get_usage()->available_bytes, 0);
  ASSERT_TRUE(is_ok(start_log()));
  EXPECT_TRUE(log_->is_low_on_space());
  EXPECT_EQ(read_entries(kBusyShard, 1, 10)->size(), 10);
}

TEST_F(SegmentedLogTest, WriteWithoutSpaceWaitsForSpace) {
  disk_.set_capacity(disk_.get_used_bytes());
  submit_write({.shard = kBusyShard, .entries = {make_log_test_entry(1, 1, 100000)}});
  submit_write({.shard = kBusyShard, .entries = {make_log_test_entry(2)}});
  EXPECT_FALSE(wait_for_writes());
  EXPECT_EQ(completed_count_, 0);
  disk_.set_capacity(uint64_t{1} << 30);
  EXPECT_TRUE(wait_for_writes());
  ASSERT_TRUE(is_ok(restart_log()));
  EXPECT_EQ(read_entries(kBusyShard, 1, 2)->size(), 2);
}

// After each crash the log must equal the model after some prefix of the writes that includes every
// acknowledged one.
class SegmentedLogModelTest : public testing::WithParamInterface<int>, public SegmentedLogTest {
 protected:
  using Groups = std::map<ShardId, RecoveredGroup>;

  SegmentedLogModelTest() : SegmentedLogTest(GetParam()) {}

  LogWrite generate_write(Groups& groups) {
    LogWrite write{ShardId(random_.generate_below(3) * random_.generate_below(2))};
    RecoveredGroup& group = groups[write.shard];
    group.shard = write.shard;
    write.discards_entries = random_.generate_bool(0.01);
    if (write.discards_entries) {
      group.entries.clear();
      write.base = group.base = make_log_test_base(LogIndex(random_.generate_below(1000)));
    } else if (!group.entries.empty() && random_.generate_bool(0.1)) {
      const LogIndex index = random_.choose_element(group.entries).index;
      std::erase_if(group.entries, [&](const Entry& entry) { return entry.index <= index; });
      write.base = group.base = make_log_test_base(index);
    }
    const uint64_t term = ++term_;
    if (random_.generate_bool(0.2)) write.hard_state = group.hard_state = {Term(term)};
    if (random_.generate_bool(0.1)) return write;
    if (random_.generate_bool(0.1)) {
      group.entries.resize(random_.generate_between(0, group.entries.size()));
    }
    for (size_t count = random_.generate_between(1, 3); count > 0; --count) {
      const size_t size = random_.generate_below(random_.generate_bool(0.02) ? 6000 : 300);
      const uint64_t index = group.base.position.index.value + group.entries.size() + 1;
      write.entries.push_back(group.entries.emplace_back(make_log_test_entry(index, term, size)));
    }
    return write;
  }

  Groups read_groups() {
    Groups groups;
    for (const ShardId shard : log_->list_recovered_shards()) {
      RecoveredGroup& group = groups[shard] = log_->take_recovered_group(shard);
      if (group.entries.empty()) continue;
      group.entries =
          read_entries(shard, group.entries.front().index.value, group.entries.back().index.value)
              .value();
    }
    return groups;
  }

  void crash_host() {
    if (random_.generate_bool()) {
      disk_.call_before_next_sync([this] { host_.cut_power(UnsyncedDataFate::kTorn); });
    } else {
      simulator_.get_hooks().arm_crash_point("");
    }
    simulator_.run_for(random_.generate_duration(0us, 500us));
    disk_.call_before_next_sync(nullptr);
    simulator_.get_hooks().disarm_crash_point();
    if (random_.generate_bool()) host_.cut_power();
    if (host_.get_process() != nullptr) host_.kill_process();
  }

  Random& random_ = simulator_.get_random();
  uint64_t term_ = 0;
};

TEST_P(SegmentedLogModelTest, CrashKeepsPrefixWithEveryAcknowledgedWrite) {
  simulator_.get_hooks().set_random_paths_enabled(true);
  Groups groups;
  for (int round = 0; round < 40; ++round) {
    std::vector<Groups> history{groups};
    submitted_count_ = completed_count_ = 0;
    for (size_t count = random_.generate_between(1, 30); count > 0; --count) {
      simulator_.run_for(random_.generate_duration(0us, 200us));
      submit_write(generate_write(groups));
      history.push_back(groups);
    }
    crash_host();
    ASSERT_TRUE(is_ok(start_log())) << "round " << round;
    groups = read_groups();
    const std::string recovered = encode_value(groups);
    ASSERT_TRUE(
        std::ranges::any_of(std::span(history).subspan(completed_count_),
                            [&](const Groups& state) { return encode_value(state) == recovered; }))
        << "round " << round;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SegmentedLogModelTest, testing::Range(0, 30));

}  // namespace
}  // namespace reelfs::raft
