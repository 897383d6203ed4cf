// Operations that overlap on one inode, or that reach a documented limit.
#include "runtime/wait_for_all.h"
#include "simulation/scenarios/file_system_test.h"

namespace reelfs::simulation {
namespace {

using ContentionTest = FileSystemTest;

TEST_F(ContentionTest, LinksAndUnlinksOfOneFileNeedFewAttemptsEach) {
  constexpr size_t kClientCount = 16;
  constexpr size_t kLinkCount = 800;
  const InodeId texture = client_.create_file(kRootInode, "texture");
  std::vector<InodeId> directories;
  for (size_t index = 0; index < kLinkCount; ++index)
    directories.push_back(client_.create_directory(kRootInode, std::to_string(index)));
  std::vector<std::unique_ptr<TestClient>> clients;
  while (clients.size() < kClientCount) clients.push_back(std::make_unique<TestClient>(cluster_));
  for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next())
    cluster_.get_host(node).set_disk_latency(5ms);

  for (const bool removes_links : {false, true}) {
    const uint64_t initial_count = get_coverage("metadata.plan_retried");
    std::vector<Future<Result<Attributes>>> links;
    std::vector<Future<Status>> removals;
    for (size_t index = 0; index < kLinkCount; ++index) {
      TestClient& client = *clients[index % kClientCount];
      const EntryName entry{directories[index], "link"};
      if (removes_links) {
        removals.push_back(client.start_task(client.get_session().remove_entry({}, entry)));
      } else {
        links.push_back(client.start_task(client.get_session().link_inode({}, texture, entry)));
      }
    }
    for (const auto& link : links) ASSERT_TRUE(is_ok(wait_for_value(link)));
    for (const auto& removal : removals) ASSERT_TRUE(is_ok(wait_for_value(removal)));
    EXPECT_LT(get_coverage("metadata.plan_retried") - initial_count, 3 * kLinkCount);
    EXPECT_EQ(client_.get_attributes(texture).link_count, removes_links ? 1 : 1 + kLinkCount);
  }
}

TEST_F(ContentionTest, SplitDirectoryHasTheOldOrTheNewTimeDuringUtimens) {
  const InodeId directory = client_.create_directory(kRootInode, "shot");
  split_directory(directory);
  TestClient writer(cluster_);
  for (int round = 0; round < 50; ++round) {
    client_.create_file(directory, std::to_string(round));
    const FileTime old_time = client_.get_attributes(directory).modification_time;
    const FileTime new_time = WallTime(round * 1s);
    const auto change = writer.start_task(writer.get_session().set_attributes(
        {.inode = directory, .modification_time = {{new_time}}}));
    while (!change.is_ready()) {
      const FileTime time = client_.get_attributes(directory).modification_time;
      ASSERT_TRUE(time == old_time || time == new_time) << round;
    }
    ASSERT_TRUE(is_ok(wait_for_value(change)));
  }
}

Task<Status> repeat_utimens(client::Session& session, InodeId directory, Duration duration) {
  const TimePoint end_time = get_loop().get_time() + duration;
  for (int count = 0; get_loop().get_time() < end_time; ++count) {
    CO_RETURN_IF_ERROR(co_await session.set_attributes(
        {.inode = directory, .modification_time = {{FileTime(WallTime(count * 1s))}}}));
  }
  co_return Status();
}

TEST_F(ContentionTest, RepeatedUtimensDoesNotStarveAStatOfASplitDirectory) {
  const InodeId directory = client_.create_directory(kRootInode, "shot");
  split_directory(directory);
  TestClient writer(cluster_);
  std::vector<Future<Status>> loads;
  while (loads.size() < 3)
    loads.push_back(writer.start_task(repeat_utimens(writer.get_session(), directory, 2s)));
  while (!loads.front().is_ready()) {
    const Duration start_time = simulator_.get_time();
    client_.get_attributes(directory);
    EXPECT_LT((simulator_.get_time() - start_time) / 1ms, 50);
  }
  for (const auto& load : loads) EXPECT_TRUE(is_ok(wait_for_value(load)));
}

TEST_F(ContentionTest, LinkCountIncludesAMoveThatPrecedesACountedMkdir) {
  const InodeId source = client_.create_directory(kRootInode, "source");
  InodeId destination = source;
  for (int index = 0; get_home_shard(destination) == get_home_shard(source); ++index)
    destination = client_.create_directory(kRootInode, std::to_string(index));
  for (const char* name : {"first", "second"}) client_.create_directory(source, name);
  const auto move_directory = [&](const std::string& name) {
    EXPECT_TRUE(
        is_ok(client_.run_task(session_.rename_entry({}, {source, name}, {destination, name}))));
  };
  simulator_.run_for(1s);
  simulator_.get_hooks().set_path_probability("metadata.delay_resolution", 1);
  move_directory("first");
  // Waits for the intent of the first move, and continues before that of the second is resolved.
  const auto attributes = client_.start_task(session_.get_attributes(source));
  simulator_.run_for(10ms);
  move_directory("second");
  client_.create_directory(source, "third");
  ASSERT_FALSE(attributes.is_ready());
  // The directory has had at most one subdirectory since the call.
  EXPECT_LE(wait_for_value(attributes).value().link_count, 3);
}

TEST_F(ContentionTest, MoveAfterARecursiveChmodNeedsFewAttempts) {
  std::vector<InodeId> ancestors{kRootInode};
  while (ancestors.size() <= 100)
    ancestors.push_back(client_.create_directory(ancestors.back(), "level"));
  const auto move_directory = [&](const std::string& name) {
    client_.create_directory(kRootInode, name);
    EXPECT_TRUE(is_ok(
        client_.run_task(session_.rename_entry({}, {kRootInode, name}, {ancestors.back(), name}))));
  };
  move_directory("first");
  for (const InodeId ancestor : ancestors)
    ASSERT_TRUE(
        is_ok(client_.run_task(session_.set_attributes({.inode = ancestor, .mode = 0775}))));
  const uint64_t initial_count = get_coverage("metadata.plan_retried");
  move_directory("second");
  EXPECT_LE(get_coverage("metadata.plan_retried") - initial_count, 3);
}

TEST_F(ContentionTest, DirectoryMovesAcrossAtMost4096Levels) {
  InodeId parent = kRootInode;
  for (int level = 0; level < 4096; ++level) parent = client_.create_directory(parent, "level");
  const auto move_directory = [&](InodeId destination) {
    return client_.run_task(session_.rename_entry({}, {kRootInode, "shot"}, {destination, "shot"}));
  };
  client_.create_directory(kRootInode, "shot");
  EXPECT_TRUE(has_error(move_directory(client_.create_directory(parent, "level")),
                        ErrorCode::kNameTooLong));
  EXPECT_TRUE(is_ok(move_directory(parent)));
}

}  // namespace
}  // namespace reelfs::simulation
