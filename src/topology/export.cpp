#include "topology/export.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>
#include <climits>
#include <cstring>
#include <optional>

namespace reelfs {
namespace {

constexpr unsigned kAddressBits = 128;
constexpr IpNetwork kMappedIpv4Network{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff}, 96};
constexpr size_t kMappedIpv4Offset = kMappedIpv4Network.prefix_length / CHAR_BIT;
constexpr size_t kMaximumExportCount = 1024;
constexpr size_t kMaximumNetworksPerExport = 256;
constexpr size_t kMaximumExportPathLength = 1024;

bool get_address_bit(const IpNetwork& network, unsigned index) {
  return ((network.address[index / CHAR_BIT] << (index % CHAR_BIT)) & 0x80) != 0;
}

tl::unexpected<Error> make_network_error(std::string_view text, std::string_view cause) {
  return make_error(ErrorCode::kInvalidArgument, "network \"{}\" {}", text, cause);
}

// Returns the prefix length of the most specific network of `entry` that contains `inner`.
std::optional<uint8_t> find_prefix_length(const Export& entry, const IpNetwork& inner) {
  std::optional<uint8_t> prefix_length;
  for (const IpNetwork& network : entry.networks) {
    if (network.prefix_length > prefix_length && contains_network(network, inner))
      prefix_length = network.prefix_length;
  }
  return prefix_length;
}

// Appends `existing` without the networks of `part`, and then `part`, unless they have no network.
void append_split_export(std::vector<Export>& exports, Export existing, Export part) {
  for (const IpNetwork& network : part.networks) std::erase(existing.networks, network);
  if (!existing.networks.empty()) exports.push_back(std::move(existing));
  if (!part.networks.empty()) exports.push_back(std::move(part));
}

// A more specific network at another path of the root would override the restrictions of `added`.
std::vector<Export> restrict_other_paths(const std::vector<Export>& exports, const Export& added) {
  const auto is_outside_addition = [&](const IpNetwork& network) {
    const std::optional<uint8_t> prefix_length = find_prefix_length(added, network);
    return !prefix_length || std::ranges::any_of(exports, [&](const Export& entry) {
      return entry.path == added.path && find_prefix_length(entry, network) > prefix_length;
    });
  };
  std::vector<Export> changed;
  for (const Export& existing : exports) {
    Export restricted = existing;
    if (existing.root == added.root && existing.path != added.path)
      restrict_rules(restricted, added);
    if (restricted == existing) restricted.networks.clear();
    std::erase_if(restricted.networks, is_outside_addition);
    append_split_export(changed, existing, std::move(restricted));
  }
  return changed;
}

}  // namespace

Result<IpNetwork> parse_ip_network(std::string_view text) {
  const std::string host(text.substr(0, text.find('/')));
  IpNetwork network = kMappedIpv4Network;
  if (inet_pton(AF_INET, host.c_str(), &network.address[kMappedIpv4Offset]) != 1) {
    network.prefix_length = 0;
    if (inet_pton(AF_INET6, host.c_str(), network.address.data()) != 1) {
      return make_network_error(text, "is not of the form 192.0.2.0/24 or 2001:db8::/32");
    }
  }
  const unsigned maximum_length = kAddressBits - network.prefix_length;
  unsigned length = maximum_length;
  if (host.size() < text.size()) {
    const auto [end, error] = std::from_chars(text.begin() + host.size() + 1, text.end(), length);
    if (error != std::errc() || end != text.end() || length > maximum_length) {
      return make_network_error(text, "has an invalid prefix length");
    }
  }
  network.prefix_length += length;
  for (unsigned index = network.prefix_length; index < kAddressBits; ++index) {
    if (get_address_bit(network, index)) return make_network_error(text, "has host bits set");
  }
  return network;
}

Result<IpNetwork> parse_peer_host(std::string_view peer_address) {
  std::string_view host = peer_address.substr(0, peer_address.rfind(':'));
  if (host.starts_with('[')) host = host.substr(1, host.find_first_of("%]") - 1);
  return parse_ip_network(host);
}

std::string format_ip_network(const IpNetwork& network) {
  std::array<char, INET6_ADDRSTRLEN> host{};
  const bool is_ipv4 = contains_network(kMappedIpv4Network, network);
  const size_t offset = is_ipv4 ? kMappedIpv4Offset : 0;
  inet_ntop(is_ipv4 ? AF_INET : AF_INET6, &network.address[offset], host.data(), host.size());
  return fmt::format("{}/{}", host.data(), network.prefix_length - (offset * CHAR_BIT));
}

bool contains_network(const IpNetwork& outer, const IpNetwork& inner) {
  if (outer.prefix_length > std::min<unsigned>(inner.prefix_length, kAddressBits)) return false;
  const unsigned byte_count = outer.prefix_length / CHAR_BIT;
  if (std::memcmp(outer.address.data(), inner.address.data(), byte_count) != 0) return false;
  for (unsigned index = byte_count * CHAR_BIT; index < outer.prefix_length; ++index) {
    if (get_address_bit(outer, index) != get_address_bit(inner, index)) return false;
  }
  return outer.prefix_length >= kMappedIpv4Network.prefix_length ||
         !contains_network(kMappedIpv4Network, inner);
}

