#pragma once

#include "base/time.h"

namespace reelfs::chunk {

struct ScrubStatus {
  // Since the start of the last complete pass: every chunk has been verified or written within this
  // time. Without such a pass, since the start of the first.
  Duration age{};
  bool has_complete_pass = false;
};

}  // namespace reelfs::chunk
