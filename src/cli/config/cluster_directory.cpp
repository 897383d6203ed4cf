#include "cli/config/cluster_directory.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/codec.h"
#include "cli/config/client_config.h"
#include "cli/config/common_keys.h"
#include "cli/config/server_config.h"
#include "cli/local_files.h"
#include "controller/placement/placement.h"
#include "runtime/real/posix_disk.h"
#include "server/data_directory.h"

namespace reelfs::cli {
namespace {

constexpr const char* kAuthorityCertificateName = "authority.crt";
constexpr const char* kAuthorityKeyName = "authority.key";
constexpr const char* kInitialMapName = "initial-map";
// One line per certificate. Only create_cluster creates the file, so that it is complete.
constexpr const char* kIssuedNamesName = "issued-names";
// More seeds only lengthen the config files of a large cluster.
constexpr size_t kMaximumSeedCount = 16;

// Returns the addresses of the nodes that follow `first_node`, starting with its own.
std::vector<std::string> list_seed_addresses(const ClusterMap& map, NodeId first_node) {
  std::vector<std::string> addresses;
  for (size_t step = 0; step < map.nodes.size() && addresses.size() < kMaximumSeedCount; ++step) {
    const NodeInfo& node = map.nodes[(first_node.value + step) % map.nodes.size()];
    if (node.state != NodeState::kRemoved) addresses.push_back(node.address);
  }
  return addresses;
}

std::string format_server_keys(const ClusterMap& map, NodeId node, const NodeSettings& settings) {
  std::string text = fmt::format(
      "cluster_id = \"{:016x}\"\nnode_id = {}\naddress = {}\nseed_addresses = {}\n"
      "data_directory = {}\nhttp_address = {}\n",
      map.cluster_id, node, format_toml_string(map.nodes[node.value].address),
      format_toml_list(list_seed_addresses(map, node)), format_toml_string(settings.data_directory),
      format_toml_string(settings.http_address));
  if (!settings.data_disks.empty()) {
    text += fmt::format("data_disks = {}\n", format_toml_list(settings.data_disks));
  }
  if (!settings.nfs_address.empty()) {
    text += fmt::format("nfs_address = {}\n", format_toml_string(settings.nfs_address));
  }
  if (!settings.floating_addresses.empty()) {
    text += fmt::format("floating_addresses = {}\nfloating_interface = {}\n",
                        format_toml_list(settings.floating_addresses),
                        format_toml_string(settings.floating_interface));
  }
  const auto append_optional_key = [&](std::string_view key, size_t value) {
    if (value > 0) text += fmt::format("{} = {}\n", key, value);
  };
  append_optional_key("cache_size_mib", settings.cache_size_mib);
  append_optional_key("handshake_thread_count", settings.handshake_thread_count);
  append_optional_key("log_reserve_mib", settings.log_reserve_mib);
  return text;
}

Status check_path_is_unused(const std::filesystem::path& path) {
  if (!does_path_exist(path)) return {};
  return make_error(ErrorCode::kAlreadyExists, "{} already exists; choose another directory",
                    path.native());
}

}  // namespace

Result<HostAndPort> parse_node_address(const std::string& address) {
  ASSIGN_OR_RETURN(HostAndPort parts, parse_address(address));
  if (parts.host == "0.0.0.0" || parts.host == "::") {
    return make_error(
        ErrorCode::kInvalidArgument,
        "address \"{}\" is a wildcard; expected one at which other machines reach the node",
        address);
  }
  return parts;
}

NodeSettings choose_node_settings(const HostAndPort& address, const std::string& data_directory,
                                  bool is_first_on_host) {
  const std::string& host = address.host;
  const bool is_ipv6 = host.find(':') != std::string::npos;
  NodeSettings settings{.data_directory = data_directory};
  if (host.starts_with("127.") || host == "localhost" || host == "::1") {
    settings.nfs_address =
        fmt::format("{}:{}", is_ipv6 ? "[::1]" : host, address.port + kNfsPortOffset);
  } else if (is_first_on_host) {
    settings.nfs_address = is_ipv6 ? "[::]:2049" : "0.0.0.0:2049";
  }
  settings.http_address = fmt::format("{}:{}", host.starts_with("127.") ? host : "127.0.0.1",
                                      address.port + kHttpPortOffset);
  return settings;
}

Result<ClusterMap> ClusterDirectory::create_cluster(
    controller::ClusterSpecification specification,
    const std::vector<NodeSettings>& settings) const {
  ASSIGN_OR_RETURN(const auto process, RealProcess::create({}));
  specification.secret = process->generate_secret();
  ASSIGN_OR_RETURN(ClusterMap map, controller::create_initial_map(specification));
  RETURN_IF_ERROR(check_path_is_unused(path_ / kAuthorityKeyName));
  RETURN_IF_ERROR(check_path_is_unused(path_ / kClientConfigName));
  for (const NodeInfo& node : map.nodes) {
    RETURN_IF_ERROR(check_path_is_unused(get_node_directory(node.id)));
  }

  ASSIGN_OR_RETURN(const CertificateAuthority authority, create_certificate_authority());
  RETURN_IF_ERROR(ensure_directory(path_));
  RETURN_IF_ERROR(write_authority(authority));
  RETURN_IF_ERROR(write_whole_file(path_ / kIssuedNamesName, "", kPublicFileMode));
  RETURN_IF_ERROR(write_client_files({PeerRole::kAdministrator, "administrator"},
                                     list_seed_addresses(map, NodeId(0)), path_));
  const std::string encoded_map = encode_value(map);
  for (const NodeInfo& node : map.nodes) {
    const std::filesystem::path directory = get_node_directory(node.id);
    RETURN_IF_ERROR(write_node_files(map, node.id, settings.at(node.id.value), directory));
    RETURN_IF_ERROR(write_whole_file(directory / kInitialMapName, encoded_map, kSecretFileMode));
  }
  return map;
}

Status ClusterDirectory::write_node_files(const ClusterMap& map, NodeId node,
                                          const NodeSettings& settings,
                                          const std::filesystem::path& output_directory) const {
  RETURN_IF_ERROR(check_path_is_unused(output_directory / kServerConfigName));
  ASSIGN_OR_RETURN(
      const std::string tls_table,
      write_credentials({PeerRole::kNode, make_node_credential_name(node)}, output_directory));
  return write_whole_file(output_directory / kServerConfigName,
                          format_server_keys(map, node, settings) + tls_table, kPublicFileMode);
}

Status ClusterDirectory::write_client_files(const PeerIdentity& identity,
                                            const std::vector<std::string>& addresses,
                                            const std::filesystem::path& output_directory) const {
  RETURN_IF_ERROR(check_path_is_unused(output_directory / kClientConfigName));
  ASSIGN_OR_RETURN(const std::string tls_table, write_credentials(identity, output_directory));
  return write_whole_file(output_directory / kClientConfigName,
                          fmt::format("addresses = {}\n{}", format_toml_list(addresses), tls_table),
                          kPublicFileMode);
}

Result<PeerIdentity> ClusterDirectory::renew_credentials(
    const std::filesystem::path& certificate_path,
    const std::filesystem::path& output_directory) const {
  ASSIGN_OR_RETURN(const std::string authority, read_whole_file(path_ / kAuthorityCertificateName));
  ASSIGN_OR_RETURN(const std::string certificate, read_whole_file(certificate_path));
  ASSIGN_OR_RETURN(PeerIdentity identity, verify_certificate(authority, certificate));
  RETURN_IF_ERROR(check_path_is_unused(output_directory / kAuthorityCertificateName));
  RETURN_IF_ERROR(write_credentials(identity, output_directory));
  return identity;
}

Status ClusterDirectory::add_authority() const {
  ASSIGN_OR_RETURN(const CertificateAuthority old_authority, read_authority());
  ASSIGN_OR_RETURN(const CertificateAuthority authority, add_certificate_authority(old_authority));
  return write_authority(authority);
}

Status ClusterDirectory::retire_authority() const {
  ASSIGN_OR_RETURN(CertificateAuthority authority, read_authority());
  ASSIGN_OR_RETURN(const bool is_being_replaced, is_authority_being_replaced(authority));
  if (!is_being_replaced) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} is the key of the oldest authority in {}; run 'reelfs authority add' first",
        kAuthorityKeyName, (path_ / kAuthorityCertificateName).native());
  }
  ASSIGN_OR_RETURN(authority.certificate, find_issuing_certificate(authority));
  const std::filesystem::path config_path = path_ / kClientConfigName;
  ASSIGN_OR_RETURN(const ClientConfig config, load_client_config(config_path));
  if (!verify_certificate(authority.certificate, config.credentials.certificate)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the certificate of {} is from the old authority; renew every credential first",
        config_path.native());
  }
  return write_authority(authority);
}

