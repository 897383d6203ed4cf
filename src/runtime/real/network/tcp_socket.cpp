#include "runtime/real/network/tcp_socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <chrono>
#include <cstring>
#include <random>

namespace reelfs {
namespace {

constexpr int kListenBacklog = 16384;
// An idle connection to a machine that lost power closes after about a minute.
constexpr int kKeepAliveIdleSeconds = 30;
constexpr int kKeepAliveIntervalSeconds = 10;
constexpr int kKeepAliveProbeCount = 3;

void set_socket_option(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get_value(), level, name, &value, sizeof(value));
}

// Callers retry a failed connection without a limit, so the log is the only report of the cause.
void warn_about_descriptor_limit(const Error& error) {
  constexpr auto kWarningInterval = std::chrono::seconds(10);
  static std::atomic<std::chrono::steady_clock::time_point> next_warning_time;
  const auto now = std::chrono::steady_clock::now();
  auto due_time = next_warning_time.load();
  if (now < due_time ||
      !next_warning_time.compare_exchange_strong(due_time, now + kWarningInterval))
    return;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  spdlog::warn("{}; the limit of this process (ulimit -n) is {}", error.message, limit.rlim_cur);
}

// Accepted sockets inherit the options of their listener.
Result<FileDescriptor> open_tcp_socket(const SocketAddress& address) {
  FileDescriptor descriptor(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open()) {
    const int error_number = errno;
    const auto error = make_system_error("create", "a socket", error_number);
    if (error_number == EMFILE || error_number == ENFILE)
      warn_about_descriptor_limit(error.value());
    return error;
  }
  set_socket_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleSeconds);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveIntervalSeconds);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPCNT, kKeepAliveProbeCount);
  return descriptor;
}

const sockaddr* get_generic_address(const SocketAddress& address) {
  return reinterpret_cast<const sockaddr*>(&address.storage);
}

Result<SocketAddresses> look_up_address(const std::string& address, int flags) {
  ASSIGN_OR_RETURN(const HostAndPort parts, parse_address(address));
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* matches = nullptr;
  const int error =
      getaddrinfo(parts.host.c_str(), std::to_string(parts.port).c_str(), &hints, &matches);
  if (error != 0) {
    return make_error(error == EAI_AGAIN ? ErrorCode::kTimeout : ErrorCode::kUnavailable,
                      "cannot resolve host \"{}\": {}", parts.host, gai_strerror(error));
  }
  SocketAddresses result;
  for (const addrinfo* match = matches; match != nullptr; match = match->ai_next) {
    result.push_back({.length = match->ai_addrlen});
    std::memcpy(&result.back().storage, match->ai_addr, match->ai_addrlen);
  }
  freeaddrinfo(matches);
  return result;
}

std::string format_socket_address(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(get_generic_address(address), address.length, host.data(), host.size(), port.data(),
              port.size(), NI_NUMERICHOST | NI_NUMERICSERV);
  if (address.storage.ss_family == AF_INET6) {
    return fmt::format("[{}]:{}", host.data(), port.data());
  }
  return fmt::format("{}:{}", host.data(), port.data());
}

}  // namespace

Result<HostAndPort> parse_address(const std::string& address) {
  const size_t separator = address.rfind(':');
  if (separator == std::string::npos || separator == 0) {
    return make_error(ErrorCode::kInvalidArgument, "address \"{}\" is not of the form host:port",
                      address);
  }
  HostAndPort result{.host = address.substr(0, separator)};
  if (result.host.starts_with('[') && result.host.ends_with(']')) {
    result.host = result.host.substr(1, result.host.size() - 2);
  }
  const auto is_host_character = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view(".-_:%").find(static_cast<char>(character)) != std::string_view::npos;
  };
  if (!std::ranges::all_of(result.host, is_host_character)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the host of address \"{}\" is neither a host name nor an IP address",
                      address);
  }
  const char* const end = address.data() + address.size();
  const auto [parsed_end, error] = std::from_chars(&address[separator + 1], end, result.port);
  if (error != std::errc() || parsed_end != end || result.port == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the port of address \"{}\" is not a number from 1 to 65535", address);
  }
  return result;
}