Result<std::vector<std::string>> split_export_path(std::string_view path) {
  std::vector<std::string> names;
  if (path == "/") return names;
  bool is_valid = path.starts_with('/') && path.size() <= kMaximumExportPathLength;
  for (size_t begin = 1; is_valid && begin <= path.size(); begin += names.back().size() + 1) {
    const std::string& name = names.emplace_back(path.substr(begin, path.find('/', begin) - begin));
    is_valid = !name.empty() && name != "." && name != "..";
  }
  if (is_valid) return names;
  return make_error(ErrorCode::kInvalidArgument,
                    "export path \"{}\" must be absolute, at most {} bytes long, and without "
                    "\".\", \"..\" and repeated or trailing slashes",
                    path, kMaximumExportPathLength);
}

std::vector<IpNetwork> list_replaced_networks(const Export& existing, const Export& added) {
  if (existing.path != added.path && existing.root != added.root) return {};
  std::vector<IpNetwork> networks = existing.networks;
  std::erase_if(networks, [&](const IpNetwork& network) {
    return std::ranges::count(added.networks, network) == 0;
  });
  return networks;
}

Status add_export(std::vector<Export>& exports, Export added) {
  RETURN_IF_ERROR(split_export_path(added.path));
  if (added.networks.empty() || added.networks.size() > kMaximumNetworksPerExport) {
    return make_error(ErrorCode::kInvalidArgument, "an export has 1 to {} networks, not {}",
                      kMaximumNetworksPerExport, added.networks.size());
  }
  std::vector<Export> changed;
  for (const Export& existing : restrict_other_paths(exports, added)) {
    Export alias = added;
    alias.path = existing.path;
    alias.networks = list_replaced_networks(existing, added);
    append_split_export(changed, existing, alias);
    // `added` itself has these networks.
    if (!alias.networks.empty() && alias.path == added.path) changed.pop_back();
  }
  // A repeated addition keeps its position, so that it changes nothing.
  const auto index = std::ranges::find(exports, added) - exports.begin();
  changed.insert(changed.begin() + std::min(index, std::ssize(changed)), std::move(added));
  if (changed.size() > kMaximumExportCount) {
    return make_error(ErrorCode::kInvalidArgument, "the cluster has the maximum of {} exports",
                      kMaximumExportCount);
  }
  exports = std::move(changed);
  return {};
}

void record_former_exports(std::vector<FormerExport>& former_exports,
                           const std::vector<Export>& previous,
                           const std::vector<Export>& current) {
  constexpr size_t kMaximumFormerExportCount = 64;
  for (const Export& entry : previous) {
    const auto has_same_directory = [&](const Export& other) {
      return other.root == entry.root && other.path == entry.path;
    };
    if (std::ranges::any_of(current, has_same_directory)) continue;
    const FormerExport former{entry.path, entry.root};
    std::erase(former_exports, former);
    if (former_exports.size() == kMaximumFormerExportCount)
      former_exports.erase(former_exports.begin());
    former_exports.push_back(former);
  }
}

std::vector<ExportMatch> match_exports(const std::vector<Export>& exports,
                                       std::string_view peer_address) {
  std::vector<ExportMatch> matches;
  const Result<IpNetwork> peer = parse_peer_host(peer_address);
  for (uint32_t index = 0; peer && index < exports.size(); ++index) {
    if (const auto prefix_length = find_prefix_length(exports[index], *peer))
      matches.push_back({index, *prefix_length});
  }
  return matches;
}

// Releases before feature version 3 have stored several exports for one path and network. The
// first of them decides the root.
SelectedExports select_exports(const std::vector<Export>& exports,
                               std::vector<ExportMatch> matches) {
  std::ranges::sort(matches, {}, [](const ExportMatch& match) {
    return std::pair(-match.prefix_length, match.export_index);
  });
  SelectedExports selected;
  std::map<InodeId, uint8_t> prefix_lengths;
  for (const auto [index, prefix_length] : matches) {
    const Export& entry = exports[index];
    selected.roots_by_path.try_emplace(entry.path, entry.root);
    if (prefix_lengths.try_emplace(entry.root, prefix_length).first->second > prefix_length)
      continue;
    restrict_rules(selected.rules_by_root.try_emplace(entry.root, kUnrestrictedRules).first->second,
                   entry);
  }
  return selected;
}

Export make_loopback_export() {
  return {.path = "/",
          .root = kRootInode,
          .networks = {parse_ip_network("127.0.0.0/8").value(), parse_ip_network("::1").value()},
          .is_read_only = false,
          .squashes_root = false,
          .allows_unprivileged_ports = true};
}

}  // namespace reelfs
