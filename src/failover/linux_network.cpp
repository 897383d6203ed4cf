#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <libmnl/libmnl.h>
#include <linux/if_tun.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/if_ether.h>
#include <netinet/ip.h>
#include <netinet/ip_icmp.h>
#include <netinet/tcp.h>
#include <netpacket/packet.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cstring>

#include "failover/host_network.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::failover {
namespace {

constexpr size_t kNetlinkBufferSize = 8192;
constexpr uint8_t kHostPrefixLength = 32;
// Bounds the size of the descriptor table.
constexpr rlim_t kMaximumDeviceDescriptor = 1 << 17;
// A tickle ACK occupies the buffer until the client's hardware address is resolved.
constexpr int kTickleBufferSize = 16 << 20;
constexpr uint16_t kTickleWindowSize = 1024;
constexpr uint16_t kEchoIdentifier = 0x7266;

// The kernel fills in the length, identification and checksum of the IP header.
struct TicklePacket {
  iphdr ip;
  tcphdr tcp;
};

// One with IP options is ignored.
struct EchoReplyPacket {
  iphdr ip;
  icmphdr icmp;
};

struct Route {
  uint32_t interface_index = 0;
  std::optional<Ipv4Address> router;
};

// `result` points to a Route.
int parse_route(const nlmsghdr* reply, void* result) {
  const auto parse_attribute = [](const nlattr* attribute, void* data) {
    Route& route = *static_cast<Route*>(data);
    if (mnl_attr_get_type(attribute) == RTA_OIF)
      route.interface_index = mnl_attr_get_u32(attribute);
    if (mnl_attr_get_type(attribute) == RTA_GATEWAY)
      route.router = Ipv4Address(ntohl(mnl_attr_get_u32(attribute)));
    return MNL_CB_OK;
  };
  return mnl_attr_parse(reply, sizeof(rtmsg), parse_attribute, result);
}

// RFC 9293, section 3.1.
uint16_t compute_tcp_checksum(const TicklePacket& packet) {
  constexpr int kWordBits = 16;
  uint64_t sum = uint64_t{packet.ip.saddr} + packet.ip.daddr + htons(IPPROTO_TCP + sizeof(tcphdr));
  for (const uint16_t word : std::bit_cast<std::array<uint16_t, sizeof(tcphdr) / 2>>(packet.tcp)) {
    sum += word;
  }
  while (sum > UINT16_MAX) sum = (sum & UINT16_MAX) + (sum >> kWordBits);
  return ~sum;
}

TicklePacket make_tickle_packet(Ipv4Address address, const ClientConnection& connection) {
  TicklePacket packet{};
  packet.ip.version = IPVERSION;
  packet.ip.ihl = sizeof(iphdr) / sizeof(uint32_t);
  packet.ip.ttl = IPDEFTTL;
  packet.ip.protocol = IPPROTO_TCP;
  packet.ip.saddr = htonl(address.value);
  packet.ip.daddr = htonl(connection.client.value);
  packet.tcp.th_sport = htons(connection.server_port);
  packet.tcp.th_dport = htons(connection.client_port);
  packet.tcp.th_off = sizeof(tcphdr) / sizeof(uint32_t);
  packet.tcp.th_flags = TH_ACK;
  packet.tcp.th_win = htons(kTickleWindowSize);
  packet.tcp.th_sum = compute_tcp_checksum(packet);
  return packet;
}

Result<FileDescriptor> open_raw_socket(int family, int type, int protocol) {
  FileDescriptor descriptor(socket(family, type | SOCK_CLOEXEC | SOCK_NONBLOCK, protocol));
  if (!descriptor.is_open()) return make_system_error("open", "a raw socket (needs CAP_NET_RAW)");
  return descriptor;
}

// The addresses belong to a TUN device that carries no traffic and ends with the process; Linux
// accepts packets and answers ARP for them on any interface. If they outlived a killed process, the
// kernel would refuse the clients' new connections, after which a Linux client waits for 3 s.
class LinuxNetwork final : public HostNetwork {
 public:
  Status open_descriptors(const std::string& interface) {
    interface_ = interface;
    if (if_nametoindex(interface.c_str()) == 0) {
      return make_system_error("find the network interface", interface);
    }
    ASSIGN_OR_RETURN(arp_socket_, open_raw_socket(AF_PACKET, SOCK_DGRAM, htons(ETH_P_ARP)));
    ASSIGN_OR_RETURN(tickle_socket_, open_raw_socket(AF_INET, SOCK_RAW, IPPROTO_RAW));
    setsockopt(tickle_socket_.get_value(), SOL_SOCKET, SO_SNDBUFFORCE, &kTickleBufferSize,
               sizeof(kTickleBufferSize));
    ASSIGN_OR_RETURN(echo_socket_, open_raw_socket(AF_INET, SOCK_RAW, IPPROTO_ICMP));
    netlink_.reset(mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC));
    if (!netlink_ || mnl_socket_bind(netlink_.get(), 0, MNL_SOCKET_AUTOPID) < 0) {
      return make_system_error("open", "a netlink socket");
    }
    return create_device();
  }

