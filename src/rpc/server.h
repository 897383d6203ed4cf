// The serving half of an endpoint.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "rpc/handler.h"
#include "runtime/event_loop.h"

namespace reelfs::rpc {

// Limits of one connection. A server at a limit pauses reception; a caller at the send limit fails
// the call with kUnavailable, or drops the message.
struct ConnectionLimits {
  size_t maximum_request_count = 16384;
  size_t maximum_request_bytes = size_t{64} << 20;
  size_t maximum_unsent_bytes = size_t{64} << 20;
  // The other limits apply to the role kClient, on one endpoint. Further connections are refused.
  size_t maximum_client_connection_count = 32768;
  size_t maximum_connection_count_per_name = 16384;
  // Of requests and responses. Above it, each connection of that name is limited to 1 MiB.
  size_t maximum_bytes_per_name = size_t{1} << 30;
};

// Returns the error with which the requests of a peer are refused, if any.
using AdmissionCheck = std::function<Status(const Connection&)>;

class LaneLoad;
class RequestScheduler;

class Server {
 public:
  // A connection with unanswered requests sends a frame at least every `heartbeat_interval` while
  // the caller's probes cannot get through.
  Server(const ConnectionLimits& limits, Duration heartbeat_interval);
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server();

  void add_handler(MethodId method, std::unique_ptr<Handler> handler);
  // Returns nullptr if `method` has no handler of that kind.
  [[nodiscard]] Handler* find_handler(MethodId method, FrameKind kind) const;
  void add_connection(std::unique_ptr<Connection> connection);
  // Handles a message that the peer of the outgoing `connection` sent through a ReplyPath.
  void handle_reply(const Connection& connection, MethodId method, const Bytes& payload);
  // Applies `check` to the present and the future connections.
  void set_admission_check(AdmissionCheck check);
  Status check_admission(const Connection& connection) const {
    return admission_check_ ? admission_check_(connection) : Status();
  }
  [[nodiscard]] size_t get_connection_count() const { return connections_.size(); }
  [[nodiscard]] uint64_t count_calls(MethodId begin, MethodId end) const;
  // Omits the methods without calls. Probes are counted as kProbeMethod.
  [[nodiscard]] std::map<MethodId, uint64_t> count_calls_by_method() const;
  LaneLoad& get_load() { return *load_; }
  TaskScope& get_handler_scope() { return handler_scope_; }

 private:
  friend class ServerConnection;

  // What the client connections with one credential name use.
  struct ClientUsage {
    size_t connection_count = 0;
    size_t byte_count = 0;
  };

  EventLoop& loop_;
  ConnectionLimits limits_;
  Duration heartbeat_interval_;
  // Indexed by MethodId.
  std::vector<std::unique_ptr<Handler>> handlers_;
  std::list<std::shared_ptr<ServerConnection>> connections_;
  AdmissionCheck admission_check_;
  std::map<std::string, ClientUsage> client_usages_;
  size_t client_connection_count_ = 0;
  uint64_t probe_count_ = 0;
  std::unique_ptr<LaneLoad> load_;
  std::unique_ptr<RequestScheduler> scheduler_;
  TaskScope handler_scope_;
};

Error make_unknown_method_error(MethodId method);

}  // namespace reelfs::rpc
