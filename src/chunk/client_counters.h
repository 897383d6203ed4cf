#pragma once

#include <cstdint>

namespace reelfs::chunk {

// The work of chunk clients since their node started.
struct ClientCounters {
  // Read for the background encoder.
  uint64_t rewritten_bytes = 0;
  // Computed from other fragments, for a reader.
  uint64_t decoded_bytes = 0;
};

}  // namespace reelfs::chunk