  Status add_address(Ipv4Address address, std::chrono::seconds lifetime) override {
    RETURN_IF_ERROR(check_link());
    nlmsghdr* const request = begin_request(RTM_NEWADDR, NLM_F_CREATE | NLM_F_REPLACE, address);
    const auto second_count = static_cast<uint32_t>(lifetime.count());
    const ifa_cacheinfo lifetimes{.ifa_prefered = second_count, .ifa_valid = second_count};
    mnl_attr_put(request, IFA_CACHEINFO, sizeof(lifetimes), &lifetimes);
    if (execute_request(*request)) return {};
    return make_system_error("add the address", format_ipv4_address(address));
  }

  Status remove_address(Ipv4Address address) override {
    if (execute_request(*begin_request(RTM_DELADDR, 0, address)) || errno == EADDRNOTAVAIL) {
      return {};
    }
    return make_system_error("remove the address", format_ipv4_address(address));
  }

  Status announce_address(Ipv4Address address,
                          std::span<const ClientConnection> connections) override {
    Status status = send_arp_request(address, address);
    for (const ClientConnection& connection : connections) {
      const TicklePacket packet = make_tickle_packet(address, connection);
      const sockaddr_in destination{.sin_family = AF_INET, .sin_addr = {packet.ip.daddr}};
      if (sendto(tickle_socket_.get_value(), &packet, sizeof(packet), 0,
                 reinterpret_cast<const sockaddr*>(&destination), sizeof(destination)) < 0) {
        status = make_system_error("send a tickle ACK to", format_ipv4_address(connection.client));
      }
    }
    return status;
  }

  std::vector<Ipv4Address> probe_hosts(ProbeProtocol protocol,
                                       std::span<const Ipv4Address> hosts) override {
    return protocol == ProbeProtocol::kIcmp ? probe_with_icmp(hosts) : probe_with_arp(hosts);
  }

  std::optional<Ipv4Address> find_router(Ipv4Address host) override {
    nlmsghdr* const request = mnl_nlmsg_put_header(buffer_.data());
    request->nlmsg_type = RTM_GETROUTE;
    request->nlmsg_flags = NLM_F_REQUEST;
    *static_cast<rtmsg*>(mnl_nlmsg_put_extra_header(request, sizeof(rtmsg))) = {
        .rtm_family = AF_INET, .rtm_dst_len = kHostPrefixLength};
    mnl_attr_put_u32(request, RTA_DST, htonl(host.value));
    Route route;
    if (!execute_request(*request, parse_route, &route) ||
        route.interface_index != if_nametoindex(interface_.c_str())) {
      return std::nullopt;
    }
    return route.router;
  }

