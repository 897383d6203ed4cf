#include "cli/config/server_config.h"

#include <unistd.h>

#include <charconv>

#include "cli/config/common_keys.h"
#include "cli/local_files.h"
#include "controller/placement/initial_map.h"
#include "runtime/real/named_thread.h"
#include "runtime/real/network/tcp_record_network.h"
#include "runtime/real/system_limits.h"
#include "storage/rocksdb_store.h"

namespace reelfs::cli {
namespace {

// RocksDB throws if it cannot start a thread, and aborts if its stack is then unwound. A new thread
// has no catch clause, so the exception reaches install_thread_failure_handler without unwinding.
Result<std::unique_ptr<storage::KeyValueStore>> open_store_on_new_thread(
    const std::string& directory, size_t cache_bytes, size_t table_bytes, DiskMonitor* monitor) {
  Result<std::unique_ptr<storage::KeyValueStore>> store;
  start_named_thread("rocksdb", [&] {
    store = storage::open_rocksdb_store(directory, cache_bytes, table_bytes, monitor);
  }).join();
  return store;
}

constexpr int64_t kMinimumCacheMebibytes = 16;
constexpr int64_t kMinimumReserveMebibytes = 32;
// The index of a log of creates has 4% of its size, and a restart reads the whole log.
constexpr uint64_t kLogBytesPerCacheByte = 4;
constexpr uint64_t kMaximumLogBytes = uint64_t{16} << 30;
constexpr int64_t kMaximumHandshakeThreadCount = 64;
// Longer than a sync of the log, or a round trip within a data center.
constexpr int64_t kDefaultBusyPollMicroseconds = 500;
constexpr int64_t kMaximumBusyPollMicroseconds = 10000;

ClusterId read_cluster_id(ConfigReader& reader) {
  constexpr int kHexadecimalBase = 16;
  ClusterId cluster;
  reader.read_string("cluster_id", Presence::kRequired, [&](const std::string& text) -> Status {
    const char* const end = text.data() + text.size();
    const auto result = std::from_chars(text.data(), end, cluster.value, kHexadecimalBase);
    if (result.ec == std::errc() && result.ptr == end) return {};
    return make_error(ErrorCode::kInvalidArgument, "\"{}\" is not 16 hexadecimal digits", text);
  });
  return cluster;
}

// A fixed depth suits a node whose log has its own device; see
// journal/performance/file-data-speed.md.
void set_chunk_write_depth(chunk::ChunkOptions& chunks, size_t depth_mib) {
  const size_t depth_bytes = depth_mib << 20;
  chunks.store.normal_depth_bytes = chunks.store.contended_depth_bytes = depth_bytes;
  chunks.store.batch_bytes =
      std::max(chunks.store.batch_bytes, depth_bytes / chunks.store.writer_count);
  chunks.client.outstanding_write_bytes =
      std::max(chunks.client.outstanding_write_bytes, depth_bytes);
}

void read_node_options(ConfigReader& reader, server::NodeOptions& node) {
  node.cluster_id = read_cluster_id(reader);
  node.node = NodeId(
      reader.read_integer("node_id", Presence::kRequired, 0, controller::kMaximumNodeCount - 1)
          .value_or(0));
  node.address = reader.read_string("address", Presence::kRequired, validate_address).value_or("");
  node.seed_addresses =
      reader.read_string_list("seed_addresses", Presence::kRequired, validate_address)
          .value_or(node.seed_addresses);
  node.cache_bytes =
      reader.read_mebibytes("cache_size_mib", kMinimumCacheMebibytes).value_or(node.cache_bytes);
  node.log.reserve_bytes = reader.read_mebibytes("log_reserve_mib", kMinimumReserveMebibytes)
                               .value_or(node.log.reserve_bytes);
  if (const auto depth = reader.read_integer("chunk_write_depth_mib", Presence::kOptional, 1, 64)) {
    set_chunk_write_depth(node.chunks, *depth);
  }
  if (const auto count = reader.read_integer("tick_interval_ms", Presence::kOptional, 5, 1000)) {
    node.tick_interval = std::chrono::milliseconds(*count);
  }
  if (const auto count = reader.read_integer("dead_node_timeout_seconds", Presence::kOptional, 5,
                                             std::chrono::weeks(1) / 1s)) {
    node.controller.dead_node_timeout = std::chrono::seconds(*count);
  }
  node.log.follower_absence_timeout = node.controller.dead_node_timeout;
  node.log.extended_segment_count =
      std::min(node.cache_bytes * kLogBytesPerCacheByte, kMaximumLogBytes) / node.log.segment_bytes;
  uint32_t& partition_limit = node.metadata.splits.partition_limit;
  partition_limit =
      reader.read_integer("directory_partition_limit", Presence::kOptional, 1, partition_limit)
          .value_or(partition_limit);
}

void read_nfs_options(ConfigReader& reader, server::NodeOptions& node) {
  node.nfs_addresses =
      reader.read_string_list("additional_nfs_addresses", Presence::kOptional, validate_address)
          .value_or(node.nfs_addresses);
  if (auto address = reader.read_string("nfs_address", Presence::kOptional, validate_address)) {
    node.nfs_addresses.insert(node.nfs_addresses.begin(), std::move(*address));
  }
}

void read_floating_addresses(ConfigReader& reader, ServerConfig& config) {
  std::vector<failover::Ipv4Address>& addresses = config.node.failover.addresses;
  const auto add_address = [&](const std::string& text) -> Status {
    ASSIGN_OR_RETURN(const failover::Ipv4Address address, failover::parse_ipv4_address(text));
    addresses.push_back(address);
    return {};
  };
  reader.read_string_list("floating_addresses", Presence::kOptional, add_address);
  const Presence presence = addresses.empty() ? Presence::kOptional : Presence::kRequired;
  config.floating_interface = reader.read_string("floating_interface", presence).value_or("");
  const auto is_wildcard = [](const std::string& text) { return text.starts_with("0.0.0.0:"); };
  if (!addresses.empty() && std::ranges::none_of(config.node.nfs_addresses, is_wildcard)) {
    reader.reject_value("floating_addresses", "they need nfs_address = \"0.0.0.0:PORT\"");
  }
  config.node.create_record_network = [has_floating_addresses = !addresses.empty()] {
    return std::make_unique<TcpRecordNetwork>(has_floating_addresses);
  };
}

void read_process_options(ConfigReader& reader, const server::NodeOptions& node,
                          RealProcessOptions& process) {
  process.network.bind_address =
      reader.read_string("listen_address", Presence::kOptional, validate_address).value_or("");
  process.network.handshake_thread_count =
      reader
          .read_integer("handshake_thread_count", Presence::kOptional, 1,
                        kMaximumHandshakeThreadCount)
          .value_or(0);
  process.busy_poll_limit = std::chrono::microseconds(
      reader.read_integer("busy_poll_us", Presence::kOptional, 0, kMaximumBusyPollMicroseconds)
          .value_or(kDefaultBusyPollMicroseconds));
  process.data_directory = reader.read_path("data_directory", Presence::kRequired).value_or("");
  process.volatile_directory =
      reader.read_path("volatile_directory", Presence::kOptional)
          .value_or(get_default_volatile_directory(node.cluster_id, node.node));
  process.credentials = read_credentials(reader, PeerRole::kNode);
}

void read_store_options(ConfigReader& reader, ServerConfig& config) {
  constexpr int64_t kDefaultTableKibibytes = storage::kDefaultTableBytes >> 10;
  const size_t table_bytes =
      reader.read_integer("table_file_size_kib", Presence::kOptional, 1, kDefaultTableKibibytes)
          .value_or(kDefaultTableKibibytes)
      << 10;
  config.node.open_store = [directory = config.process.data_directory / server::kStoreDirectory,
                            cache_bytes = config.node.cache_bytes,
                            table_bytes](DiskMonitor& monitor) {
    return open_store_on_new_thread(directory, cache_bytes, table_bytes, &monitor);
  };
  // A lookup that misses this cache still costs far less than the hard disk's seek.
  constexpr size_t kIndexCacheDivisor = 8;
  config.node.open_index_store = [directory =
                                      config.process.data_directory / server::kIndexDirectory,
                                  cache_bytes = config.node.cache_bytes / kIndexCacheDivisor,
                                  table_bytes](DiskMonitor& monitor) {
    return open_store_on_new_thread(directory, cache_bytes, table_bytes, &monitor);
  };
  config.node.open_former_store = [](const std::filesystem::path& data_disk, Disk& disk) {
    return open_store_on_new_thread(data_disk / server::kStoreDirectory,
                                    kMinimumCacheMebibytes << 20, storage::kDefaultTableBytes,
                                    &disk.get_monitor());
  };
}

void read_data_disks(ConfigReader& reader, const std::filesystem::path& config_path,
                     ServerConfig& config) {
  reader.read_string_list(
      "data_disks", Presence::kOptional, [&](const std::string& text) -> Status {
        if (text.empty()) return make_error(ErrorCode::kInvalidArgument, "a path is empty");
        config.node.data_disks.push_back(normalize_path(config_path.parent_path() / text));
        if (config.process.data_directory.empty()) return {};
        return check_data_disk_paths(config.process.data_directory, config.node.data_disks);
      });
}

}  // namespace

Status check_data_disk_paths(const std::string& data_directory,
                             const std::vector<std::string>& data_disks) {
  if (data_disks.size() > kMaximumDataDiskCount) {
    return make_error(ErrorCode::kInvalidArgument, "a node has at most {} data disks",
                      kMaximumDataDiskCount);
  }
  const auto make_prefix = [](const std::string& path) -> std::string {
    return std::filesystem::path(normalize_path(path)) / "";
  };
  std::vector<std::string> prefixes = {make_prefix(data_directory)};
  for (const std::string& path : data_disks) {
    const std::string prefix = make_prefix(path);
    for (size_t index = 0; index < prefixes.size(); ++index) {
      if (!prefix.starts_with(prefixes[index]) && !prefixes[index].starts_with(prefix)) continue;
      return make_error(ErrorCode::kInvalidArgument, "the data disk {} overlaps the {} {}", path,
                        index == 0 ? "data directory" : "data disk",
                        index == 0 ? data_directory : data_disks[index - 1]);
    }
    prefixes.push_back(prefix);
  }
  return {};
}

size_t choose_default_cache_bytes(const std::filesystem::path& config_path, uint64_t memory_bytes) {
  constexpr uint64_t kMemoryDivisor = 4;
  size_t node_count = 0;
  std::error_code error;
  const std::filesystem::path path = normalize_path(config_path);
  for (std::filesystem::directory_iterator entry(path.parent_path().parent_path(), error), end;
       entry != end; entry.increment(error)) {
    if (entry->path().filename().string().starts_with("node-")) ++node_count;
  }
  return std::max(memory_bytes / kMemoryDivisor / std::max<size_t>(node_count, 1),
                  storage::kDefaultCacheBytes);
}

Result<ServerConfig> load_server_config(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(ConfigReader reader, ConfigReader::open_file(path));
  ServerConfig config;
  config.node.cache_bytes = choose_default_cache_bytes(path, read_memory_limit_bytes());
  read_node_options(reader, config.node);
  read_nfs_options(reader, config.node);
  read_floating_addresses(reader, config);
  read_process_options(reader, config.node, config.process);
  read_store_options(reader, config);
  read_data_disks(reader, path, config);
  config.http_address =
      reader.read_string("http_address", Presence::kOptional, validate_address).value_or("");
  apply_log_level(reader);
  RETURN_IF_ERROR(reader.get_status());
  return config;
}

std::filesystem::path get_default_volatile_directory(ClusterId cluster, NodeId node) {
  return fmt::format("/dev/shm/reelfs-{}-{:016x}-{}", geteuid(), cluster, node);
}

}  // namespace reelfs::cli
