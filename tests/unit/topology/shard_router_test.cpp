#include "topology/shard_router.h"

#include "runtime/wait_for_all.h"
#include "support/simulated_test.h"

namespace reelfs {
namespace {

struct IdentifyRequest {
  static constexpr MethodId kMethod{190};
  using Response = NodeId;
};

// What the replicas of every shard agree on, and what they have received.
struct ShardModel {
  std::optional<NodeId> leader;
  uint32_t shard_count = 1;
  bool is_overloaded = false;
  size_t request_count = 0;
  size_t search_count = 0;
};

class FakeReplica {
 public:
  FakeReplica(Network& network, const NodeInfo& node, ShardModel& model)
      : node_(node.id),
        model_(model),
        endpoint_(network, {.lane = LaneIndex(), .own_address = node.address}) {
    endpoint_.register_handler<ShardRequest<IdentifyRequest>>(
        PeerRole::kClient, [this](auto, auto) { return identify_node(); });
    endpoint_.register_handler<ShardRequest<GetShardCountRequest>>(
        PeerRole::kClient, [this](auto, auto) { return count_shards(); });
    endpoint_.register_handler<AwaitLeadershipRequest>(
        PeerRole::kClient,
        [this](auto request, auto) { return await_leadership(request.wait_time); });
    EXPECT_TRUE(is_ok(network.listen_on(node.address)));
  }

 private:
  [[nodiscard]] Status check_leadership() const {
    if (model_.leader == node_) return {};
    return make_error({ErrorCode::kNotLeader, "", model_.leader ? model_.leader->value + 1 : 0});
  }
  Task<Result<NodeId>> identify_node() {
    ++model_.request_count;
    CO_RETURN_IF_ERROR(check_leadership());
    if (model_.is_overloaded) co_return make_error(ErrorCode::kUnavailable, "overloaded");
    co_return node_;
  }
  Task<Result<uint32_t>> count_shards() {
    CO_RETURN_IF_ERROR(check_leadership());
    co_return model_.shard_count;
  }
  Task<Result<rpc::Empty>> await_leadership(Duration wait_time) {
    ++model_.search_count;
    co_await wait_until([this] { return model_.leader == node_; }, wait_time);
    CO_RETURN_IF_ERROR(check_leadership());
    co_return rpc::Empty{};
  }

  NodeId node_;
  ShardModel& model_;
  rpc::Endpoint endpoint_;
};

class ShardRouterTest : public SimulatedTest {
 protected:
  ShardRouterTest() {
    for (NodeId node; node.value < 4; node = node.get_next()) {
      SimulatedHost& host =
          *hosts_.emplace_back(&simulator_.create_host(fmt::format("node{}", node)));
      map_.nodes.push_back({node, host.get_name() + ":7000"});
      SimulatedProcess& process = host.start_process();
      process.create_object<FakeReplica>(process.get_network(), map_.nodes.back(), model_);
    }
    add_shard();
    map_.controller = {kControllerShard, map_.shards.front().replicas};
    map_holder_.set_map(std::make_shared<ClusterMap>(map_));
  }

  void add_shard() {
    map_.shards.push_back({ShardId(map_.shards.size()), {NodeId(0), NodeId(1), NodeId(2)}});
  }
  Task<Result<NodeId>> identify_leader(ShardId shard = {}) {
    return router_.call_leader(shard, IdentifyRequest{});
  }

