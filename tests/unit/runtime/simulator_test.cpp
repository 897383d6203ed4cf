#include "runtime/simulated/simulator.h"

#include <gmock/gmock.h>

#include <set>

#include "support/simulated_test.h"

namespace reelfs {
namespace {

using testing::ElementsAre;

struct FrameRecorder {
  explicit FrameRecorder(Process& process) {
    process.get_network().accept_connections(LaneIndex(0), [this](auto accepted) {
      accepted->start_receiving(
          {[this](Bytes frame) { frames.emplace_back(frame.get_view()); }, [](const Error&) {}});
      connections.push_back(std::move(accepted));
    });
    EXPECT_TRUE(process.get_network().listen_on("server:1"));
  }

  std::vector<std::unique_ptr<Connection>> connections;
  std::vector<std::string> frames;
};

class SimulatorTest : public SimulatedTest {
 protected:
  SimulatorTest() {
    connection_->start_receiving({[](Bytes) {}, [this](const Error&) { is_closed_ = true; }});
    simulator_.run_for(10ms);
  }

  SimulatedHost& host_ = simulator_.create_host("server");
  SimulatedProcess& process_ = host_.start_process();
  FrameRecorder& recorder_ = process_.create_object<FrameRecorder>(process_);
  std::unique_ptr<Connection> connection_ =
      simulator_.get_test_process().get_network().connect_to("server:1", LaneIndex(0));
  bool is_closed_ = false;
};

Status write_text(Disk& disk, const std::string& path, std::string_view text, bool is_synced) {
  ASSIGN_OR_RETURN(const auto file, disk.open_file(path, OpenMode::kCreateIfMissing));
  RETURN_IF_ERROR(file->write_at(0, {&text, 1}));
  if (!is_synced) return {};
  RETURN_IF_ERROR(file->sync_data());
  return disk.sync_directory("");
}

std::string read_text(Disk& disk, const std::string& path) {
  const auto file = disk.open_file(path, OpenMode::kExisting);
  return file ? std::string((*file)->read_at(0, 1 << 20)->get_view()) : "missing";
}

uint64_t compute_lossy_transfer_digest(uint64_t seed) {
  Simulator simulator(seed);
  SimulatedProcess& process = simulator.create_host("server").start_process();
  process.create_object<FrameRecorder>(process);
  simulator.get_network().set_conditions({.loss_probability = 0.2, .reorder_probability = 0.2});
  const auto connection =
      simulator.get_test_process().get_network().connect_to("server:1", LaneIndex(0));
  for (int index = 0; index < 100; ++index) connection->send_frame(std::to_string(index));
  simulator.run_for(1s);
  return simulator.get_trace_digest();
}

TEST(SimulatorReplayTest, DigestDependsOnlyOnSeed) {
  EXPECT_EQ(compute_lossy_transfer_digest(7), compute_lossy_transfer_digest(7));
  EXPECT_NE(compute_lossy_transfer_digest(7), compute_lossy_transfer_digest(8));
}

TEST_F(SimulatorTest, PartitionDelaysFramesUntilHealed) {
  simulator_.get_network().block_link(simulator_.get_test_process().get_host(), host_);
  connection_->send_frame("first");
  connection_->send_frame("second");
  simulator_.run_for(10s);
  EXPECT_THAT(recorder_.frames, ElementsAre());
  simulator_.get_network().heal_partitions();
  simulator_.run_for(1s);
  EXPECT_THAT(recorder_.frames, ElementsAre("first", "second"));
}

TEST_F(SimulatorTest, PeerSeesKillAsClose) {
  host_.kill_process();
  EXPECT_TRUE(simulator_.run_until([&] { return is_closed_; }, 1ms));
}

TEST_F(SimulatorTest, PeerSeesPowerLossOnlyWhenItSendsAfterReboot) {
  host_.cut_power();
  connection_->send_frame("lost");
  simulator_.run_for(10s);
  host_.start_process();
  EXPECT_FALSE(simulator_.run_until([&] { return is_closed_; }, 10s));
  connection_->send_frame("reset");
  EXPECT_TRUE(simulator_.run_until([&] { return is_closed_; }, 1ms));
}

TEST_F(SimulatorTest, PausedProcessRunsNothingUntilResumed) {
  process_.set_paused(true);
  connection_->send_frame("queued");
  simulator_.run_for(10s);
  EXPECT_THAT(recorder_.frames, ElementsAre());
  process_.set_paused(false);
  simulator_.run_for(1ms);
  EXPECT_THAT(recorder_.frames, ElementsAre("queued"));
}

TEST_F(SimulatorTest, TimersFollowClockRate) {
  bool has_fired = false;
  process_.get_main_loop().start_timer(1s, [&] { has_fired = true; });
  host_.set_clock_rate(0);
  EXPECT_FALSE(simulator_.run_until([&] { return has_fired; }, 10s));
  host_.set_clock_rate(2);
  EXPECT_FALSE(simulator_.run_until([&] { return has_fired; }, 499ms));
  EXPECT_TRUE(simulator_.run_until([&] { return has_fired; }, 2ms));
}

TEST_F(SimulatorTest, KillKeepsUnsyncedDataAndPowerLossDiscardsIt) {
  ASSERT_TRUE(write_text(host_.get_data_disk(), "synced", "old", true));
  ASSERT_TRUE(write_text(host_.get_data_disk(), "synced", "newer", false));
  ASSERT_TRUE(write_text(host_.get_data_disk(), "unsynced", "new", false));
  ASSERT_TRUE(write_text(host_.get_volatile_disk(), "marker", "new", true));
  host_.kill_process();
  EXPECT_EQ(read_text(host_.get_data_disk(), "synced"), "newer");
  EXPECT_EQ(read_text(host_.get_volatile_disk(), "marker"), "new");
  host_.cut_power(UnsyncedDataFate::kLost);
  EXPECT_EQ(read_text(host_.get_data_disk(), "synced"), "old");
  EXPECT_EQ(read_text(host_.get_data_disk(), "unsynced"), "missing");
  EXPECT_EQ(read_text(host_.get_volatile_disk(), "marker"), "missing");
}

TEST_F(SimulatorTest, TornWriteMixesOldAndNewSectors) {
  ASSERT_TRUE(write_text(host_.get_data_disk(), "file", std::string(1 << 19, 'a'), true));
  ASSERT_TRUE(write_text(host_.get_data_disk(), "file", std::string(1 << 19, 'b'), false));
  host_.cut_power(UnsyncedDataFate::kTorn);
  const std::string text = read_text(host_.get_data_disk(), "file");
  EXPECT_THAT(std::set(text.begin(), text.end()), ElementsAre('a', 'b'));
}

TEST_F(SimulatorTest, PowerLossInsideWorkItemFallsBetweenWriteAndSync) {
  SimulatedDisk& disk = host_.get_data_disk();
  ASSERT_TRUE(write_text(disk, "file", "old", true));
  disk.call_before_next_sync([&] { host_.cut_power(UnsyncedDataFate::kLost); });
  const auto result = start_on_loop(process_.get_main_loop(),
                                    run_blocking(process_.create_worker_pool("disk", 1), [&] {
                                      return write_text(disk, "file", "new", true);
                                    }));
  simulator_.run_for(1s);
  EXPECT_FALSE(result.is_ready());
  EXPECT_FALSE(process_.is_alive());
  EXPECT_EQ(read_text(disk, "file"), "old");
}

TEST_F(SimulatorTest, StalledDiskDelaysWorkAndKeepsItsOrder) {
  std::vector<int> completed;
  WorkerPool& pool = process_.create_worker_pool("disk", 1);
  host_.set_disk_stalled(true);
  for (int index = 0; index < 3; ++index) {
    pool.submit_work([] {}, [&, index] { completed.push_back(index); });
  }
  simulator_.run_for(10s);
  EXPECT_THAT(completed, ElementsAre());
  host_.set_disk_stalled(false);
  simulator_.run_for(10ms);
  EXPECT_THAT(completed, ElementsAre(0, 1, 2));
}

TEST_F(SimulatorTest, DiskReportsNoSpaceAndFailedSyncAndRestoresImages) {
  SimulatedDisk& disk = host_.get_data_disk();
  ASSERT_TRUE(write_text(disk, "file", "old", true));
  const DiskImage image = disk.copy_image();
  disk.set_capacity(4);
  EXPECT_TRUE(has_error(write_text(disk, "file", "longer", true), ErrorCode::kNoSpace));
  disk.set_next_sync_failing(true);
  EXPECT_TRUE(has_error(write_text(disk, "file", "new", true), ErrorCode::kIoError));
  disk.wipe_content();
  EXPECT_EQ(read_text(disk, "file"), "missing");
  disk.restore_image(image);
  EXPECT_EQ(read_text(disk, "file"), "old");
  ASSERT_TRUE(disk.corrupt_byte("file", 0));
  EXPECT_EQ(read_text(disk, "file"), "\x90ld");
}

TEST_F(SimulatorTest, ArmedCrashPointKillsCallingProcess) {
  simulator_.get_hooks().arm_crash_point("test.second");
  process_.get_main_loop().post([] { reach_crash_point("test.first"); });
  EXPECT_FALSE(simulator_.run_until([&] { return is_closed_; }, 1s));
  process_.get_main_loop().post([] { reach_crash_point("test.second"); });
  EXPECT_TRUE(simulator_.run_until([&] { return is_closed_; }, 1s));
}

}  // namespace
}  // namespace reelfs
