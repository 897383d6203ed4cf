#pragma once

#include "gateway/gateway.h"

namespace reelfs::gateway {

// Serves the requests of src/protocol to native clients, within what their credentials allow.
void register_native_front_end(ShardRouter& router, Gateway& gateway);

}  // namespace reelfs::gateway
