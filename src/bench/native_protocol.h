#pragma once

#include "bench/protocol.h"
#include "client/client.h"

namespace reelfs::bench {

// Returns connectors for the client library. Each group of `sessions_per_client` sessions has its
// own connections, so at most that many share one.
ConnectorFactory make_native_connector_factory(Network& network, client::ClientOptions options,
                                               size_t sessions_per_client);

}  // namespace reelfs::bench
