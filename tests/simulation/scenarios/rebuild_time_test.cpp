// The simulated time of a rebuild on hard disks, scaled to disks of 20 TB; see docs/sizing.md.
#include "simulation/scenarios/repair_fixture.h"

namespace reelfs::simulation {
namespace {

class RebuildTimeTest : public RepairFixture {
 protected:
  // An idle disk reads a fragment in 14 ms.
  static constexpr Duration kReadTimeLimit = 100ms;

  struct Rebuild {
    double scaled_hours = 0;
    // The disks that have read or written fragments.
    size_t active_disk_count = 0;
    // The mean part of the time for which the remaining disks were busy.
    double utilization = 0;
    // Of whole fragments that a client reads meanwhile.
    Duration p99_read_time{};
  };

  // Occupies random disks with client_reads_per_millisecond_ reads of one fragment.
  Task<> generate_client_reads() {
    const std::vector<SimulatedDisk*> disks = list_data_disks();
    while (client_reads_per_millisecond_ > 0 && disks.front()->get_hard_disk_model() != nullptr) {
      for (int count = 0; count < client_reads_per_millisecond_; ++count) {
        HardDiskModel& model =
            *disks[get_loop().generate_random() % disks.size()]->get_hard_disk_model();
        model.record_read(this, 0, kFragmentBytes);
        model.queue_accesses(simulator_.get_time());
      }
      co_await sleep_for(1ms);
    }
  }

  void print_progress(Duration elapsed_time) {
    uint64_t read_bytes = 0;
    for (const SimulatedDisk* disk : list_data_disks())
      read_bytes += disk->get_hard_disk_model()->get_read_bytes();
    const auto has_handover = [](const ChunkGroupInfo& group) {
      return !group.leaving_members.empty();
    };
    fmt::print(stderr, "seconds={} read_fragment_count={} handover_count={}\n", elapsed_time / 1s,
               read_bytes / (kFragmentBytes + chunk::kFragmentTrailerSize),
               std::ranges::count_if(map_.chunk_groups, has_handover));
  }

