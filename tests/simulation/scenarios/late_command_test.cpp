// Administrative commands whose requests reach the controller late or twice.
#include "admin/exports.h"
#include "admin/maintenance.h"
#include "admin/recovery.h"
#include "admin/snapshots.h"
#include "runtime/wait_for_all.h"
#include "simulation/scenarios/file_system_test.h"

namespace reelfs::simulation {
namespace {

class LateCommandTest : public FileSystemTest {
 protected:
  using Command = std::function<Task<Status>(admin::ClusterConnection&)>;

  static constexpr Duration kNetworkDelay = 100us;

  LateCommandTest() : FileSystemTest(4) {
    EXPECT_TRUE(is_ok(cluster_.wait_until_healthy()));
    simulator_.get_network().set_conditions(
        {.minimum_delay = kNetworkDelay, .maximum_delay = kNetworkDelay});
  }

  admin::ClusterConnection& get_connection() { return cluster_.get_admin_connection(); }
  void run_command(Task<Status> command) {
    EXPECT_TRUE(is_ok(simulator_.run_task(std::move(command))));
  }
  // Starts `command` on a new host, which loses its link after `delay`, and kills it.
  void abandon_command(const Command& command, Duration delay) {
    SimulatedHost& host = simulator_.create_host(fmt::format("abandoned{}", delay / 1us));
    SimulatedProcess& process = host.start_process(PeerRole::kAdministrator);
    SimulatedLoop& loop = process.get_main_loop();
    admin::ClusterConnection& connection = process.adopt_object(
        simulator_
            .run_task(loop, admin::ClusterConnection::connect_to_cluster(
                                process.get_network(), {cluster_.get_address(NodeId(0))}))
            .value());
    EXPECT_TRUE(is_ok(simulator_.run_task(
        loop, connection.get_router().call_leader(kControllerShard, GetShardCountRequest()))));
    // The command then opens no connection, whose random duration could skip one of its requests.
    EXPECT_TRUE(is_ok(simulator_.run_task(loop, connection.refresh_map())));
    start_on_loop(loop, command(connection));
    simulator_.run_for(delay);
    simulator_.get_network().isolate_host(host);
    simulator_.run_for(100ms);
    host.kill_process();
  }
  // For each request of `command`: the network delays it until the administrator has repeated the
  // command and then run `opposite_command`. `has_opposite_effect` must stay true.
  void expect_no_late_effect(const Command& command, const Command& opposite_command,
                             const std::function<bool(const ClusterMap&)>& has_opposite_effect) {
    for (Duration delay = kNetworkDelay / 2; delay < 8 * kNetworkDelay; delay += kNetworkDelay) {
      abandon_command(command, delay);
      static_cast<void>(simulator_.run_task(command(get_connection())));
      run_command(get_connection().refresh_map());
      run_command(opposite_command(get_connection()));
      simulator_.get_network().heal_partitions();
      simulator_.run_for(3s);
      ASSERT_TRUE(has_opposite_effect(*cluster_.collect_status().value().map)) << delay / 1us;
    }
    EXPECT_GT(get_coverage("controller.late_command_refused"), 0);
  }

