// The requests of a walk through directories that a client has not used, or that have moved.
#include <filesystem>

#include "client/path.h"
#include "simulation/scenarios/lease_fixture.h"

namespace reelfs::simulation {
namespace {

class ColdPathTest : public LeaseTest {
 protected:
  // Creates the directories, and has the gateway of `cold_reader_` cache them.
  void create_cached_directories(const std::vector<std::string>& paths) {
    for (const std::string& path : paths)
      ASSERT_TRUE(is_ok(client_.run_task(client::create_directories(session_, {}, path))));
    simulator_.run_for(2s);
    for (const std::string& path : paths) count_walk_requests(reader_, path);
  }

  static Result<Attributes> walk_entry(TestClient& client, const EntryName& entry) {
    return client.run_task(
        client.get_session().lookup_entry({}, entry, client::LookupDetail::kDirectoryPermissions));
  }

  // Returns the number of lookups that the client's cache did not answer.
  uint64_t count_walk_requests(TestClient& client, const std::filesystem::path& path) {
    uint64_t request_count = get_coverage("lease.lookup_from_cache");
    InodeId directory = kRootInode;
    for (const std::filesystem::path& name : path.relative_path()) {
      directory = walk_entry(client, {directory, name}).value().inode;
      ++request_count;
    }
    return request_count - get_coverage("lease.lookup_from_cache");
  }

  InodeId find_directory(const std::string& path) {
    return client_.run_task(client::resolve_path(session_, {}, path)).value().inode;
  }

  // Each lane of a gateway has its own broker, and a client's lane is random.
  void SetUp() override {
    simulator_.run_for(2s);
    for (int attempt = 0; attempt < 32; ++attempt) {
      const std::string path = fmt::format("/probe{}", attempt);
      create_cached_directories({path});
      cold_reader_.emplace(
          cluster_,
          client::ClientOptions{.preferred_address = reader_.get_session().get_current_address()});
      count_walk_requests(*cold_reader_, path);
      if (get_coverage("lease.lookup_from_broker") > 0) return;
    }
    FAIL() << "no client uses the broker of the reader";
  }

  std::optional<TestClient> cold_reader_;
};

TEST_F(ColdPathTest, NarrowTreeTakesOneRequestAndIsRecalled) {
  std::vector<std::string> paths(32);
  for (size_t index = 0; index < paths.size(); ++index)
    paths[index] = fmt::format("/assets/{}/{}/{}/maps", index % 4, index / 4 % 4, index / 16);
  create_cached_directories(paths);
  uint64_t request_count = 0;
  for (const std::string& path : paths) request_count += count_walk_requests(*cold_reader_, path);
  EXPECT_EQ(request_count, 1);

  const InodeId asset = find_directory("/assets/3/3/1");
  ASSERT_TRUE(is_ok(client_.run_task(session_.rename_entry({}, {asset, "maps"}, {asset, "old"}))));
  EXPECT_TRUE(has_error(walk_entry(*cold_reader_, {asset, "maps"}), ErrorCode::kNotFound));
}

TEST_F(ColdPathTest, SubdirectoryThatIsNewerThanTheCachedParentIsPrefetched) {
  create_cached_directories({"/assets"});
  create_cached_directories({"/assets/maps"});
  EXPECT_EQ(count_walk_requests(*cold_reader_, "/assets/maps"), 1);
}

TEST_F(ColdPathTest, ReplyHasAtMost128Descendants) {
  std::vector<std::string> paths(64);
  for (size_t index = 0; index < paths.size(); ++index)
    paths[index] = fmt::format("/assets/{}/{}/{}/maps", index % 4, index / 4 % 4, index / 16);
  create_cached_directories(paths);
  count_walk_requests(*cold_reader_, "/assets");
  EXPECT_EQ(get_coverage("lease.descendant_prefetched"), 128);
}

TEST_F(ColdPathTest, MembersOfAWideDirectoryAreNotPrefetched) {
  create_cached_directories({"/shots/0", "/shots/1", "/shots/2", "/shots/3", "/shots/4"});
  EXPECT_EQ(count_walk_requests(*cold_reader_, "/shots/0"), 2);
  EXPECT_EQ(get_coverage("lease.descendant_prefetched"), 0);
}

TEST_F(ColdPathTest, MovedDirectoryIsLeasedAtItsNewPathByTheFirstLookup) {
  create_cached_directories({"/old/shot", "/new"});
  ASSERT_TRUE(is_ok(client_.run_task(session_.rename_entry({}, {find_directory("/old"), "shot"},
                                                           {find_directory("/new"), "shot"}))));
  EXPECT_EQ(count_walk_requests(reader_, "/new/shot"), 1);
  EXPECT_EQ(count_walk_requests(reader_, "/new/shot"), 0);
}

class PathRefreshTest : public ColdPathTest {
 protected:
  void SetUp() override {
    create_cached_directories({"/old/shot", "/old/input", "/new"});
    parents_ = {find_directory("/old"), find_directory("/new")};
    ASSERT_TRUE(is_ok(reader_.run_task(create_frame(find_directory("/old/shot")))));
    move_directory("shot", 0);
  }

  Task<Status> create_frame(InodeId shot) {
    CO_ASSIGN_OR_RETURN(const auto file,
                        co_await reader_.get_session().create_file({}, {shot, "frame"}, {}));
    co_return co_await file->close_file();
  }

