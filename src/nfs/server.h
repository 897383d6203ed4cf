#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "gateway/gateway.h"
#include "runtime/record_network.h"

namespace reelfs::nfs {

struct LaneServices;
struct NodeServices;

struct ConnectionAddresses {
  // Both are "host:port".
  std::string local_address;
  std::string peer_address;
};

// The NFS front end of one lane. It has no durable state, so closing a connection at any
// instant is safe: the client resends its requests to any node.
class Server {
 public:
  // Accepts the calling lane's share of the connections of `network`.
  Server(RecordNetwork& network, NodeServices& node_services, gateway::Gateway& gateway,
         ShardRouter& router, std::function<Task<Result<FileSystemUsage>>()> read_usage);
  ~Server();

  [[nodiscard]] std::vector<ConnectionAddresses> list_connections() const;
  // Closes the selected connections, and abandons their requests.
  void close_connections(const std::function<bool(const ConnectionAddresses&)>& is_selected);
  [[nodiscard]] size_t get_connection_count() const { return connections_.size(); }
  // The number of RPC calls received since the start.
  [[nodiscard]] uint64_t get_call_count() const { return call_count_; }

 private:
  class ClientConnection;

  void add_connection(std::unique_ptr<Connection> connection, std::string local_address);

  std::unique_ptr<LaneServices> services_;
  uint64_t accepted_count_ = 0;
  uint64_t call_count_ = 0;
  std::map<uint64_t, std::unique_ptr<ClientConnection>> connections_;
  // The newest connections whose peers had no export when they connected.
  std::deque<uint64_t> refused_ids_;
};

}  // namespace reelfs::nfs