  static Task<Status> create_snapshot(admin::ClusterConnection& connection) {
    return admin::create_snapshot(connection, "backup");
  }
  static Task<Status> delete_snapshot(admin::ClusterConnection& connection) {
    return admin::delete_snapshot(connection, "backup");
  }
};

TEST_F(LateCommandTest, DeletionSparesANewSnapshotOfTheSameName) {
  run_command(create_snapshot(get_connection()));
  expect_no_late_effect(delete_snapshot, create_snapshot, [](const ClusterMap& map) {
    return map.snapshot_catalog.snapshots.size() == 1;
  });
}

TEST_F(LateCommandTest, CreationDoesNotRestoreADeletedSnapshot) {
  expect_no_late_effect(create_snapshot, delete_snapshot, [](const ClusterMap& map) {
    return map.snapshot_catalog.snapshots.empty();
  });
}

TEST_F(LateCommandTest, AdditionDoesNotRestoreARemovedExport) {
  const Export added{.path = "/", .networks = {parse_ip_network("192.0.2.0/24").value()}};
  expect_no_late_effect([&](auto& connection) { return admin::add_export(connection, added); },
                        [](auto& connection) { return admin::remove_export(connection, "/"); },
                        [](const ClusterMap& map) { return map.exports.empty(); });
}

TEST_F(LateCommandTest, DrainDoesNotFollowItsCancellation) {
  const auto make_command = [](NodeState state) {
    return
        [state](auto& connection) { return admin::set_node_state(connection, NodeId(3), state); };
  };
  expect_no_late_effect(
      make_command(NodeState::kDraining), make_command(NodeState::kActive),
      [](const ClusterMap& map) { return map.nodes[3].state == NodeState::kActive; });
}

TEST_F(LateCommandTest, ConcurrentCommandsAllSucceed) {
  std::vector<Task<Status>> commands;
  for (int index = 0; index < 10; ++index) {
    commands.push_back(admin::create_snapshot(get_connection(), std::to_string(index)));
    commands.push_back(admin::set_node_state(get_connection(), NodeId(3), NodeState::kActive));
  }
  for (const Status& status : simulator_.run_task(wait_for_all(std::move(commands))))
    EXPECT_TRUE(is_ok(status));
  EXPECT_EQ(get_connection().get_map().snapshot_catalog.snapshots.size(), 10);
}

Task<> repeat_resume_command(admin::ClusterConnection& connection, Future<Status> end_signal) {
  while (!end_signal.is_ready())
    EXPECT_TRUE(is_ok(co_await admin::set_node_state(connection, NodeId(3), NodeState::kActive)));
}

TEST_F(LateCommandTest, StreamOfCommandsDoesNotStarveACreation) {
  const Future<Status> creation = start_on_loop(simulator_.get_test_process().get_main_loop(),
                                                create_snapshot(get_connection()));
  simulator_.run_task(repeat_resume_command(get_connection(), creation));
  EXPECT_TRUE(is_ok(wait_for_value(creation)));
}

TEST_F(LateCommandTest, ScheduleDoesNotRestoreADeletedSnapshot) {
  const auto list_snapshots = [&] {
    simulator_.run_for(20s);
    return cluster_.collect_status().value().map->snapshot_catalog.snapshots;
  };
  run_command(admin::set_snapshot_schedule(get_connection(), {"daily", std::chrono::days(1), 2}));
  const std::vector<SnapshotInfo> snapshots = list_snapshots();
  ASSERT_EQ(snapshots.size(), 1);
  run_command(admin::delete_snapshot(get_connection(), snapshots[0].name));
  EXPECT_TRUE(list_snapshots().empty());
  run_command(admin::set_snapshot_schedule(get_connection(), {"daily", std::chrono::days(1), 3}));
  EXPECT_TRUE(list_snapshots().empty());
}

TEST_F(LateCommandTest, ResumedScheduleDoesNotRestoreADeletedSnapshot) {
  for (const bool deletes_first : {true, false}) {
    const SnapshotSchedule schedule{deletes_first ? "first" : "second", std::chrono::days(1), 2};
    const auto run_schedule = [&] {
      run_command(admin::set_snapshot_schedule(get_connection(), schedule));
      simulator_.run_for(20s);
      return cluster_.collect_status().value().map->snapshot_catalog.snapshots;
    };
    const std::string name = run_schedule().back().name;
    if (deletes_first) run_command(admin::delete_snapshot(get_connection(), name));
    run_command(admin::remove_snapshot_schedule(get_connection(), schedule.name));
    if (!deletes_first) run_command(admin::delete_snapshot(get_connection(), name));
    EXPECT_TRUE(run_schedule().empty());
  }
}

TEST_F(LateCommandTest, LengthenedScheduleDoesNotRestoreAnExpiredSnapshot) {
  const auto list_snapshots = [&] {
    return cluster_.collect_status().value().map->snapshot_catalog.snapshots;
  };
  run_command(admin::set_snapshot_schedule(get_connection(), {"auto", 1min, 1}));
  simulator_.run_for(10s);
  for (const auto& suffixes : {std::pair("0Z", "5Z"), std::pair("3Z", "8Z")}) {
    for (std::string name; !name.ends_with(suffixes.first) && !name.ends_with(suffixes.second);
         name = list_snapshots().back().name)
      simulator_.run_for(10s);
  }
  const std::string last_name = list_snapshots().back().name;
  run_command(admin::set_snapshot_schedule(get_connection(), {"auto", 5min, 1}));
  simulator_.run_for(20s);
  EXPECT_EQ(list_snapshots().back().name, last_name);
  simulator_.run_for(2min);
  EXPECT_GT(list_snapshots().back().name, last_name);
}

class RecoveredScheduleTest : public FileSystemTest {
 protected:
  RecoveredScheduleTest() : FileSystemTest(3) {}

  void recover_from_first_node() {
    const std::vector lost_nodes{NodeId(1), NodeId(2)};
    for (const NodeId node : lost_nodes) cluster_.get_host(node).cut_power();
    cluster_.start_node(NodeId(0));
    simulator_.run_for(5s);
    const auto plans = plan_recovery(cluster_.collect_status().value(), lost_nodes).value();
    for (const admin::RecoveryPlan& plan : plans)
      ASSERT_TRUE(is_ok(simulator_.run_task(recover_shard(cluster_.get_admin_connection(), plan))));
    ASSERT_TRUE(is_ok(cluster_.finish_recovery()));
  }
};

TEST_F(RecoveredScheduleTest, ScheduleDoesNotRestoreALostSnapshot) {
  const auto get_last_name = [&] {
    return cluster_.collect_status().value().map->snapshot_catalog.snapshots.back().name;
  };
  ASSERT_TRUE(is_ok(cluster_.wait_until_healthy()));
  admin::ClusterConnection& connection = cluster_.get_admin_connection();
  ASSERT_TRUE(is_ok(simulator_.run_task(set_snapshot_schedule(connection, {"auto", 3min, 5}))));
  simulator_.run_for(10s);
  const std::string surviving_name = get_last_name();
  cluster_.get_host(NodeId(0)).kill_process();
  while (get_last_name() == surviving_name) simulator_.run_for(5s);
  const std::string lost_name = get_last_name();
  recover_from_first_node();

  simulator_.run_for(3min);
  const SnapshotCatalog catalog = cluster_.collect_status().value().map->snapshot_catalog;
  EXPECT_EQ(catalog.find_snapshot(lost_name), nullptr);
  EXPECT_GT(catalog.snapshots.back().name, lost_name);
}

TEST_F(RecoveredScheduleTest, RepeatedScheduleDoesNotRestoreALostSnapshot) {
  const auto run_schedule = [&] {
    EXPECT_TRUE(is_ok(simulator_.run_task(set_snapshot_schedule(
        cluster_.get_admin_connection(), {"auto", std::chrono::days(1), 5}))));
    simulator_.run_for(40s);
    return cluster_.collect_status().value().map->snapshot_catalog.snapshots.size();
  };
  ASSERT_TRUE(is_ok(cluster_.wait_until_healthy()));
  cluster_.get_host(NodeId(0)).kill_process();
  ASSERT_EQ(run_schedule(), 1U);
  recover_from_first_node();
  EXPECT_EQ(run_schedule(), 0U);
}

}  // namespace
}  // namespace reelfs::simulation
