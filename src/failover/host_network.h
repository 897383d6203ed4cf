// What floating addresses need from the operating system.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"

namespace reelfs::failover {

// In host byte order.
using Ipv4Address = StrongId<struct Ipv4AddressTag, uint32_t>;

struct Ipv4Endpoint {
  Ipv4Address address;
  uint16_t port = 0;
};

// A TCP connection to a floating address.
struct ClientConnection {
  Ipv4Address client;
  uint16_t client_port = 0;
  uint16_t server_port = 0;

  friend auto operator<=>(const ClientConnection&, const ClientConnection&) = default;
};

// Clients may ignore ICMP, and ARP reaches only those on the node's own link.
enum class ProbeProtocol : uint8_t { kIcmp, kArp };

// The methods may block, and are called from one thread at a time. The end of the process removes
// its addresses.
class HostNetwork {
 public:
  virtual ~HostNetwork() = default;

  // Adds `address` or renews it. The kernel removes it after `lifetime`. Fails while the link of
  // the interface is down.
  virtual Status add_address(Ipv4Address address, std::chrono::seconds lifetime) = 0;
  // Succeeds if `address` is absent.
  virtual Status remove_address(Ipv4Address address) = 0;
  // Sends a gratuitous ARP, and then a tickle ACK to each of `connections`. The client answers the
  // ACK, and this host resets the connection unless it has a socket for it.
  virtual Status announce_address(Ipv4Address address,
                                  std::span<const ClientConnection> connections) = 0;
  // Sends a request to each of `hosts`. Returns the hosts that have answered since the previous
  // call with `protocol`.
  virtual std::vector<Ipv4Address> probe_hosts(ProbeProtocol protocol,
                                               std::span<const Ipv4Address> hosts) = 0;
  // Returns the next hop to `host`, if that is a router on the clients' interface. Sends nothing.
  virtual std::optional<Ipv4Address> find_router(Ipv4Address host) = 0;
};

// `interface` is the Ethernet device on the clients' network. Needs CAP_NET_ADMIN and CAP_NET_RAW.
Result<std::unique_ptr<HostNetwork>> open_linux_network(const std::string& interface);

Result<Ipv4Address> parse_ipv4_address(const std::string& text);
// Accepts "host:port", also in the form in which an IPv6 socket reports an IPv4 connection.
std::optional<Ipv4Endpoint> parse_ipv4_endpoint(const std::string& text);
[[nodiscard]] std::string format_ipv4_address(Ipv4Address address);

}  // namespace reelfs::failover
