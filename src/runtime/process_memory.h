#pragma once

#include <cstddef>

namespace reelfs {

// The memory of the whole process, as the operating system counts it.
class ProcessMemory {
 public:
  virtual ~ProcessMemory() = default;

  [[nodiscard]] virtual size_t get_resident_bytes() = 0;
  // Returns the allocator's unused pages to the operating system. Blocks.
  virtual void purge_allocator() = 0;
};

}  // namespace reelfs
