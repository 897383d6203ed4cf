#include "chunk/peers.h"
#include "runtime/wait_for_all.h"
#include "unit/chunk/chunk_cluster.h"

namespace reelfs::chunk {
namespace {

using ChunkClientTest = ChunkClusterTest;

TEST_F(ChunkClientTest, WritesAreOnAllMembersAndStripeAcrossMostlyLocalGroups) {
  start_cluster(7);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 200);
  for (SimulatedHost* host : hosts_) host->cut_power(UnsyncedDataFate::kLost);
  for (uint32_t index = 0; index < 7; ++index) start_node(index);
  EXPECT_EQ(count_copies(chunks, CopyState::kIntact), 600);
  expect_readable(3, chunks);
  EXPECT_GT(nodes_[0]->store->get_usage().chunk_count, 160);
  for (ChunkNode* node : nodes_) EXPECT_GT(node->store->get_usage().chunk_count, 0);
}

TEST_F(ChunkClientTest, WritesPreferGroupsWithFreeSpace) {
  start_cluster(5);
  get_disk(2).set_capacity(10'000'000);
  commit_chunks(0, 200);
  EXPECT_LT(nodes_[2]->store->get_usage().chunk_count, 30);
}

TEST_F(ChunkClientTest, RejectsInvalidArguments) {
  start_cluster(3);
  EXPECT_TRUE(has_error(run_on_node(0, write_content(0, 0)), ErrorCode::kInvalidArgument));
  ChunkReference chunk = commit_chunks(0, 1, kMaximumChunkSize).front();
  EXPECT_TRUE(has_error(run_on_node(0, nodes_[0]->client.read_chunk(chunk, 1, chunk.size)),
                        ErrorCode::kInvalidArgument));
  chunk.group = ChunkGroupId(99);
  EXPECT_TRUE(has_error(read_content(0, chunk), ErrorCode::kUnavailable));
}

enum class NodeFault : uint8_t { kKill, kPause, kPowerLoss, kDiskStall };

class ChunkNodeFaultTest : public ChunkClusterTest, public testing::WithParamInterface<NodeFault> {
 protected:
  void inject_fault(uint32_t index) {
    if (GetParam() == NodeFault::kKill) hosts_[index]->kill_process();
    if (GetParam() == NodeFault::kPause) get_process(index).set_paused(true);
    if (GetParam() == NodeFault::kPowerLoss) hosts_[index]->cut_power();
    if (GetParam() == NodeFault::kDiskStall) hosts_[index]->set_disk_stalled(true);
  }
  void end_fault(uint32_t index) {
    hosts_[index]->set_disk_stalled(false);
    if (!get_process(index).is_alive()) start_node(index);
    get_process(index).set_paused(false);
  }
};

TEST_P(ChunkNodeFaultTest, WritesMoveToACompleteGroup) {
  start_cluster(5);
  commit_chunks(0, 10);
  inject_fault(1);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 50);
  EXPECT_LT(longest_write_, 250ms);
  EXPECT_EQ(count_copies(chunks, CopyState::kIntact), 150);
}

TEST_P(ChunkNodeFaultTest, MajorityWritesAreRepairedWhenTheThirdNodeReturns) {
  options_.maintenance.repair_period = 60min;
  start_cluster(3);
  inject_fault(1);
  std::vector<ChunkReference> chunks;
  for (int second = 0; second < 10; ++second) {
    std::ranges::copy(commit_chunks(0, 5), std::back_inserter(chunks));
    simulator_.run_for(1s);
  }
  EXPECT_LT(longest_write_, 250ms);
  end_fault(1);
  simulator_.run_for(5s);
  EXPECT_EQ(count_copies(chunks, CopyState::kIntact), 150);
}

TEST_P(ChunkNodeFaultTest, ReadsAreHedged) {
  start_cluster(5);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 30);
  inject_fault(0);
  for (const ChunkReference& chunk : chunks) {
    const Duration start_time = simulator_.get_time();
    expect_readable(2, {chunk});
    EXPECT_LT(simulator_.get_time() - start_time, 150ms);
  }
}

INSTANTIATE_TEST_SUITE_P(AllFaults, ChunkNodeFaultTest,
                         testing::Values(NodeFault::kKill, NodeFault::kPause, NodeFault::kPowerLoss,
                                         NodeFault::kDiskStall));

