#include "chunk/deletion_check.h"
#include "chunk/peers.h"
#include "unit/chunk/chunk_cluster.h"

namespace reelfs::chunk {
namespace {

class ChunkMaintenanceTest : public ChunkClusterTest {
 protected:
  void release_chunks(const std::vector<ChunkReference>& chunks) {
    for (const ChunkReference& chunk : chunks) shard_->release_chunk(chunk);
  }
  void send_hints(const std::vector<ChunkReference>& chunks) {
    get_process(0).get_main_loop().call_function(
        [&] { nodes_[0]->client.send_garbage_hints(chunks); });
  }
  void restart_with_disk(uint32_t index, const DiskImage& image) {
    hosts_[index]->cut_power();
    get_disk(index).restore_image(image);
    start_node(index);
  }
  void restart_all_nodes() {
    for (SimulatedHost* host : hosts_) host->cut_power();
    for (uint32_t index = 0; index < hosts_.size(); ++index) start_node(index);
  }
};

TEST_F(ChunkMaintenanceTest, EmptyDiskIsRefilledAtTheConfiguredRate) {
  options_.maintenance.repair_bytes_per_second = 1'000'000;
  start_cluster(3);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 100, 50'000);
  restart_with_disk(1, {});
  simulator_.run_for(2s);
  const std::vector<DegradedGroup> groups = get_degraded_groups();
  ASSERT_FALSE(groups.empty());
  EXPECT_EQ(groups.front().incomplete_members, std::vector{StorageTarget{NodeId(1)}});
  simulator_.run_for(5s);
  EXPECT_TRUE(get_degraded_groups().empty());
  EXPECT_EQ(count_copies(chunks, CopyState::kIntact), 300);
}

TEST_F(ChunkMaintenanceTest, RepairYieldsOnlyWhileClientsWrite) {
  options_.maintenance.repair_bytes_per_second = uint64_t{1} << 40;
  start_cluster(3);
  const ChunkReference chunk = commit_chunks(0, 201, 100'000).front();
  const auto measure_repair = [&](bool has_writer) {
    restart_with_disk(1, {});
    const auto count_restored = [&] {
      return nodes_[1]->maintenance.get_counters().restored_chunk_count;
    };
    Duration duration{};
    while (count_restored() < 200) {
      const Duration start_time = simulator_.get_time();
      if (has_writer) {
        EXPECT_TRUE(
            is_ok(run_on_node(1, nodes_[1]->store->write_chunk(chunk, contents_[chunk.id]))));
      }
      simulator_.run_for(5ms);
      if (count_restored() > 0) duration += simulator_.get_time() - start_time;
    }
    return duration;
  };
  const Duration idle_duration = measure_repair(false);
  EXPECT_GT(measure_repair(true), 2 * idle_duration);
}

TEST_F(ChunkMaintenanceTest, EmptyDiskIsRefilledWhileTheShardIsUnreachable) {
  start_cluster(3);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 10);
  simulator_.get_network().isolate_host(*shard_host_);
  restart_with_disk(1, {});
  simulator_.run_for(2min);
  EXPECT_EQ(count_copies(chunks, CopyState::kIntact), 30);
}

TEST_F(ChunkMaintenanceTest, OldDiskCatchesUpWithoutSpreadingItsGarbage) {
  start_cluster(3);
  const std::vector<ChunkReference> old_chunks = commit_chunks(0, 30);
  const DiskImage image = get_disk(1).copy_image();
  release_chunks(old_chunks);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 20);
  simulator_.run_for(2min);
  restart_with_disk(1, image);
  simulator_.run_for(40s);
  EXPECT_EQ(count_copies(chunks, CopyState::kIntact), 60);
  EXPECT_EQ(count_stored_chunks(), 60);
  EXPECT_EQ(get_coverage_count("chunk.copy_restored"), 20);
}

TEST_F(ChunkMaintenanceTest, StatusNamesUnreachableMembersAndIgnoresUncommittedChunks) {
  start_cluster(5);
  const ChunkReference chunk = *run_on_node(0, write_content(0, 100));
  const uint32_t member = chunk.group.value;
  ASSERT_TRUE(is_ok(run_on_node(member, nodes_[member]->store->delete_chunks({chunk}))));
  EXPECT_TRUE(get_degraded_groups().empty());

  hosts_[4]->kill_process();
  const std::vector<DegradedGroup> groups = get_degraded_groups();
  EXPECT_EQ(groups.size(), 3);
  for (const DegradedGroup& group : groups) {
    EXPECT_EQ(group.unreachable_members, std::vector{StorageTarget{NodeId(4)}});
    EXPECT_TRUE(group.incomplete_members.empty());
  }
}

TEST_F(ChunkMaintenanceTest, MemberThatMissedAWriteGetsItsCopyBeforeTheCommit) {
  start_cluster(3);
  simulator_.run_for(5s);
  get_disk(2).set_offline(true);
  const ChunkReference chunk = *run_on_node(0, write_content(0, 100));
  get_disk(2).set_offline(false);
  simulator_.run_for(10s);
  EXPECT_EQ(count_copies({chunk}, CopyState::kIntact), 3);
}

TEST_F(ChunkMaintenanceTest, SuccessorCopiesTheUncommittedChunkOfAPredecessorThatWasAbsent) {
  start_cluster(4);
  const ChunkReference chunk = *run_on_node(0, write_content(0, 100));
  ChunkGroupInfo& group = map_.chunk_groups[chunk.group.value];
  const std::vector<NodeId> holders = group.members;
  for (const NodeId node : {holders[1], holders[2]})
    ASSERT_TRUE(is_ok(run_on_node(node.value, nodes_[node.value]->store->delete_chunks({chunk}))));
  group.members[0] = NodeId((chunk.group.value + 3) % 4);
  group.leaving_members = {holders[0]};
  map_.nodes[holders[0].value].state = NodeState::kDead;
  publish_map();
  simulator_.run_for(5s);
  ASSERT_EQ(count_stored_chunks(), 1);
  map_.nodes[holders[0].value].state = NodeState::kActive;
  publish_map();
  EXPECT_EQ(get_degraded_groups().size(), 1);
  simulator_.run_for(5s);
  const uint32_t successor = group.members[0].value;
  EXPECT_EQ(nodes_[successor]->store->get_usage().chunk_count, 1);
}

TEST_F(ChunkMaintenanceTest, CopyWithAQueuedDeletionIsNotConfirmed) {
  start_cluster(3);
  const ChunkReference chunk = commit_chunks(0, 1).front();
  ChunkStore& store = *nodes_[0]->store;
  get_disk(0).set_latency(10ms);
  // The deletions share one thread, and reads have others.
  std::vector<Future<Result<std::vector<ChunkReference>>>> deletions;
  const auto delete_chunks =
      [](ChunkStore& store,
         std::vector<ChunkReference> chunks) -> Task<Result<std::vector<ChunkReference>>> {
    co_return co_await store.delete_chunks(std::move(chunks));
  };
  while (deletions.size() < 100) {
    deletions.push_back(start_on_loop(
        get_process(0).get_main_loop(),
        delete_chunks(
            store, deletions.size() == 99 ? std::vector{chunk} : std::vector<ChunkReference>())));
  }
  const Peers peers(nodes_[1]->endpoint, nodes_[1]->map_holder, NodeId(1), LaneIndex());
  const auto confirm_copy = [](const Peers& peers,
                               ConfirmCopyRequest request) -> Task<Result<bool>> {
    const PeerPath path = peers.get_repair_path({NodeId(0)});
    co_return co_await path.call(request, 1s);
  };
  const ConfirmCopyRequest request{chunk, map_.chunk_groups[chunk.group.value].members};
  EXPECT_TRUE(has_error(run_on_node(1, confirm_copy(peers, request)), ErrorCode::kUnavailable));
  EXPECT_FALSE(deletions.back().is_ready());
  ASSERT_TRUE(is_ok(simulator_.run_task(deletions.back().get_value())));
  EXPECT_FALSE(store.is_deletion_pending(chunk));
}

TEST_F(ChunkMaintenanceTest, IdleClusterNeitherQueriesShardsNorSyncs) {
  start_cluster(3);
  commit_chunks(0, 30);
  simulator_.run_for(1min);
  const size_t query_count = shard_->get_query_count();
  const uint64_t sync_count = get_disk(0).get_sync_count();
  simulator_.run_for(5min);
  EXPECT_EQ(shard_->get_query_count(), query_count);
  EXPECT_EQ(get_disk(0).get_sync_count(), sync_count);
}

TEST_F(ChunkMaintenanceTest, ChunksFollowAMembershipChange) {
  start_cluster(5);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 60);
  map_.chunk_groups[0].members[0] = NodeId(3);
  publish_map();
  simulator_.run_for(10s);
  EXPECT_TRUE(get_degraded_groups().empty());
  EXPECT_EQ(count_copies(chunks, CopyState::kIntact), 180);
  EXPECT_EQ(count_stored_chunks(), 180);
}

