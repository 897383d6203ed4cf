#pragma once

#include <memory>

#include "bench/options.h"
#include "bench/process_group.h"
#include "client/client.h"

namespace reelfs::bench {

// The processes exchange messages as files in the directory /bench-group-<group_name> of the
// cluster under test, so they need neither synchronized clocks nor connections to each other. Call
// it, and use the result, on one event loop.
std::unique_ptr<ProcessGroup> make_file_process_group(Network& network,
                                                      client::ClientOptions client_options,
                                                      const Options& options);

}  // namespace reelfs::bench