Result<std::optional<size_t>> ClusterDirectory::count_issued_certificates(
    const std::string& name) const {
  if (!does_path_exist(path_ / kIssuedNamesName)) return std::nullopt;
  ASSIGN_OR_RETURN(const std::string names, read_whole_file(path_ / kIssuedNamesName));
  const std::vector<std::string> lines = absl::StrSplit(names, absl::ByAnyChar("\r\n"));
  return static_cast<size_t>(std::ranges::count(lines, name));
}

Status ClusterDirectory::remove_files(size_t node_count) const {
  std::vector<std::filesystem::path> paths;
  for (const char* name : {kAuthorityCertificateName, kAuthorityKeyName, kClientConfigName,
                           kIssuedNamesName, "administrator.crt", "administrator.key"}) {
    paths.push_back(path_ / name);
  }
  for (NodeId node; node.value < node_count; node = node.get_next()) {
    paths.push_back(get_node_directory(node));
  }
  for (const std::filesystem::path& path : paths) RETURN_IF_ERROR(remove_tree(path));
  return {};
}

std::filesystem::path ClusterDirectory::get_node_directory(NodeId node) const {
  return path_ / fmt::format("node-{}", node);
}

Result<CertificateAuthority> ClusterDirectory::read_authority() const {
  CertificateAuthority authority;
  ASSIGN_OR_RETURN(authority.certificate, read_whole_file(path_ / kAuthorityCertificateName));
  ASSIGN_OR_RETURN(authority.private_key, read_whole_file(path_ / kAuthorityKeyName));
  return authority;
}

