#pragma once

#include <cstdint>

#include "base/time.h"
#include "metadata/file/options.h"
#include "metadata/session/options.h"

namespace reelfs::metadata {

// See journal/design/directory-splits.md for the measurements behind the defaults.
struct SplitOptions {
  // The maximum number of partitions of a directory. 1 disables splitting.
  uint32_t partition_limit = 64;
  // A partition splits when it has this many entries,
  uint32_t entry_threshold = 8192;
  // or this many changes within rate_window.
  uint32_t change_threshold = 512;
  Duration rate_window = 64ms;
  // A window in which this many transactions used the partition at once is added to the next one.
  // Cross-shard changes and slow machines saturate a lane far below the rate above.
  uint32_t concurrency_threshold = 64;
  // A partition without changes for this long stores its counters at the directory's home shard.
  Duration idle_timeout = 10s;
};

struct Options {
  SplitOptions splits;
  file::Options files;
  session::Options sessions;
  // What the clients of one gateway may have together.
  size_t lease_holder_limit = 65536;
  size_t lease_limit = size_t{1} << 20;
  // The gateway's own copies of what those keys cover.
  size_t leased_value_bytes = size_t{32} << 20;
};

}  // namespace reelfs::metadata
