// A forced recovery discards log entries, and with them the record of the identifiers they issued.
#include <set>

#include "admin/maintenance.h"
#include "admin/recovery.h"
#include "support/cluster_test.h"

namespace reelfs::admin {
namespace {

class RecoveredIdentifierTest : public ClusterTest {
 protected:
  // Node 0 survives, and misses everything between this and recover_from_survivor.
  RecoveredIdentifierTest() {
    start_cluster(make_options(3));
    old_file_ = create_file("old").inode;
    simulator_.run_for(1s);
    cluster_->get_host(NodeId(0)).kill_process();
  }

  void recover_from_survivor() {
    const std::vector<NodeId> lost_nodes = {NodeId(1), NodeId(2)};
    for (const NodeId node : lost_nodes) {
      cluster_->get_host(node).cut_power();
      cluster_->get_host(node).get_data_disk().wipe_content();
      cluster_->start_node(node);
    }
    cluster_->start_node(NodeId(0));
    simulator_.run_for(5s);
    const auto plans = plan_recovery(collect_status(), lost_nodes);
    ASSERT_TRUE(is_ok(plans));
    for (const RecoveryPlan& plan : *plans) {
      ASSERT_TRUE(
          is_ok(simulator_.run_task(recover_shard(cluster_->get_admin_connection(), plan))));
    }
    ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
    session_ = &create_session();
  }

  client::Session& create_session() {
    return client_->process.adopt_object(
        run_client(client::Session::create_session(client_->client)).value());
  }
  Attributes create_file(const std::string& name) {
    return run_client(session_->create_entry({.entry = {kRootInode, name}, .mode = 0644})).value();
  }
  uint64_t change_old_file() {
    return run_client(session_->set_attributes({.inode = old_file_, .size = 1}))
        .value()
        .change_counter;
  }
  uint64_t get_root_change_counter() {
    return run_client(session_->call(GetAttributesRequest{kRootInode})).value().change_counter;
  }

  InodeId old_file_;
};

TEST_F(RecoveredIdentifierTest, InodeNumberOfADiscardedFileStaysStale) {
  std::set<InodeId> inodes;
  // More than one reserved range.
  for (int index = 0; index < 1100; ++index)
    inodes.insert(create_file(std::to_string(index)).inode);
  ASSERT_NO_FATAL_FAILURE(recover_from_survivor());
  EXPECT_GT(create_file("new").inode, *inodes.rbegin());
  EXPECT_TRUE(has_error(run_client(session_->call(GetAttributesRequest{*inodes.begin()})),
                        ErrorCode::kStaleInode));
}

TEST_F(RecoveredIdentifierTest, DiscardedSessionsExpireAndTheirIdsAreNotIssuedAgain) {
  constexpr int kSessionCount = 16;
  std::set<SessionId> discarded_sessions;
  for (int index = 0; index < kSessionCount; ++index)
    discarded_sessions.insert(create_session().get_id());
  ASSERT_NO_FATAL_FAILURE(recover_from_survivor());
  for (int index = 0; index < kSessionCount; ++index)
    EXPECT_FALSE(discarded_sessions.contains(create_session().get_id()));
  // The home shards tell the others once per tick.
  simulator_.run_for(3s);
  for (const SessionId id : discarded_sessions) {
    client::Route route;
    const RemoveRequest request{.id = {id, SlotIndex(), SequenceNumber(1)},
                                .entry = {kRootInode, "old"}};
    EXPECT_TRUE(
        has_error(run_client(client_->client.call(route, request)), ErrorCode::kSessionExpired));
  }
}

TEST_F(RecoveredIdentifierTest, ChangeCountersExceedTheDiscardedOnes) {
  const uint64_t file_counter = change_old_file();
  create_file("discarded");
  const uint64_t directory_counter = get_root_change_counter();
  ASSERT_NO_FATAL_FAILURE(recover_from_survivor());
  EXPECT_GT(change_old_file(), file_counter);
  create_file("new");
  EXPECT_GT(get_root_change_counter(), directory_counter);
}

}  // namespace
}  // namespace reelfs::admin
