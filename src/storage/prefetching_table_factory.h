#pragma once

#include <rocksdb/table.h>

#include <memory>

#include "base/time.h"

namespace reelfs::storage {

// Returns a factory of block-based tables that loads all index and filter partitions of a table
// into options.block_cache when it opens the table, with one sequential read for each kind. It
// stops doing so when the cache is full or `timeout` has passed.
//
// RocksDB does this for the tables that it writes, but not for those that it finds at startup.
// Lookups would then load the partitions one by one, with several serial disk reads per row.
std::shared_ptr<rocksdb::TableFactory> make_prefetching_table_factory(
    const rocksdb::BlockBasedTableOptions& options, Duration timeout);

}  // namespace reelfs::storage