  // Both parents keep changing afterwards, so that their content is not leased.
  void move_directory(const std::string& name, size_t source_index) {
    ASSERT_TRUE(is_ok(client_.run_task(session_.rename_entry({}, {parents_[source_index], name},
                                                             {parents_[1 - source_index], name}))));
    for (int count = 0; count < 10; ++count) {
      for (const InodeId parent : parents_) {
        client_.create_file(parent, "file");
        ASSERT_TRUE(is_ok(
            client_.run_task(session_.remove_entry({}, {parent, "file"}, RemoveKind::kFile))));
      }
      simulator_.run_for(100ms);
    }
  }

  std::array<InodeId, 2> parents_;
};

TEST_F(PathRefreshTest, BothPathsOfAMovedOutputDirectoryAreCached) {
  for (size_t round = 0; round < 4; ++round) {
    const uint64_t hit_count = get_coverage("lease.lookup_from_cache");
    const size_t current_index = 1 - round % 2;
    EXPECT_TRUE(has_error(walk_entry(reader_, {parents_[1 - current_index], "shot"}),
                          ErrorCode::kNotFound));
    EXPECT_TRUE(is_ok(walk_entry(reader_, {parents_[current_index], "shot"})));
    EXPECT_EQ(get_coverage("lease.lookup_from_cache") - hit_count, 2);
    simulator_.run_for(2s);
    move_directory("shot", current_index);
  }
}

TEST_F(PathRefreshTest, OtherDirectoriesAndOldOutputsAreNotRefreshed) {
  move_directory("input", 0);
  simulator_.run_for(11min);
  move_directory("shot", 1);
  EXPECT_EQ(get_coverage("lease.path_refreshed"), 1);
}

TEST_F(PathRefreshTest, CreateOfAFileRecallsTheAbsence) {
  const InodeId file = client_.create_file(parents_[0], "shot");
  EXPECT_EQ(walk_entry(reader_, {parents_[0], "shot"}).value().inode, file);
}

TEST_F(PathRefreshTest, ChangeOfPermissionsRecallsTheAbsence) {
  ASSERT_TRUE(
      is_ok(client_.run_task(session_.set_attributes({.inode = parents_[0], .mode = 0700}))));
  EXPECT_TRUE(has_error(reader_.run_task(reader_.get_session().lookup_entry({UserId(7), GroupId(7)},
                                                                            {parents_[0], "shot"})),
                        ErrorCode::kAccessDenied));
}

TEST_F(PathRefreshTest, SplitRecallsTheAbsence) {
  const LeaseKey key{parents_[0], LeaseScope::kAbsence, "shot"};
  EXPECT_TRUE(reader_.get_session().get_cache().get_values().contains_key(key));
  split_directory(parents_[0]);
  EXPECT_FALSE(reader_.get_session().get_cache().get_values().contains_key(key));
}

class FencedGatewayTest : public ColdPathTest {
 protected:
  // The lookups start under a valid lease, and reach their shards after the broker has been fenced.
  void look_up_moved_shots_behind_partition(int round) {
    constexpr int kShotCount = 8;
    std::vector<std::string> paths(kShotCount);
    for (int index = 0; index < kShotCount; ++index)
      paths[index] = fmt::format("/{}-{}/shot", round, index);
    create_cached_directories(paths);
    std::vector<std::pair<InodeId, InodeId>> shots;
    shots.reserve(paths.size());
    for (const std::string& path : paths)
      shots.emplace_back(find_directory(path + "/.."), find_directory(path));
    SimulatedNetwork::Hosts gateway;
    SimulatedNetwork::Hosts others;
    std::string other_address;
    for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next()) {
      const std::string& address = cluster_.get_address(node);
      const bool is_gateway = address == reader_.get_session().get_current_address();
      (is_gateway ? gateway : others).push_back(&cluster_.get_host(node));
      if (!is_gateway) other_address = address;
    }
    TestClient writer(cluster_, {.preferred_address = other_address, .metadata_cache_bytes = 0});
    // The walk renews an expired lease, so no renewal is in flight during the partition.
    simulator_.run_for(2s);
    count_walk_requests(reader_, paths[0]);
    gateway.push_back(&reader_.get_process().get_host());
    simulator_.get_network().partition_hosts(gateway, others);

    std::vector<Future<Result<Attributes>>> lookups;
    std::vector<Future<Result<Attributes>>> changes;
    for (const auto& [parent, shot] : shots) {
      lookups.push_back(reader_.start_task(reader_.get_session().lookup_entry(
          {}, {parent, "moved"}, client::LookupDetail::kDirectoryPermissions)));
      changes.push_back(
          writer.start_task(writer.get_session().set_attributes({.inode = shot, .mode = 0700})));
    }
    for (const auto& change : changes) ASSERT_TRUE(is_ok(wait_for_value(change)));
    for (const auto& [parent, shot] : shots) {
      ASSERT_TRUE(is_ok(writer.run_task(
          writer.get_session().rename_entry({}, {parent, "shot"}, {parent, "moved"}))));
    }
    simulator_.get_network().heal_partitions();
    simulator_.get_network().partition_hosts({gateway.back()}, others);
    for (const auto& lookup : lookups) EXPECT_EQ(wait_for_value(lookup).value().mode, 0700);
    simulator_.get_network().heal_partitions();
  }
};

TEST_F(FencedGatewayTest, NewNameIsNotCombinedWithOldPermissions) {
  // In some rounds, the broker learns of the fence before it has the replies.
  for (int round = 0; round < 32 && get_coverage("lease.permissions_from_broker") == 0; ++round)
    ASSERT_NO_FATAL_FAILURE(look_up_moved_shots_behind_partition(round));
  EXPECT_GT(get_coverage("lease.permissions_from_broker"), 0);
  EXPECT_GT(get_coverage("lease.ended_during_lookup"), 0);
}

}  // namespace
}  // namespace reelfs::simulation
