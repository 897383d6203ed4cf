#pragma once

#include <filesystem>

#include "cli/local_cluster/node_records.h"
#include "controller/placement/initial_map.h"

namespace reelfs::cli {

// A count or a port of 0 is chosen to suit this machine.
struct LocalClusterOptions {
  size_t node_count = 0;
  // Up to 1, a node has only its data directory.
  size_t disk_count = 0;
  uint16_t base_port = 0;
  size_t cache_size_mib = 0;
  controller::ClusterSpecification specification = {
      .replica_count = 0, .metadata_lane_count = 0, .data_lane_count = 0};
};

// Fills in the counts of `options`, so that its nodes share `core_count` and `memory_bytes`.
[[nodiscard]] LocalClusterOptions size_local_cluster(LocalClusterOptions options, size_t core_count,
                                                     uint64_t memory_bytes);

[[nodiscard]] bool does_local_cluster_exist(const std::filesystem::path& directory);
// Writes the config files and formats the data directories. Starts nothing.
Status create_local_cluster(const std::filesystem::path& directory, LocalClusterOptions options);
// Fails if `options` ask for another node count, disk count or base port than `nodes` have.
Status check_options_match(const std::vector<NodeRecord>& nodes,
                           const LocalClusterOptions& options);

}  // namespace reelfs::cli
