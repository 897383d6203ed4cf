// Mounts of a tree with the damage that a forced recovery can leave.
#include <sys/stat.h>

#include "cli/admin_client.h"
#include "cluster/support/cluster_fixture.h"
#include "metadata/transaction/rows.h"
#include "protocol/name_hash.h"

namespace reelfs::cluster_test {
namespace {

class MountDamagedTreeTest : public ClusterFixture {
 protected:
  [[nodiscard]] InodeId get_inode(const std::string& path) const {
    struct stat attributes{};
    EXPECT_EQ(stat(get_path(path).c_str(), &attributes), 0);
    return InodeId(attributes.st_ino);
  }

  // Sends only the step of a move that adds the new name.
  static Task<Status> add_second_name(ShardRouter& router, InodeId parent, InodeId directory) {
    const metadata::SetEntry effect{{parent, compute_name_hash(router.get_map(), "shot"), "shot"},
                                    metadata::EntryTarget{directory, FileType::kDirectory}};
    const ShardId shard = get_home_shard(parent);
    const metadata::PrepareRequest request{
        {.attempt = {{ShardId(999)}}, .steps = {.shard = shard, .effects = {effect}}}};
    Result<metadata::IntentId> intent = co_await router.call_leader(shard, request, 60s);
    // It conflicts with a client's lease.
    while (has_error(intent, ErrorCode::kConflict)) {
      co_await sleep_for(100ms);
      intent = co_await router.call_leader(shard, request, 60s);
    }
    CO_RETURN_IF_ERROR(intent);
    CO_RETURN_IF_ERROR(
        co_await router.call_leader(shard, metadata::ResolveRequest{*intent, WallTime()}, 60s));
    co_return Status();
  }
};

TEST_F(MountDamagedTreeTest, DirectoryWithTwoNamesBlocksNoCaller) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(mount_through_node(0, "a"));
  ASSERT_TRUE(run_script(R"sh(
    mkdir -p a/from/shot a/to
    cd cluster/node-0
    grep '^addresses' ../client.toml >node.toml
    grep -E '^.tls.|\.(crt|key)"' server.toml >>node.toml
  )sh"));
  const auto node = cli::AdminClient::connect_to_cluster(get_path("cluster/node-0/node.toml"));
  ASSERT_TRUE(node) << describe_error(node.error());
  ASSERT_TRUE((*node)->run_task(add_second_name((*node)->get_connection().get_router(),
                                                get_inode("a/to"), get_inode("a/from/shot"))));

  ASSERT_TRUE(mount_through_node(1, "b"));
  EXPECT_TRUE(run_script(R"sh(
    for parent in from to from to; do
      stat b/$parent/shot
      ls b/$parent/shot
    done
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
