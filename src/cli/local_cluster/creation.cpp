#include "cli/local_cluster/creation.h"

#include <algorithm>

#include "cli/config/cluster_directory.h"
#include "cli/config/server_config.h"
#include "cli/local_files.h"
#include "runtime/real/core_count.h"
#include "runtime/real/network/tcp_socket.h"
#include "runtime/real/system_limits.h"
#include "storage/cache_sizes.h"

namespace reelfs::cli {
namespace {

constexpr size_t kDefaultLocalNodeCount = 3;
constexpr const char* kLocalDataDirectoryName = "data";

std::string format_loopback_address(size_t port) { return fmt::format("127.0.0.1:{}", port); }

Result<uint16_t> choose_base_port(const LocalClusterOptions& options) {
  const size_t port_count = options.node_count * kPortsPerNode;
  if (options.base_port == 0) return find_free_ports(port_count);
  if (options.base_port + port_count - 1 > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument, "--base-port {} leaves no room for {} ports",
                      options.base_port, port_count);
  }
  RETURN_IF_ERROR(check_ports_are_free(options.base_port, port_count));
  return options.base_port;
}

NodeRecord describe_local_node(const ClusterDirectory& directory, NodeId node, uint16_t base_port) {
  const size_t port = base_port + (node.value * kPortsPerNode);
  const std::filesystem::path node_directory = directory.get_node_directory(node);
  return {.address = format_loopback_address(port),
          .nfs_address = format_loopback_address(port + kNfsPortOffset),
          .http_address = format_loopback_address(port + kHttpPortOffset),
          .data_directory = node_directory / kLocalDataDirectoryName,
          .config_file = node_directory / kServerConfigName,
          .log_file = node_directory / "server.log"};
}

template <typename T>
void replace_zero(T& value, uint64_t replacement) {
  if (value == 0) value = replacement;
}

}  // namespace

LocalClusterOptions size_local_cluster(LocalClusterOptions options, size_t core_count,
                                       uint64_t memory_bytes) {
  replace_zero(options.node_count, kDefaultLocalNodeCount);
  // Clients, worker pools and the kernel need the other half of the cores.
  const size_t lanes_per_node = core_count / options.node_count / 2;
  controller::ClusterSpecification& specification = options.specification;
  replace_zero(specification.replica_count, options.node_count < 3 ? 1 : 3);
  replace_zero(specification.metadata_lane_count, std::clamp<size_t>(lanes_per_node, 1, 4));
  replace_zero(specification.data_lane_count, std::clamp<size_t>(lanes_per_node * 2 / 3, 1, 3));
  // The caches together take at most a quarter of the memory.
  replace_zero(options.cache_size_mib,
               std::clamp<uint64_t>(memory_bytes / 4 / options.node_count, uint64_t{16} << 20,
                                    storage::kDefaultCacheBytes) >>
                   20);
  return options;
}

bool does_local_cluster_exist(const std::filesystem::path& directory) {
  return does_path_exist(directory / kNodeRecordsName);
}

Status create_local_cluster(const std::filesystem::path& directory, LocalClusterOptions options) {
  const size_t core_count = count_usable_cores();
  options = size_local_cluster(options, core_count, read_memory_limit_bytes());
  ASSIGN_OR_RETURN(const uint16_t base_port, choose_base_port(options));
  RETURN_IF_ERROR(ensure_directory(directory));
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory(directory, 0s));
  const ClusterDirectory cluster_directory(std::filesystem::canonical(directory));
  std::vector<NodeRecord> nodes;
  std::vector<NodeSettings> settings;
  for (NodeId node; node.value < options.node_count; node = node.get_next()) {
    nodes.push_back(describe_local_node(cluster_directory, node, base_port));
    options.specification.nodes.push_back({.address = nodes.back().address});
    settings.push_back(
        {.data_directory = kLocalDataDirectoryName,
         .nfs_address = nodes.back().nfs_address,
         .http_address = nodes.back().http_address,
         .cache_size_mib = options.cache_size_mib,
         .handshake_thread_count = std::clamp<size_t>(core_count / options.node_count / 2, 1, 4),
         // The nodes share one disk.
         .log_reserve_mib = std::clamp<size_t>(1024 / options.node_count, 32, 256)});
    for (size_t index = 1; options.disk_count > 1 && index <= options.disk_count; ++index) {
      const std::string& name =
          settings.back().data_disks.emplace_back(fmt::format("disk-{}", index));
      nodes.back().data_disks.push_back(cluster_directory.get_node_directory(node) / name);
    }
  }
  options.specification.exports = {make_loopback_export()};
  ASSIGN_OR_RETURN(const ClusterMap map,
                   cluster_directory.create_cluster(options.specification, settings));
  for (const NodeInfo& node : map.nodes) {
    NodeRecord& record = nodes[node.id.value];
    record.volatile_directory = get_default_volatile_directory(map.cluster_id, node.id);
    RETURN_IF_ERROR(format_founding_node(record.config_file, SharedFileSystems::kAllow));
  }
  return store_node_records(directory, nodes);
}

Status check_options_match(const std::vector<NodeRecord>& nodes,
                           const LocalClusterOptions& options) {
  if (options.node_count != 0 && options.node_count != nodes.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--nodes is {}, but the cluster in this directory has {} nodes",
                      options.node_count, nodes.size());
  }
  if (const size_t disk_count = std::max<size_t>(nodes.front().data_disks.size(), 1);
      options.disk_count != 0 && options.disk_count != disk_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--disks is {}, but the nodes in this directory have {}", options.disk_count,
                      disk_count);
  }
  if (options.base_port != 0 &&
      format_loopback_address(options.base_port) != nodes.front().address) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--base-port is {}, but the cluster in this directory starts at {}",
                      options.base_port, nodes.front().address);
  }
  return {};
}

}  // namespace reelfs::cli
