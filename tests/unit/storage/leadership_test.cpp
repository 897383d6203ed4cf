#include "storage/leadership.h"

#include "support/simulated_test.h"
#include "support/single_voter_store.h"

namespace reelfs::storage {
namespace {

class LeadershipTest : public SimulatedTest {
 protected:
  static constexpr ShardId kShard{0};

  LeadershipTest() : leadership_(simulator_.run_task(store_.get_leadership(kShard))) {}

  // Evaluates `function`, which takes a View, and returns the step's receipt.
  template <typename Function>
  Task<StepReceipt> evaluate(Function function) {
    StepReceipt receipt;
    const auto body = [&](View& view) {
      function(view);
      return Status();
    };
    EXPECT_TRUE(is_ok(co_await leadership_->evaluate_step(body, &receipt)));
    co_return receipt;
  }

  template <typename Function>
  Task<> execute(Function function) {
    EXPECT_TRUE(is_ok(co_await leadership_->confirm_step(co_await evaluate(function))));
  }

  static Task<> wait_for_write_back() {
    co_await sleep_for(2 * StorageOptions().write_back_delay + 1s);
  }

  KeyValueStore& get_key_value_store() { return store_.get_node().get_storage().get_store(); }
  void force_path(std::string_view name) { simulator_.get_hooks().set_path_probability(name, 1); }