 private:
  std::vector<Ipv4Address> probe_with_arp(std::span<const Ipv4Address> hosts) {
    std::vector<Ipv4Address> answered_hosts;
    ether_arp reply{};
    for (ssize_t size = 0; size >= 0;) {
      size = recv(arp_socket_.get_value(), &reply, sizeof(reply), 0);
      if (size == sizeof(reply) && reply.arp_op == htons(ARPOP_REPLY))
        answered_hosts.emplace_back(ntohl(std::bit_cast<uint32_t>(reply.arp_spa)));
    }
    for (const Ipv4Address host : hosts) static_cast<void>(send_arp_request(Ipv4Address(), host));
    return answered_hosts;
  }

  std::vector<Ipv4Address> probe_with_icmp(std::span<const Ipv4Address> hosts) {
    std::vector<Ipv4Address> answered_hosts;
    EchoReplyPacket reply{};
    for (ssize_t size = 0; size >= 0;) {
      size = recv(echo_socket_.get_value(), &reply, sizeof(reply), 0);
      if (size == sizeof(reply) && reply.icmp.type == ICMP_ECHOREPLY &&
          reply.icmp.un.echo.id == kEchoIdentifier) {
        answered_hosts.emplace_back(ntohl(reply.ip.saddr));
      }
    }
    icmphdr request{.type = ICMP_ECHO};
    request.un.echo.id = kEchoIdentifier;
    // The sum of the two words that are not 0 has no carry.
    request.checksum = ~(std::bit_cast<std::array<uint16_t, 4>>(request)[0] + kEchoIdentifier);
    for (const Ipv4Address host : hosts) {
      const sockaddr_in destination{.sin_family = AF_INET, .sin_addr = {htonl(host.value)}};
      // A request that cannot be sent counts as unanswered.
      sendto(echo_socket_.get_value(), &request, sizeof(request), 0,
             reinterpret_cast<const sockaddr*>(&destination), sizeof(destination));
    }
    return answered_hosts;
  }

  Status create_device() {
    const FileDescriptor device(open("/dev/net/tun", O_RDWR | O_CLOEXEC));
    ifreq request{};
    std::strcpy(request.ifr_name, "reelfs%d");
    request.ifr_flags = IFF_TUN | IFF_NO_PI;
    if (!device.is_open() || ioctl(device.get_value(), TUNSETIFF, &request) < 0) {
      return make_system_error("create", "a device with /dev/net/tun (needs CAP_NET_ADMIN)");
    }
    device_index_ = if_nametoindex(request.ifr_name);
    // An exiting process releases its highest descriptor first, so the addresses disappear before
    // the sockets close.
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    const auto highest = static_cast<int>(std::min(limit.rlim_cur - 1, kMaximumDeviceDescriptor));
    device_ = FileDescriptor(fcntl(device.get_value(), F_DUPFD_CLOEXEC, highest));
    if (!device_.is_open()) return make_system_error("duplicate", "the TUN device's descriptor");
    return {};
  }

  // The nodes may communicate over another interface, and would not notice the failure of this one.
  Status check_link() const {
    ifreq device{};
    interface_.copy(device.ifr_name, sizeof(device.ifr_name) - 1);
    if (ioctl(arp_socket_.get_value(), SIOCGIFFLAGS, &device) < 0) {
      return make_system_error("read the state of", interface_);
    }
    if ((device.ifr_flags & IFF_RUNNING) != 0) return {};
    return make_error(ErrorCode::kUnavailable, "the link of {} is down", interface_);
  }

  nlmsghdr* begin_request(uint16_t type, uint16_t flags, Ipv4Address address) {
    nlmsghdr* const request = mnl_nlmsg_put_header(buffer_.data());
    request->nlmsg_type = type;
    request->nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK | flags;
    *static_cast<ifaddrmsg*>(mnl_nlmsg_put_extra_header(request, sizeof(ifaddrmsg))) = {
        .ifa_family = AF_INET, .ifa_prefixlen = kHostPrefixLength, .ifa_index = device_index_};
    mnl_attr_put_u32(request, IFA_LOCAL, htonl(address.value));
    return request;
  }

  // Sets errno if it returns false.
  bool execute_request(const nlmsghdr& request, mnl_cb_t parse_reply = nullptr,
                       void* result = nullptr) {
    if (mnl_socket_sendto(netlink_.get(), &request, request.nlmsg_len) < 0) return false;
    const ssize_t size = mnl_socket_recvfrom(netlink_.get(), buffer_.data(), buffer_.size());
    return size >= 0 && mnl_cb_run(buffer_.data(), size, 0, 0, parse_reply, result) >= 0;
  }

