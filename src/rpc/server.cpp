#include "rpc/server.h"

#include <algorithm>

#include "base/check.h"
#include "rpc/duplicate_filter.h"
#include "rpc/frame_pacer.h"
#include "rpc/request_scheduler.h"
#include "rpc/request_throttle.h"
#include "runtime/test_hooks.h"

namespace reelfs::rpc {

// An accepted connection. Running handlers keep it allocated after it has closed.
class ServerConnection : public std::enable_shared_from_this<ServerConnection> {
 public:
  using Position = std::list<std::shared_ptr<ServerConnection>>::iterator;

  ServerConnection(Server& server, std::unique_ptr<Connection> connection)
      : server_(server),
        identity_(connection->get_peer_identity()),
        peer_address_(connection->get_peer_address()),
        transport_version_(connection->get_transport_version()),
        connection_(std::move(connection)) {}

  void start_receiving(Position position) {
    position_ = position;
    reply_path_ = ReplyPath(weak_from_this());
    if (identity_.role == PeerRole::kClient) count_client_connection();
    if (identity_.role != PeerRole::kNode) throttle_.emplace(server_.loop_, *server_.load_);
    check_admission();
    connection_->start_receiving({.on_frame = [this](const Bytes& frame) { receive_frame(frame); },
                                  .on_close = [this](const Error&) { close_connection(); }});
  }

  // May destroy this object.
  void close_connection() {
    server_.loop_.cancel_timer(pause_timer_);
    server_.loop_.cancel_timer(refusal_timer_);
    if (usage_ != nullptr) {
      --server_.client_connection_count_;
      usage_->byte_count -= reported_bytes_;
      if (--usage_->connection_count == 0) server_.client_usages_.erase(identity_.name);
      usage_ = nullptr;
    }
    throttle_.reset();
    pacer_.reset();
    connection_.reset();
    server_.connections_.erase(position_);
  }

  void check_admission() {
    Status status = server_.check_admission(*connection_);
    if (!status) refuse_connection(std::move(status.error()));
  }

  [[nodiscard]] CallContext get_context(const FrameHeader& header) {
    const bool accepts_replies =
        header.kind == FrameKind::kRequest || header.call == kAcceptsReplies;
    return {&identity_,         &peer_address_,
            &handler_state_,    accepts_replies ? &reply_path_ : nullptr,
            transport_version_, clock_agreement_time_};
  }

  bool try_send_message(MethodId method, SplicedString frame) {
    if (!connection_ || is_paused_) return false;
    send_frame({FrameKind::kMessage, method}, std::move(frame));
    update_flow_control();
    return true;
  }

  // Nodes send their clients' requests over few connections, which must not wait for each other.
  size_t reserve_response_bytes(size_t byte_count) {
    if (identity_.role == PeerRole::kNode) return 0;
    request_bytes_ += byte_count;
    return byte_count;
  }

  // A paused connection resumes at its next poll.
  void release_charge(const IncomingCall& call) {
    if (!call.is_charged) return;
    --request_count_;
    request_bytes_ -= call.charged_bytes;
  }

  void finish_request(const IncomingCall& call, SplicedString response) {
    release_charge(call);
    if (!connection_) return;
    if (throttle_) throttle_->finish_request();
    send_frame({FrameKind::kResponse, call.header.method, call.header.call}, std::move(response));
    update_flow_control();
  }

 private:
  // The transport does not report that its send buffer has drained, so a paused connection polls.
  static constexpr Duration kPausePollInterval = 2ms;
  // A refused connection stays open for this long, so that its peer learns the cause.
  static constexpr Duration kRefusalDuration = 1s;
  static constexpr size_t kThrottledByteLimit = size_t{1} << 20;

  void refuse_connection(Error cause) {
    if (refusal_) return;
    refusal_ = std::move(cause);
    refusal_timer_ = server_.loop_.start_timer(kRefusalDuration, [this] {
      refusal_timer_ = TimerId();
      close_connection();
    });
  }

