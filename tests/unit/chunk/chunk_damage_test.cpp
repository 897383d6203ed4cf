// A node's knowledge of its own damaged and missing copies.
#include "unit/chunk/chunk_cluster.h"

namespace reelfs::chunk {
namespace {

class ChunkDamageTest : public ChunkClusterTest {
 protected:
  ChunkDamageTest() { start_cluster(3); }

  CopyState verify_first_copy(const ChunkReference& chunk) {
    return run_on_node(0, nodes_[0]->store->verify_chunk(chunk));
  }
  void truncate_last_segment() {
    SimulatedDisk& disk = get_disk(0);
    const auto file = disk.open_file(list_segment_paths(disk).back(), OpenMode::kExisting).value();
    ASSERT_TRUE(is_ok(file->set_size(*file->get_size() / 2)));
  }
  // The first read must find every copy intact.
  void expect_repair(const std::vector<ChunkReference>& chunks) {
    simulator_.run_for(70s);
    EXPECT_TRUE(get_degraded_groups().empty());
    EXPECT_EQ(count_copies(chunks, CopyState::kIntact), 3 * chunks.size());
  }
};

TEST_F(ChunkDamageTest, DamageIsReportedAndRepairedAfterAPowerCut) {
  const std::vector<ChunkReference> chunks = commit_chunks(0, 5);
  for (const uint32_t index : {1, 2}) hosts_[index]->kill_process();
  ASSERT_TRUE(corrupt_content(get_disk(0), contents_[chunks[1].id], 10));
  ASSERT_EQ(verify_first_copy(chunks[1]), CopyState::kCorrupt);
  simulator_.run_for(100ms);
  hosts_[0]->cut_power();
  for (const uint32_t index : {0, 1, 2}) start_node(index);
  EXPECT_FALSE(get_degraded_groups().empty());
  expect_repair(chunks);
}

TEST_F(ChunkDamageTest, RemovedSegmentIsReportedAtOnce) {
  const std::vector<ChunkReference> chunks = commit_chunks(0, 40);
  ASSERT_TRUE(is_ok(get_disk(0).remove_file(list_segment_paths(get_disk(0)).front())));
  EXPECT_FALSE(get_degraded_groups().empty());
  expect_repair(chunks);
}

TEST_F(ChunkDamageTest, TruncatedSegmentIsRepairedWithoutARequest) {
  const std::vector<ChunkReference> chunks = commit_chunks(0, 6);
  truncate_last_segment();
  expect_repair(chunks);
}

TEST_F(ChunkDamageTest, LaterWriteDoesNotHideATruncation) {
  std::vector<ChunkReference> chunks = commit_chunks(0, 6);
  truncate_last_segment();
  chunks.push_back(commit_chunks(0, 1).front());
  expect_repair(chunks);
}

TEST_F(ChunkDamageTest, NothingIsWrittenToARemovedSegment) {
  const ChunkReference earlier_chunk = commit_chunks(0, 1).front();
  ASSERT_EQ(verify_first_copy(earlier_chunk), CopyState::kIntact);
  ASSERT_TRUE(is_ok(get_disk(0).remove_file(list_segment_paths(get_disk(0)).back())));
  const ChunkReference later_chunk = commit_chunks(0, 1).front();
  EXPECT_EQ(list_segment_paths(get_disk(0)).size(), 1);
  simulator_.run_for(70s);
  for (const uint32_t index : {0, 1, 2}) hosts_[index]->kill_process();
  start_node(0);
  expect_readable(0, {earlier_chunk, later_chunk});
}

TEST_F(ChunkDamageTest, FullDiskReplacesADamagedCopyAndRestoresAMissingOne) {
  const std::vector<ChunkReference> chunks = commit_chunks(0, 100);
  ASSERT_TRUE(is_ok(nodes_[0]->index_store->flush_to_disk()));
  get_disk(0).set_capacity(get_disk(0).get_used_bytes() / 8 * 9);
  simulator_.run_for(1s);
  ASSERT_EQ(nodes_[0]->store->get_available_bytes(), 0);
  ASSERT_TRUE(corrupt_content(get_disk(0), contents_[chunks[1].id], 10));
  ASSERT_EQ(verify_first_copy(chunks[1]), CopyState::kCorrupt);
  ASSERT_TRUE(is_ok(run_on_node(0, delete_chunk(*nodes_[0]->store, chunks[50]))));
  expect_repair(chunks);
}

TEST_F(ChunkDamageTest, VerificationReadsTheDeviceAndNotThePageCache) {
  const ChunkReference chunk = commit_chunks(0, 1).front();
  get_disk(0).set_bad_sector({.path = list_segment_paths(get_disk(0)).back(), .is_cached = true});
  EXPECT_EQ(verify_first_copy(chunk), CopyState::kCorrupt);
}

}  // namespace
}  // namespace reelfs::chunk
