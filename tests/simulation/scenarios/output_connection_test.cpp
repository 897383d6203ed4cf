// A client that forwards sends its publishes directly to the leader of its output directory.
#include "simulation/scenarios/file_system_test.h"

namespace reelfs::simulation {
namespace {

class OutputConnectionTest : public FileSystemTest {
 protected:
  Task<Status> write_and_rename(InodeId directory) {
    CO_ASSIGN_OR_RETURN(const auto file,
                        co_await session_.create_file({}, {directory, "frame.tmp"},
                                                      {.open = {.access_mask = kAccessWrite}}));
    CO_RETURN_IF_ERROR(co_await file->write_at(0, Bytes::copy_from("pixels")));
    CO_RETURN_IF_ERROR(co_await file->close_file());
    co_return co_await session_.rename_entry({}, {directory, "frame.tmp"}, {directory, "frame"});
  }

  // Returns the number of requests that were sent directly.
  uint64_t publish_frame(InodeId directory) {
    const uint64_t start_count = get_coverage("client.output_connection_used");
    EXPECT_TRUE(is_ok(client_.run_task(write_and_rename(directory))));
    simulator_.run_for(100ms);
    return get_coverage("client.output_connection_used") - start_count;
  }

  InodeId shot_ = client_.create_directory(kRootInode, "shot");
};

TEST_F(OutputConnectionTest, OnlyAnOpenConnectionIsUsed) {
  for (int round = 0; round < 2; ++round) {
    EXPECT_LE(publish_frame(shot_), 1);
    EXPECT_EQ(publish_frame(shot_), 3);
    simulator_.run_for(61s);
  }
}

TEST_F(OutputConnectionTest, ManyDirectoriesCauseOneHandshakePerMinute) {
  for (int index = 0; index < 10; ++index)
    publish_frame(client_.create_directory(shot_, std::to_string(index)));
  EXPECT_EQ(get_coverage("client.output_connection_opened"), 1);
}

TEST_F(OutputConnectionTest, PublishIsForwardedAfterAReset) {
  publish_frame(shot_);
  client_.get_process().reset_connections();
  simulator_.run_for(10ms);
  EXPECT_EQ(publish_frame(shot_), 0);
}

}  // namespace
}  // namespace reelfs::simulation
