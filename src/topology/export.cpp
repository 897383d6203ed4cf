#include "topology/export.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>
#include <climits>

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
  for (unsigned index = 0; index < outer.prefix_length; ++index) {
    if (get_address_bit(outer, index) != get_address_bit(inner, index)) return false;
  }
  return true;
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

Status add_export(std::vector<Export>& exports, Export added) {
  RETURN_IF_ERROR(split_export_path(added.path));
  if (added.networks.empty() || added.networks.size() > kMaximumNetworksPerExport) {
    return make_error(ErrorCode::kInvalidArgument, "an export has 1 to {} networks, not {}",
                      kMaximumNetworksPerExport, added.networks.size());
  }
  const auto replaced = std::ranges::find_if(exports, [&](const Export& existing) {
    return existing.path == added.path && existing.networks == added.networks;
  });
  if (replaced != exports.end()) {
    *replaced = std::move(added);
  } else if (exports.size() < kMaximumExportCount) {
    exports.push_back(std::move(added));
  } else {
    return make_error(ErrorCode::kInvalidArgument, "the cluster has the maximum of {} exports",
                      kMaximumExportCount);
  }
  return {};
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