  void count_client_connection() {
    const ConnectionLimits& limits = server_.limits_;
    usage_ = &server_.client_usages_[identity_.name];
    ++server_.client_connection_count_;
    if (++usage_->connection_count > limits.maximum_connection_count_per_name) {
      refuse_connection(
          {ErrorCode::kUnavailable,
           fmt::format("credential '{}' has the maximum of {} connections to one lane",
                       identity_.name, limits.maximum_connection_count_per_name)});
    } else if (server_.client_connection_count_ > limits.maximum_client_connection_count) {
      refuse_connection(
          {ErrorCode::kUnavailable, fmt::format("the lane has the maximum of {} client connections",
                                                limits.maximum_client_connection_count)});
    }
  }

  // Returns true if this connection must pause because all those of its name use too much memory.
  bool update_client_usage(size_t byte_count) {
    if (usage_ == nullptr) return false;
    usage_->byte_count += byte_count - std::exchange(reported_bytes_, byte_count);
    return byte_count >= kThrottledByteLimit &&
           usage_->byte_count >= server_.limits_.maximum_bytes_per_name;
  }

  void receive_frame(const Bytes& frame) {
    const Result<FrameHeader> header = read_frame_header(frame.get_view());
    if (has_error(header, ErrorCode::kCorruptData)) {
      close_connection();
      return;
    }
    if (header.has_value()) pacer_->record_received_frame(*header, frame);
    if (header.has_value() && header->interactive_hop_count > 0) {
      server_.load_->record_interactive_hops(header->interactive_hop_count,
                                             server_.loop_.get_time());
    }
    if (header.has_value() && header->kind == FrameKind::kRequest)
      compare_clocks(header->wall_time);
    // The header of the reply tells a caller of another version which version this server uses.
    if (!header.has_value() || header->kind == FrameKind::kProbe) {
      ++server_.probe_count_;
      send_frame({FrameKind::kProbeReply}, allocate_frame());
    } else if (header->kind != FrameKind::kProbeReply) {
      if (header->kind != FrameKind::kRequest) {
        dispatch_call(*header, frame);
      } else if (admit_request(header->call, frame.size())) {
        throttle_request(*header, frame);
      }
    }
    update_flow_control();
  }

  // A delayed frame or a step of the peer's clock can only restart the agreement needlessly.
  void compare_clocks(WallTime sent_time) {
    const TimePoint now = server_.loop_.get_time();
    // The limits exclude an overflow.
    const Duration offset =
        now.time_since_epoch() -
        std::clamp(sent_time.time_since_epoch(), Duration::min() / 2, Duration::max() / 2);
    if (!largest_clock_offset_ || offset + kClockAgreementTolerance < *largest_clock_offset_) {
      clock_agreement_time_ = now;
      largest_clock_offset_ = offset;
    }
    largest_clock_offset_ = std::max(*largest_clock_offset_, offset);
  }

  bool admit_request(CallId call, size_t frame_size) {
    if (!duplicate_filter_.insert_call(call)) {
      record_coverage("rpc.duplicate_request");
      return false;
    }
    if (request_count_ == 0) {
      silence_start_time_ = server_.loop_.get_time();
    } else {
      send_heartbeat_if_due();
    }
    ++request_count_;
    request_bytes_ += frame_size;
    return true;
  }

  // Unknown methods share one turn, so that a peer cannot invent more.
  [[nodiscard]] MethodId get_queue_key(const FrameHeader& header) const {
    return server_.find_handler(header.method, header.kind) != nullptr ? header.method : MethodId();
  }

  void throttle_request(const FrameHeader& header, const Bytes& frame) {
    if (!throttle_ || throttle_->try_start_request()) {
      start_or_queue_request(header, frame);
      return;
    }
    throttle_->queue_request(get_queue_key(header),
                             [this, header, frame] { start_or_queue_request(header, frame); });
  }