TEST_F(ChunkMaintenanceTest, FormerMemberHandsOverTheOnlyCopy) {
  start_cluster(3);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 20);
  for (ChunkGroupInfo& group : map_.chunk_groups) group.members = {NodeId(1), NodeId(2)};
  for (const uint32_t index : {1, 2}) {
    hosts_[index]->cut_power();
    get_disk(index).wipe_content();
  }
  publish_map();
  simulator_.run_for(10s);
  for (const uint32_t index : {1, 2}) start_node(index);
  simulator_.run_for(10s);
  EXPECT_EQ(count_copies(chunks, CopyState::kIntact), 40);
  EXPECT_EQ(nodes_[0]->store->get_usage().chunk_count, 0);
}

TEST_F(ChunkMaintenanceTest, OnlyCopyOnLeavingMemberIsReadableAndKeepsTheMoveUnfinished) {
  options_.maintenance.repair_bytes_per_second = 1;
  start_cluster(3);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 40);
  for (ChunkGroupInfo& group : map_.chunk_groups) {
    group.members = {NodeId(1), NodeId(2)};
    group.leaving_members = {NodeId(0)};
  }
  publish_map();
  for (const uint32_t index : {1, 2}) {
    hosts_[index]->cut_power();
    get_disk(index).wipe_content();
  }
  for (const uint32_t index : {1, 2}) start_node(index);
  simulator_.run_for(2s);
  EXPECT_EQ(get_degraded_groups().size(), map_.chunk_groups.size());
  expect_readable(2, chunks);
}

