#pragma once

#include "protocol/types.h"

namespace reelfs::metadata {

struct OrphanRow {
  // The session whose RemoveRequest took the last link, or SessionId(). From feature version 4.
  SessionId remover;
};

}  // namespace reelfs::metadata
