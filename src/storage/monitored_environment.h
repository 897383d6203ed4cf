#pragma once

#include <rocksdb/env.h>

#include <memory>

#include "runtime/disk_monitor.h"

namespace reelfs::storage {

// Returns RocksDB's default environment, with the durations and errors of its reads, writes and
// syncs reported to `monitor`.
std::unique_ptr<rocksdb::Env> create_monitored_environment(DiskMonitor& monitor);

}  // namespace reelfs::storage