TEST_F(ChunkMaintenanceTest, ReaderThatMissedASecondHandoverDoesNotCountAChunkAsMissing) {
  start_cluster(4);
  for (ChunkGroupInfo& group : map_.chunk_groups) {
    group.members = {NodeId(1)};
    group.leaving_members = {NodeId(0)};
  }
  publish_map();
  for (ChunkGroupInfo& group : map_.chunk_groups) {
    group.members = {NodeId(2)};
    group.leaving_members = {NodeId(0), NodeId(1)};
  }
  publish_map(/*stale_node=*/3);
  const std::vector<ChunkReference> chunks = commit_chunks(2, 1);
  EXPECT_TRUE(has_error(read_content(3, chunks.front()), ErrorCode::kUnavailable));
  publish_map();
  expect_readable(3, chunks);
}

TEST_F(ChunkMaintenanceTest, FormerMemberHandsOverAndKeepsItsCopyWhileAMemberIsDead) {
  start_cluster(3);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 40);
  hosts_[1]->kill_process();
  for (ChunkGroupInfo& group : map_.chunk_groups) group.members = {NodeId(1), NodeId(2)};
  publish_map();
  restart_with_disk(2, {});
  simulator_.run_for(10s);
  expect_readable(2, chunks);
  EXPECT_EQ(nodes_[0]->store->get_usage().chunk_count, chunks.size());
}

TEST_F(ChunkMaintenanceTest, WriterWithAStaleMapIsFenced) {
  start_cluster(5);
  map_.chunk_groups[0].members[2] = NodeId(3);
  publish_map(/*stale_node=*/0);
  EXPECT_EQ(count_copies(commit_chunks(0, 30), CopyState::kIntact), 90);
  EXPECT_GT(get_coverage_count("chunk.writer_fenced"), 0);
}

TEST_F(ChunkMaintenanceTest, ScrubberRepairsACopyThatNobodyReads) {
  options_.maintenance.scrub_period = 1min;
  start_cluster(3);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 30);
  ASSERT_TRUE(corrupt_content(get_disk(2), contents_.at(chunks[17].id), 0));
  simulator_.run_for(70s);
  EXPECT_EQ(count_copies(chunks, CopyState::kIntact), 90);
}

