// Client caching under leases.
#include <bit>
#include <deque>

#include "client/session/directory_reader.h"
#include "metadata/keys.h"
#include "simulation/scenarios/lease_fixture.h"
#include "storage/shard_layout.h"

namespace reelfs::simulation {
namespace {

TEST_F(LeaseTest, CreateRecallsCachedMissWithoutWaitingForExpiry) {
  warm_cache();
  EXPECT_LT(create_override(), kLeaseDuration / 10);
  EXPECT_EQ(reader_.find_inode(directory_, "override"), override_);
}

TEST_F(LeaseTest, WriteRecallsCachedAttributes) {
  warm_cache();
  ASSERT_TRUE(is_ok(
      client_.run_task(session_.call(WriteRequest{.inode = texture_, .data = Bytes("texel")}))));
  EXPECT_EQ(reader_.get_attributes(texture_).size, 5);
}

TEST_F(LeaseTest, LockRecallsNothing) {
  warm_cache();
  for (const LockType type : {LockType::kExclusive, LockType::kUnlock}) {
    const FileLock lock{.session = session_.get_id(), .type = type};
    ASSERT_FALSE(
        client_.run_task(session_.call(SetLockRequest{.inode = texture_, .lock = lock})).value());
  }
  const Duration start = simulator_.get_time();
  EXPECT_EQ(reader_.get_attributes(texture_).inode, texture_);
  EXPECT_LT(simulator_.get_time() - start, NetworkConditions().minimum_delay);
}

TEST_F(LeaseTest, LinkInAnotherDirectoryRecallsCachedLinkCount) {
  warm_cache();
  ASSERT_TRUE(is_ok(client_.run_task(session_.link_inode({}, texture_, {kRootInode, "link"}))));
  EXPECT_EQ(reader_.get_attributes(texture_).link_count, 2);
}

TEST_F(LeaseTest, CachedLookupEnforcesSearchPermission) {
  ASSERT_TRUE(
      is_ok(client_.run_task(session_.set_attributes({.inode = directory_, .mode = 0700}))));
  warm_cache();
  EXPECT_TRUE(has_error(reader_.run_task(reader_.get_session().lookup_entry(
                            {UserId(7), GroupId(7)}, {directory_, "texture"})),
                        ErrorCode::kAccessDenied));
}

TEST_F(LeaseTest, SplitDirectoryIsCachedAndRecalled) {
  split_directory(directory_);
  warm_cache();
  create_override();
  EXPECT_EQ(reader_.find_inode(directory_, "override"), override_);
}

TEST_F(LeaseTest, CutOffHolderDelaysChangeByOneLeaseAndReadsNothingStale) {
  warm_cache();
  simulator_.get_network().isolate_host(reader_.get_process().get_host());
  EXPECT_LT(create_override(), kLeaseExpiryWait + 100ms);
  const auto lookup =
      reader_.start_task(reader_.get_session().lookup_entry({}, {directory_, "override"}));
  simulator_.run_for(1s);
  EXPECT_FALSE(lookup.is_ready());
  simulator_.get_network().heal_partitions();
  EXPECT_EQ(wait_for_value(lookup).value().inode, override_);
}

TEST_F(LeaseTest, LeaseOutlivesRestartOfEveryNode) {
  warm_cache();
  for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next()) {
    cluster_.get_host(node).kill_process();
  }
  restart_dead_nodes();
  create_override();
  EXPECT_EQ(reader_.find_inode(directory_, "override"), override_);
  EXPECT_GT(get_coverage("lease.inherited_lease_awaited"), 0);
}

TEST_F(LeaseTest, NewLeaderAdoptsTheKeysAndRecallsThemBeforeAChange) {
  const std::vector<NodeId> replicas =
      cluster_.collect_status().value().map->find_shard(get_home_shard(directory_))->replicas;
  TestClient reader(cluster_, {.preferred_address = cluster_.get_address(replicas.back())});
  simulator_.run_for(2s);
  EXPECT_EQ(reader.find_inode(directory_, "texture"), texture_);
  cluster_.get_host(replicas.front()).kill_process();
  simulator_.run_for(3s);
  const uint64_t hit_count = get_coverage("lease.lookup_from_cache");
  EXPECT_EQ(reader.find_inode(directory_, "texture"), texture_);
  EXPECT_EQ(get_coverage("lease.lookup_from_cache"), hit_count + 1);
  ASSERT_TRUE(is_ok(client_.run_task(session_.remove_entry({}, {directory_, "texture"}))));
  EXPECT_EQ(reader.find_inode(directory_, "texture"), InodeId());
}

TEST_F(LeaseTest, RenewalRestoresASuspectedGateway) {
  warm_cache();
  client::Session& session = reader_.get_session();
  client::NodePool& nodes = session.get_client().get_nodes();
  const std::string gateway_address = session.get_current_address();
  reader_.get_process().get_main_loop().call_function(
      [&] { nodes.suspect_node(nodes.get_selector().find_node(gateway_address).value_or(0), {}); });
  EXPECT_NE(session.get_current_address(), gateway_address);
  EXPECT_EQ(reader_.find_inode(directory_, "texture"), texture_);
  simulator_.run_for(50ms);
  EXPECT_EQ(session.get_current_address(), gateway_address);
  EXPECT_EQ(get_coverage("lease.epoch_started"), 1);
}

TEST_F(LeaseTest, ReturnToARestoredGatewayDelaysNoChange) {
  const NodeId home(4);
  TestClient reader(cluster_, {.preferred_address = cluster_.get_address(home)});
  cluster_.get_host(home).kill_process();
  simulator_.run_for(2s);
  for (int round = 0; get_coverage("lease.epoch_started") < 2; ++round) {
    ASSERT_LT(round, 500);
    EXPECT_EQ(reader.find_inode(directory_, "texture"), texture_);
    restart_dead_nodes();
    simulator_.run_for(100ms);
  }
  EXPECT_EQ(reader.get_session().get_current_address(), cluster_.get_address(home));
  EXPECT_LT(create_override(), kLeaseDuration / 10);
}

// Such a mark names no broker from which the lease could be recalled.
TEST_F(LeaseTest, NewLeaderWaitsForTheLeaseOfAnOlderRelease) {
  const ShardId shard = get_home_shard(directory_);
  const std::vector<NodeId> replicas =
      cluster_.collect_status().value().map->find_shard(shard)->replicas;
  const metadata::Key mark(metadata::Table::kLeasedDirectory, directory_.value);
  for (const NodeId node : replicas) {
    const auto batch = cluster_.get_store(node).create_batch();
    batch->put_value(storage::get_slot_prefix(shard, 0) + std::string(mark),
                     encode_value(rpc::Empty()));
    ASSERT_TRUE(is_ok(batch->commit_writes()));
  }
  cluster_.get_host(replicas.front()).kill_process();
  const Duration duration = create_override();
  EXPECT_GE(duration, kLeaseExpiryWait);
  EXPECT_LT(duration, 3s);
}

TEST_F(LeaseTest, ExpiredLeaseIsRenewedWithItsEntries) {
  warm_cache();
  simulator_.run_for(5 * kLeaseDuration);
  const uint64_t hit_count = get_coverage("lease.lookup_from_cache");
  EXPECT_EQ(reader_.find_inode(directory_, "texture"), texture_);
  EXPECT_EQ(get_coverage("lease.lookup_from_cache"), hit_count + 1);
}

TEST_F(LeaseTest, LookupsAfterListingArePrefetchedAndRecalled) {
  for (const char* name : {"a", "b", "c"}) client_.create_file(directory_, name);
  simulator_.run_for(2s);
  ASSERT_TRUE(
      is_ok(reader_.run_task(reader_.get_session().read_directory({.directory = directory_}))));
  reader_.find_inode(directory_, "a");
  reader_.find_inode(directory_, "b");
  const Duration start = simulator_.get_time();
  EXPECT_EQ(reader_.find_inode(directory_, "texture"), texture_);
  EXPECT_EQ(reader_.get_attributes(texture_).inode, texture_);
  EXPECT_LT(simulator_.get_time() - start, NetworkConditions().minimum_delay);
  ASSERT_TRUE(is_ok(client_.run_task(client_.get_session().remove_entry({}, {directory_, "c"}))));
  EXPECT_EQ(reader_.find_inode(directory_, "c"), InodeId());
}

TEST_F(LeaseTest, ListingLeasesTheFilesFromBeforeASplit) {
  split_directory(directory_);
  simulator_.run_for(2s);
  const auto entries = client_.run_task(client::list_directory(session_, {}, directory_)).value();
  const InodeId inode = entries.back().inode;
  // The reader lists only the last partition, which is not on the home shard of `inode`.
  ASSERT_TRUE(is_ok(reader_.run_task(reader_.get_session().read_directory(
      {.directory = directory_, .cookie = entries.end()[-2].cookie, .with_attributes = true}))));
  EXPECT_EQ(get_coverage("lease.listing_covers_inode_shard"), 1);
  const Duration start = simulator_.get_time();
  EXPECT_NE(reader_.get_attributes(inode).mode, 0400);
  EXPECT_LT(simulator_.get_time() - start, NetworkConditions().minimum_delay);
  ASSERT_TRUE(is_ok(client_.run_task(session_.set_attributes({.inode = inode, .mode = 0400}))));
  EXPECT_EQ(reader_.get_attributes(inode).mode, 0400);
}

TEST_F(LeaseTest, EntriesAreLeasedAfterAStatOfTheirSplitDirectory) {
  split_directory(directory_);
  simulator_.run_for(2s);
  reader_.get_attributes(directory_);
  const uint64_t hit_count = get_coverage("lease.lookup_from_cache");
  for (int round = 0; round < 2; ++round) reader_.find_inode(directory_, "texture");
  EXPECT_EQ(get_coverage("lease.lookup_from_cache"), hit_count + 1);
}

TEST_F(LeaseTest, ConcurrentRefusalsDoNotExtendTheBackoff) {
  create_override();
  std::vector<Future<Result<Attributes>>> lookups(8);
  for (auto& lookup : lookups)
    lookup = reader_.start_task(reader_.get_session().lookup_entry({}, {directory_, "texture"}));
  for (const auto& lookup : lookups) ASSERT_TRUE(is_ok(wait_for_value(lookup)));
  simulator_.run_for(700ms);
  const uint64_t hit_count = get_coverage("lease.lookup_from_cache");
  for (int round = 0; round < 2; ++round) reader_.find_inode(directory_, "texture");
  EXPECT_EQ(get_coverage("lease.lookup_from_cache"), hit_count + 1);
}

TEST_F(LeaseTest, DirectoryThatChangesRarelyIsSoonLeasedAgain) {
  for (int change = 0; change < 5; ++change) {
    warm_cache();
    for (int read = 0; read < 12; ++read) {
      simulator_.run_for(kLeaseDuration / 2);
      reader_.find_inode(directory_, "texture");
    }
    client_.create_file(directory_, fmt::format("frame{}", change));
  }
}

TEST_F(LeaseTest, RepeatedListingIsCachedAndRecalled) {
  const auto count_entries = [&] {
    return reader_.run_task(reader_.get_session().read_directory({.directory = directory_}))
        .value()
        .entries.size();
  };
  simulator_.run_for(2s);
  for (int round = 0; round < 2; ++round) count_entries();
  const Duration start = simulator_.get_time();
  EXPECT_EQ(count_entries(), 1);
  EXPECT_LT(simulator_.get_time() - start, NetworkConditions().minimum_delay);
  create_override();
  EXPECT_EQ(count_entries(), 2);
}

TEST_F(LeaseTest, ManyMissesCacheTheWholeDirectory) {
  const InodeId unread = client_.create_file(directory_, "unread");
  warm_cache();
  for (int index = 0; index < 10; ++index) reader_.find_inode(directory_, std::to_string(index));
  const Duration start = simulator_.get_time();
  EXPECT_EQ(reader_.find_inode(directory_, "unread"), unread);
  EXPECT_EQ(reader_.find_inode(directory_, "late"), InodeId());
  EXPECT_LT(simulator_.get_time() - start, NetworkConditions().minimum_delay);
  EXPECT_TRUE(has_error(
      reader_.run_task(reader_.get_session().lookup_entry({}, {directory_, std::string(256, 'x')})),
      ErrorCode::kNameTooLong));
  const InodeId late = client_.create_file(directory_, "late");
  EXPECT_EQ(reader_.find_inode(directory_, "late"), late);
}

TEST_F(PathLeaseTest, PermissionsAreLeasedAgainAsSoonAsTheDirectoryHasSplit) {
  const auto measure_permission_reads = [&] {
    for (int round = 0; round < 2; ++round) {
      EXPECT_TRUE(is_ok(reader_.run_task(reader_.get_session().get_directory_permissions(shot_))));
      simulator_.run_for(10ms);
    }
    const Duration start = simulator_.get_time();
    EXPECT_TRUE(is_ok(reader_.run_task(reader_.get_session().get_directory_permissions(shot_))));
    return simulator_.get_time() - start;
  };
  EXPECT_LT(measure_permission_reads(), NetworkConditions().minimum_delay);
  split_directory(shot_);
  EXPECT_LT(measure_permission_reads(), NetworkConditions().minimum_delay);
}

TEST_F(PathLeaseTest, CreatesNeitherRecallNorWaitForThePath) {
  simulator_.get_network().isolate_host(reader_.get_process().get_host());
  EXPECT_LT(create_override(), kLeaseDuration / 10);
  client_.create_directory(directory_, "other_shot");
  const Duration start = simulator_.get_time();
  EXPECT_EQ(reader_.run_task(walk_into_shot()).value().inode, shot_);
  EXPECT_LT(simulator_.get_time() - start, NetworkConditions().minimum_delay);
}

TEST_F(PathLeaseTest, MoveRecallsThePath) {
  ASSERT_TRUE(is_ok(
      client_.run_task(session_.rename_entry({}, {directory_, "shot"}, {kRootInode, "shot"}))));
  EXPECT_TRUE(has_error(reader_.run_task(walk_into_shot()), ErrorCode::kNotFound));
}

TEST_F(PathLeaseTest, GroupsAreNeededOnlyWhereTheyDecide) {
  EXPECT_TRUE(reader_.run_task(is_cached_without_groups()));
  ASSERT_TRUE(
      is_ok(client_.run_task(session_.set_attributes({.inode = directory_, .mode = 0750}))));
  simulator_.run_for(2s);
  EXPECT_TRUE(has_error(reader_.run_task(walk_into_shot({UserId(7), GroupId(7)})),
                        ErrorCode::kAccessDenied));
  EXPECT_TRUE(is_ok(reader_.run_task(walk_into_shot({UserId(7), GroupId(7), {GroupId(0)}}))));
  EXPECT_FALSE(reader_.run_task(is_cached_without_groups()));
}

TEST_F(LeaseTest, ClosedSessionDelaysNoChange) {
  warm_cache();
  ASSERT_TRUE(is_ok(reader_.run_task(reader_.get_session().close_session())));
  reader_.get_process().get_host().kill_process();
  EXPECT_LT(create_override(), kLeaseDuration / 10);
}

TEST_F(LeaseTest, UnknownScopeIsRefused) {
  const LeasedRequest<GetAttributesRequest> request{
      {}, {directory_}, {std::bit_cast<LeaseScope>(uint8_t{2})}};
  EXPECT_TRUE(has_error(client_.send_copy(request), ErrorCode::kInvalidArgument));
}

class LeaseRegistryTest : public FileSystemTest {
 protected:
  LeaseRegistryTest() : FileSystemTest(8) {}
};

TEST_F(LeaseRegistryTest, RegistryWithoutAMajorityDoesNotBlockChangesOnOtherShards) {
  const InodeId texture = client_.create_file(kRootInode, "texture");
  std::deque<TestClient> readers;
  for (int index = 0; index < 16; ++index) readers.emplace_back(cluster_);
  const auto read_texture = [&] {
    simulator_.run_for(2s);
    for (TestClient& reader : readers) EXPECT_EQ(reader.find_inode(kRootInode, "texture"), texture);
  };
  read_texture();
  // The root's shard keeps the voters 0, 1, 2 and 3.
  for (const uint32_t node : {4, 5, 6}) cluster_.get_host(NodeId(node)).kill_process();
  for (int round = 0; round < 8; ++round) read_texture();

  const auto rename =
      client_.start_task(session_.rename_entry({}, {kRootInode, "texture"}, {kRootInode, "moved"}));
  ASSERT_TRUE(simulator_.run_until([&] { return rename.is_ready(); }, 2s));
  for (TestClient& reader : readers) EXPECT_EQ(reader.find_inode(kRootInode, "texture"), InodeId());
}

}  // namespace
}  // namespace reelfs::simulation
