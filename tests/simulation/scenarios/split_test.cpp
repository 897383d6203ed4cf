// Directories with several partitions.
#include <gtest/gtest-spi.h>

#include "client/session/directory_reader.h"
#include "metadata/damage.h"
#include "runtime/wait_for_all.h"
#include "simulation/scenarios/file_system_test.h"

namespace reelfs::simulation {
namespace {

class SplitTest : public FileSystemTest {
 protected:
  Status remove_directory() {
    return client_.run_task(
        session_.remove_entry({}, {kRootInode, "shot"}, RemoveKind::kDirectory));
  }

  Task<> create_and_remove_entry(EntryName entry, uint32_t round_count,
                                 FileType type = FileType::kRegular) {
    const RemoveKind kind =
        type == FileType::kDirectory ? RemoveKind::kDirectory : RemoveKind::kFile;
    for (uint32_t round = 0; round < round_count; ++round) {
      EXPECT_TRUE(is_ok(co_await session_.create_entry({.entry = entry, .type = type})));
      EXPECT_TRUE(is_ok(co_await session_.remove_entry({}, entry, kind)));
    }
  }

  // Returns eight names of a partition whose entry count is strictly between the bounds.
  std::vector<std::string> choose_partition_names(uint32_t lower_bound, uint32_t upper_bound) {
    const DirectoryLayout layout = client_.send_copy(GetDirectoryLayoutRequest{directory_}).value();
    std::map<ShardId, std::vector<std::string>> names_by_shard;
    const auto entries = client_.run_task(client::list_directory(session_, {}, directory_)).value();
    for (const DirectoryEntry& entry : entries) {
      names_by_shard[find_owner(layout, get_hash_after(entry.cookie))].push_back(entry.name);
    }
    for (const auto& [shard, names] : names_by_shard) {
      if (names.size() > lower_bound && names.size() < upper_bound)
        return {names.begin(), names.begin() + 8};
    }
    ADD_FAILURE() << "no partition has over " << lower_bound << " entries";
    return {};
  }
  // Removes `names`, and returns a task that changes them concurrently.
  Task<> prepare_load(const std::vector<std::string>& names) {
    std::vector<Task<>> tasks;
    for (const std::string& name : names) {
      EXPECT_TRUE(is_ok(client_.run_task(session_.remove_entry({}, {directory_, name}))));
      tasks.push_back(create_and_remove_entry({directory_, name}, 100));
    }
    return wait_for_all(std::move(tasks));
  }