  void start_or_queue_request(const FrameHeader& header, const Bytes& frame) {
    if (server_.scheduler_->try_join_batch()) {
      dispatch_call(header, frame);
      return;
    }
    server_.scheduler_->queue_request(get_queue_key(header), this,
                                      [self = shared_from_this(), header, frame] {
                                        if (self->connection_) self->dispatch_call(header, frame);
                                      });
  }

  void dispatch_call(const FrameHeader& header, const Bytes& frame) {
    IncomingCall call{shared_from_this(), header, frame.size()};
    Handler* handler = server_.find_handler(call.header.method, call.header.kind);
    if (refusal_) {
      call.send_error(*refusal_);
    } else if (handler == nullptr) {
      call.send_error(make_unknown_method_error(call.header.method));
    } else if (identity_.role < handler->get_minimum_role()) {
      call.send_error({ErrorCode::kUnauthenticated,
                       fmt::format("the role of credential '{}' does not allow method {}",
                                   identity_.name, call.header.method)});
    } else {
      handler->count_call();
      handler->handle_payload(frame.get_slice(kFrameHeaderSize), std::move(call),
                              server_.handler_scope_);
    }
  }

  void send_frame(FrameHeader header, SplicedString frame) {
    header.wall_time = server_.loop_.get_wall_time();
    write_frame_header(header, frame.text);
    pacer_->send_frame(header, std::move(frame));
    silence_start_time_.reset();
  }

  // The caller's probes wait behind its requests, so a backlog must not look like silence.
  void send_heartbeat_if_due() {
    const TimePoint now = server_.loop_.get_time();
    if (!silence_start_time_) {
      silence_start_time_ = now;
    } else if (now - *silence_start_time_ >= server_.heartbeat_interval_ &&
               connection_->get_unsent_byte_count() == 0) {
      send_frame({FrameKind::kProbeReply}, allocate_frame());
    }
  }

  void update_flow_control() {
    const ConnectionLimits& limits = server_.limits_;
    const size_t unsent_bytes = connection_->get_unsent_byte_count();
    const bool is_at_limit = update_client_usage(request_bytes_ + unsent_bytes) ||
                             request_count_ >= limits.maximum_request_count ||
                             request_bytes_ >= limits.maximum_request_bytes ||
                             unsent_bytes >= limits.maximum_unsent_bytes;
    if (is_at_limit != is_paused_) {
      is_paused_ = is_at_limit;
      connection_->set_receiving_paused(is_paused_);
    }
    if (!is_paused_ || pause_timer_ != TimerId()) return;
    record_coverage("rpc.reception_paused");
    pause_timer_ = server_.loop_.start_timer(kPausePollInterval, [this] {
      pause_timer_ = TimerId();
      send_heartbeat_if_due();
      update_flow_control();
    });
  }

