// The gateway's cache of the export around each directory.
#include "metadata/links/messages.h"
#include "metadata/messages.h"
#include "restricted_client.h"

namespace reelfs::server {
namespace {

// All requests of `worker_` go to node 0, so that its cache answers them.
class ExportCacheTest : public AccessControlTest {
 protected:
  void SetUp() override {
    AccessControlTest::SetUp();
    worker_.emplace(start_worker());
    shot_ = reach_path("/shot");
  }
  InodeId reach_path(const std::string& path) {
    return worker_->run_task(client::resolve_path(*worker_->session, {}, path)).value().inode;
  }
  template <typename Request>
  std::optional<ErrorCode> send_request(Request request) {
    worker_->host.client.get_capabilities().attach_capabilities(request);
    return get_error_code(worker_->send_raw(std::move(request)));
  }
  // The gateway refuses the name after it has authorized the directory, and without a shard.
  bool is_authorized(InodeId directory) {
    return send_request(LookupRequest{{}, {directory, std::string(300, 'x')}}) ==
           ErrorCode::kNameTooLong;
  }
  void fill_cache(InodeId directory) {
    const uint64_t hit_count = get_hit_count();
    for (int attempt = 0; attempt < 100 && get_hit_count() == hit_count; ++attempt) {
      simulator_.run_for(200ms);
      ASSERT_TRUE(is_authorized(directory));
    }
    ASSERT_GT(get_hit_count(), hit_count);
  }
  uint64_t get_hit_count() { return simulator_.get_hooks().get_coverage_count("export_cache.hit"); }
  uint64_t get_wait_count() {
    return simulator_.get_hooks().get_coverage_count("export_cache.confirmation_awaited");
  }
  void move_entry(const std::string& name, InodeId source, InodeId destination) {
    ASSERT_TRUE(is_ok(run_client(session_->rename_entry({}, {source, name}, {destination, name}))));
  }
  InodeId create_and_look_up_layer() {
    const InodeId layer =
        run_client(session_->create_directory({}, {shot_, "layer"})).value().inode;
    LookupRequest lookup{{}, {shot_, "layer"}};
    auto& capabilities = worker_->host.client.get_capabilities();
    capabilities.attach_capabilities(lookup);
    capabilities.record_capabilities(worker_->send_raw(std::move(lookup)).value());
    return layer;
  }
  uint64_t count_search_requests() {
    uint64_t request_count = 0;
    size_t answer_count = 0;
    for (NodeId node; node.value < cluster_->get_node_count(); node = node.get_next()) {
      cluster_->get_node(node).collect_activity([&](NodeActivity activity) {
        request_count +=
            activity.method_call_counts[ShardRequest<metadata::ReadLinksRequest>::kMethod] +
            activity.method_call_counts[ShardRequest<metadata::ReadInodesRequest>::kMethod];
        ++answer_count;
      });
    }
    EXPECT_TRUE(
        simulator_.run_until([&] { return answer_count == cluster_->get_node_count(); }, 1s));
    return request_count;
  }

  // Each of these returns true if a directory is authorized after it has left the export.
  bool probe_after_move() {
    fill_cache(shot_);
    move_entry("shot", show_, private_);
    bool was_authorized = false;
    for (int probe = 0; probe < 30; ++probe) {
      was_authorized |= is_authorized(shot_);
      simulator_.run_for(200ms);
    }
    move_entry("shot", private_, show_);
    return was_authorized;
  }
  // Each `round` isolates it at another age of its lease of the cluster map.
  bool probe_isolated_gateway(int round) {
    fill_cache(shot_);
    simulator_.run_for(round * 170ms);
    isolate_gateway();
    // A fence can end now. The move takes longer than the gateway's lease of the cluster map.
    simulator_.run_for(kLeaseExpiryWait);
    bool was_authorized = is_answered_by_cache(shot_);
    move_entry("shot", show_, private_);
    was_authorized |= is_authorized(shot_);
    restore_cluster();
    return was_authorized;
  }
  bool probe_stopped_gateway() {
    fill_cache(shot_);
    SimulatedHost& host = cluster_->get_host(NodeId(0));
    isolate_gateway();
    host.set_clock_rate(0);
    move_entry("shot", show_, private_);
    host.set_clock_rate(1);
    const bool was_authorized = is_authorized(shot_);
    restore_cluster();
    return was_authorized;
  }