  InodeId directory_ = client_.create_directory(kRootInode, "shot");
};

TEST_F(SplitTest, CookieContinuesListingAfterSplitAndRemovalOfItsEntry) {
  std::multiset<std::string> original_names;
  for (int index = 0; index < 10; ++index)
    client_.create_file(directory_, *original_names.insert(std::to_string(index)));
  ReadDirectoryRequest request{.directory = directory_, .entry_limit = 3};
  std::multiset<std::string> listed_names;
  for (bool is_last_page = false; !is_last_page;) {
    const ReadDirectoryResponse page = client_.send_copy(request).value();
    for (const DirectoryEntry& entry : page.entries) {
      if (original_names.contains(entry.name)) listed_names.insert(entry.name);
    }
    if (request.cookie == DirectoryCookie()) {
      ASSERT_TRUE(is_ok(
          client_.run_task(session_.remove_entry({}, {directory_, page.entries.back().name}))));
      split_directory(directory_);
    }
    is_last_page = page.is_last_page;
    if (!is_last_page) request.cookie = page.entries.back().cookie;
  }
  EXPECT_EQ(listed_names, original_names);
}

TEST_F(SplitTest, ListingKeepsReplacedNameButOmitsNewNameOfAListedLink) {
  std::vector<std::string> names;
  for (uint32_t index = 0; index < ReadDirectoryRequest::kMaximumEntryCount + 3; ++index)
    client_.create_file(directory_, std::to_string(index));
  const auto entries = client_.run_task(client::list_directory(session_, {}, directory_)).value();
  std::ranges::transform(entries, std::back_inserter(names), &DirectoryEntry::name);
  const auto rename_file = [&](const std::string& source, const std::string& destination) {
    ASSERT_TRUE(is_ok(client_.run_task(
        session_.rename_entry({}, {directory_, source}, {directory_, destination}))));
  };

  client::DirectoryReader reader(session_, {}, directory_);
  std::vector<std::string> listed_names;
  const auto read_page = [&] {
    const auto page = client_.run_task(reader.read_next_entries()).value();
    std::ranges::transform(page, std::back_inserter(listed_names), &DirectoryEntry::name);
    return !page.empty();
  };
  while (listed_names.size() < 2) ASSERT_TRUE(read_page());
  const std::string unused_name = names.back();
  names.pop_back();
  ASSERT_TRUE(is_ok(client_.run_task(session_.remove_entry({}, {directory_, unused_name}))));
  rename_file(names[0], names.back());
  rename_file(names.back(), unused_name);
  names.pop_back();
  rename_file(names[1], names.back());
  while (read_page()) {
  }
  EXPECT_EQ(listed_names, names);
}

TEST(SlowSplitTest, SucceedsWhenAPrepareTakesLongerThanItsUsualTimeout) {
  Simulator simulator;
  // Enough shards that every attempt finds remote ones that have not timed out yet.
  ClusterOptions options{.node_count = 5, .specification = {.shards_per_node = 12}};
  options.node.metadata.splits = {.partition_limit = 16, .entry_threshold = 8};
  SimulatedCluster cluster(simulator, options);
  ASSERT_TRUE(is_ok(cluster.wait_until_healthy()));
  TestClient client(cluster, {.metadata_cache_bytes = 0});
  // A prepare takes two round trips.
  simulator.get_network().set_conditions({.minimum_delay = 140ms, .maximum_delay = 140ms});
  for (int index = 0; index < 24; ++index) client.create_file(kRootInode, std::to_string(index));
  EXPECT_EQ(simulator.get_hooks().get_coverage_count("metadata.directory_split"), 1);
}

TEST_F(SplitTest, ChangeCounterAndTimeRiseWithEveryCreate) {
  Attributes previous = client_.get_attributes(directory_);
  for (uint32_t index = 0; index < 20 * kSplitThreshold; ++index) {
    client_.create_file(directory_, std::to_string(index));
    const Attributes current = client_.get_attributes(directory_);
    ASSERT_GT(current.change_counter, previous.change_counter);
    ASSERT_GT(current.modification_time, previous.modification_time);
    previous = current;
  }
  EXPECT_EQ(previous.link_count, 1);
  EXPECT_EQ(get_coverage("metadata.partition_split"), 0);
}

TEST_F(SplitTest, BusyPartitionSplitsAgainAndKeepsCountingChanges) {
  split_directory(directory_);
  const Attributes before = client_.get_attributes(directory_);
  constexpr uint32_t kNameCount = 48;
  constexpr uint32_t kRoundCount = 24;
  std::vector<Task<>> tasks;
  tasks.reserve(kNameCount);
  for (uint32_t index = 0; index < kNameCount; ++index) {
    tasks.push_back(create_and_remove_entry({directory_, std::to_string(index)}, kRoundCount));
  }
  client_.run_task(wait_for_all(std::move(tasks)));
  EXPECT_GT(get_coverage("metadata.partition_split"), 0);
  EXPECT_GE(client_.get_attributes(directory_).change_counter,
            before.change_counter + (uint64_t{2} * kNameCount * kRoundCount));
}

TEST_F(SplitTest, PartitionAboveTheEntryThresholdSplitsForLoad) {
  // The split by size creates 8 partitions, and each then grows to over twice the threshold.
  for (uint32_t index = 0; index < 20 * kSplitThreshold; ++index) {
    client_.create_file(directory_, fmt::format("frame{}", index));
  }
  client_.run_task(prepare_load(choose_partition_names(kSplitThreshold + 8, 4 * kSplitThreshold)));
  EXPECT_GT(get_coverage("metadata.partition_split"), 0);
}

// One partition is too large for a split in one transaction.
class LargePartitionTest : public SplitTest {
 protected:
  void SetUp() override {
    for (uint32_t index = 0; index < 37 * kSplitThreshold; ++index)
      client_.create_file(directory_, *other_names_.insert(fmt::format("frame{}", index)));
    hot_names_ = choose_partition_names((4 * kSplitThreshold) + 8, UINT32_MAX);
    for (const std::string& name : hot_names_) other_names_.erase(name);
  }