// The certificates come first, so that the stored key has its certificate after an interruption.
Status ClusterDirectory::write_authority(const CertificateAuthority& authority) const {
  RETURN_IF_ERROR(
      write_whole_file(path_ / kAuthorityCertificateName, authority.certificate, kPublicFileMode));
  return write_whole_file(path_ / kAuthorityKeyName, authority.private_key, kSecretFileMode);
}

Result<std::string> ClusterDirectory::write_credentials(
    const PeerIdentity& identity, const std::filesystem::path& output_directory) const {
  ASSIGN_OR_RETURN(const CertificateAuthority authority, read_authority());
  ASSIGN_OR_RETURN(const TlsCredentials credentials, issue_credentials(authority, identity));
  const std::string certificate_name = fmt::format("{}.crt", get_role_name(identity.role));
  const std::string key_name = fmt::format("{}.key", get_role_name(identity.role));
  RETURN_IF_ERROR(ensure_directory(output_directory));
  if (does_path_exist(path_ / kIssuedNamesName)) {
    ASSIGN_OR_RETURN(const std::string names, read_whole_file(path_ / kIssuedNamesName));
    const char* const separator = names.empty() || names.ends_with('\n') ? "" : "\n";
    RETURN_IF_ERROR(append_to_file(path_ / kIssuedNamesName, separator + identity.name + '\n'));
  }
  RETURN_IF_ERROR(write_whole_file(output_directory / kAuthorityCertificateName,
                                   credentials.authority_certificate, kPublicFileMode));
  RETURN_IF_ERROR(write_whole_file(output_directory / certificate_name, credentials.certificate,
                                   kPublicFileMode));
  RETURN_IF_ERROR(
      write_whole_file(output_directory / key_name, credentials.private_key, kSecretFileMode));
  return fmt::format(
      "\n[tls]\nauthority_certificate = \"{}\"\ncertificate = \"{}\"\nprivate_key = \"{}\"\n",
      kAuthorityCertificateName, certificate_name, key_name);
}

Status check_control_characters(std::string_view option, std::span<const std::string> values) {
  for (const std::string& value : values) {
    if (std::ranges::any_of(value, absl::ascii_iscntrl))
      return make_error(ErrorCode::kInvalidArgument, "{} {:?} must have no control character",
                        option, value);
  }
  return {};
}

std::string make_failure_domain(const std::string& rack, const std::string& host) {
  if (host == "127.0.0.1") return rack;
  return rack.empty() ? host : rack + kDomainSeparator + host;
}

Status format_founding_node(const std::filesystem::path& config_path, SharedFileSystems sharing) {
  ASSIGN_OR_RETURN(const ServerConfig config, load_server_config(config_path));
  const std::filesystem::path config_directory =
      std::filesystem::absolute(config_path).parent_path();
  const std::filesystem::path map_path = config_directory / kInitialMapName;
  if (!does_path_exist(map_path)) {
    return make_error(ErrorCode::kNotFound,
                      "{} does not exist. Only a founding node is formatted, and only once; start "
                      "any other node, or one with a new disk, on an empty data directory",
                      map_path.native());
  }
  ASSIGN_OR_RETURN(const std::string encoded_map, read_whole_file(map_path));
  const Result<ClusterMap> map = decode_value<ClusterMap>(encoded_map);
  if (!map || map->cluster_id != config.node.cluster_id) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not the initial map of cluster {:016x}",
                      map_path.native(), config.node.cluster_id);
  }
  RETURN_IF_ERROR(format_empty_data_disks(config, config.node.data_disks, sharing));
  for (const std::string& path : config.node.data_disks) {
    PosixDisk disk(path);
    if (const auto label = server::load_disk_label(disk, map->cluster_id, config.node.node);
        !label) {
      return make_error(ErrorCode::kAlreadyExists, "the data disk {} is not empty, and {}", path,
                        describe_error(label.error()));
    }
  }
  RETURN_IF_ERROR(ensure_directory(config.process.data_directory));
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory(config.process.data_directory, 0s));
  PosixDisk data_disk(config.process.data_directory);
  RETURN_IF_ERROR(server::format_data_directory(data_disk, *map, config.node.node));
  PosixDisk config_disk(config_directory);
  RETURN_IF_ERROR(config_disk.remove_file(kInitialMapName));
  return config_disk.sync_directory("");
}

}  // namespace reelfs::cli