  bool is_answered_by_cache(InodeId directory) {
    const uint64_t hit_count = get_hit_count();
    return is_authorized(directory) && get_hit_count() > hit_count;
  }
  void isolate_gateway() {
    simulator_.get_network().partition_hosts(
        {&cluster_->get_host(NodeId(0))},
        {&cluster_->get_host(NodeId(1)), &cluster_->get_host(NodeId(2)),
         &client_->process.get_host()});
  }
  void restore_cluster() {
    simulator_.get_network().heal_partitions();
    move_entry("shot", private_, show_);
    EXPECT_TRUE(is_ok(cluster_->wait_until_healthy()));
  }

  std::optional<RestrictedClient> worker_;
  InodeId shot_;
};

TEST_F(ExportCacheTest, LookupAndOpenNeedNoSearch) {
  reach_path("/shot/frame");
  fill_cache(shot_);
  const uint64_t request_count = count_search_requests();
  const uint64_t wait_count = get_wait_count();
  for (const Duration idle_time : {Duration(), Duration(30s)}) {
    simulator_.run_for(idle_time);
    EXPECT_EQ(send_request(LookupRequest{{}, {shot_, "frame"}}), std::nullopt);
    EXPECT_EQ(send_request(OpenRequest{worker_->session->get_id(), {}, frame_, kAccessRead}),
              std::nullopt);
  }
  EXPECT_EQ(count_search_requests(), request_count);
  EXPECT_EQ(get_wait_count(), wait_count);
}

TEST_F(ExportCacheTest, DirectoryThatALookupHasFoundNeedsNoSearch) {
  fill_cache(shot_);
  const InodeId layer = create_and_look_up_layer();
  const uint64_t request_count = count_search_requests();
  EXPECT_TRUE(is_authorized(layer));
  EXPECT_EQ(count_search_requests(), request_count);
  EXPECT_TRUE(is_answered_by_cache(layer));
}

TEST_F(ExportCacheTest, PointerFromBeforeAMoveAcrossTheRootGivesNoAccess) {
  const auto probe_layer = [&] {
    fill_cache(shot_);
    const InodeId layer = create_and_look_up_layer();
    move_entry("layer", shot_, private_);
    fill_cache(shot_);
    return is_authorized(layer);
  };
  EXPECT_FALSE(probe_layer());
  simulator_.get_hooks().plant_bug("export_cache.pointer_outlasts_key");
  EXPECT_TRUE(probe_layer());
}

TEST_F(ExportCacheTest, OutputConnectionFillsTheCacheOfTheLeader) {
  for (const std::string name : {"a", "b", "c", "d"}) {
    const InodeId directory =
        worker_->run_task(worker_->session->create_directory({}, {shot_, name})).value().inode;
    const auto create_file = [&](const char* file_name) {
      return worker_->run_task(worker_->session->create_entry({.entry = {directory, file_name}}));
    };
    const WriteRequest write{.inode = create_file("first").value().inode,
                             .data = Bytes::copy_from("pixels")};
    ASSERT_TRUE(is_ok(worker_->run_task(worker_->session->call(write))));
    simulator_.run_for(61s);
    const uint64_t hit_count = get_hit_count();
    ASSERT_TRUE(is_ok(create_file("second")));
    EXPECT_EQ(get_hit_count(), hit_count + 1) << name;
  }
}

TEST_F(ExportCacheTest, MoveInsideTheExportKeepsTheCache) {
  const InodeId sequence =
      run_client(session_->create_directory({}, {show_, "sequence"})).value().inode;
  fill_cache(shot_);
  move_entry("shot", show_, sequence);
  const uint64_t request_count = count_search_requests();
  EXPECT_TRUE(is_authorized(shot_));
  EXPECT_EQ(count_search_requests(), request_count);
}

TEST_F(ExportCacheTest, FileThatLeavesACachedDirectoryCannotBeOpened) {
  reach_path("/shot/frame");
  fill_cache(shot_);
  move_entry("frame", shot_, private_);
  EXPECT_EQ(send_request(OpenRequest{worker_->session->get_id(), {}, frame_, kAccessRead}),
            ErrorCode::kStaleInode);
}

TEST_F(ExportCacheTest, ExchangeAcrossTheRootEndsAccess) {
  fill_cache(shot_);
  ASSERT_TRUE(is_ok(run_client(
      session_->rename_entry({}, {private_, "secret"}, {show_, "shot"}, RenameMode::kExchange))));
  EXPECT_FALSE(is_authorized(shot_));
}

TEST_F(ExportCacheTest, MoveAcrossTheRootEndsAccess) {
  EXPECT_FALSE(probe_after_move());
  for (const char* bug : {"export_cache.move_skips_recall", "export_cache.entries_outlast_key"}) {
    simulator_.get_hooks().plant_bug(bug);
    EXPECT_TRUE(probe_after_move()) << bug;
  }
}

// The map's lease ends at another time in each round, and can hide the planted bug.
TEST_F(ExportCacheTest, IsolatedGatewayEndsAccessBeforeTheMoveReturns) {
  constexpr int kRoundCount = 8;
  for (int round = 0; round < kRoundCount; ++round) EXPECT_FALSE(probe_isolated_gateway(round));
  simulator_.get_hooks().plant_bug("export_cache.ignores_expiry");
  bool was_authorized = false;
  for (int round = 0; round < kRoundCount; ++round) was_authorized |= probe_isolated_gateway(round);
  EXPECT_TRUE(was_authorized);
}

TEST_F(ExportCacheTest, GatewayWithAStoppedClockEndsAccessBeforeTheMoveReturns) {
  EXPECT_FALSE(probe_stopped_gateway());
  simulator_.get_hooks().plant_bug("export_cache.trusts_own_clock");
  EXPECT_TRUE(probe_stopped_gateway());
}

// The other nodes cannot tell whether the gateway has stopped using its key.
TEST_F(ExportCacheTest, ReleaseOfTheHoldersDoesNotEndTheGatewaysOwnKey) {
  const auto measure_move = [&] {
    fill_cache(shot_);
    cluster_->get_host(NodeId(0)).kill_process();
    const Duration start = simulator_.get_time();
    move_entry("shot", show_, private_);
    const Duration duration = simulator_.get_time() - start;
    cluster_->start_node(NodeId(0));
    restore_cluster();
    simulator_.run_for(10s);
    return duration;
  };
  EXPECT_GT(measure_move(), kLeaseDuration / 2);
  simulator_.get_hooks().plant_bug("lease.subtree_key_ends_early");
  EXPECT_LT(measure_move(), kLeaseDuration / 2);
}

// The broker has 2 * kSmallLimit keys.
TEST_F(ExportCacheTest, EvictionByTheBrokerKeepsTheCache) {
  fill_cache(shot_);
  const RenewLeaseRequest renewal{{LeaseHolderId(1)}};
  const LeaseHolder holder{renewal.holder.id, worker_->send_raw(renewal).value().epoch};
  for (size_t index = 0; index < 8 * kSmallLimit; ++index) {
    LeasedRequest<LookupRequest> lookup{holder, {{}, {shot_, fmt::format("absent{}", index)}}};
    lookup.options.leases_absence = true;
    const uint64_t hit_count = get_hit_count();
    ASSERT_EQ(send_request(lookup), std::nullopt);
    ASSERT_GT(get_hit_count(), hit_count) << index;
  }
  EXPECT_GT(simulator_.get_hooks().get_coverage_count("lease.evicted_by_broker"), 0);
}

}  // namespace
}  // namespace reelfs::server
