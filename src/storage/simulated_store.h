#pragma once

#include <memory>

#include "runtime/disk.h"
#include "storage/key_value_store.h"

namespace reelfs::storage {

// Opens the deterministic key-value store of the simulation. It is not thread-safe. Flushed batches
// are in the file `path` of `disk`, and so share the fate of the disk; others are lost when the
// store is destroyed.
Result<std::unique_ptr<KeyValueStore>> open_simulated_store(Disk& disk, std::string path = "rows");

}  // namespace reelfs::storage
