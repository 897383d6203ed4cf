#include "fuse/nodes/snapshot_epochs.h"

#include "admin/snapshots.h"
#include "support/cluster_test.h"

namespace reelfs::fuse {
namespace {

using SnapshotEpochsTest = ClusterTest;

TEST_F(SnapshotEpochsTest, NodesOfADeletedSnapshotStayStaleWhenItsTagIsReused) {
  start_cluster(make_options(3));
  admin::ClusterConnection& connection = cluster_->get_admin_connection();
  NodeTable nodes;
  SnapshotEpochs epochs(nodes);
  const auto create_snapshot = [&] {
    EXPECT_TRUE(is_ok(simulator_.run_task(admin::create_snapshot(connection, "daily"))));
    return connection.get_map().snapshot_catalog.last_tag;
  };
  const auto look_up_nodes = [&] {
    std::vector<KernelNodeId> ids;
    for (const char* path : {"/.snapshot/daily/shot", "/.snapshot/daily/shot/frame"}) {
      const Attributes attributes = run_client(client::resolve_path(*session_, {}, path)).value();
      run_client(epochs.refresh_epoch(*session_, attributes.inode));
      ids.push_back(nodes.add_lookup({kRootNode, path}, attributes));
      simulator_.run_for(1s);
      EXPECT_TRUE(is_ok(run_client(epochs.check_node(*session_, ids.back()))));
    }
    return ids;
  };
  ASSERT_TRUE(is_ok(run_client(publish_file("/shot/frame", 1))));
  const SnapshotTag tag = create_snapshot();
  const std::vector<KernelNodeId> old_ids = look_up_nodes();
  do {
    ASSERT_TRUE(is_ok(simulator_.run_task(admin::delete_snapshot(connection, "daily"))));
  } while (create_snapshot() != tag);
  // This stands for a request that was checked before the deletion, and is still being resent.
  const GetAttributesRequest delayed_request{nodes.get_node(old_ids.back()).inode};
  EXPECT_TRUE(has_error(run_client(session_->call(delayed_request)), ErrorCode::kStaleInode));
  // The second round follows lookups of the same inode numbers.
  for (int round = 0; round < 2; ++round) {
    for (const KernelNodeId id : old_ids)
      EXPECT_TRUE(has_error(run_client(epochs.check_node(*session_, id)), ErrorCode::kStaleInode));
    look_up_nodes();
  }
}

}  // namespace
}  // namespace reelfs::fuse
