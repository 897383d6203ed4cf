#pragma once

#include <filesystem>
#include <string>

#include "runtime/real/real_process.h"
#include "server/node_options.h"

namespace reelfs::cli {

// The content of server.toml. docs/configuration.md describes the keys.
struct ServerConfig {
  server::NodeOptions node;
  RealProcessOptions process;
  // Empty: no status page and no metrics.
  std::string http_address;
  // For failover::open_linux_network, if node.failover has addresses.
  std::string floating_interface;
};

Result<ServerConfig> load_server_config(const std::filesystem::path& path);

// Divides a quarter of `memory_bytes` among the directories node-* beside that of `config_path`,
// which belong to the nodes of this machine. Returns at least storage::kDefaultCacheBytes.
size_t choose_default_cache_bytes(const std::filesystem::path& config_path, uint64_t memory_bytes);

inline constexpr size_t kMaximumDataDiskCount = 256;

// Fails if one of the paths equals or contains another. Does not access them, as a disk may hang.
Status check_data_disk_paths(const std::string& data_directory,
                             const std::vector<std::string>& data_disks);

// Returns a path in /dev/shm, which survives a process restart and not a reboot.
std::filesystem::path get_default_volatile_directory(ClusterId cluster, NodeId node);

}  // namespace reelfs::cli
