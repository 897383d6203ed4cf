#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "rpc/call_table.h"
#include "rpc/cluster_clock.h"
#include "rpc/frame_pacer.h"
#include "rpc/server.h"
#include "runtime/backoff.h"

namespace reelfs::rpc {

// Each class has its own connection to a destination, so that it never queues behind another.
enum class TrafficClass : uint8_t { kConsensus, kMetadata, kBulk };

// What the channels of one endpoint share.
struct ChannelEnvironment {
  EventLoop& loop;
  Network& network;
  ClusterClock& clock;
  Server& server;
  const std::string& own_address;
  Duration silence_timeout;
  Duration probe_pause;
  size_t maximum_unsent_bytes;
  const std::function<void()>& on_late_answer;
  const std::function<void()>& on_overdue_handshake;
  // While true, the silence of a new connection that the peer's host has accepted is no failure.
  bool waits_for_accepted_connections = false;
};

// A lazily connected, automatically reconnected path to one lane of one node. While calls are
// outstanding it probes the peer, and fails them with kUnavailable when the connection closes or
// stays silent for the endpoint's silence timeout. A slow handler is therefore not a failure. That
// timeout doubles, up to twice, for a peer that was recently silent. An unused connection is closed
// after one to two minutes.
class Channel {
 public:
  // `local_server` is set if the destination is the endpoint's own lane.
  Channel(const ChannelEnvironment& environment, std::string address, LaneIndex lane,
          TrafficClass traffic_class, Server* local_server);
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel();

  // Sends `request` at most once. Transport failures are kUnavailable and kTimeout; between a
  // failed connection attempt and the next, calls fail at once. A channel to the endpoint's own
  // lane calls the handler without encoding. Safe to cancel; the handler continues. A metadata call
  // outlasts `timeout` while it is queued at the peer; see CallTable.
  template <typename Request>
  Task<Result<typename Request::Response>> call(Request request, Duration timeout) {
    if (local_server_ != nullptr) return call_local(std::move(request), timeout);
    return call_remote<typename Request::Response>(Request::kMethod, encode_frame(request), timeout,
                                                   nullptr);
  }
  // Like call, but the peer, which is another node, passes `request` on to the destination of
  // `target`.
  template <typename Request>
  Task<Result<typename Request::Response>> relay_call(const Channel& target, const Request& request,
                                                      Duration timeout) {
    return call_remote<typename Request::Response>(Request::kMethod, encode_frame(request), timeout,
                                                   &target);
  }
  // Sends the request that `frame` holds to another lane, and returns its encoded result.
  Task<Result<Bytes>> call_encoded(MethodId method, SplicedString frame, Duration timeout);
  // Sends a one-way message, or drops it if the send buffer is full. The handler must tolerate
  // loss, duplication and reordering.
  template <typename Message>
  void send_message(const Message& message) {
    send_message_frame(Message::kMethod, encode_frame(message));
  }
  // False from a failure until the peer next answers. A channel that failed is probed in the
  // background while callers keep asking. A new channel is healthy.
  [[nodiscard]] bool is_healthy();
  // The negation of is_healthy, without its probes.
  [[nodiscard]] bool has_failed() const { return failure_.has_value(); }
  // True while the channel has failed because the peer's certificate is not of this cluster.
  [[nodiscard]] bool is_peer_untrusted() const { return failure_ && is_peer_untrusted_; }
  // Applies the health that another node has observed. Outstanding calls to an unhealthy peer fail
  // at the end of the current tick, unless data arrives during it.
  void assume_health(bool is_peer_healthy);
  // True if the peer's host has recently accepted the connection, and no frame has arrived yet.
  [[nodiscard]] bool is_handshake_pending() const;
  // See Connection::is_connect_queued. That wait is no silence of the peer.
  [[nodiscard]] bool is_connect_queued() const {
    return connection_ && connection_->is_connect_queued();
  }
  // Has an empty name while the channel is not connected.
  [[nodiscard]] PeerIdentity get_peer_identity() const {
    return connection_ ? connection_->get_peer_identity() : PeerIdentity();
  }
  // Fails, and closes the connection, if the endpoint's admission check refuses the peer.
  Status disconnect_refused_peer();
  // When the transmission of a backlog of bulk requests last advanced.
  [[nodiscard]] TimePoint get_send_progress_time() const { return send_progress_time_; }
  // `handler` is called as soon as the connection is closed by the peer, reset or refused. Silence
  // does not call it. Pass nullptr to remove it.
  void set_close_handler(std::function<void()> handler) { close_handler_ = std::move(handler); }

 private:
  template <typename Response>
  struct LocalCall : PendingCall {
    using PendingCall::PendingCall;
    std::optional<Result<Response>> result;
  };