  SingleVoterStore store_{simulator_};
  std::shared_ptr<Leadership> leadership_;
};

TEST(ViewDeathTest, ReadAfterEndOfReadsIsFatal) {
  RowCache cache;
  View view(cache);
  view.end_reads();
  EXPECT_DEATH(view.get_value("key"), "read a row after end_reads");
  EXPECT_DEATH(view.scan_rows("a", "b", 1), "scanned rows after end_reads");
}

CO_TEST_F(LeadershipTest, FailedStepLeavesNoWrites) {
  co_await execute([](View& view) { view.put_row("kept", 1); });
  const Status status = co_await leadership_->execute_step([](View& view) -> Status {
    view.put_row("added", 2);
    view.erase_row("kept");
    return make_error(ErrorCode::kAlreadyExists);
  });
  EXPECT_TRUE(has_error(status, ErrorCode::kAlreadyExists));
  co_await execute([](View& view) {
    EXPECT_EQ(view.get_row<int>("kept"), 1);
    EXPECT_EQ(view.get_row<int>("added"), std::nullopt);
  });
}

CO_TEST_F(LeadershipTest, ReadDependsOnlyOnPendingWritesThatItTouches) {
  co_await execute([](View& view) { view.put_row("a", 1); });
  const StepReceipt erasure = co_await evaluate([](View& view) { view.erase_row("a"); });
  const StepReceipt insertion = co_await evaluate([](View& view) { view.put_row("c", 1); });
  EXPECT_TRUE(erasure.has_writes);
  EXPECT_EQ((co_await evaluate([](View& view) { view.get_value("a"); })).index, erasure.index);
  EXPECT_EQ((co_await evaluate([](View& view) { view.get_value("b"); })).index, LogIndex());
  EXPECT_EQ((co_await evaluate([](View& view) { view.scan_rows("a", "b", 5); })).index,
            erasure.index);
  EXPECT_EQ((co_await evaluate([](View& view) { view.scan_rows("a", "z", 5); })).index,
            insertion.index);
}

CO_TEST_F(LeadershipTest, ShortLivedRowNeverReachesKeyValueStore) {
  // Only a tombstone would remove this row, which the shard's cache knows to be absent.
  co_await execute([](View& view) { view.get_value("temporary"); });
  const std::string stored_key = get_slot_prefix(kShard, 0) + "temporary";
  const auto batch = get_key_value_store().create_batch();
  batch->put_value(stored_key, "sentinel");
  CO_ASSERT_OK(batch->commit_writes());

  co_await execute([](View& view) { view.put_row("temporary", 1); });
  co_await execute([](View& view) { view.put_row("temporary", 2); });
  co_await execute([](View& view) { view.erase_row("temporary"); });
  co_await wait_for_write_back();
  EXPECT_EQ(get_key_value_store().get_value(stored_key, ReadMode::kBlocking).value(),
            Bytes("sentinel"));
}

CO_TEST_F(LeadershipTest, ErasingReinsertedRowRemovesStoredRow) {
  force_path("storage.evict_row_cache");
  co_await execute([](View& view) { view.put_row("key", 1); });
  co_await wait_for_write_back();
  co_await execute([](View& view) {
    view.erase_row("key");
    view.insert_row("key", 2);
  });
  co_await execute([](View& view) { view.erase_row("key"); });
  co_await execute([](View& view) { view.insert_row("key", 3); });
  co_await execute([](View& view) { view.erase_row("key"); });
  co_await wait_for_write_back();
  co_await execute([](View& view) { EXPECT_EQ(view.get_value("key"), std::nullopt); });
}

CO_TEST_F(LeadershipTest, VisitOfUncachedRowsLoadsOnePageAtATime) {
  constexpr int kRowCount = 5000;
  co_await execute([](View& view) {
    for (int index = 0; index < kRowCount; ++index)
      view.put_row(fmt::format("{:04}", index), index);
  });
  co_await wait_for_write_back();
  force_path("storage.block_cache_miss");
  int row_count = 0;
  std::map<uint64_t, int> row_counts_by_load;
  CO_ASSERT_OK(co_await leadership_->visit_rows("0", "9", [&](const Row& row) {
    EXPECT_EQ(decode_row<int>(row.value), row_count++);
    ++row_counts_by_load[leadership_->get_step_watermark().load_count];
  }));
  EXPECT_EQ(row_count, kRowCount);
  for (const auto& [load_count, page_row_count] : row_counts_by_load)
    EXPECT_LE(page_row_count, 1024);
}

CO_TEST_F(LeadershipTest, WatermarkCoversEarlierCommitsAndLoads) {
  const StepReceipt receipt = co_await evaluate([](View& view) { view.put_row("a", 1); });
  const StepWatermark write_watermark = leadership_->get_step_watermark();
  EXPECT_TRUE(leadership_->has_pending_steps(write_watermark));
  CO_ASSERT_OK(co_await leadership_->confirm_step(receipt));

  force_path("storage.block_cache_miss");
  TaskScope reads;
  reads.spawn_task(evaluate([](View& view) { view.get_value("b"); }));
  const StepWatermark read_watermark = leadership_->get_step_watermark();
  EXPECT_FALSE(leadership_->has_pending_steps(write_watermark));
  EXPECT_TRUE(leadership_->has_pending_steps(read_watermark));
  while (!reads.is_empty()) co_await sleep_for(1ms);
  EXPECT_FALSE(leadership_->has_pending_steps(read_watermark));
}

CO_TEST_F(LeadershipTest, StepFinishesWhenEveryReadMisses) {
  constexpr int kRowCount = 50;
  force_path("storage.evict_row_cache");
  co_await execute([](View& view) {
    for (int index = 0; index < kRowCount; ++index) view.put_row(std::to_string(index), index);
  });
  co_await wait_for_write_back();
  force_path("storage.block_cache_miss");
  co_await execute([](View& view) {
    for (int index = 0; index < kRowCount; ++index) {
      const std::optional<int> value = view.get_row<int>(std::to_string(index));
      EXPECT_EQ(value, index);
    }
  });
  EXPECT_EQ(simulator_.get_hooks().get_coverage_count("storage.step_restarted"), kRowCount);
  EXPECT_EQ(simulator_.get_hooks().get_coverage_count("storage.blocking_read_on_loop"), 0);
}

CO_TEST_F(LeadershipTest, StepWithPrefetchRestartsOnceAndSeesUnwrittenChanges) {
  constexpr int kRowCount = 50;
  std::vector<std::string> keys(kRowCount);
  for (int index = 0; index < kRowCount; ++index) keys[index] = std::to_string(index);
  force_path("storage.evict_row_cache");
  co_await execute([&](View& view) {
    for (int index = 1; index < kRowCount; ++index) view.put_row(keys[index], index);
  });
  co_await wait_for_write_back();
  co_await execute([&](View& view) { view.erase_row(keys[1]); });
  force_path("storage.block_cache_miss");
  co_await execute([&](View& view) {
    const auto read_rows = [&] {
      for (int index = 0; index < kRowCount; ++index) {
        const std::optional<int> value = view.get_row<int>(keys[index]);
        EXPECT_EQ(value, index < 2 ? std::nullopt : std::optional(index));
      }
    };
    view.read_with_prefetch(read_rows, [&] { return keys; });
  });
  EXPECT_EQ(simulator_.get_hooks().get_coverage_count("storage.step_restarted"), 1);
}

CO_TEST_F(LeadershipTest, StepFinishesWhenEachRunReadsAnotherKey) {
  force_path("storage.block_cache_miss");
  int run_count = 0;
  co_await execute([&](View& view) { view.get_value(std::to_string(++run_count)); });
  EXPECT_EQ(simulator_.get_hooks().get_coverage_count("storage.blocking_read_on_loop"), 1);
}

CO_TEST_F(LeadershipTest, OversizedStepIsRefused) {
  const Status status = co_await leadership_->execute_step([](View& view) {
    view.put_value("key", Bytes(std::string(raft::kMaximumPayloadSize, 'x')));
    return Status();
  });
  EXPECT_TRUE(has_error(status, ErrorCode::kValueTooLarge));
  co_await execute([](View& view) { EXPECT_EQ(view.get_value("key"), std::nullopt); });
}

CO_TEST_F(LeadershipTest, DigestDependsOnRowsAndNotOnHistory) {
  ReplicaSet& replicas = store_.get_node().get_replicas();
  std::vector<RowDigest> digests;
  for (const int value : {1, 2, 1}) {
    co_await execute([&](View& view) { view.put_row("key", value); });
    CO_ASSERT_OK_AND_ASSIGN(const LogIndex index, co_await replicas.propose_digest(kShard));
    co_await execute([&](View& view) { view.put_row("key", 9); });
    CO_ASSERT_OK_AND_ASSIGN(digests.emplace_back(),
                            co_await replicas.get_digest(kShard, index, 1s));
  }
  EXPECT_EQ(digests[0].row_count, 1);
  EXPECT_NE(digests[0], digests[1]);
  EXPECT_EQ(digests[0], digests[2]);
  EXPECT_GT(co_await replicas.estimate_byte_count(kShard), 0);
}

CO_TEST_F(LeadershipTest, DeletionsCommitOnFullDiskAndRestoreSpace) {
  constexpr uint64_t kCapacity = uint64_t{4} << 20;
  SimulatedDisk& disk = simulator_.get_test_process().get_host().get_data_disk();
  disk.set_capacity(kCapacity);
  int row_count = 0;
  for (; !leadership_->is_low_on_space(); ++row_count) {
    co_await execute([&](View& view) {
      view.put_value(std::to_string(row_count), Bytes(std::string(4000, 'x')));
    });
    co_await sleep_for(20ms);
  }
  co_await wait_for_write_back();
  const auto filler = disk.open_file("filler", OpenMode::kCreateIfMissing).value();
  CO_ASSERT_OK(filler->set_size(kCapacity - disk.get_used_bytes()));
  for (int round = 0; round < 10; ++round) {
    for (int index = 0; index < row_count; ++index) {
      co_await execute([&](View& view) { view.erase_row(std::to_string(index)); });
    }
  }
  EXPECT_GT(simulator_.get_hooks().get_coverage_count("raft.log.reserve_released"), 0);
  const std::function<bool()> has_space = [&] { return !leadership_->is_low_on_space(); };
  EXPECT_TRUE(co_await wait_until(has_space, 10s));
}

}  // namespace
}  // namespace reelfs::storage
