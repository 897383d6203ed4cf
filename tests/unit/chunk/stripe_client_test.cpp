#include "chunk/client/chunk_reader.h"
#include "chunk/erasure/stripe_durability.h"
#include "chunk/rewrite_request.h"
#include "runtime/wait_for_all.h"
#include "unit/chunk/chunk_cluster.h"

namespace reelfs::chunk {
namespace {

class StripeClientTest : public ChunkClusterTest {
 protected:
  static constexpr uint32_t kNodeCount = 12;
  static constexpr uint32_t kStripeSize = 80'001;
  static constexpr ChunkGroupId kEncodedGroup{kNodeCount};

  // Node i stores fragment i.
  void SetUp() override {
    options_.client.minimum_stripe_bytes = 1000;
    options_.maintenance.abandoned_write_delay = 60min;
    start_cluster(kNodeCount);
    ChunkGroupInfo group{
        .id = kEncodedGroup, .storage_class = StorageClass::kBulkEncoded, .data_fragment_count = 8};
    for (uint32_t index = 0; index < kNodeCount; ++index) group.members.emplace_back(index);
    map_.chunk_groups.push_back(group);
    publish_map();
  }

  // The last node writes and reads.
  ChunkClient& get_client() { return nodes_.back()->client; }
  template <typename T>
  T run_client(Task<T> task) {
    return run_on_node(kNodeCount - 1, std::move(task));
  }
  std::vector<ChunkReference> commit_data(size_t size, std::optional<uint64_t> offset = 0) {
    const Bytes content = generate_content(contents_.size(), size);
    auto chunks =
        run_client(get_client().write_data(kRootInode, shard_->get_epoch(), offset, content));
    size_t written_size = 0;
    for (const ChunkReference& chunk : chunks.value()) {
      EXPECT_TRUE(shard_->commit_chunk(chunk));
      contents_[chunk.id] = content.get_slice(written_size, chunk.size);
      written_size += chunk.size;
    }
    EXPECT_EQ(written_size, size);
    return *chunks;
  }
  ChunkReference commit_stripe(size_t size = kStripeSize) { return commit_data(size).front(); }
  Result<Bytes> read_range(const ChunkReference& stripe, uint32_t offset, uint32_t length) {
    return run_client(get_client().read_chunk(stripe, offset, length));
  }
  void expect_range(const ChunkReference& stripe, uint32_t offset, uint32_t length) {
    const Result<Bytes> data = read_range(stripe, offset, length);
    ASSERT_TRUE(is_ok(data));
    EXPECT_TRUE(*data == contents_.at(stripe.id).get_slice(offset, length));
  }
  void corrupt_fragment(const ChunkReference& stripe, FragmentIndex index, size_t offset) {
    const Bytes fragment = encode_stripe(contents_.at(stripe.id).get_view(), {8, 4})[index];
    ASSERT_TRUE(corrupt_content(get_disk(index), fragment, offset));
  }
  void delete_fragment(const ChunkReference& stripe, FragmentIndex index) {
    ASSERT_TRUE(is_ok(
        run_on_node(index, nodes_[index]->store->delete_chunks({get_fragment(stripe, index)}))));
  }
  Result<std::vector<ChunkReference>> rewrite_slices(std::vector<ChunkSlice> slices) {
    rpc::Channel& channel = get_maintenance_channel(nodes_.back()->endpoint, map_, NodeId(10));
    return run_client(channel.call(
        RewriteChunksRequest{kRootInode, shard_->get_epoch(), std::move(slices)}, kRewriteTimeout));
  }
};

TEST_F(StripeClientTest, StripeSurvivesPowerLossAndAnyRangeIsReadWithoutDecoding) {
  const ChunkReference stripe = commit_stripe();
  ASSERT_TRUE(is_stripe(stripe));
  for (SimulatedHost* host : hosts_) host->cut_power(UnsyncedDataFate::kLost);
  for (uint32_t index = 0; index < kNodeCount; ++index) start_node(index);
  EXPECT_EQ(count_copies({stripe}, CopyState::kIntact), 12);
  EXPECT_LT(sum_segment_bytes(), 1.53 * kStripeSize);
  for (const uint32_t offset : {0, 10'000, 10'001, 80'000}) {
    expect_range(stripe, offset, 1);
    expect_range(stripe, offset, kStripeSize - offset);
  }
  EXPECT_EQ(get_coverage_count("chunk.degraded_read"), 0);
  EXPECT_TRUE(has_error(read_range(stripe, 1, kStripeSize), ErrorCode::kInvalidArgument));
}

TEST_F(StripeClientTest, OnlyALargeWriteWithinOneWindowIsEncoded) {
  EXPECT_FALSE(is_stripe(commit_data(999).front()));
  EXPECT_FALSE(is_stripe(commit_data(2000, std::nullopt).front()));
  EXPECT_FALSE(is_stripe(commit_data(2000, kMaximumStripeSize - 1999).front()));
  EXPECT_TRUE(is_stripe(commit_data(2000, kMaximumStripeSize - 2000).front()));
}

TEST_F(StripeClientTest, NarrowCodeSplitsALargeWriteIntoStripes) {
  map_.chunk_groups.back().members.resize(4);
  map_.chunk_groups.back().data_fragment_count = 2;
  publish_map();
  const std::vector<ChunkReference> stripes = commit_data(2 * kMaximumChunkSize + 1);
  EXPECT_EQ(std::ranges::count_if(stripes, is_stripe), 2);
  expect_readable(0, stripes);
}

TEST_F(StripeClientTest, ReadsContinueWithFourFragmentsLostInDifferentWays) {
  const ChunkReference stripe = commit_stripe();
  hosts_[0]->cut_power();
  get_process(2).set_paused(true);
  corrupt_fragment(stripe, 3, 5);
  delete_fragment(stripe, 9);
  const Duration start_time = simulator_.get_time();
  expect_range(stripe, 0, kStripeSize);
  EXPECT_LT(simulator_.get_time() - start_time, 500ms);
  expect_range(stripe, 30'010, 77);
}

TEST_F(StripeClientTest, FifthLostFragmentGivesAnErrorThatTellsTheCause) {
  const ChunkReference damaged = commit_stripe();
  const ChunkReference deleted = commit_stripe();
  const ChunkReference intact = commit_stripe();
  for (FragmentIndex index = 0; index < 5; ++index) {
    corrupt_fragment(damaged, index, 0);
    delete_fragment(deleted, index);
  }
  EXPECT_TRUE(has_error(read_range(damaged, 0, 10), ErrorCode::kCorruptData));
  expect_range(damaged, 70'000, 10);
  EXPECT_TRUE(has_error(read_range(deleted, 0, 10), ErrorCode::kNotFound));
  for (uint32_t index = 0; index < 5; ++index) hosts_[index]->kill_process();
  EXPECT_TRUE(has_error(read_range(intact, 0, 10), ErrorCode::kUnavailable));
}

TEST_F(StripeClientTest, FragmentsDamagedInDifferentBlocksAreCombined) {
  const ChunkReference stripe = commit_stripe(size_t{16} * kBlockSize);
  for (FragmentIndex index = 0; index < 8; ++index) {
    corrupt_fragment(stripe, index, index < 4 ? 0 : kBlockSize);
  }
  expect_range(stripe, 0, stripe.size);
  simulator_.run_for(1min);
  EXPECT_EQ(count_copies({stripe}, CopyState::kIntact), kNodeCount);
  expect_range(stripe, 0, stripe.size);
}

TEST_F(StripeClientTest, FragmentOfAnotherIndexIsNeitherReturnedNorStored) {
  const ChunkReference stripe = commit_stripe();
  const ChunkReference fragment = get_fragment(stripe, 0);
  ChunkStore& store = *nodes_[0]->store;
  const Bytes content = run_on_node(0, store.read_chunk(fragment, 0, fragment.size)).value();
  EXPECT_TRUE(has_error(run_on_node(0, store.write_chunk(get_fragment(stripe, 1), content)),
                        ErrorCode::kCorruptData));
  std::swap(map_.chunk_groups.back().members[0], map_.chunk_groups.back().members[1]);
  publish_map();
  expect_range(stripe, 0, kStripeSize);
}

TEST_F(StripeClientTest, ReadRepairsDamagedAndMissingFragments) {
  simulator_.run_for(5s);
  const ChunkReference stripe = commit_stripe();
  corrupt_fragment(stripe, 1, 100);
  delete_fragment(stripe, 6);
  EXPECT_EQ(count_copies({stripe}, CopyState::kIntact), 10);
  expect_range(stripe, 0, kStripeSize);
  simulator_.run_for(3s);
  EXPECT_EQ(count_copies({stripe}, CopyState::kIntact), 12);
}

TEST_F(StripeClientTest, RepairContinuesPastStripesThatNeedADeadNode) {
  std::vector<ChunkReference> damaged_stripes;
  std::vector<ChunkReference> intact_stripes;
  while (intact_stripes.size() < 10) {
    intact_stripes.push_back(commit_stripe(2000));
    damaged_stripes.push_back(commit_stripe(2000));
  }
  ChunkGroupInfo& group = map_.chunk_groups.back();
  for (FragmentIndex index = 0; index < 4; ++index) {
    hosts_[index]->cut_power();
    map_.nodes[index].state = NodeState::kDead;
    group.leaving_members.push_back(std::exchange(group.members[index], NodeId(index + 5)));
    group.successor_indexes.push_back(index);
  }
  for (const ChunkReference& stripe : damaged_stripes) corrupt_fragment(stripe, 4, 0);
  publish_map();
  simulator_.run_for(5min);
  EXPECT_EQ(count_copies(intact_stripes, CopyState::kIntact), 120);

  map_.nodes[0].state = NodeState::kActive;
  publish_map();
  start_node(0);
  simulator_.run_for(5min);
  EXPECT_EQ(count_copies(damaged_stripes, CopyState::kIntact), 120);
}

TEST_F(StripeClientTest, HedgedDecodesOfASlowHolderAreLimited) {
  const ChunkReference stripe = commit_stripe();
  hosts_[0]->set_disk_stalled(true);
  std::vector<Task<Result<Bytes>>> reads;
  while (reads.size() < 400) reads.push_back(get_client().read_chunk(stripe, 0, 100));
  get_process(kNodeCount - 1).get_main_loop().spawn_task(wait_for_all(std::move(reads)));
  simulator_.run_for(500ms);
  EXPECT_EQ(get_coverage_count("chunk.degraded_read"), 256);
}

TEST_F(StripeClientTest, OverloadedDisksGetNoCopiesInPlaceOfALateStripe) {
  for (SimulatedHost* host : hosts_) host->set_disk_stalled(true);
  const auto write = start_on_loop(get_process(kNodeCount - 1).get_main_loop(),
                                   get_client().write_data(kRootInode, shard_->get_epoch(), 0,
                                                           generate_content(1, kStripeSize)));
  simulator_.run_for(1200ms);
  for (uint32_t index = 0; index < 7; ++index) hosts_[index]->set_disk_stalled(false);
  simulator_.run_for(2s);
  for (SimulatedHost* host : hosts_) host->set_disk_stalled(false);
  EXPECT_TRUE(is_stripe(simulator_.run_task(write.get_value()).value().front()));
}

TEST_F(StripeClientTest, StripeIsAcknowledgedOnlyIfItSurvivesTwoFurtherFailures) {
  hosts_[0]->kill_process();
  hosts_[5]->set_disk_stalled(true);
  const ChunkReference stripe = commit_stripe();
  EXPECT_TRUE(is_stripe(stripe));
  hosts_[1]->kill_process();
  const ChunkReference copies = commit_stripe();
  EXPECT_FALSE(is_stripe(copies));
  hosts_[2]->kill_process();
  expect_readable(kNodeCount - 1, {stripe, copies});
}

TEST_F(StripeClientTest, StripeIsAcknowledgedOnlyIfItSurvivesTheLossOfARack) {
  for (NodeInfo& node : map_.nodes) {
    node.failure_domain = fmt::format("rack{}/host{}", node.id.value % 3, node.id);
  }
  publish_map();
  EXPECT_TRUE(is_stripe(commit_stripe()));
  hosts_[0]->kill_process();
  EXPECT_FALSE(is_stripe(commit_stripe()));

  for (NodeInfo& node : map_.nodes) node.failure_domain = fmt::format("rack/host{}", node.id);
  publish_map();
  EXPECT_TRUE(is_stripe(commit_stripe()));
}

TEST_F(StripeClientTest, FullMemberOrClosedGroupCausesCopies) {
  map_.chunk_groups.back().is_closed = true;
  publish_map();
  EXPECT_FALSE(is_stripe(commit_stripe()));
  map_.chunk_groups.back().is_closed = false;
  publish_map();
  get_disk(0).set_capacity(get_disk(0).get_used_bytes() + 1000);
  EXPECT_FALSE(is_stripe(commit_stripe()));
}

TEST_F(StripeClientTest, RewriteConcatenatesSlicesAndNeedsEveryMember) {
  const ChunkReference stripe = commit_stripe();
  const ChunkReference copies = commit_data(500).front();
  const std::vector<ChunkSlice> slices = {{stripe, 9000, 3000}, {copies, 100, 50}};
  const ChunkReference result = rewrite_slices(slices).value().at(0);
  EXPECT_EQ(read_range(result, 0, 3050).value().get_view(),
            fmt::format("{}{}", contents_[stripe.id].get_view().substr(9000, 3000),
                        contents_[copies.id].get_view().substr(100, 50)));
  EXPECT_TRUE(has_error(rewrite_slices({}), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(rewrite_slices({{copies, 1, 500}}), ErrorCode::kInvalidArgument));
  hosts_[7]->set_disk_stalled(true);
  EXPECT_TRUE(has_error(rewrite_slices(slices), ErrorCode::kUnavailable));
}

TEST_F(StripeClientTest, GarbageHintRemovesEveryFragment) {
  const ChunkReference stripe = commit_stripe();
  shard_->release_chunk(stripe);
  get_process(kNodeCount - 1).get_main_loop().post_from_any_thread([&] {
    get_client().send_garbage_hints({&stripe, 1});
  });
  simulator_.run_for(3s);
  EXPECT_EQ(count_stored_chunks(), 0);
}

using StorageClassTest = ChunkClusterTest;

TEST_F(StorageClassTest, SizeChoosesTheClassUntilItIsFull) {
  options_.client.minimum_bulk_bytes = 5000;
  start_cluster(6);
  map_.chunk_groups = {map_.chunk_groups[0], map_.chunk_groups[3]};
  const ChunkGroupId flash(0);
  const ChunkGroupId bulk = map_.chunk_groups[1].id = ChunkGroupId(1);
  map_.chunk_groups[1].storage_class = StorageClass::kBulkReplicated;
  publish_map();
  EXPECT_EQ(commit_chunks(3, 1, 4999).front().group, flash);
  EXPECT_EQ(commit_chunks(0, 1, 5000).front().group, bulk);

  get_disk(4).set_capacity(get_disk(4).get_used_bytes());
  EXPECT_EQ(commit_chunks(0, 1, 5000).front().group, flash);
  get_disk(1).set_capacity(get_disk(1).get_used_bytes());
  const Duration start_time = simulator_.get_time();
  EXPECT_TRUE(has_error(run_on_node(2, write_content(2, 5000)), ErrorCode::kNoSpace));
  EXPECT_LT(simulator_.get_time() - start_time, 100ms);
  get_disk(4).set_capacity(1'000'000'000);
  EXPECT_EQ(commit_chunks(3, 1, 4999).front().group, bulk);
}

}  // namespace
}  // namespace reelfs::chunk