TEST_F(ChunkMaintenanceTest, AbandonedWritesAreFreedWithinTwoMinutes) {
  start_cluster(3);
  simulator_.run_for(1min);
  const ChunkReference chunk = *run_on_node(0, write_content(0, 10'000));
  simulator_.run_for(25s);
  EXPECT_EQ(shard_->get_epoch(), chunk.id.epoch);
  simulator_.run_for(95s);
  EXPECT_EQ(sum_segment_bytes(), 0);
  EXPECT_FALSE(shard_->commit_chunk(chunk));
}

TEST_F(ChunkMaintenanceTest, WritesThatAPowerCutAbandonedAreFreed) {
  options_.maintenance.page_chunk_count = 8;
  start_cluster(3);
  for (int index = 0; index < 600; ++index)
    ASSERT_TRUE(is_ok(run_on_node(0, write_content(0, 100))));
  for (SimulatedHost* host : hosts_) host->cut_power();
  for (uint32_t index = 0; index < 3; ++index) start_node(index);
  simulator_.run_for(2min);
  EXPECT_EQ(sum_segment_bytes(), 0);
}

TEST_F(ChunkMaintenanceTest, AbandonedWritesBeyondTheCandidateLimitAreFreed) {
  options_.store.segment_bytes = 10'000;
  options_.maintenance.candidate_limit = 50;
  start_cluster(3);
  simulator_.run_for(1min);
  for (int index = 0; index < 200; ++index) {
    ASSERT_TRUE(is_ok(run_on_node(0, write_content(0, 10'000))));
  }
  simulator_.run_for(2min);
  EXPECT_EQ(sum_segment_bytes(), 0);
}

TEST_F(ChunkMaintenanceTest, RestartChecksExactlyTheSegmentsWithUndecidedChunks) {
  options_.store.segment_bytes = 3000;
  start_cluster(3);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 20);
  simulator_.run_for(1min);
  simulator_.get_network().isolate_host(*shard_host_);
  ASSERT_TRUE(is_ok(run_on_node(0, write_content(0, 3000))));
  simulator_.run_for(2min);
  for (uint32_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(is_ok(nodes_[index]->index_store->flush_to_disk()));
    hosts_[index]->cut_power();
    start_node(index);
  }
  simulator_.get_network().heal_partitions();
  simulator_.run_for(20s);
  EXPECT_EQ(count_stored_chunks(), 3 * chunks.size());
  EXPECT_EQ(get_coverage_count("chunk.unchecked_segment_listed"), 3);
}

TEST_F(ChunkMaintenanceTest, ChunkThatIsHintedWhileNewCountsAsCollectedOnce) {
  start_cluster(3);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 10);
  release_chunks(chunks);
  send_hints(chunks);
  simulator_.run_for(1min);
  EXPECT_EQ(nodes_[0]->maintenance.get_counters().collected_chunk_count, chunks.size());
}

TEST_F(ChunkMaintenanceTest, DeletionCheckHintsAndConfirmsOnlyDurableDeletions) {
  start_cluster(3);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 1);
  simulator_.run_for(1min);
  release_chunks(chunks);
  const auto is_deleted = [&]() -> bool {
    return run_on_node(0, check_chunk_deletions(nodes_[0]->router, chunks)).front();
  };
  EXPECT_FALSE(is_deleted());
  ASSERT_TRUE(simulator_.run_until([&] { return count_stored_chunks() == 0; }, 2s));
  EXPECT_FALSE(is_deleted());
  simulator_.run_for(options_.maintenance.compaction_period);
  EXPECT_TRUE(is_deleted());
}

TEST_F(ChunkMaintenanceTest, HintsFreeReleasedChunksAndSpareReferencedOnes) {
  start_cluster(3);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 100);
  simulator_.run_for(1min);
  const std::vector<ChunkReference> kept_chunks{chunks[5], chunks[50], chunks[95]};
  for (const ChunkReference& chunk : chunks) {
    if (std::ranges::count(kept_chunks, chunk) == 0) shard_->release_chunk(chunk);
  }
  send_hints(chunks);
  simulator_.run_for(20s);
  EXPECT_EQ(count_copies(kept_chunks, CopyState::kIntact), 9);
  EXPECT_LT(sum_segment_bytes(), 9 * 3100);
}

TEST_F(ChunkMaintenanceTest, MemberThatMissedAHintIsHintedByRepair) {
  start_cluster(3);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 20);
  simulator_.run_for(1min);
  release_chunks(chunks);
  ASSERT_TRUE(is_ok(run_on_node(0, nodes_[0]->store->delete_chunks(chunks))));
  simulator_.run_for(35s);
  EXPECT_EQ(count_stored_chunks(), 0);
}

TEST_F(ChunkMaintenanceTest, GarbageWithoutAHintIsFoundAfterEachForcedRecovery) {
  start_cluster(3);
  for (const uint64_t recovery_nonce : {1, 2}) {
    const std::vector<ChunkReference> chunks = commit_chunks(0, 40);
    simulator_.run_for(1min);
    release_chunks(chunks);
    const size_t query_count = shard_->get_query_count();
    simulator_.run_for(30min);
    EXPECT_EQ(shard_->get_query_count(), query_count);
    map_.recovery_nonce = recovery_nonce;
    publish_map();
    simulator_.run_for(20s);
    EXPECT_EQ(sum_segment_bytes(), 0);
  }
}

TEST_F(ChunkMaintenanceTest, RecheckFinishesDespiteRestartsAndAnUnreachableShard) {
  options_.maintenance.recheck_chunks_per_second = 4;
  options_.store.checkpoint_chunk_count = 10;
  start_cluster(3);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 200);
  const std::vector<ChunkReference> garbage = commit_chunks(0, 60);
  simulator_.run_for(1min);
  release_chunks(garbage);
  simulator_.get_network().isolate_host(*shard_host_);
  map_.recovery_nonce = 1;
  publish_map();
  simulator_.run_for(5min);
  simulator_.get_network().heal_partitions();
  for (int count = 0; count < 6; ++count) {
    restart_all_nodes();
    simulator_.run_for(25s);
  }
  EXPECT_EQ(count_stored_chunks(), 3 * chunks.size());
  expect_readable(0, chunks);
}

