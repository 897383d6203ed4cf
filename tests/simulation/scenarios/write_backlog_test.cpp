// A burst of files whose writes wait in a gateway for longer than every timeout.
#include "simulation/scenarios/file_system_test.h"
#include "support/cluster_test.h"

namespace reelfs::simulation {
namespace {

class WriteBacklogTest : public ClusterTest {
 protected:
  static constexpr size_t kFrameSize = 20'000;
  static constexpr size_t kFrameCount = 800;
  static constexpr size_t kClientCount = 40;

  void start_with_window(size_t outstanding_write_bytes) {
    ClusterOptions options = make_options(3);
    options.specification.data_lane_count = 1;
    options.node.chunks.client.outstanding_write_bytes = outstanding_write_bytes;
    start_cluster(options);
    const InodeId preview = run_client(publish_file("/preview", kChunkedFileSize)).value();
    start_on_loop(client_->process.get_main_loop(), overwrite_forever(preview));
  }
  // The garbage advances the shard's write epoch as fast as possible.
  Task<Status> overwrite_forever(InodeId inode) {
    const WriteRequest request{
        .inode = inode, .offset = 0, .data = Bytes(std::string(kChunkedFileSize, 'x'))};
    published_files_["/preview"] = request.data.get_view();
    while (true) {
      CO_RETURN_IF_ERROR(co_await session_->call(request));
      co_await sleep_for(1s);
    }
  }
  Task<Status> write_frame(client::Session& session, size_t index) {
    const std::string name = fmt::format("frame-{}", index);
    const std::string content(kFrameSize, static_cast<char>(index));
    CO_ASSIGN_OR_RETURN(const auto file, co_await session.create_file({}, {kRootInode, name}));
    CO_RETURN_IF_ERROR(co_await file->write_at(0, Bytes(content)));
    CO_RETURN_IF_ERROR(co_await file->close_file());
    published_files_["/" + name] = content;
    co_return Status();
  }
  // The frames go through one node, whose links need 80 s for them.
  void write_frames(Duration timeout) {
    const std::string address = cluster_->get_address(NodeId());
    std::vector<TestClient> clients;
    while (clients.size() < kClientCount) {
      clients.emplace_back(*cluster_, client::ClientOptions{.preferred_address = address});
    }
    simulator_.get_network().set_conditions({.bytes_per_second = 200'000});
    for (size_t index = 0; index < kFrameCount; ++index) {
      TestClient& client = clients[index % kClientCount];
      client.start_task(write_frame(client.get_session(), index));
    }
    ASSERT_TRUE(
        simulator_.run_until([&] { return published_files_.size() > kFrameCount; }, timeout));
    EXPECT_GT(get_coverage("file.minimum_epoch_raised"), 1);
    simulator_.get_network().set_conditions({});
  }
  uint64_t get_coverage(std::string_view name) {
    return simulator_.get_hooks().get_coverage_count(name);
  }
};

TEST_F(WriteBacklogTest, QueuedWritesGetRecentEpochsAndAbandonedOnesAreDropped) {
  start_with_window(kFrameSize);
  const uint64_t resend_count = get_coverage("client.resent_request");
  ASSERT_NO_FATAL_FAILURE(write_frames(2min));
  EXPECT_EQ(get_coverage("client.resent_request"), resend_count);
  EXPECT_EQ(get_coverage("file.stale_epoch_refused"), 0);
  expect_intact_files();
  EXPECT_GT(get_coverage("gateway.abandoned_write_dropped"), 0);
}

TEST_F(WriteBacklogTest, FramesAreCommittedIfEachWriteOutlastsItsEpoch) {
  start_with_window(size_t{16} << 20);
  ASSERT_NO_FATAL_FAILURE(write_frames(5min));
  expect_intact_files();
}

}  // namespace
}  // namespace reelfs::simulation
