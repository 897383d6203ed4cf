#include <gtest/gtest.h>
#include <sys/resource.h>

#include <future>

#include "runtime/real/wait_until.h"
#include "storage/rocksdb_store.h"
#include "support/temporary_directory.h"

namespace reelfs::storage {
namespace {

TEST(MonitoredEnvironmentTest, ReportsTheReadsAndWritesOfRocksDb) {
  const TemporaryDirectory directory;
  DiskMonitor monitor;
  const auto measure_latencies = [&](Duration time) {
    for (; time > 0s; time -= DiskMonitor::kTickInterval) monitor.advance_tick();
    return monitor.get_report().latencies;
  };
  const auto store =
      open_rocksdb_store(directory.get_path(), kDefaultCacheBytes, kDefaultTableBytes, &monitor)
          .value();
  const auto batch = store->create_batch();
  batch->put_value("key", std::string(10'000, 'x'));
  ASSERT_TRUE(batch->commit_writes() && store->flush_to_disk());
  EXPECT_GT(measure_latencies(1s).write, 0s);
  ASSERT_EQ(measure_latencies(1min).read, 0s);
  ASSERT_TRUE(store->get_value("key", ReadMode::kBlocking).value());
  EXPECT_GT(measure_latencies(1s).read, 0s);
}

TEST(MonitoredEnvironmentTest, FlushWaitsForADescriptor) {
  const TemporaryDirectory directory;
  DiskMonitor monitor;
  const auto store =
      open_rocksdb_store(directory.get_path(), kDefaultCacheBytes, kDefaultTableBytes, &monitor)
          .value();
  const auto write_and_flush = [&] {
    const auto batch = store->create_batch();
    batch->put_value("key", std::string(10'000, 'x'));
    return batch->commit_writes() && store->flush_to_disk();
  };
  ASSERT_TRUE(std::async(std::launch::async, write_and_flush).get());
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const rlimit zero_limit{0, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &zero_limit), 0);
  std::future<bool> flush = std::async(std::launch::async, write_and_flush);
  const bool has_stalled_or_ended = wait_until([&] {
    monitor.advance_tick();
    return monitor.is_stalled() || flush.wait_for(0s) == std::future_status::ready;
  });
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original_limit), 0);
  EXPECT_TRUE(has_stalled_or_ended);
  EXPECT_TRUE(flush.get());
  EXPECT_TRUE(write_and_flush());
}

}  // namespace
}  // namespace reelfs::storage