TEST_F(ChunkMaintenanceTest, RecheckDeletesNothingWithoutAVerdict) {
  start_cluster(3);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 10);
  simulator_.get_network().isolate_host(*shard_host_);
  map_.recovery_nonce = 1;
  publish_map();
  simulator_.run_for(2min);
  EXPECT_EQ(count_copies(chunks, CopyState::kIntact), 30);
  simulator_.get_hooks().plant_bug("chunk.recheck_deletes_without_verdict");
  restart_all_nodes();
  simulator_.run_for(20s);
  EXPECT_LT(count_copies(chunks, CopyState::kIntact), 30);
}

// The only member that knows of the deletion could be restored from an older copy.
TEST_F(ChunkMaintenanceTest, DeletionIsNotConfirmedUntilASilentMemberIsDead) {
  start_cluster(3);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 1);
  hosts_[2]->cut_power();
  release_chunks(chunks);
  simulator_.run_for(1min);
  EXPECT_FALSE(run_on_node(0, check_chunk_deletions(nodes_[0]->router, chunks)).front());
  map_.nodes[2].state = NodeState::kDead;
  publish_map();
  EXPECT_TRUE(run_on_node(0, check_chunk_deletions(nodes_[0]->router, chunks)).front());
}

TEST_F(ChunkMaintenanceTest, LastingDifferenceIsComparedOnceAndStaysReported) {
  start_cluster(3);
  commit_chunks(0, 6000, 1);
  const ChunkReference chunk = commit_chunks(0, 1).front();
  simulator_.run_for(1min);
  for (const uint32_t index : {1, 2})
    ASSERT_TRUE(corrupt_content(get_disk(index), contents_.at(chunk.id), 0));
  const uint64_t initial_count = get_coverage_count("chunk.slices_compared");
  ASSERT_TRUE(is_ok(run_on_node(0, nodes_[0]->store->delete_chunks({chunk}))));
  simulator_.run_for(5min);
  EXPECT_EQ(get_degraded_groups().size(), 1);
  EXPECT_EQ(get_coverage_count("chunk.slices_compared") - initial_count, 3);
  ASSERT_TRUE(is_ok(run_on_node(1, nodes_[1]->store->write_chunk(chunk, contents_[chunk.id]))));
  simulator_.run_for(1min);
  EXPECT_EQ(count_copies({chunk}, CopyState::kIntact), 3);
}

