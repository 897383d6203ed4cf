#pragma once

#include "gateway/gateway.h"
#include "rpc/endpoint.h"

namespace reelfs::gateway {

// Serves the requests of src/protocol to native clients.
void register_native_front_end(rpc::Endpoint& endpoint, Gateway& gateway);

}  // namespace reelfs::gateway