TEST_F(ChunkClientTest, IsolatedNodeRefusesABacklogOfWritesWithinFiveSeconds) {
  options_.client.outstanding_write_bytes = 10'000;
  start_cluster(3);
  simulator_.get_network().isolate_host(*hosts_[0]);
  const Duration start_time = simulator_.get_time();
  std::vector<Task<Result<ChunkReference>>> writes;
  writes.reserve(300);
  for (int index = 0; index < 300; ++index) writes.push_back(write_content(0, 10'000));
  for (const auto& chunk : run_on_node(0, wait_for_all(std::move(writes)))) {
    EXPECT_TRUE(has_error(chunk, ErrorCode::kUnavailable));
  }
  EXPECT_LT(simulator_.get_time() - start_time, 5s);
}

TEST_F(ChunkClientTest, FullNodeIsAvoided) {
  start_cluster(5);
  get_disk(0).set_capacity(get_disk(0).get_used_bytes() + 1000);
  EXPECT_EQ(count_copies(commit_chunks(0, 30), CopyState::kIntact), 90);
}

TEST_F(ChunkClientTest, FullClusterReturnsNoSpaceUntilChunksAreDeleted) {
  start_cluster(3);
  get_disk(1).set_capacity(400'000);
  std::vector<ChunkReference> chunks;
  Result<ChunkReference> chunk;
  while ((chunk = run_on_node(0, write_content(0, 10'000)))) {
    ASSERT_TRUE(shard_->commit_chunk(*chunk));
    chunks.push_back(*chunk);
  }
  EXPECT_TRUE(has_error(chunk, ErrorCode::kNoSpace));
  EXPECT_EQ(count_copies(chunks, CopyState::kIntact), 3 * chunks.size());

  for (const ChunkReference& released_chunk : chunks) shard_->release_chunk(released_chunk);
  simulator_.run_for(2min);
  expect_readable(1, commit_chunks(0, 30, 10'000));
}

TEST_F(ChunkClientTest, RepeatedRefusalsLeaveNoCopiesOnTheOtherMembers) {
  start_cluster(3);
  get_disk(1).set_capacity(get_disk(1).get_used_bytes() + 1000);
  for (int attempt = 0; attempt < 5; ++attempt) {
    EXPECT_TRUE(has_error(run_on_node(0, write_content(0, 10'000)), ErrorCode::kNoSpace));
    simulator_.run_for(1500ms);
    EXPECT_LE(count_stored_chunks(), 2);
  }
}

TEST_F(ChunkClientTest, MissingChunkIsNotFoundOnlyIfAllMembersSaySo) {
  start_cluster(3);
  ChunkReference chunk = commit_chunks(0, 1).front();
  ++chunk.id.nonce;
  EXPECT_TRUE(has_error(read_content(0, chunk), ErrorCode::kNotFound));
  hosts_[1]->kill_process();
  EXPECT_TRUE(has_error(read_content(0, chunk), ErrorCode::kUnavailable));
}

TEST_F(ChunkClientTest, ReadRepairsDamagedAndMissingCopies) {
  options_.maintenance.repair_period = 60min;
  start_cluster(3);
  simulator_.run_for(5s);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 2);
  ASSERT_TRUE(corrupt_content(get_disk(0), contents_.at(chunks[0].id), 7));
  ASSERT_TRUE(is_ok(run_on_node(0, nodes_[0]->store->delete_chunks({chunks[1]}))));
  expect_readable(0, chunks);
  simulator_.run_for(3s);
  EXPECT_EQ(count_copies(chunks, CopyState::kIntact), 6);
}

TEST_F(ChunkClientTest, CopiesDamagedInDifferentBlocksAreCombined) {
  start_cluster(3);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 1, 3 * kBlockSize);
  for (uint32_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(corrupt_content(get_disk(index), contents_.at(chunks[0].id), index * kBlockSize));
  }
  expect_readable(0, chunks);
  simulator_.run_for(3s);
  EXPECT_EQ(count_copies(chunks, CopyState::kIntact), 3);
}

TEST_F(ChunkClientTest, BlockDamagedInAllCopiesIsReportedAndOtherBlocksAreKept) {
  options_.cache_bytes = 1'000'000;
  start_cluster(3);
  const ChunkReference chunk = commit_chunks(0, 1, 2 * kBlockSize).front();
  for (uint32_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(corrupt_content(get_disk(index), contents_.at(chunk.id), kBlockSize));
  }
  EXPECT_TRUE(has_error(read_content(0, chunk), ErrorCode::kCorruptData));
  simulator_.run_for(2min);
  EXPECT_TRUE(run_on_node(0, nodes_[0]->client.read_chunk(chunk, 0, 100)).value() ==
              contents_.at(chunk.id).get_slice(0, 100));
  EXPECT_EQ(count_copies({chunk}, CopyState::kCorrupt), 3);
  EXPECT_EQ(get_degraded_groups().size(), 1);
}

TEST_F(ChunkClientTest, HotChunkIsLoadedOnceAndThenServedWithoutItsMembers) {
  options_.cache_bytes = 1'000'000;
  start_cluster(5);
  const ChunkReference chunk = commit_chunks(0, 1).front();
  const uint32_t reader_index = (chunk.group.value + 3) % 5;
  std::vector<Task<Result<Bytes>>> reads;
  reads.reserve(50);
  for (int index = 0; index < 50; ++index) {
    reads.push_back(nodes_[reader_index]->client.read_chunk(chunk, 0, chunk.size));
  }
  for (const auto& content : run_on_node(reader_index, wait_for_all(std::move(reads)))) {
    EXPECT_TRUE(content.value() == contents_.at(chunk.id));
  }
  EXPECT_EQ(get_coverage_count("chunk.coalesced_read"), 48);
  for (const NodeId node : map_.chunk_groups[chunk.group.value].members)
    hosts_[node.value]->kill_process();
  expect_readable(reader_index, {chunk});
}

TEST_F(ChunkClientTest, AdministratorCannotReadChunkData) {
  start_cluster(3);
  const ChunkReference chunk = commit_chunks(0, 1).front();
  rpc::Channel& channel = get_maintenance_channel(*administrator_, map_, NodeId(0));
  EXPECT_TRUE(has_error(
      simulator_.run_task(*administrator_loop_, channel.call(ReadChunkRequest{chunk, 0, 1}, 1s)),
      ErrorCode::kUnauthenticated));
}

}  // namespace
}  // namespace reelfs::chunk
