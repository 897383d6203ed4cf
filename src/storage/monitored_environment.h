#pragma once

#include <rocksdb/env.h>

#include <atomic>
#include <memory>

#include "runtime/disk_monitor.h"

namespace reelfs::storage {

// Returns RocksDB's default environment, with the durations and errors of its reads, writes and
// syncs reported to `monitor`. While `is_database_open` is true, opening a file waits for a free
// descriptor, because RocksDB refuses all writes after a failed flush or compaction.
std::unique_ptr<rocksdb::Env> create_monitored_environment(
    DiskMonitor& monitor, std::shared_ptr<const std::atomic<bool>> is_database_open);

}  // namespace reelfs::storage
