// Cross-shard transactions under races and crashes.
#include "metadata/transaction/rows.h"
#include "simulation/scenarios/file_system_test.h"

namespace reelfs::simulation {
namespace {

class TransactionTest : public FileSystemTest {
 protected:
  using FileSystemTest::FileSystemTest;

  // Creates a directory whose home shard differs from that of `other`.
  InodeId create_remote_directory(InodeId other) {
    while (true) {
      const InodeId directory =
          client_.create_directory(kRootInode, fmt::format("d{}", ++name_count_));
      if (get_home_shard(directory) != get_home_shard(other)) return directory;
    }
  }

  // Starts the moves of each directory into the next one at once. Returns how many succeeded.
  size_t race_cycle(size_t length) {
    const InodeId parent = create_remote_directory(kRootInode);
    std::vector<InodeId> destinations;
    for (size_t index = 0; index < length; ++index) {
      // The destination is a level below the moved directory, so that ancestors must be locked.
      destinations.push_back(client_.create_directory(
          client_.create_directory(parent, std::to_string(index)), "inner"));
    }
    std::vector<Future<Status>> moves;
    for (size_t index = 0; index < length; ++index) {
      moves.push_back(client_.start_task(session_.rename_entry(
          {}, {parent, std::to_string(index)}, {destinations[(index + 1) % length], "moved"})));
    }
    size_t success_count = 0;
    for (const Future<Status>& move : moves) {
      const Status status = wait_for_value(move);
      EXPECT_TRUE(status.has_value() || has_error(status, ErrorCode::kInvalidArgument));
      success_count += status.has_value() ? 1 : 0;
    }
    return success_count;
  }

  std::shared_ptr<const ClusterMap> get_cluster_map() {
    EXPECT_TRUE(is_ok(cluster_.wait_until_healthy()));
    return cluster_.get_admin_connection().share_map();
  }

  // Moves `name` from each of `parents` to the next, until should_stop_moving_ is set.
  Task<Status> move_through_parents(std::string name, const std::vector<InodeId>& parents,
                                    size_t& move_count) {
    while (!should_stop_moving_) {
      CO_RETURN_IF_ERROR(co_await session_.rename_entry({}, {parents.at(move_count), name},
                                                        {parents.at(move_count + 1), name}));
      ++move_count;
    }
    co_return {};
  }

  // Starts a process with the role of a node, which does nothing by itself.
  std::pair<SimulatedLoop&, ShardRouter&> start_coordinator() {
    SimulatedProcess& node = simulator_.create_host("coordinator").start_process();
    auto& endpoint =
        node.create_object<rpc::Endpoint>(node.get_network(), rpc::Endpoint::Options());
    auto& map_holder = node.create_object<ClusterMapHolder>(get_cluster_map());
    auto& router = node.create_object<ShardRouter>(endpoint, map_holder, kNoNode);
    return {node.get_main_loop(), router};
  }

  template <typename Request>
  Result<typename Request::Response> call_as_coordinator(ShardId shard, Request request) {
    const auto [loop, router] = start_coordinator();
    return simulator_.run_task(loop, router.call_leader(shard, std::move(request)));
  }

