#pragma once

#include "base/ids.h"

namespace reelfs::gateway {

// A lookup in, or a listing of, a `.snapshot` directory through an export. It omits the snapshots
// in which the directory was not below `export_root`.
template <typename Request>
struct ConfinedRequest : Request {
  InodeId export_root;
};

}  // namespace reelfs::gateway