TEST_F(ChunkMaintenanceTest, ScrubResumesAfterRestartsAndKeepsItsAge) {
  options_.maintenance.scrub_period = 10s;
  options_.maintenance.scrub_bytes_per_second = 50'000;
  start_cluster(3);
  // A pass takes 300 s.
  const std::vector<ChunkReference> chunks = commit_chunks(0, 300, 50'000);
  // Recovery would verify the chunks that it replays.
  ASSERT_TRUE(is_ok(nodes_[2]->index_store->flush_to_disk()));
  ASSERT_TRUE(corrupt_content(get_disk(2), contents_.at(chunks[290].id), 0));
  const auto get_completed_start_time = [&] {
    return nodes_[2]->store->get_scrub_log().get_progress().completed_start_time;
  };
  const std::optional<WallTime> initial_time = get_completed_start_time();
  ASSERT_TRUE(initial_time.has_value());
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(get_completed_start_time(), initial_time);
    EXPECT_EQ(get_coverage_count("chunk.copy_restored"), 0);
    simulator_.run_for(140s);
    restart_all_nodes();
  }
  EXPECT_GT(get_completed_start_time(), initial_time);
  EXPECT_EQ(get_coverage_count("chunk.copy_restored"), 1);
}

TEST_F(ChunkMaintenanceTest, ScrubYieldsToReads) {
  options_.maintenance.scrub_period = 1s;
  options_.maintenance.scrub_bytes_per_second = 500'000;
  start_cluster(3);
  const ChunkReference chunk = commit_chunks(0, 400, 50'000).front();
  const auto measure_scrubbed_bytes = [&](bool has_reader) {
    const uint64_t initial_bytes = nodes_[0]->maintenance.get_counters().scrubbed_bytes;
    for (int step = 0; step < 200; ++step) {
      if (has_reader) run_on_node(0, nodes_[0]->store->verify_chunk(chunk));
      simulator_.run_for(50ms);
    }
    return nodes_[0]->maintenance.get_counters().scrubbed_bytes - initial_bytes;
  };
  const uint64_t busy_bytes = measure_scrubbed_bytes(true);
  EXPECT_GT(busy_bytes, 0);
  EXPECT_GT(measure_scrubbed_bytes(false), 2 * busy_bytes);
}

TEST_F(ChunkMaintenanceTest, VerificationTrustsOnlyARecentScrubThatFoundNoDamage) {
  options_.maintenance.scrub_period = 1min;
  start_cluster(3);
  const std::vector<ChunkReference> chunks = commit_chunks(0, 4, 50'000);
  const auto count_intact_copies = [&](const ChunkReference& chunk, Duration maximum_age) {
    const auto reports = simulator_.run_task(
        *administrator_loop_, verify_chunk_copies(*administrator_, map_, {chunk},
                                                  kDefaultInspectionTimeout, maximum_age));
    return std::ranges::count(reports.front(), CopyState::kIntact, &CopyReport::state);
  };
  const auto corrupt_all_copies = [&](const ChunkReference& chunk) {
    for (uint32_t index = 0; index < 3; ++index)
      EXPECT_TRUE(corrupt_content(get_disk(index), contents_.at(chunk.id), 0));
  };
  corrupt_all_copies(chunks[0]);
  simulator_.run_for(70s);
  for (ChunkNode* node : nodes_) ASSERT_TRUE(is_ok(node->index_store->flush_to_disk()));
  restart_all_nodes();
  EXPECT_EQ(count_intact_copies(chunks[0], 1min), 0);
  ASSERT_TRUE(is_ok(run_on_node(0, nodes_[0]->store->delete_chunks({chunks[2]}))));
  EXPECT_EQ(count_intact_copies(chunks[2], 1min), 2);
  corrupt_all_copies(chunks[1]);
  EXPECT_EQ(count_intact_copies(chunks[1], 1min), 3);
  EXPECT_EQ(count_intact_copies(chunks[1], 1s), 0);
}

}  // namespace
}  // namespace reelfs::chunk