  int name_count_ = 0;
  bool should_stop_moving_ = false;
};

class TransactionCrashTest : public TransactionTest,
                             public testing::WithParamInterface<const char*> {};

// In the case before_commit, an attempt whose coordinator is gone never commits.
TEST_P(TransactionCrashTest, MoveAppliesOnceWhenLeaderCrashes) {
  const InodeId source = create_remote_directory(kRootInode);
  const InodeId destination = create_remote_directory(source);
  const InodeId shot = client_.create_directory(source, "shot");
  const InodeId frame = client_.create_file(shot, "frame");
  simulator_.run_for(1s);
  simulator_.get_hooks().arm_crash_point(GetParam());
  EXPECT_TRUE(
      is_ok(client_.run_task(session_.rename_entry({}, {source, "shot"}, {destination, "shot"}))));
  EXPECT_EQ(client_.find_inode(source, "shot"), InodeId());
  EXPECT_EQ(client_.find_inode(destination, "shot"), shot);
  EXPECT_EQ(client_.get_attributes(shot).parent, destination);
  EXPECT_EQ(client_.find_inode(shot, "frame"), frame);
  EXPECT_EQ(get_coverage(GetParam()), 1);
}

TEST_P(TransactionCrashTest, LinkCountsOnceWhenLeaderCrashes) {
  const InodeId source = create_remote_directory(kRootInode);
  const InodeId destination = create_remote_directory(source);
  const InodeId file = client_.create_file(source, "frame");
  simulator_.run_for(1s);
  simulator_.get_hooks().arm_crash_point(GetParam());
  EXPECT_TRUE(is_ok(client_.run_task(session_.link_inode({}, file, {destination, "link"}))));
  EXPECT_EQ(client_.get_attributes(file).link_count, 2);
  EXPECT_EQ(get_coverage(GetParam()), 1);
}

INSTANTIATE_TEST_SUITE_P(EveryStep, TransactionCrashTest,
                         testing::Values("metadata.after_prepare", "metadata.before_commit",
                                         "metadata.after_commit", "metadata.after_resolve"));

TEST_F(TransactionTest, RenamesRacingSplitOfDestinationLeaveOneNameEach) {
  const InodeId destination = create_remote_directory(kRootInode);
  std::vector<InodeId> sources;
  std::multiset<std::string> expected_names;
  for (uint32_t index = 0; index < 3 * kSplitThreshold; ++index) {
    sources.push_back(create_remote_directory(destination));
    client_.create_file(sources.back(), "frame");
  }
  const uint64_t split_count = get_coverage("metadata.directory_split");
  std::vector<Future<Status>> renames;
  for (const InodeId source : sources) {
    const std::string& name = *expected_names.insert(std::to_string(source.value));
    renames.push_back(
        client_.start_task(session_.rename_entry({}, {source, "frame"}, {destination, name})));
    simulator_.run_for(100us);
  }
  for (const Future<Status>& rename : renames) EXPECT_TRUE(is_ok(wait_for_value(rename)));
  EXPECT_EQ(client_.list_names(destination), expected_names);
  for (const InodeId source : sources) EXPECT_EQ(client_.find_inode(source, "frame"), InodeId());
  EXPECT_GT(get_coverage("metadata.directory_split"), split_count);
}

TEST_F(TransactionTest, PrepareOfForgottenAttemptIsAborted) {
  const InodeId directory = create_remote_directory(kRootInode);
  const InodeId file = client_.create_file(directory, "frame");
  const ShardId shard = get_home_shard(file);
  const metadata::PrepareRequest prepare{
      {.attempt = {{kRootShard, Term(1), 1}},
       .steps = {.shard = shard, .effects = {metadata::AddToLinkCount{file, 1}}}}};
  ASSERT_TRUE(is_ok(call_as_coordinator(shard, prepare)));
  EXPECT_EQ(client_.get_attributes(file).link_count, 1);
  EXPECT_EQ(get_coverage("metadata.abort_learned_by_query"), 1);
}

TEST_F(TransactionTest, MoveCompletesAfterCachedAncestorIsRemoved) {
  const auto move_entry = [&](EntryName source, EntryName destination) {
    return client_.start_task(session_.rename_entry({}, std::move(source), std::move(destination)));
  };
  const InodeId destination = client_.create_directory(kRootInode, "destination");
  const InodeId ancestor = create_remote_directory(destination);
  const std::string ancestor_name = fmt::format("d{}", name_count_);
  client_.create_directory(kRootInode, "first");
  client_.create_directory(kRootInode, "second");
  ASSERT_TRUE(is_ok(wait_for_value(move_entry({kRootInode, "destination"}, {ancestor, "inner"}))));
  // The parent pointer of `destination` becomes old enough for the next move to cache it.
  simulator_.run_for(15s);
  ASSERT_TRUE(is_ok(wait_for_value(move_entry({kRootInode, "first"}, {destination, "first"}))));
  ASSERT_TRUE(is_ok(wait_for_value(move_entry({ancestor, "inner"}, {kRootInode, "destination"}))));

  // A dead client delays the reclamation of `ancestor` until its session expires.
  TestClient(cluster_).get_process().get_host().kill_process();
  ASSERT_TRUE(is_ok(client_.run_task(
      session_.remove_entry({}, {kRootInode, ancestor_name}, RemoveKind::kDirectory))));
  const Future<Status> move = move_entry({kRootInode, "second"}, {destination, "second"});
  simulator_.run_for(1s);
  EXPECT_TRUE(move.is_ready());
  EXPECT_TRUE(is_ok(wait_for_value(move)));
}

TEST_F(TransactionTest, DepthLimitOfMoveIgnoresCachedPointersOfTreeThatShrank) {
  std::vector<InodeId> levels{kRootInode};
  while (levels.size() <= 4100) levels.push_back(client_.create_directory(levels.back(), "level"));
  const auto move_entry = [&](EntryName source, EntryName destination) {
    return client_.run_task(session_.rename_entry({}, std::move(source), std::move(destination)));
  };
  const InodeId shot = client_.create_directory(kRootInode, "shot");
  EXPECT_TRUE(has_error(move_entry({kRootInode, "shot"}, {levels.back(), "shot"}),
                        ErrorCode::kNameTooLong));

  // The coordinator of this move caches the pointers of the lowest 100 levels.
  client_.create_directory(levels[4000], "other");
  ASSERT_TRUE(is_ok(move_entry({levels[4000], "other"}, {levels.back(), "other"})));
  ASSERT_TRUE(is_ok(move_entry({levels[4050], "level"}, {levels[4000], "shortcut"})));
  EXPECT_TRUE(is_ok(move_entry({kRootInode, "shot"}, {levels.back(), "shot"})));
  EXPECT_EQ(client_.find_inode(levels.back(), "shot"), shot);
}

TEST_F(TransactionTest, MoveIntoDirectoryThatKeepsMovingDoesNotStarve) {
  // Recently changed pointers are not cached, so reading these takes longer than a whole move.
  InodeId deep_parent = kRootInode;
  for (int level = 0; level < 32; ++level) {
    deep_parent = client_.create_directory(deep_parent, "level");
    ASSERT_TRUE(
        is_ok(client_.run_task(session_.set_attributes({.inode = deep_parent, .mode = 0700}))));
  }
  // No parent is used twice while the test waits, so a pointer that has changed stays stale.
  std::vector<InodeId> parents;
  while (parents.size() < 512) {
    parents.push_back(client_.create_directory(deep_parent, std::to_string(parents.size())));
  }
  const InodeId sequence = client_.create_directory(parents[0], "sequence");
  const InodeId shot = client_.create_directory(kRootInode, "shot");
  size_t move_count = 0;
  const Future<Status> repeated_moves =
      client_.start_task(move_through_parents("sequence", parents, move_count));
  simulator_.run_for(100ms);

  const uint64_t retry_count = get_coverage("metadata.plan_retried");
  const Future<Status> move =
      client_.start_task(session_.rename_entry({}, {kRootInode, "shot"}, {sequence, "shot"}));
  EXPECT_TRUE(simulator_.run_until([&] { return move.is_ready(); }, 1s));
  EXPECT_GT(get_coverage("metadata.plan_retried"), retry_count);
  // The repeated moves resume before a reservation could expire.
  EXPECT_TRUE(simulator_.run_until(
      [&, previous_count = move_count] { return move_count > previous_count + 2; }, 100ms));
  should_stop_moving_ = true;
  EXPECT_TRUE(is_ok(wait_for_value(repeated_moves)));
  EXPECT_TRUE(is_ok(wait_for_value(move)));
  EXPECT_EQ(client_.find_inode(sequence, "shot"), shot);
}

TEST_F(TransactionTest, ReservationOfFailedCoordinatorDelaysYoungerChangeUntilItExpires) {
  const InodeId file = client_.create_file(create_remote_directory(kRootInode), "frame");
  ASSERT_TRUE(is_ok(call_as_coordinator(
      get_home_shard(file),
      metadata::ReserveLocksRequest{.claims = {metadata::make_inode_claim(file)}})));
  const auto link = client_.start_task(session_.link_inode({}, file, {kRootInode, "link"}));
  EXPECT_EQ(client_.get_attributes(file).link_count, 1);
  EXPECT_FALSE(simulator_.run_until([&] { return link.is_ready(); }, 400ms));
  EXPECT_TRUE(simulator_.run_until([&] { return link.is_ready(); }, 200ms));
  EXPECT_TRUE(is_ok(wait_for_value(link)));
}

TEST_F(TransactionTest, ResentPrepareReturnsTheIntentOfItsFirstCopy) {
  const InodeId file = client_.create_file(create_remote_directory(kRootInode), "frame");
  const ShardId shard = get_home_shard(file);
  const metadata::PrepareRequest request{
      {.steps = {.shard = shard, .effects = {metadata::AddToLinkCount{file}}}}};
  const auto [loop, router] = start_coordinator();
  const auto first = start_on_loop(loop, router.call_leader(shard, request));
  const auto second = start_on_loop(loop, router.call_leader(shard, request));
  EXPECT_TRUE(wait_for_value(first).value() == wait_for_value(second).value());
}

TEST_F(TransactionTest, PrepareWithOtherStepsDoesNotReuseTheIntentOfItsAttempt) {
  const InodeId file = client_.create_file(create_remote_directory(kRootInode), "frame");
  const ShardId shard = get_home_shard(file);
  metadata::PrepareRequest request{
      {.steps = {.shard = shard, .effects = {metadata::AddToLinkCount{file}}}}};
  const auto [loop, router] = start_coordinator();
  const auto first = start_on_loop(loop, router.call_leader(shard, request));
  request.intent.steps.effects = {metadata::AddToLinkCount{file, 1}};
  const auto second = start_on_loop(loop, router.call_leader(shard, request));
  EXPECT_TRUE(is_ok(wait_for_value(first)));
  EXPECT_TRUE(has_error(wait_for_value(second), ErrorCode::kConflict));
}

TEST_F(TransactionTest, ClientThatKnowsASplitSavesTheQueryToThePreviousOwner) {
  const InodeId directory = create_remote_directory(kRootInode);
  split_directory(directory);
  const auto count_queries = [&](size_t direct_routing_rate) {
    TestClient client(cluster_,
                      {.direct_routing_rate = direct_routing_rate, .metadata_cache_bytes = 0});
    // Lookups of one name would count as a hot read, which is not routed by the layout.
    for (int index = 0; index < 64; ++index) client.find_inode(directory, std::to_string(index));
    const uint64_t query_count = get_coverage("metadata.previous_owners_consulted");
    for (int index = 0; index < 8; ++index) {
      client.create_file(directory, fmt::format("frame{}.{}", direct_routing_rate, index));
    }
    return get_coverage("metadata.previous_owners_consulted") - query_count;
  };
  EXPECT_GT(count_queries(1000), 0);
  EXPECT_EQ(count_queries(1), 0);
}

TEST_F(TransactionTest, ClientLearnsOfASplitFromTheShardOfANewFile) {
  const InodeId directory = create_remote_directory(kRootInode);
  split_directory(directory);
  TestClient client(cluster_, {.direct_routing_rate = 0, .metadata_cache_bytes = 0});
  for (int index = 0; index < 6; ++index) client.create_file(directory, fmt::format("a{}", index));
  const uint64_t query_count = get_coverage("metadata.previous_owners_consulted");
  for (int index = 0; index < 16; ++index) client.create_file(directory, fmt::format("b{}", index));
  EXPECT_EQ(get_coverage("metadata.previous_owners_consulted"), query_count);
}

TEST_F(TransactionTest, FileRenameBetweenShardsTakesFourRoundTrips) {
  constexpr Duration kRoundTrip = 10ms;
  const std::shared_ptr<const ClusterMap> map = get_cluster_map();
  const auto get_leader = [&](InodeId inode) {
    return map->find_shard(get_home_shard(inode))->replicas.front();
  };
  InodeId source = kRootInode;
  while (get_leader(source) == get_leader(kRootInode)) source = create_remote_directory(kRootInode);
  simulator_.run_for(30s);
  simulator_.get_network().set_conditions(
      {.minimum_delay = kRoundTrip / 2, .maximum_delay = kRoundTrip / 2});
  const auto measure_rename = [&](const std::string& name) {
    const InodeId file = client_.create_file(source, name);
    const Duration start_time = simulator_.get_time();
    EXPECT_TRUE(
        is_ok(client_.run_task(session_.rename_entry({}, {source, name}, {kRootInode, name}))));
    const Duration duration = simulator_.get_time() - start_time;
    EXPECT_EQ(client_.find_inode(source, name), InodeId());
    EXPECT_EQ(client_.find_inode(kRootInode, name), file);
    return duration;
  };
  // A client with a route per lane sends to the leaders. The first rename opens the connections.
  for (int count = 0; count < 16; ++count) session_.get_client().create_route();
  measure_rename("first");
  EXPECT_EQ(measure_rename("second") / kRoundTrip, 4);
}

TEST_F(TransactionTest, RacingMovesNeverCloseACycle) {
  for (int round = 0; round < 20; ++round) {
    EXPECT_EQ(race_cycle(2), 1);
    EXPECT_EQ(race_cycle(3), 2);
  }
  EXPECT_GT(get_coverage("metadata.plan_retried"), 0);
}

TEST_F(TransactionTest, OnlyOneOfRacingMovesOfOneDirectorySucceeds) {
  const InodeId source = create_remote_directory(kRootInode);
  const InodeId shot = client_.create_directory(source, "shot");
  const std::array destinations{create_remote_directory(source), create_remote_directory(source)};
  const auto first =
      client_.start_task(session_.rename_entry({}, {source, "shot"}, {destinations[0], "shot"}));
  const auto second =
      client_.start_task(session_.rename_entry({}, {source, "shot"}, {destinations[1], "shot"}));
  const size_t winner = wait_for_value(first).has_value() ? 0 : 1;
  EXPECT_TRUE(has_error(wait_for_value(winner == 0 ? second : first), ErrorCode::kNotFound));
  EXPECT_EQ(client_.find_inode(destinations.at(winner), "shot"), shot);
  EXPECT_EQ(client_.find_inode(destinations.at(1 - winner), "shot"), InodeId());
}

// The shards have their five voters on different sets of nodes.
class SevenNodeTransactionTest : public TransactionTest {
 protected:
  SevenNodeTransactionTest() : TransactionTest(/*node_count=*/7) {}
};

TEST_F(SevenNodeTransactionTest, UnavailableShardBlocksOnlyTheMovesThatNeedIt) {
  const std::shared_ptr<const ClusterMap> map = get_cluster_map();
  const std::span dead_nodes = std::span(map->shards.back().replicas).first(3);
  const auto create_on_shard = [&](InodeId parent, bool keeps_quorum) {
    while (true) {
      std::string name = std::to_string(++name_count_);
      const InodeId inode = client_.create_directory(parent, name);
      const std::vector<NodeId>& replicas = map->find_shard(get_home_shard(inode))->replicas;
      const auto dead_count = std::ranges::count_if(
          dead_nodes, [&](NodeId node) { return std::ranges::count(replicas, node) > 0; });
      if ((dead_count < 3) == keeps_quorum) return std::pair(inode, name);
    }
  };
  const InodeId source = create_on_shard(kRootInode, true).first;
  const auto [destination, destination_name] = create_on_shard(kRootInode, true);
  const std::string blocked_name = create_on_shard(source, false).second;
  const std::string free_name = create_on_shard(source, true).second;
  for (const NodeId node : dead_nodes) cluster_.get_host(node).kill_process();

  const auto blocked_move = client_.start_task(
      session_.rename_entry({}, {source, blocked_name}, {destination, blocked_name}));
  simulator_.run_for(5s);
  const auto free_move =
      client_.start_task(session_.rename_entry({}, {source, free_name}, {destination, free_name}));
  ASSERT_TRUE(simulator_.run_until([&] { return free_move.is_ready(); }, 1s));
  EXPECT_TRUE(is_ok(wait_for_value(free_move)));
  // The blocked move depends on the parent pointer that this one changes.
  const auto ancestor_move = client_.start_task(
      session_.rename_entry({}, {kRootInode, destination_name}, {source, destination_name}));
  ASSERT_TRUE(simulator_.run_until([&] { return ancestor_move.is_ready(); }, 100ms));
  EXPECT_TRUE(is_ok(wait_for_value(ancestor_move)));
  EXPECT_FALSE(blocked_move.is_ready());
  restart_dead_nodes();
  EXPECT_TRUE(is_ok(wait_for_value(blocked_move)));
}

TEST_F(TransactionTest, MoveCompletesWhileItsLeadersCannotReachEachOther) {
  const std::shared_ptr<const ClusterMap> map = get_cluster_map();
  const auto get_leader = [&](InodeId inode) {
    return map->find_shard(get_home_shard(inode))->replicas.front();
  };
  const InodeId source = create_remote_directory(kRootInode);
  InodeId destination = source;
  while (get_leader(destination) == get_leader(source))
    destination = create_remote_directory(source);
  const InodeId frame = client_.create_file(source, "frame");
  simulator_.run_for(30s);
  simulator_.get_network().partition_hosts({&cluster_.get_host(get_leader(source))},
                                           {&cluster_.get_host(get_leader(destination))});
  const auto move =
      client_.start_task(session_.rename_entry({}, {source, "frame"}, {destination, "frame"}));
  ASSERT_TRUE(simulator_.run_until([&] { return move.is_ready(); }, 2s));
  EXPECT_EQ(client_.find_inode(destination, "frame"), frame);
  EXPECT_EQ(client_.find_inode(source, "frame"), InodeId());
  EXPECT_GT(get_coverage("topology.leader_reached_by_relay"), 0);
  simulator_.get_network().heal_partitions();
}

TEST_F(SevenNodeTransactionTest, DeposedLeaderSurvivesMoveOfInodeThatItsSuccessorCreated) {
  const std::shared_ptr<const ClusterMap> map = get_cluster_map();
  const auto get_replicas = [&](InodeId inode) {
    return map->find_shard(get_home_shard(inode))->replicas;
  };
  const InodeId destination = create_remote_directory(kRootInode);
  const std::vector<NodeId> replicas = get_replicas(destination);
  InodeId source = destination;
  while (std::ranges::count(replicas, get_replicas(source).front()) > 0)
    source = create_remote_directory(destination);
  // The leader now has a range of inode numbers, which its successor will not use.
  client_.create_file(destination, "earlier");
  simulator_.run_for(30s);
  // With a stopped clock the leader does not notice that its followers are gone.
  SimulatedHost& deposed = cluster_.get_host(replicas[0]);
  deposed.set_clock_rate(0);
  simulator_.get_network().partition_hosts(
      {&deposed}, {&cluster_.get_host(replicas[1]), &cluster_.get_host(replicas[2]),
                   &cluster_.get_host(replicas[3]), &cluster_.get_host(replicas[4])});
  simulator_.run_for(3s);
  const InodeId frame = client_.create_file(destination, "frame");
  ASSERT_TRUE(is_ok(
      client_.run_task(session_.rename_entry({}, {destination, "frame"}, {source, "frame"}))));

  const RenameRequest move{.id = client_.make_request_id(1),
                           .entry = {destination, "moved"},
                           .source = {source, "frame"}};
  EXPECT_FALSE(client_.run_task(
      session_.get_client().call_node(cluster_.get_address(replicas[0]), move, 1s)));
  EXPECT_GT(get_coverage("metadata.effect_on_missing_row"), 0);
  simulator_.get_network().heal_partitions();
  deposed.set_clock_rate(1);
  EXPECT_TRUE(is_ok(client_.send_copy(move)));
  EXPECT_EQ(client_.find_inode(destination, "moved"), frame);
}

TEST_F(TransactionTest, ExchangeSwapsDirectoriesAndTheirParents) {
  const InodeId left = create_remote_directory(kRootInode);
  const InodeId right = create_remote_directory(left);
  const InodeId staged = client_.create_directory(left, "staged");
  const InodeId current = client_.create_directory(right, "current");
  EXPECT_TRUE(is_ok(client_.run_task(
      session_.rename_entry({}, {left, "staged"}, {right, "current"}, RenameMode::kExchange))));
  EXPECT_EQ(client_.find_inode(right, "current"), staged);
  EXPECT_EQ(client_.find_inode(left, "staged"), current);
  EXPECT_EQ(client_.get_attributes(current).parent, left);
}

}  // namespace
}  // namespace reelfs::simulation
