#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <tuple>

#include "rpc/channel.h"
#include "rpc/method.h"
#include "rpc/method_names.h"
#include "rpc/server.h"

namespace reelfs::rpc {

// The RPC client and server of one event loop. It is constructed on that loop.
class Endpoint {
 public:
  struct Options {
    // Set on servers: the endpoint accepts the connections for `lane`.
    std::optional<LaneIndex> lane;
    std::string own_address;
    Duration silence_timeout = 400ms;
    // How long an answered probe suspends the detection of silence, unless a request follows.
    Duration probe_pause{};
    ConnectionLimits limits;
    // Called when a connection answers after half of its silence timeout or more.
    std::function<void()> on_late_answer;
    // Called when a connection is silent while Channel::is_handshake_pending.
    std::function<void()> on_overdue_handshake;
  };

  Endpoint(Network& network, Options options);
  Endpoint(const Endpoint&) = delete;
  Endpoint& operator=(const Endpoint&) = delete;
  ~Endpoint();

  // The reference is valid for the life of the endpoint.
  Channel& get_channel(const std::string& address, LaneIndex lane, TrafficClass traffic_class);

  // Peers below `minimum_role` get kUnauthenticated. Handlers run concurrently.
  template <typename Request>
  void register_handler(
      PeerRole minimum_role,
      std::function<Task<Result<typename Request::Response>>(Request, CallContext)> handler) {
    record_method_type(Request::kMethod, typeid(Request));
    server_->add_handler(Request::kMethod, std::make_unique<RequestHandler<Request>>(
                                               minimum_role, std::move(handler)));
  }
  template <typename Message>
  void register_message_handler(PeerRole minimum_role,
                                std::function<void(Message, CallContext)> handler) {
    record_method_type(Message::kMethod, typeid(Message));
    server_->add_handler(Message::kMethod, std::make_unique<MessageHandler<Message>>(
                                               minimum_role, std::move(handler)));
  }
  // Applies `check` to the present and the future connections, in both directions.
  void set_admission_check(AdmissionCheck check);
  // Destroys the running handlers without answering them. An owner calls this at shutdown, before
  // it destroys the services that the handlers use.
  void cancel_handlers() { server_->get_handler_scope().cancel_tasks(); }

  [[nodiscard]] Duration get_silence_timeout() const {
    return channel_environment_.silence_timeout;
  }
  void set_silence_timeout(Duration timeout) { channel_environment_.silence_timeout = timeout; }
  // See ChannelEnvironment::waits_for_accepted_connections.
  void set_waits_for_accepted_connections(bool waits) {
    channel_environment_.waits_for_accepted_connections = waits;
  }
  // Tells the servers that the calls of the next moment are interactive; see LaneLoad.
  void report_interactive_call();
  ClusterClock& get_clock() { return clock_; }
  [[nodiscard]] std::optional<LaneIndex> get_lane() const { return options_.lane; }
  [[nodiscard]] size_t get_accepted_connection_count() const {
    return server_->get_connection_count();
  }
  // Returns how often the handlers of the methods from `begin` to before `end` were called.
  [[nodiscard]] uint64_t count_calls(MethodId begin, MethodId end) const {
    return server_->count_calls(begin, end);
  }
  [[nodiscard]] std::map<MethodId, uint64_t> count_calls_by_method() const {
    return server_->count_calls_by_method();
  }

 private:
  Options options_;
  ClusterClock clock_;
  // Shared so that the network's accept handler can detect that the endpoint is gone.
  std::shared_ptr<Server> server_;
  ChannelEnvironment channel_environment_;
  std::map<std::tuple<TrafficClass, LaneIndex, std::string>, Channel, std::less<>> channels_;
};

}  // namespace reelfs::rpc
