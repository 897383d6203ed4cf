// The directories that clients may mount.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"

namespace reelfs {

// An IPv4 network is stored in its IPv4-mapped IPv6 form.
struct IpNetwork {
  static constexpr size_t kMinimumEncodedFieldCount = 2;

  std::array<uint8_t, 16> address{};
  uint8_t prefix_length = 0;

  friend bool operator==(const IpNetwork&, const IpNetwork&) = default;
};

// Several exports may have one path, or one root. See select_exports.
struct Export {
  static constexpr size_t kMinimumEncodedFieldCount = 6;

  // What clients mount. Absolute, without "." and "..", and without repeated or trailing slashes.
  std::string path;
  // The directory that `path` named when the export was added.
  InodeId root;
  std::vector<IpNetwork> networks;
  bool is_read_only = true;
  bool squashes_root = true;
  // From such a port, any user of a client machine can claim the identity of any other.
  bool allows_unprivileged_ports = false;
  // The nodes' name service gives the supplementary groups of NFS users.
  bool resolves_groups = false;

  friend bool operator==(const Export&, const Export&) = default;
};

// A directory that is no longer exported at `path`.
struct FormerExport {
  std::string path;
  InodeId root;

  friend bool operator==(const FormerExport&, const FormerExport&) = default;
};

struct ExportRules {
  bool is_read_only = true;
  bool squashes_root = true;
  bool allows_unprivileged_ports = false;
  bool resolves_groups = false;

  friend bool operator==(const ExportRules&, const ExportRules&) = default;
};

inline constexpr ExportRules kUnrestrictedRules{
    .is_read_only = false, .squashes_root = false, .allows_unprivileged_ports = true};

// Each argument is an Export or an ExportRules.
void restrict_rules(auto& rules, const auto& restrictions) {
  rules.is_read_only |= restrictions.is_read_only;
  rules.squashes_root |= restrictions.squashes_root;
  rules.allows_unprivileged_ports &= restrictions.allows_unprivileged_ports;
  rules.resolves_groups |= restrictions.resolves_groups;
}

// An export that has a network with a given client.
struct ExportMatch {
  uint32_t export_index = 0;
  // Of the most specific such network.
  uint8_t prefix_length = 0;

  friend auto operator<=>(const ExportMatch&, const ExportMatch&) = default;
};

// What one client may use.
struct SelectedExports {
  std::map<std::string, InodeId> roots_by_path;
  // Also has the directories whose path leads to another one. Earlier NFS mounts still use them.
  std::map<InodeId, ExportRules> rules_by_root;
};

// Parses "ADDRESS/PREFIX_LENGTH", or an address that stands for itself.
Result<IpNetwork> parse_ip_network(std::string_view text);
// Returns the host of "HOST:PORT" or "[HOST]:PORT".
Result<IpNetwork> parse_peer_host(std::string_view peer_address);
[[nodiscard]] std::string format_ip_network(const IpNetwork& network);
// No IPv6 network contains an IPv4 network.
[[nodiscard]] bool contains_network(const IpNetwork& outer, const IpNetwork& inner);

// Returns the names in an export's path, or kInvalidArgument.
Result<std::vector<std::string>> split_export_path(std::string_view path);
// Returns the networks of `existing` whose rules `added` replaces.
[[nodiscard]] std::vector<IpNetwork> list_replaced_networks(const Export& existing,
                                                            const Export& added);
// Adds `added`, and removes its networks from the other exports of its path. Other paths of its
// root get its rules for those networks, and its restrictions for networks inside them. Fails with
// kInvalidArgument.
Status add_export(std::vector<Export>& exports, Export added);
// Appends the directories that `previous` has at a path and `current` lacks. Keeps the newest 64.
void record_former_exports(std::vector<FormerExport>& former_exports,
                           const std::vector<Export>& previous, const std::vector<Export>& current);
[[nodiscard]] std::vector<ExportMatch> match_exports(const std::vector<Export>& exports,
                                                     std::string_view peer_address);
// The most specific network decides the directory of each path, and the rules of each directory.
// Equally specific exports of one directory give the restrictions of all of them.
[[nodiscard]] SelectedExports select_exports(const std::vector<Export>& exports,
                                             std::vector<ExportMatch> matches);
// The whole file system for the processes of the server's own machine, root included.
[[nodiscard]] Export make_loopback_export();

}  // namespace reelfs
