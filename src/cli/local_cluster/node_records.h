// cluster.json: the nodes of a local cluster, for the cluster commands and for scripts.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace reelfs::cli {

inline constexpr const char* kNodeRecordsName = "cluster.json";

struct NodeRecord {
  // The process that was started last, or 0 after `cluster stop`.
  pid_t pid = 0;
  std::string address;
  std::string nfs_address;
  std::string http_address;
  std::string data_directory;
  std::vector<std::string> data_disks;
  std::string volatile_directory;
  std::string config_file;
  std::string log_file;
};

Result<std::vector<NodeRecord>> load_node_records(const std::filesystem::path& cluster_directory);
Status store_node_records(const std::filesystem::path& cluster_directory,
                          const std::vector<NodeRecord>& nodes);

}  // namespace reelfs::cli
