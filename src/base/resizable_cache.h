#pragma once

#include <cstddef>

namespace reelfs {

// A thread-safe cache whose capacity can change while it is in use.
class ResizableCache {
 public:
  virtual ~ResizableCache() = default;

  [[nodiscard]] virtual size_t get_byte_count() = 0;
  // Evicts the entries beyond `capacity_bytes` before it returns.
  virtual void set_capacity(size_t capacity_bytes) = 0;
};

}  // namespace reelfs