  std::vector<std::string> hot_names_;
  std::multiset<std::string> other_names_;
};

TEST_F(LargePartitionTest, PartitionAboveFourTimesTheEntryThresholdSplitsForLoad) {
  client_.run_task(prepare_load(hot_names_));
  simulator_.run_for(2s);
  EXPECT_GT(get_coverage("metadata.partition_split"), 0);
  EXPECT_GT(get_coverage("metadata.partition_extended"), 8);
  EXPECT_EQ(client_.list_names(directory_), other_names_);
  std::set<ShardId> owners;
  for (const std::string& name : hot_names_)
    owners.insert(get_home_shard(client_.create_file(directory_, name)));
  EXPECT_GT(owners.size(), 1);
}

TEST_F(LargePartitionTest, KnownIssuePartitionSplitsWithThreeGibibytesAvailable) {
  cluster_.get_host(NodeId(0)).get_data_disk().set_capacity(uint64_t{3} << 30);
  simulator_.run_for(5s);
  client_.run_task(prepare_load(hot_names_));
  simulator_.run_for(2s);
  const uint64_t split_count = get_coverage("metadata.partition_split");
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(split_count, 0), "split_count");
}

TEST_F(LargePartitionTest, InterruptedSplitLosesNoEntry) {
  const auto load = start_on_loop(client_.get_process().get_main_loop(), prepare_load(hot_names_));
  ASSERT_TRUE(
      simulator_.run_until([&] { return get_coverage("metadata.partition_extended") > 2; }, 10s));
  for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next())
    cluster_.get_host(node).kill_process();
  restart_dead_nodes();
  ASSERT_TRUE(simulator_.run_until([&] { return load.is_ready(); }, 2min));
  EXPECT_EQ(client_.list_names(directory_), other_names_);
}

TEST_F(LargePartitionTest, TruncatedScanPreventsTheSplitAndLosesNoEntry) {
  simulator_.get_hooks().plant_bug("metadata.truncate_range_scan");
  client_.run_task(prepare_load(hot_names_));
  simulator_.get_hooks().plant_bug("");
  EXPECT_GT(get_coverage(metadata::kDamageCoverageName), 0);
  EXPECT_EQ(get_coverage("metadata.partition_split"), 0);
  EXPECT_EQ(client_.list_names(directory_), other_names_);
}

// The first scan of a split reads the entries to move, and the second those to erase.
TEST_F(SplitTest, TruncatedScanPreventsTheSplitAndLosesNoEntry) {
  for (const char* bug : {"metadata.truncate_partition_scan", "metadata.truncate_range_scan"}) {
    const InodeId directory = client_.create_directory(directory_, bug);
    const uint64_t report_count = get_coverage(metadata::kDamageCoverageName);
    simulator_.get_hooks().plant_bug(bug);
    std::multiset<std::string> names;
    for (uint32_t index = 0; index < 2 * kSplitThreshold; ++index) {
      client_.create_file(directory, *names.insert(std::to_string(index)));
    }
    simulator_.run_for(1s);
    simulator_.get_hooks().plant_bug("");
    EXPECT_EQ(get_coverage(metadata::kDamageCoverageName), report_count + 1) << bug;
    EXPECT_EQ(get_coverage("metadata.directory_split"), 0) << bug;
    EXPECT_EQ(client_.list_names(directory), names) << bug;
  }
}

TEST_F(SplitTest, PriorOwnerThatIsNoShardIsIgnored) {
  uint64_t sequence = 0;
  for (const ShardId shard : {ShardId(999), kControllerShard}) {
    CreateRequest request{.id = client_.make_request_id(++sequence),
                          .entry = {directory_, std::to_string(shard.value)}};
    request.id.prior_owner = shard;
    EXPECT_TRUE(is_ok(client_.send_copy(request)));
  }
}

// A rename within one shard reads the source's counters after it has changed the destination.
TEST(RestartedStepTest, CountsEachChangeOnceTowardASplit) {
  constexpr uint32_t kRenameCount = 20;
  Simulator simulator;
  ClusterOptions options{.node_count = 3};
  options.node.metadata.splits = {.change_threshold = kRenameCount + 2, .rate_window = 60min};
  SimulatedCluster cluster(simulator, options);
  ASSERT_TRUE(is_ok(cluster.wait_until_healthy()));
  TestClient client(cluster, {.metadata_cache_bytes = 0});
  std::vector<InodeId> directories;
  for (int index = 0; directories.size() < 2; ++index) {
    const InodeId directory = client.create_directory(kRootInode, std::to_string(index));
    if (get_home_shard(directory) == kRootShard) directories.push_back(directory);
  }
  SimulatedHooks& hooks = simulator.get_hooks();
  // The search for the two directories may have split the root.
  simulator.run_for(1s);
  const uint64_t split_count = hooks.get_coverage_count("metadata.directory_split");
  for (const char* path :
       {"storage.evict_row_cache", "storage.block_cache_miss", "storage.early_write_back"}) {
    hooks.set_path_probability(path, 1);
  }
  const auto rename_file = [&](uint32_t index) {
    ASSERT_TRUE(is_ok(client.run_task(client.get_session().rename_entry(
        {}, {directories[index % 2], std::to_string(index)},
        {directories[1 - (index % 2)], std::to_string(index + 1)}))));
    simulator.run_for(200ms);
  };
  client.create_file(directories[0], "0");
  for (uint32_t index = 0; index < kRenameCount; ++index) rename_file(index);
  EXPECT_GT(hooks.get_coverage_count("storage.step_restarted"), kRenameCount);
  EXPECT_EQ(hooks.get_coverage_count("metadata.directory_split"), split_count);
  rename_file(kRenameCount);
  EXPECT_EQ(hooks.get_coverage_count("metadata.directory_split"), split_count + 1);
}