  ShardModel model_{.leader = NodeId(0)};
  std::vector<SimulatedHost*> hosts_;
  ClusterMap map_;
  ClusterMapHolder map_holder_{nullptr};
  rpc::Endpoint endpoint_{simulator_.get_test_process().get_network(), {}};
  ShardRouter router_{endpoint_, map_holder_, kNoNode};
};

CO_TEST_F(ShardRouterTest, FindsTheLeaderOnceAndRemembersIt) {
  model_.leader = NodeId(2);
  EXPECT_EQ((co_await identify_leader()).value(), NodeId(2));
  model_.request_count = model_.search_count = 0;
  EXPECT_EQ((co_await identify_leader()).value(), NodeId(2));
  EXPECT_EQ(model_.request_count, 1);
}

CO_TEST_F(ShardRouterTest, WaitingCallsShareOneSearchAndResumeRightAfterTheElection) {
  constexpr size_t kCallCount = 2000;
  CO_ASSERT_OK(co_await identify_leader());
  hosts_[0]->kill_process();
  model_ = {};
  const TimePoint election_time = get_loop().get_time() + 700ms;
  get_loop().start_timer(700ms, [this] { model_.leader = NodeId(1); });
  std::vector<Task<Result<NodeId>>> calls;
  while (calls.size() < kCallCount) calls.push_back(identify_leader());
  for (const Result<NodeId>& leader : co_await wait_for_all(std::move(calls)))
    EXPECT_EQ(leader.value(), NodeId(1));
  EXPECT_LT(get_loop().get_time() - election_time, 10ms);
  EXPECT_EQ(model_.request_count, kCallCount);
  EXPECT_LE(model_.search_count, 4);
}

CO_TEST_F(ShardRouterTest, RelaysThroughAnotherNodeIfItReachesNoReplica) {
  ShardRouter router(endpoint_, map_holder_, NodeId(2));
  simulator_.get_network().partition_hosts({&simulator_.get_test_process().get_host()},
                                           {hosts_[0], hosts_[1]});
  CO_ASSERT_OK(co_await router.call_leader(ShardId(), IdentifyRequest{}));
}

CO_TEST_F(ShardRouterTest, LeavesAPausedLeader) {
  CO_ASSERT_OK(co_await identify_leader());
  hosts_[0]->get_process()->set_paused(true);
  model_.leader = NodeId(1);
  EXPECT_EQ((co_await identify_leader()).value(), NodeId(1));
}

CO_TEST_F(ShardRouterTest, FollowsAHintToALeaderThatTheMapDoesNotList) {
  model_.leader = NodeId(3);
  EXPECT_EQ((co_await identify_leader()).value(), NodeId(3));
}

CO_TEST_F(ShardRouterTest, GivesUpWithoutALeaderAndRecoversLater) {
  model_.leader.reset();
  const TimePoint start_time = get_loop().get_time();
  EXPECT_TRUE(has_error(co_await identify_leader(), ErrorCode::kUnavailable));
  EXPECT_LT(get_loop().get_time() - start_time, kDefaultShardTimeout + 10ms);
  EXPECT_FALSE(router_.is_shard_reachable(ShardId()));
  model_.leader = NodeId(2);
  CO_ASSERT_OK(co_await identify_leader());
  EXPECT_TRUE(router_.is_shard_reachable(ShardId()));
}

CO_TEST_F(ShardRouterTest, BacksOffFromAnOverloadedLeader) {
  model_.is_overloaded = true;
  EXPECT_TRUE(has_error(co_await identify_leader(), ErrorCode::kUnavailable));
  EXPECT_LT(model_.request_count, 50);
}

CO_TEST_F(ShardRouterTest, OnlyTheControllerDeclaresAShardAbsent) {
  EXPECT_TRUE(has_error(co_await identify_leader(ShardId(1)), ErrorCode::kStaleInode));
  model_.leader.reset();
  EXPECT_TRUE(has_error(co_await identify_leader(ShardId(1)), ErrorCode::kUnavailable));
}

CO_TEST_F(ShardRouterTest, WaitsForTheMapOfANewShard) {
  model_.shard_count = 2;
  add_shard();
  get_loop().start_timer(1s, [this] { map_holder_.set_map(std::make_shared<ClusterMap>(map_)); });
  CO_ASSERT_OK(co_await identify_leader(ShardId(1)));
}

}  // namespace
}  // namespace reelfs
