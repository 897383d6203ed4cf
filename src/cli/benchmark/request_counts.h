#pragma once

#include <filesystem>

#include "bench/benchmark.h"

namespace reelfs::cli {

// Returns the sums of the request counters of a local cluster's nodes: one for each method, and
// "all_from_clients" and "all_at_shards". Blocks.
Result<bench::RequestCounts> read_request_counts(const std::filesystem::path& cluster_directory);

}  // namespace reelfs::cli