  template <typename Response>
  Task<Result<Response>> call_remote(MethodId method, SplicedString frame, Duration timeout,
                                     const Channel* relay_target) {
    CO_ASSIGN_OR_RETURN(
        const Bytes payload,
        co_await (relay_target == nullptr
                      ? call_encoded(method, std::move(frame), timeout)
                      : relay_encoded(*relay_target, method, std::move(frame), timeout)));
    CO_ASSIGN_OR_RETURN(Result<Response> result, decode_value<Result<Response>>(payload));
    co_return result;
  }

  template <typename Request, typename Response = typename Request::Response>
  Task<Result<Response>> call_local(Request request, Duration timeout) {
    Handler* handler = local_server_->find_handler(Request::kMethod, FrameKind::kRequest);
    if (handler == nullptr) co_return make_error(make_unknown_method_error(Request::kMethod));
    handler->count_call();
    // A method id belongs to one request type.
    auto& request_handler = static_cast<RequestHandler<Request>&>(*handler);
    const std::optional<ShardId> shard = RequestHandler<Request>::find_limited_shard(request);
    OverdueRequestLimiter& limiter = request_handler.get_limiter();
    LocalCall<Response> call(calls_, Request::kMethod, timeout);
    TaskScope& scope = local_server_->get_handler_scope();
    if (shard && limiter.is_at_limit(*shard)) {
      scope.spawn_task(deliver_local_refusal(call.get_id(), limiter, *shard));
    } else {
      auto task = request_handler.get_function()(std::move(request), {&local_identity_, &address_});
      scope.spawn_task(deliver_local_result(std::move(task), call.get_id(), limiter, shard));
    }
    if (!call.is_complete()) co_await call.wait_for_completion();
    if (!call.result) co_return make_error(std::move(call.get_outcome().error()));
    co_return std::move(*call.result);
  }

  template <typename Response>
  Task<> deliver_local_result(Task<Result<Response>> task, CallId id,
                              OverdueRequestLimiter& limiter, std::optional<ShardId> shard) {
    OverdueRequestLimiter::RunningRequest running(limiter, shard, nullptr);
    Result<Response> result = co_await task;
    if (auto* call = static_cast<LocalCall<Response>*>(calls_.find_call(id))) {
      call->result.emplace(std::move(result));
      call->complete_call(Bytes());
    }
  }

  static constexpr Duration kRejectionDelay = 1ms;

  Task<> deliver_local_refusal(CallId id, OverdueRequestLimiter& limiter, ShardId shard);
  Task<Result<Bytes>> relay_encoded(const Channel& target, MethodId method, SplicedString frame,
                                    Duration timeout);
  Status send_request(MethodId method, CallId call, SplicedString frame);
  void send_message_frame(MethodId method, SplicedString frame);
  Status send_frame(FrameHeader header, SplicedString frame);
  Status check_peer() const;
  void receive_frame(const Bytes& frame);
  void handle_close(const Error& cause);
  void drop_connection(const Error& error);
  void schedule_idle_check();
  void expect_answer();
  void start_monitoring();
  [[nodiscard]] Duration get_tick_interval() const;
  void schedule_tick(Duration delay);
  void handle_tick();
  void count_silent_tick();
  void send_probe();

  const ChannelEnvironment& environment_;
  std::string address_;
  LaneIndex lane_;
  TrafficClass traffic_class_;
  Server* local_server_;
  // Null for another lane of the same node.
  ClusterClock::PeerClock* peer_clock_;
  PeerIdentity local_identity_{.role = PeerRole::kNode};
  CallTable calls_;
  std::function<void()> close_handler_;

  std::unique_ptr<Connection> connection_;
  // Set while `connection_` carries metadata calls to another node.
  std::shared_ptr<FramePacer> pacer_;
  // The latest failure, until the peer next answers.
  std::optional<Error> failure_;
  bool is_peer_untrusted_ = false;
  bool has_received_frame_ = false;
  TimePoint connect_time_;
  std::optional<Backoff> reconnect_backoff_;
  TimePoint next_connect_time_;
  TimerId idle_timer_;
  bool has_sent_since_idle_check_ = false;

  TimerId tick_timer_;
  TimePoint tick_due_time_;
  uint64_t received_byte_count_ = 0;
  int silent_tick_count_ = 0;
  TimePoint send_progress_time_ = TimePoint::min();
  int silence_timeout_count_ = 0;
  int silence_doubling_count_ = 0;
  // When the peer last answered after a long silence.
  TimePoint slow_answer_time_;
  bool is_answer_expected_ = false;
  TimePoint probe_pause_end_time_;
  TimePoint next_message_probe_time_;
  TimePoint background_probe_end_time_;
};

}  // namespace reelfs::rpc
