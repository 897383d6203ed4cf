// The log and RocksDB on real threads and files, with several lanes.
#include <gtest/gtest.h>

#include <thread>

#include "runtime/real/real_process.h"
#include "runtime/real/run_on_loop.h"
#include "runtime/wait_for_all.h"
#include "storage/replica_set.h"
#include "storage/rocksdb_store.h"
#include "support/temporary_directory.h"

namespace reelfs::storage {
namespace {

constexpr uint16_t kRealLaneCount = 3;
constexpr int kRealClientCount = 20;
constexpr int kRealStepsPerClient = 100;

// Appends one row to the shard, and checks a row that an earlier step or process wrote.
Result<int> append_counted_row(View& view) {
  const int count = view.get_row<int>("count").value_or(0);
  const auto make_value = [](int index) { return Bytes(std::string(index % 6000, 'x')); };
  const std::optional<Bytes> old_value = view.get_value(std::to_string(count / 2));
  if (count > 0 && old_value != make_value(count / 2)) return make_error(ErrorCode::kCorruptData);
  view.insert_value(std::to_string(count), make_value(count));
  view.put_row("count", count + 1);
  return count + 1;
}

Task<int> run_counting_client(std::shared_ptr<Leadership> leadership) {
  Result<int> count;
  for (int step = 0; step < kRealStepsPerClient && count; ++step) {
    count = co_await leadership->execute_step(append_counted_row);
  }
  EXPECT_TRUE(count.has_value()) << describe_error(count.error());
  co_return count.value_or(0);
}

class RealLane {
 public:
  // Returns the final row count of the lane's shard.
  Task<int> run_clients(Process& process, NodeStorage& storage, LaneIndex lane) {
    endpoint_.emplace(process.get_network(), rpc::Endpoint::Options{.lane = lane});
    replicas_.emplace(storage, *endpoint_,
                      raft::HostOptions{.lane = lane, .lane_count = kRealLaneCount});
    const ShardId shard(lane.value);
    EXPECT_TRUE(replicas_->get_host().bootstrap_group(shard, {{NodeId(0), storage.get_disk_id()}}));
    while (!replicas_->get_leadership(shard)) co_await sleep_for(1ms);
    std::vector<Task<int>> clients;
    clients.reserve(kRealClientCount);
    for (int client = 0; client < kRealClientCount; ++client) {
      clients.push_back(run_counting_client(*replicas_->get_leadership(shard)));
    }
    co_return std::ranges::max(co_await wait_for_all(std::move(clients)));
  }

 private:
  std::optional<rpc::Endpoint> endpoint_;
  std::optional<ReplicaSet> replicas_;
};

void run_real_process(const RealProcessOptions& process_options, int expected_row_count) {
  const StorageOptions options{
      .lane_count = kRealLaneCount,
      .cache_bytes = size_t{4} << 20,
      .log = {.segment_bytes = 1 << 20, .retained_segment_count = 2, .reserve_bytes = 1 << 20}};
  const auto process = RealProcess::create(process_options).value();
  auto store = open_rocksdb_store(process_options.data_directory / "rows", options.cache_bytes);
  const auto storage =
      NodeStorage::open_storage(*process, std::move(store).value(), options).value();
  std::array<RealLane, kRealLaneCount> lanes;
  std::vector<std::jthread> threads;
  threads.reserve(kRealLaneCount);
  for (uint16_t lane = 0; lane < kRealLaneCount; ++lane) {
    threads.emplace_back([&, lane, loop = &process->create_loop("lane")] {
      EXPECT_EQ(
          run_task_on_loop(*loop, lanes[lane].run_clients(*process, *storage, LaneIndex(lane))),
          expected_row_count);
    });
  }
  threads.clear();
  process->stop_threads();
}

TEST(RealStorageTest, AcknowledgedRowsSurviveRestartsWithoutFlush) {
  const TemporaryDirectory data_directory;
  const TemporaryDirectory volatile_directory;
  const CertificateAuthority authority = create_certificate_authority().value();
  const RealProcessOptions options{
      .credentials = issue_credentials(authority, {PeerRole::kNode, "node"}).value(),
      .data_directory = data_directory.get_path(),
      .volatile_directory = volatile_directory.get_path()};
  for (int run = 1; run <= 3; ++run) {
    run_real_process(options, run * kRealClientCount * kRealStepsPerClient);
  }
}

}  // namespace
}  // namespace reelfs::storage
