#include "admin/map_change.h"
#include "controller/requests.h"
#include "simulation/scenarios/lease_fixture.h"

namespace reelfs::simulation {
namespace {

TEST_F(LeaseTest, AnnouncedRecoveryClearsCaches) {
  const auto is_texture_cached = [&] {
    simulator_.run_for(2s);
    reader_.find_inode(kRootInode, "renews the lease");
    simulator_.run_for(100ms);
    const Duration start_time = simulator_.get_time();
    EXPECT_EQ(reader_.find_inode(directory_, "texture"), texture_);
    return simulator_.get_time() - start_time < NetworkConditions().minimum_delay;
  };
  ASSERT_TRUE(is_ok(cluster_.wait_until_healthy()));
  warm_cache();
  EXPECT_TRUE(is_texture_cached());
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::change_cluster_map(
      cluster_.get_admin_connection(), controller::AnnounceRecoveryRequest()))));
  EXPECT_FALSE(is_texture_cached());
  ASSERT_TRUE(is_ok(cluster_.finish_recovery()));
}

}  // namespace
}  // namespace reelfs::simulation