  // Fills the encoded groups of `lost_disk_count` disks of one machine, and then loses the disks.
  Rebuild run_rebuild(size_t machine_count, size_t disk_count, size_t lost_disk_count,
                      size_t stripe_count, uint32_t groups_per_disk = 8) {
    constexpr double kFullDiskFragmentCount = 20e12 / chunk::kMaximumChunkSize;
    ClusterOptions options = make_options(machine_count, disk_count);
    options.specification.data_lane_count = 2;
    options.rack_count = 6;
    options.has_host_domains = true;
    options.specification.chunk_groups_per_node = groups_per_disk;
    start_cluster(options, stripe_count);
    const NodeId node(machine_count / 2);
    std::vector<std::pair<ChunkGroupId, size_t>> lost_members;
    for (const ChunkGroupInfo& group : map_.chunk_groups) {
      for (size_t index = 0; group.is_encoded() && index < group.members.size(); ++index) {
        const StorageTarget member = group.get_member_target(index);
        if (member.node != node || member.disk.value > lost_disk_count) continue;
        fill_group(group);
        lost_members.emplace_back(group.id, index);
      }
    }
    if (lost_disk_count == disk_count) {
      cluster_->get_host(node).cut_power();
    } else {
      get_disk({node, DiskIndex(1)}).set_offline(true);
    }
    enable_hard_disk_model();
    start_on_loop(simulator_.get_test_process().get_main_loop(), generate_client_reads());
    EXPECT_TRUE(wait_for_map([&] { return !is_repair_finished(); }));
    const Duration start_time = simulator_.get_time();
    const MapVersion start_version = map_.version;
    std::vector<Duration> read_times;
    const auto read_and_check = [&] {
      const auto& [group, index] = lost_members[read_times.size() * 7 % lost_members.size()];
      const size_t member_count = map_.chunk_groups[group.value].members.size();
      read_times.push_back(time_fragment_read(group, (index + 1) % member_count));
      return is_repair_finished();
    };
    for (int step = 0; step < 100 && !wait_for_map(read_and_check, 5s); ++step)
      print_progress(simulator_.get_time() - start_time);
    EXPECT_TRUE(is_repair_finished());
    const std::chrono::duration<double> duration = simulator_.get_time() - start_time;

    const size_t lost_count = lost_members.size() * stripe_count;
    Rebuild rebuild{duration / 60min * kFullDiskFragmentCount *
                    static_cast<double>(lost_disk_count) / static_cast<double>(lost_count)};
    const size_t remaining_disk_count = machine_count * disk_count - lost_disk_count;
    double highest_utilization = 0;
    for (const SimulatedDisk* disk : list_data_disks()) {
      const HardDiskModel& model = *disk->get_hard_disk_model();
      if (model.get_read_bytes() + model.get_written_bytes() > stripe_count * kFragmentBytes / 4)
        ++rebuild.active_disk_count;
      const double utilization = model.get_busy_time() / duration;
      rebuild.utilization += utilization / static_cast<double>(remaining_disk_count);
      highest_utilization = std::max(highest_utilization, utilization);
    }
    std::ranges::sort(read_times);
    rebuild.p99_read_time = read_times[read_times.size() * 99 / 100];
    fmt::print("read_p50_ms={} read_p99_ms={}\n", read_times[read_times.size() / 2] / 1ms,
               rebuild.p99_read_time / 1ms);
    fmt::print(
        "lost_fragment_count={} seconds={:.1f} scaled_hours={:.2f} active_disks={}/{} "
        "mean_utilization={:.2f} highest_utilization={:.2f} map_change_count={}\n",
        lost_count, duration.count(), rebuild.scaled_hours, rebuild.active_disk_count,
        remaining_disk_count, rebuild.utilization, highest_utilization,
        map_.version.value - start_version.value);
    for (SimulatedDisk* disk : list_data_disks()) disk->set_hard_disk_model(std::nullopt);
    for (const auto& [group, index] : lost_members)
      EXPECT_EQ(count_intact_fragments(group, index), stripe_count);
    return rebuild;
  }

  int client_reads_per_millisecond_ = 0;
};

TEST_F(RebuildTimeTest, EveryDiskOfASmallClusterRebuildsAMachine) {
  const Rebuild rebuild = run_rebuild(18, 2, 2, 100, 2);
  EXPECT_EQ(rebuild.active_disk_count, 34);
  EXPECT_GT(rebuild.utilization, 0.5);
  EXPECT_LT(rebuild.p99_read_time, kReadTimeLimit);
}

TEST_F(RebuildTimeTest, ClientReadsWaitWithoutTheLimitOnRepairReads) {
  simulator_.get_hooks().plant_bug("chunk.unlimited_repair_reads");
  EXPECT_GT(run_rebuild(18, 2, 2, 40, 2).p99_read_time, kReadTimeLimit);
}

// The following take minutes and several GiB of memory.
TEST_F(RebuildTimeTest, DISABLED_DiskOf576) {
  EXPECT_LE(run_rebuild(48, 12, 1, 2000).scaled_hours, 4);
}

TEST_F(RebuildTimeTest, DISABLED_MachineOf48) {
  EXPECT_LE(run_rebuild(48, 12, 12, 200).scaled_hours, 48);
}

// The farm reads 18 GB/s.
TEST_F(RebuildTimeTest, DISABLED_DiskBesideClientReads) {
  client_reads_per_millisecond_ = 17;
  EXPECT_LE(run_rebuild(48, 12, 1, 2000).scaled_hours, 4);
}

TEST_F(RebuildTimeTest, DISABLED_MachineBesideClientReads) {
  client_reads_per_millisecond_ = 17;
  EXPECT_LE(run_rebuild(48, 12, 12, 200).scaled_hours, 48);
}

}  // namespace
}  // namespace reelfs::simulation