Result<SocketAddress> resolve_numeric_address(const std::string& address) {
  ASSIGN_OR_RETURN(const SocketAddresses addresses, look_up_address(address, AI_NUMERICHOST));
  return addresses.front();
}

Result<SocketAddresses> resolve_all_addresses(const std::string& address) {
  return look_up_address(address, 0);
}

Result<SocketAddress> resolve_address(const std::string& address) {
  ASSIGN_OR_RETURN(const SocketAddresses addresses, resolve_all_addresses(address));
  return addresses.front();
}

Result<FileDescriptor> open_listening_socket(const std::string& address) {
  ASSIGN_OR_RETURN(const SocketAddress resolved, resolve_address(address));
  ASSIGN_OR_RETURN(FileDescriptor listener, open_tcp_socket(resolved));
  set_socket_option(listener, SOL_SOCKET, SO_REUSEADDR, 1);
  if (bind(listener.get_value(), get_generic_address(resolved), resolved.length) < 0 ||
      listen(listener.get_value(), kListenBacklog) < 0) {
    return make_system_error("listen on", address);
  }
  return listener;
}

Result<AcceptedSocket> accept_socket(const FileDescriptor& listener) {
  SocketAddress peer;
  FileDescriptor descriptor(accept4(listener.get_value(),
                                    reinterpret_cast<sockaddr*>(&peer.storage), &peer.length,
                                    SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (descriptor.is_open()) {
    return AcceptedSocket{std::move(descriptor), format_socket_address(peer)};
  }
  if (errno == EAGAIN || errno == EINTR || errno == ECONNABORTED) return AcceptedSocket{};
  return make_system_error("accept", "a connection");
}

std::string get_local_address(const FileDescriptor& socket) {
  SocketAddress address;
  getsockname(socket.get_value(), reinterpret_cast<sockaddr*>(&address.storage), &address.length);
  return format_socket_address(address);
}

Result<FileDescriptor> start_connecting(const SocketAddress& address) {
  ASSIGN_OR_RETURN(FileDescriptor socket, open_tcp_socket(address));
  if (connect(socket.get_value(), get_generic_address(address), address.length) < 0 &&
      errno != EINPROGRESS) {
    return make_system_error("open", "a connection");
  }
  return socket;
}

Status get_connect_status(const FileDescriptor& socket) {
  int error_number = 0;
  socklen_t length = sizeof(error_number);
  getsockopt(socket.get_value(), SOL_SOCKET, SO_ERROR, &error_number, &length);
  if (error_number != 0) return make_system_error("open", "a connection", error_number);
  return {};
}

bool is_socket_connected(const FileDescriptor& socket) {
  SocketAddress peer;
  return getpeername(socket.get_value(), reinterpret_cast<sockaddr*>(&peer.storage),
                     &peer.length) == 0;
}

void enable_reset_on_close(const FileDescriptor& socket) {
  const linger value{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.get_value(), SOL_SOCKET, SO_LINGER, &value, sizeof(value));
}

bool has_peer_closed(const FileDescriptor& socket) {
  pollfd request{.fd = socket.get_value(), .events = POLLRDHUP};
  return poll(&request, 1, /*timeout=*/0) == 1;
}

Status check_ports_are_free(size_t first_port, size_t port_count) {
  for (size_t port = first_port; port < first_port + port_count; ++port) {
    RETURN_IF_ERROR(open_listening_socket(fmt::format("127.0.0.1:{}", port)));
  }
  return {};
}

Result<uint16_t> find_free_ports(size_t port_count) {
  constexpr size_t kFirstPort = 2100;
  constexpr size_t kLastPort = 15999;
  constexpr int kAttemptCount = 100;
  std::random_device random_device;
  for (int attempt = 0; attempt < kAttemptCount && kFirstPort + port_count < kLastPort; ++attempt) {
    const size_t first_port =
        std::uniform_int_distribution(kFirstPort, kLastPort - port_count)(random_device);
    if (check_ports_are_free(first_port, port_count)) return first_port;
  }
  return make_error(ErrorCode::kUnavailable, "found no {} consecutive free ports from {} to {}",
                    port_count, kFirstPort, kLastPort);
}

}  // namespace reelfs