  // An announcement if `sender` is `target`, and a probe if it is 0 (RFC 5227, sections 2.3 and
  // 2.1.1). The interface may have been recreated.
  Status send_arp_request(Ipv4Address sender, Ipv4Address target) {
    ifreq device{};
    interface_.copy(device.ifr_name, sizeof(device.ifr_name) - 1);
    if (ioctl(arp_socket_.get_value(), SIOCGIFHWADDR, &device) < 0) {
      return make_system_error("read the hardware address of", interface_);
    }
    ether_arp packet{.ea_hdr = {htons(ARPHRD_ETHER), htons(ETH_P_IP), ETH_ALEN, sizeof(in_addr),
                                htons(ARPOP_REQUEST)}};
    const uint32_t wire_sender = htonl(sender.value);
    const uint32_t wire_target = htonl(target.value);
    std::memcpy(packet.arp_sha, device.ifr_hwaddr.sa_data, ETH_ALEN);
    std::memcpy(packet.arp_spa, &wire_sender, sizeof(wire_sender));
    std::memcpy(packet.arp_tpa, &wire_target, sizeof(wire_target));
    sockaddr_ll broadcast{.sll_family = AF_PACKET,
                          .sll_protocol = htons(ETH_P_ARP),
                          .sll_ifindex = static_cast<int>(if_nametoindex(interface_.c_str())),
                          .sll_halen = ETH_ALEN};
    std::fill_n(broadcast.sll_addr, ETH_ALEN, UINT8_MAX);
    if (sendto(arp_socket_.get_value(), &packet, sizeof(packet), 0,
               reinterpret_cast<const sockaddr*>(&broadcast), sizeof(broadcast)) < 0) {
      return make_system_error("send an ARP request on", interface_);
    }
    return {};
  }

  std::string interface_;
  FileDescriptor arp_socket_;
  FileDescriptor tickle_socket_;
  FileDescriptor echo_socket_;
  FileDescriptor device_;
  uint32_t device_index_ = 0;
  std::unique_ptr<mnl_socket, decltype(&mnl_socket_close)> netlink_{nullptr, mnl_socket_close};
  alignas(nlmsghdr) std::array<char, kNetlinkBufferSize> buffer_{};
};

}  // namespace

Result<std::unique_ptr<HostNetwork>> open_linux_network(const std::string& interface) {
  auto network = std::make_unique<LinuxNetwork>();
  RETURN_IF_ERROR(network->open_descriptors(interface));
  return network;
}

Result<Ipv4Address> parse_ipv4_address(const std::string& text) {
  in_addr address{};
  if (inet_pton(AF_INET, text.c_str(), &address) == 1) return Ipv4Address(ntohl(address.s_addr));
  return make_error(ErrorCode::kInvalidArgument,
                    "\"{}\" is not an IPv4 address like 192.0.2.1; only IPv4 addresses can float",
                    text);
}

std::optional<Ipv4Endpoint> parse_ipv4_endpoint(const std::string& text) {
  constexpr std::string_view kMappedPrefix = "[::ffff:";
  const size_t separator = text.rfind(':');
  std::string host = text.substr(0, separator);
  if (host.starts_with(kMappedPrefix))
    host = host.substr(kMappedPrefix.size(), host.size() - kMappedPrefix.size() - 1);
  const Result<Ipv4Address> address = parse_ipv4_address(host);
  if (!address) return std::nullopt;
  Ipv4Endpoint endpoint{*address};
  std::from_chars(text.data() + separator + 1, text.data() + text.size(), endpoint.port);
  return endpoint;
}

std::string format_ipv4_address(Ipv4Address address) {
  return fmt::format("{}",
                     fmt::join(std::bit_cast<std::array<uint8_t, 4>>(htonl(address.value)), "."));
}

}  // namespace reelfs::failover
