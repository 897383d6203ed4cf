// The directory that `reelfs init` and `reelfs cluster start` create: the certificate authority, an
// administrator's client.toml, and one subdirectory per node with its server.toml and credentials.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cli/config/data_disks.h"
#include "controller/placement/initial_map.h"
#include "runtime/real/network/tcp_socket.h"
#include "runtime/real/tls/credentials.h"

namespace reelfs::cli {

inline constexpr const char* kClientConfigName = "client.toml";
inline constexpr const char* kServerConfigName = "server.toml";
// The ports that generated config files use, relative to the port of the node's address.
inline constexpr int kNfsPortOffset = 1;
inline constexpr int kHttpPortOffset = 2;
inline constexpr size_t kPortsPerNode = 3;

// The keys of server.toml that the cluster map does not determine.
struct NodeSettings {
  std::string data_directory;
  std::vector<std::string> data_disks;
  std::string nfs_address;
  std::string http_address;
  std::vector<std::string> floating_addresses;
  std::string floating_interface;
  // 0 leaves the key out.
  size_t cache_size_mib = 0;
  size_t handshake_thread_count = 0;
  size_t log_reserve_mib = 0;
};

// Like parse_address, but refuses a wildcard, at which no other machine can reach the node.
Result<HostAndPort> parse_node_address(const std::string& address);

// The first node of a machine serves NFS on the standard port of all interfaces. A node on loopback
// uses the port kNfsPortOffset above its own instead. HTTP is always on loopback.
[[nodiscard]] NodeSettings choose_node_settings(const HostAndPort& address,
                                                const std::string& data_directory,
                                                bool is_first_on_host);

class ClusterDirectory {
 public:
  explicit ClusterDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  // Writes the files of a new cluster, with one element of `settings` per node. The secret of
  // `specification` is generated here.
  [[nodiscard]] Result<ClusterMap> create_cluster(controller::ClusterSpecification specification,
                                                  const std::vector<NodeSettings>& settings) const;
  // Writes `output_directory`/server.toml and its credentials.
  Status write_node_files(const ClusterMap& map, NodeId node, const NodeSettings& settings,
                          const std::filesystem::path& output_directory) const;
  // Writes `output_directory`/client.toml and its credentials.
  Status write_client_files(const PeerIdentity& identity, const std::vector<std::string>& addresses,
                            const std::filesystem::path& output_directory) const;
  // Writes a new key and certificate with the identity in `certificate_path`, and returns it.
  [[nodiscard]] Result<PeerIdentity> renew_credentials(
      const std::filesystem::path& certificate_path,
      const std::filesystem::path& output_directory) const;
  // Replaces the authority's key, and adds its certificate to the trusted one.
  Status add_authority() const;
  // Removes the certificate that does not belong to the authority's key.
  Status retire_authority() const;
  // Returns nothing if the directory has no list of the issued names.
  [[nodiscard]] Result<std::optional<size_t>> count_issued_certificates(
      const std::string& name) const;
  // Removes what create_cluster wrote and everything in the nodes' subdirectories.
  Status remove_files(size_t node_count) const;

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::filesystem::path get_node_directory(NodeId node) const;

 private:
  [[nodiscard]] Result<CertificateAuthority> read_authority() const;
  Status write_authority(const CertificateAuthority& authority) const;
  // Returns the table "tls" that names the written files.
  [[nodiscard]] Result<std::string> write_credentials(
      const PeerIdentity& identity, const std::filesystem::path& output_directory) const;

  std::filesystem::path path_;
};

// Returns the failure domain of a node on `host`, in `rack` if that is not empty. The nodes of a
// local cluster, all at 127.0.0.1, stand for separate machines.
[[nodiscard]] std::string make_failure_domain(const std::string& rack, const std::string& host);

// Refuses a control character in the `values` of `option`, such as the CR of a list with CRLF.
Status check_control_characters(std::string_view option, std::span<const std::string> values);

// Formats the data directory of a founding node from the initial map beside its config file. The
// map is then removed: a disk that was formatted twice could vote twice in one election. Also
// formats its data disks.
Status format_founding_node(const std::filesystem::path& config_path, SharedFileSystems sharing);

}  // namespace reelfs::cli