  Server& server_;
  Position position_;
  PeerIdentity identity_;
  std::string peer_address_;
  TransportVersion transport_version_;
  // Both are null after the connection has closed.
  std::unique_ptr<Connection> connection_;
  std::shared_ptr<FramePacer> pacer_ =
      std::make_shared<FramePacer>(server_.loop_, *connection_, ConnectionSide::kServer);
  // Set for a client or an administrator while the connection is open.
  std::optional<RequestThrottle> throttle_;
  DuplicateFilter duplicate_filter_;
  // Includes the waiting requests, but not the overdue ones.
  size_t request_count_ = 0;
  size_t request_bytes_ = 0;
  // A time since which the caller has been waiting and nothing was sent.
  std::optional<TimePoint> silence_start_time_;
  TimePoint clock_agreement_time_ = TimePoint::max();
  // The own monotonic clock minus the peer's wall clock, since clock_agreement_time_.
  std::optional<Duration> largest_clock_offset_;
  bool is_paused_ = false;
  TimerId pause_timer_;
  std::optional<Error> refusal_;
  TimerId refusal_timer_;
  // Set for a client while the connection is open.
  Server::ClientUsage* usage_ = nullptr;
  size_t reported_bytes_ = 0;
  std::any handler_state_;
  ReplyPath reply_path_;
};

bool ReplyPath::try_send_frame(MethodId method, SplicedString frame) const {
  const std::shared_ptr<ServerConnection> connection = connection_.lock();
  return connection && connection->try_send_message(method, std::move(frame));
}

CallContext IncomingCall::get_context() const { return connection->get_context(header); }

void IncomingCall::reserve_response_bytes(size_t byte_count) {
  charged_bytes += connection->reserve_response_bytes(byte_count);
}

void IncomingCall::release_charge() {
  connection->release_charge(*this);
  is_charged = false;
}

void IncomingCall::send_response(SplicedString frame) const {
  if (header.kind != FrameKind::kRequest) return;
  if (frame.size() > kMaximumFrameSize) {
    frame = encode_frame(Status(make_error(
        ErrorCode::kValueTooLarge, "the response to method {} has {} bytes; the limit is {}",
        header.method, frame.size(), kMaximumFrameSize)));
  }
  connection->finish_request(*this, std::move(frame));
}

// A failed Status has the same encoding as any failed Result.
void IncomingCall::send_error(Error error) const {
  send_response(encode_frame(Status(make_error(std::move(error)))));
}

void IncomingCall::reject_malformed_payload() const {
  send_error(
      {ErrorCode::kCorruptData,
       fmt::format("the request for method {} is malformed or has a newer format", header.method)});
}

Server::Server(const ConnectionLimits& limits, Duration heartbeat_interval)
    : loop_(get_loop()),
      limits_(limits),
      heartbeat_interval_(heartbeat_interval),
      load_(std::make_unique<LaneLoad>()),
      scheduler_(std::make_unique<RequestScheduler>()) {}

Server::~Server() {
  handler_scope_.cancel_tasks();
  while (!connections_.empty()) connections_.front()->close_connection();
}

void Server::add_handler(MethodId method, std::unique_ptr<Handler> handler) {
  if (method.value >= handlers_.size()) handlers_.resize(method.value + 1);
  REELFS_CHECK(!handlers_[method.value], "method {} already has a handler", method);
  handlers_[method.value] = std::move(handler);
}

Handler* Server::find_handler(MethodId method, FrameKind kind) const {
  Handler* handler = method.value < handlers_.size() ? handlers_[method.value].get() : nullptr;
  return handler != nullptr && handler->get_kind() == kind ? handler : nullptr;
}

uint64_t Server::count_calls(MethodId begin, MethodId end) const {
  uint64_t count = 0;
  for (size_t index = begin.value; index < end.value && index < handlers_.size(); ++index) {
    if (handlers_[index] != nullptr) count += handlers_[index]->get_call_count();
  }
  return count;
}

std::map<MethodId, uint64_t> Server::count_calls_by_method() const {
  std::map<MethodId, uint64_t> counts{{kProbeMethod, probe_count_}};
  for (MethodId method; method.value < handlers_.size(); method = method.get_next()) {
    if (const uint64_t count = count_calls(method, method.get_next())) counts[method] = count;
  }
  return counts;
}

void Server::add_connection(std::unique_ptr<Connection> connection) {
  connections_.push_front(std::make_shared<ServerConnection>(*this, std::move(connection)));
  connections_.front()->start_receiving(connections_.begin());
}

void Server::handle_reply(const Connection& connection, MethodId method, const Bytes& payload) {
  const PeerIdentity& identity = connection.get_peer_identity();
  Handler* handler = find_handler(method, FrameKind::kMessage);
  if (handler == nullptr || identity.role < handler->get_minimum_role()) return;
  if (!check_admission(connection)) return;
  handler->count_call();
  handler->handle_message(payload, {&identity, &connection.get_peer_address()});
}

void Server::set_admission_check(AdmissionCheck check) {
  admission_check_ = std::move(check);
  for (const auto& connection : connections_) connection->check_admission();
}

Error make_unknown_method_error(MethodId method) {
  return {ErrorCode::kNotSupported, fmt::format("the server has no handler for method {}", method)};
}

}  // namespace reelfs::rpc
