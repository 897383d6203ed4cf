#pragma once

#include <string>
#include <vector>

#include "bench/protocol.h"
#include "runtime/record_network.h"

namespace reelfs::bench {

// Each session is an NFSv4.1 client with its own connection to one of `addresses`, and no cache. It
// acts as root in the export "/".
ConnectorFactory make_nfs_connector_factory(RecordNetwork& network,
                                            std::vector<std::string> addresses);

}  // namespace reelfs::bench
