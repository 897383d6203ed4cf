// A link whose inode's shard changes its leader.
#include "support/cluster_test.h"

namespace reelfs::server {
namespace {

// The parameter is the time from the start of the link to the leader's failure, in milliseconds.
class LinkFailoverTest : public ClusterTest, public testing::WithParamInterface<int> {};

TEST_P(LinkFailoverTest, ReplyHasNoUncommittedAttributes) {
  start_cluster(make_options(4));
  const ClusterMap map = cluster_->get_admin_connection().get_map();
  const std::vector<NodeId>& replicas = map.shards[kRootShard.value].replicas;
  const InodeId file = run_client(publish_file("/frame", 1)).value();
  InodeId directory = kRootInode;
  const auto get_coordinator = [&] {
    return map.shards[get_home_shard(directory).value].replicas.front();
  };
  for (int index = 0; std::ranges::count(replicas, get_coordinator()) > 0; ++index)
    directory =
        run_client(session_->create_directory({}, {kRootInode, std::to_string(index)}))->inode;
  ASSERT_TRUE(is_ok(run_client(session_->link_inode({}, file, {directory, "first"}))));
  simulator_.run_for(5s);

  SimulatedHost& leader = cluster_->get_host(replicas.front());
  const auto send_request = [&](NodeId node, auto request, uint16_t slot) {
    request.id = {session_->get_id(), SlotIndex(slot), SequenceNumber(1)};
    return start_on_loop(client_->process.get_main_loop(),
                         client_->client.call_node(cluster_->get_address(node), request, 10s));
  };
  simulator_.get_network().set_conditions({.minimum_delay = 4ms, .maximum_delay = 4ms});
  for (const NodeId follower : std::span(replicas).subspan(1))
    simulator_.get_network().block_link(leader, cluster_->get_host(follower));
  send_request(replicas.front(), SetAttributesRequest{.inode = file, .size = 777}, 100);
  // The election then ends within the timeout of the prepare.
  simulator_.run_for(250ms);
  const auto reply = send_request(get_coordinator(),
                                  LinkRequest{.entry = {directory, "second"}, .inode = file}, 101);
  simulator_.run_for(GetParam() * 1ms);
  leader.kill_process();
  const Result<Attributes> attributes = simulator_.run_task(reply.get_value());
  ASSERT_TRUE(is_ok(attributes));
  EXPECT_EQ(attributes->size, run_client(session_->call(GetAttributesRequest{file}))->size);
}

INSTANTIATE_TEST_SUITE_P(EachDelay, LinkFailoverTest, testing::Range(6, 20, 4));

}  // namespace
}  // namespace reelfs::server
