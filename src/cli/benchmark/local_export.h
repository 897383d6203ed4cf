#pragma once

#include <filesystem>

#include "base/result.h"

namespace reelfs::cli {

// Exports /bench-export to loopback, with root squashed, and writes a client.toml that is limited
// to it into `output_directory`. `config_path` is the client.toml of a cluster's directory.
Status create_bench_export(const std::filesystem::path& config_path,
                           const std::filesystem::path& output_directory);

}  // namespace reelfs::cli
