#pragma once

#include <memory>

#include "base/result.h"
#include "runtime/process_memory.h"

namespace reelfs {

// Fails if /proc is not mounted.
Result<std::unique_ptr<ProcessMemory>> open_process_memory();

}  // namespace reelfs
