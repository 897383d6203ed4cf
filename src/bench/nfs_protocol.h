#pragma once

#include <string>
#include <vector>

#include "bench/protocol.h"
#include "nfs_client/kernel_cache.h"
#include "runtime/record_network.h"

namespace reelfs::bench {

// Each session is an NFSv4.1 client with its own connection to one of `addresses`. It acts as root
// in the export "/". With `cache_options` it sends what Linux sends for calls with full paths, and
// otherwise it uses file handles and has no cache.
ConnectorFactory make_nfs_connector_factory(RecordNetwork& network,
                                            std::vector<std::string> addresses,
                                            std::optional<nfs_client::CacheOptions> cache_options);

}  // namespace reelfs::bench
