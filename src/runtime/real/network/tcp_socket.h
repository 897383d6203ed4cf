// Non-blocking TCP sockets.
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs {

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = sizeof(storage);
};

// Never empty.
using SocketAddresses = std::vector<SocketAddress>;

struct AcceptedSocket {
  FileDescriptor descriptor;
  std::string peer_address;
};

// Parses "host:port" or "[IPv6 address]:port".
Result<HostAndPort> parse_address(const std::string& address);
// Fails without blocking if the host is not an IP address.
Result<SocketAddress> resolve_numeric_address(const std::string& address);
// May block on DNS. Fails with kTimeout if no name server answers.
Result<SocketAddresses> resolve_all_addresses(const std::string& address);
// Returns the first of those.
Result<SocketAddress> resolve_address(const std::string& address);

Result<FileDescriptor> open_listening_socket(const std::string& address);
// Returns a closed descriptor if no connection is pending.
Result<AcceptedSocket> accept_socket(const FileDescriptor& listener);
// Returns the "host:port" of this end of a connection.
std::string get_local_address(const FileDescriptor& socket);
// The socket becomes writable when the attempt ends; get_connect_status then has the outcome.
Result<FileDescriptor> start_connecting(const SocketAddress& address);
Status get_connect_status(const FileDescriptor& socket);
bool is_socket_connected(const FileDescriptor& socket);
// Makes closing `socket`, also by the death of the process, discard its unacknowledged output.
void enable_reset_on_close(const FileDescriptor& socket);
// True if the peer has closed or reset the connection, even if unread input remains.
[[nodiscard]] bool has_peer_closed(const FileDescriptor& socket);

// Checks that a server could listen on each of these loopback ports.
Status check_ports_are_free(size_t first_port, size_t port_count);
// Returns the first of `port_count` consecutive loopback ports that are unused now. They are below
// the ephemeral range, so no outgoing connection takes one while its server restarts.
Result<uint16_t> find_free_ports(size_t port_count);

}  // namespace reelfs
