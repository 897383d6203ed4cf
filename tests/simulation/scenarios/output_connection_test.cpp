// A client that forwards sends its publishes directly to the leader of its output directory.
#include "simulation/scenarios/file_system_test.h"

namespace reelfs::simulation {
namespace {

class OutputConnectionTest : public FileSystemTest {
 protected:
  Task<Status> write_and_rename(InodeId directory, bool resets_connections = false) {
    CO_ASSIGN_OR_RETURN(const auto file,
                        co_await worker_.get_session().create_file(
                            {}, {directory, "frame.tmp"}, {.open = {.access_mask = kAccessWrite}}));
    CO_RETURN_IF_ERROR(co_await file->write_at(0, Bytes::copy_from("pixels")));
    if (resets_connections) worker_.get_process().reset_connections();
    CO_RETURN_IF_ERROR(co_await file->close_file());
    co_return co_await worker_.get_session().rename_entry({}, {directory, "frame.tmp"},
                                                          {directory, "frame"});
  }

  // Returns the number of requests that were sent directly.
  uint64_t publish_frame(InodeId directory) {
    const uint64_t start_count = get_coverage("client.output_connection_used");
    EXPECT_TRUE(is_ok(worker_.run_task(write_and_rename(directory))));
    simulator_.run_for(100ms);
    return get_coverage("client.output_connection_used") - start_count;
  }

  TestClient worker_{cluster_};
  InodeId shot_ = client_.create_directory(kRootInode, "shot");
};

TEST_F(OutputConnectionTest, OnlyAnOpenConnectionIsUsed) {
  for (int round = 0; round < 2; ++round) {
    simulator_.run_for(round * 31min);
    EXPECT_LE(publish_frame(shot_), 1);
    EXPECT_EQ(publish_frame(shot_), 3);
  }
}

TEST_F(OutputConnectionTest, ConnectionOutlastsTheRenderTimeOfAFrame) {
  publish_frame(shot_);
  simulator_.run_for(5min);
  EXPECT_EQ(publish_frame(shot_), 3);
  EXPECT_EQ(get_coverage("client.output_connection_opened"), 1);
}

TEST_F(OutputConnectionTest, LookupsAreDirectAfterACreateAndCachedLater) {
  publish_frame(shot_);
  simulator_.run_for(2s);
  const uint64_t start_count = get_coverage("client.output_connection_used");
  for (int index = 0; index < 12; ++index) EXPECT_NE(worker_.find_inode(shot_, "frame"), InodeId());
  EXPECT_EQ(get_coverage("client.output_connection_used") - start_count, 8);
  EXPECT_EQ(get_coverage("lease.lookup_from_cache"), 3);
}

TEST_F(OutputConnectionTest, ManyDirectoriesCauseOneHandshakePerMinute) {
  for (int index = 0; index < 10; ++index)
    publish_frame(client_.create_directory(shot_, std::to_string(index)));
  EXPECT_EQ(get_coverage("client.output_connection_opened"), 1);
}

TEST_F(OutputConnectionTest, LogInAnotherDirectoryDoesNotTakeTheConnectionOfPublishes) {
  InodeId logs = shot_;
  for (int index = 0; get_home_shard(logs) == get_home_shard(shot_); ++index)
    logs = client_.create_directory(kRootInode, std::to_string(index));
  const auto write_log = [&](std::string name) {
    const auto file = worker_.run_task(worker_.get_session().create_file({}, {logs, name})).value();
    EXPECT_TRUE(is_ok(worker_.run_task(file->write_at(0, Bytes::copy_from("started")))));
    EXPECT_TRUE(is_ok(worker_.run_task(file->close_file())));
  };
  write_log("first");
  publish_frame(shot_);
  EXPECT_EQ(publish_frame(shot_), 3);
  simulator_.run_for(2min);
  write_log("second");
  simulator_.run_for(2min);
  EXPECT_EQ(publish_frame(shot_), 3);
}

TEST_F(OutputConnectionTest, PublishIsForwardedAfterAReset) {
  publish_frame(shot_);
  worker_.get_process().reset_connections();
  simulator_.run_for(10ms);
  EXPECT_EQ(publish_frame(shot_), 0);
  simulator_.run_for(2s);
  EXPECT_EQ(publish_frame(shot_), 3);
}

TEST_F(OutputConnectionTest, FailedFirstProbeIsRepeatedSoon) {
  ASSERT_TRUE(is_ok(worker_.run_task(write_and_rename(shot_, /*resets_connections=*/true))));
  simulator_.run_for(3s);
  EXPECT_EQ(publish_frame(shot_), 3);
}

TEST_F(OutputConnectionTest, LeaseStaysValidForTenMinutesAfterAPublish) {
  const auto count_renewals = [&](Duration duration) {
    const uint64_t start_count = get_coverage("lease.renewed");
    simulator_.run_for(duration);
    return get_coverage("lease.renewed") - start_count;
  };
  worker_.find_inode(kRootInode, "shot");
  EXPECT_EQ(count_renewals(5s), 0);
  worker_.find_inode(kRootInode, "shot");
  publish_frame(shot_);
  simulator_.run_for(2s);
  worker_.find_inode(kRootInode, "shot");
  EXPECT_LE(count_renewals(2min), 165);
  for (int index = 0; index < 20; ++index) {
    const Duration start_time = simulator_.get_time();
    EXPECT_EQ(worker_.find_inode(kRootInode, "shot"), shot_);
    EXPECT_LT(simulator_.get_time() - start_time, 1us);
    simulator_.run_for(10'050ms);
  }
  simulator_.run_for(5min);
  EXPECT_EQ(count_renewals(5s), 0);
}

}  // namespace
}  // namespace reelfs::simulation