TEST_F(SplitTest, ConcurrentCrossShardChangesSplitBelowTheRateThreshold) {
  simulator_.get_network().set_conditions({.minimum_delay = 2ms, .maximum_delay = 3ms});
  const auto change_directory = [&](uint32_t name_count, uint32_t round_count) {
    std::vector<Task<>> tasks;
    tasks.reserve(name_count);
    for (uint32_t index = 0; index < name_count; ++index) {
      tasks.push_back(create_and_remove_entry({directory_, std::to_string(index)}, round_count,
                                              FileType::kDirectory));
    }
    client_.run_task(wait_for_all(std::move(tasks)));
  };
  change_directory(1, 100);
  EXPECT_EQ(get_coverage("metadata.directory_split"), 0);
  change_directory(kSplitThreshold - 2, 20);
  EXPECT_EQ(get_coverage("metadata.directory_split"), 1);
}

TEST_F(SplitTest, ModeAndExplicitTimeApplyToEveryPartition) {
  const std::multiset<std::string> names = split_directory(directory_);
  for (const std::string& name : names) client_.create_file(directory_, name + ".later");
  const WallTime past(1000s);
  ASSERT_TRUE(is_ok(client_.run_task(session_.set_attributes(
      {.inode = directory_, .mode = 0700, .modification_time = TimeUpdate{past}}))));
  EXPECT_EQ(client_.get_attributes(directory_).modification_time, past);
  for (const std::string& name : names) {
    EXPECT_TRUE(has_error(
        client_.run_task(session_.lookup_entry({UserId(7), GroupId(7)}, {directory_, name})),
        ErrorCode::kAccessDenied));
  }
}

TEST_F(SplitTest, IdleDirectoryIsReadWithoutFanOutUntilItChanges) {
  split_directory(directory_);
  const Attributes before = client_.get_attributes(directory_);
  simulator_.run_for(3 * kIdleTimeout);
  const uint64_t fan_out_count = get_coverage("metadata.stat_fan_out");
  EXPECT_EQ(client_.get_attributes(directory_).change_counter, before.change_counter);
  EXPECT_EQ(get_coverage("metadata.stat_fan_out"), fan_out_count);
  for (uint64_t count = 1; count <= 8; ++count) {
    client_.create_file(directory_, std::to_string(count));
    EXPECT_EQ(client_.get_attributes(directory_).change_counter, before.change_counter + count);
  }
  EXPECT_GT(get_coverage("metadata.partition_activated"), 0);
}

TEST_F(SplitTest, RemovalFailsWhileAnyPartitionHasAnEntry) {
  for (const std::string& name : split_directory(directory_)) {
    EXPECT_TRUE(has_error(remove_directory(), ErrorCode::kNotEmpty));
    ASSERT_TRUE(is_ok(client_.run_task(session_.remove_entry({}, {directory_, name}))));
  }
  EXPECT_TRUE(is_ok(remove_directory()));
}

TEST_F(SplitTest, RemovalAndRacingCreateNeverBothSucceed) {
  std::set<bool> outcomes;
  for (int round = 0; round < 24; ++round) {
    const std::string name = fmt::format("round{}", round);
    const InodeId directory = client_.create_directory(directory_, name);
    for (const std::string& filler : split_directory(directory)) {
      ASSERT_TRUE(is_ok(client_.run_task(session_.remove_entry({}, {directory, filler}))));
    }
    const auto removal =
        client_.start_task(session_.remove_entry({}, {directory_, name}, RemoveKind::kDirectory));
    simulator_.run_for(round * 200us);
    const bool is_created =
        client_.run_task(session_.create_entry({.entry = {directory, "frame"}})).has_value();
    EXPECT_NE(wait_for_value(removal).has_value(), is_created);
    outcomes.insert(is_created);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

}  // namespace
}  // namespace reelfs::simulation
