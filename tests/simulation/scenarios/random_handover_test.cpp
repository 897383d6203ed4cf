// Random overlapping failures, drains and removals in a cluster with racks. The administrator
// destroys every disk whose removal succeeds, and no file may be lost.
#include <spdlog/spdlog.h>

#include "simulation/scenarios/handover_fixture.h"

namespace reelfs::simulation {
namespace {

// The parameter is the seed.
class RandomHandoverTest : public testing::WithParamInterface<uint64_t>, public HandoverFixture {
 protected:
  RandomHandoverTest() : HandoverFixture(GetParam()) {}

  Random& get_random() { return simulator_.get_random(); }
  uint32_t choose_node() { return get_random().generate_below(cluster_->get_node_count()); }

  void start_random_cluster() {
    ClusterOptions options = make_rack_options(get_random().choose_value<size_t>({3, 4, 7, 9}));
    options.node.controller.dead_node_timeout = get_random().choose_value<Duration>({5s, 5min});
    options.node.chunks.maintenance.repair_bytes_per_second =
        get_random().choose_value<uint64_t>({64 << 10, 1 << 20});
    options.node.metadata.files.encoding_delay = 2s;
    start_with_files(options);
    disks_.assign(options.node_count, DiskIndex(1));
  }

  void destroy_disk(uint32_t node) {
    spdlog::info("destroying disk {} of node {}", disks_[node], node);
    get_host(node).set_disk_stalled(get_disk(node), false);
    get_disk(node).set_offline(false);
    get_disk(node).wipe_content();
    get_disk(node).set_offline(true);
    diskless_nodes_.insert(node);
  }

  void inject_random_fault() {
    const uint32_t node = choose_node();
    if (diskless_nodes_.contains(node)) return;
    const uint64_t fault = get_random().generate_below(6);
    spdlog::info("injecting fault {} on node {}", fault, node);
    if (fault == 0) {
      get_disk(node).set_offline(true);
    } else if (fault == 1) {
      get_host(node).set_disk_stalled(get_disk(node), true);
    } else if (fault == 2) {
      simulator_.get_network().heal_partitions();
      simulator_.get_network().partition_hosts(
          {&get_host(node)}, {&get_host((node + 1) % cluster_->get_node_count())});
    } else if (fault == 3 && allowed_loss_count_ > 0) {
      --allowed_loss_count_;
      destroy_disk(node);
    } else {
      std::ignore = set_disk_state({NodeId(node), disks_[node]}, NodeState::kDraining);
    }
  }

  void destroy_removable_disks() {
    for (uint32_t node = 0; node < disks_.size(); ++node) {
      if (set_disk_state({NodeId(node), disks_[node]}, NodeState::kRemoved) &&
          !diskless_nodes_.contains(node)) {
        destroy_disk(node);
      }
    }
  }

  void heal_faults() {
    simulator_.get_network().heal_partitions();
    for (uint32_t node = 0; node < disks_.size(); ++node) {
      get_disk(node).set_offline(false);
      get_host(node).set_disk_stalled(get_disk(node), false);
      if (diskless_nodes_.erase(node) > 0 ||
          has_error(set_disk_state({NodeId(node), disks_[node]}, NodeState::kActive),
                    ErrorCode::kInvalidArgument)) {
        replace_disk(node);
        disks_[node] = disks_[node].get_next();
      }
      cluster_->reload_node(NodeId(node));
    }
    simulator_.run_for(3s);
  }

  void run_cycle() {
    // Complete chunks survive two losses, and those written during an outage one.
    allowed_loss_count_ = 2;
    if (get_random().generate_bool()) {
      allowed_loss_count_ = 1;
      const uint32_t rack = choose_node() % 3;
      for (uint32_t node = rack; node < disks_.size(); node += 3) get_host(node).kill_process();
      publish_files(kFileCount);
      inject_random_fault();
      simulator_.run_for(get_random().choose_value<Duration>({1s, 15s}));
      for (uint32_t node = rack; node < disks_.size(); node += 3)
        cluster_->start_node(NodeId(node));
    }
    for (int step = 0; step < 6; ++step) {
      inject_random_fault();
      simulator_.run_for(get_random().choose_value<Duration>({10ms, 2s, 10s}));
      destroy_removable_disks();
    }
    heal_faults();
    ASSERT_TRUE(is_ok(cluster_->wait_until_healthy(5min)));
    expect_intact_files();
  }

  // Indexed by NodeId: the disk at its path.
  std::vector<DiskIndex> disks_;
  std::set<uint32_t> diskless_nodes_;
  size_t allowed_loss_count_ = 0;
};

TEST_P(RandomHandoverTest, LosesNoFileAndBecomesHealthy) {
  start_random_cluster();
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  for (int cycle = 0; cycle < 3 && !HasFailure(); ++cycle) run_cycle();
}

// REELFS_HANDOVER_SEED_COUNT extends the search.
uint64_t get_handover_seed_count() {
  const char* count = std::getenv("REELFS_HANDOVER_SEED_COUNT");  // NOLINT(concurrency-mt-unsafe)
  return count == nullptr ? 8 : std::stoull(count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomHandoverTest,
                         testing::Range(uint64_t{0}, get_handover_seed_count()));

}  // namespace
}  // namespace reelfs::simulation
