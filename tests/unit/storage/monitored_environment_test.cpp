#include <gtest/gtest.h>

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

}  // namespace
}  // namespace reelfs::storage
