#include "rpc/channel.h"

#include <algorithm>

#include "rpc/lane_load.h"
#include "rpc/relay.h"
#include "runtime/test_hooks.h"

namespace reelfs::rpc {
namespace {

// Silence is counted in timer ticks, not in elapsed time, so a pause of this process adds nothing.
constexpr int kTicksPerSilenceTimeout = 6;
// With 1, the probes of merely queued calls took up to half of an overloaded cluster's capacity.
constexpr int kProbeTick = 2;
// A silent connection is kept at first, because a paused peer resumes it without a handshake. It is
// replaced later, because TCP retransmits slowly after a long partition.
constexpr int kSilenceTimeoutsPerConnection = 3;
// One timeout of this length suffices. A silent connection thus lasts at most 48 s, and ends before
// its client's session would.
constexpr Duration kFinalSilenceTimeout = 16s;
// Each silence doubles the timeout, until the peer has answered promptly for kSlowPeerDuration.
// Otherwise no call to an overloaded peer would last until its answer, and every one be resent.
constexpr int kMaximumSilenceDoublings = 2;
constexpr Duration kSlowPeerDuration = 2s;
// Consensus has few connections and must resume soon after a partition, so its timeout is constant.
constexpr int kSilenceTimeoutsPerConsensusConnection = 4;
// Bounds Channel::is_handshake_pending.
constexpr Duration kAcceptedConnectionTimeout = 10s;
constexpr Duration kMinimumReconnectDelay = 5ms;
constexpr Duration kMaximumReconnectDelay = 100ms;
// One-way messages have no responses that would prove that their connection works.
constexpr Duration kMessageProbeInterval = 1s;
constexpr Duration kBackgroundProbeDuration = 2s;
// A connection that carries nothing for a whole period is closed. Otherwise every node would in
// time be connected to every lane of the cluster.
constexpr Duration kIdleCheckPeriod = 1min;

}  // namespace

Channel::Channel(const ChannelEnvironment& environment, std::string address, LaneIndex lane,
                 TrafficClass traffic_class, Server* local_server)
    : environment_(environment),
      address_(std::move(address)),
      lane_(lane),
      traffic_class_(traffic_class),
      local_server_(local_server),
      peer_clock_(address_ == environment.own_address
                      ? nullptr
                      : &environment.clock.get_peer_clock(address_)),
      calls_(environment.loop) {}

Channel::~Channel() {
  environment_.loop.cancel_timer(tick_timer_);
  environment_.loop.cancel_timer(idle_timer_);
}

bool Channel::is_healthy() {
  if (!failure_) return true;
  background_probe_end_time_ = environment_.loop.get_time() + kBackgroundProbeDuration;
  start_monitoring();
  return false;
}

bool Channel::is_handshake_pending() const {
  return connection_ && !has_received_frame_ && connection_->is_accepted() &&
         environment_.loop.get_time() - connect_time_ < kAcceptedConnectionTimeout;
}

void Channel::assume_health(bool is_peer_healthy) {
  if (!calls_.is_empty()) {
    if (!is_peer_healthy) silent_tick_count_ = kTicksPerSilenceTimeout << kMaximumSilenceDoublings;
  } else if (!is_peer_healthy) {
    failure_ = {ErrorCode::kUnavailable, fmt::format("{} was reported to be silent", address_)};
  } else if (connection_) {
    // Starts the probes that end a failure.
    static_cast<void>(is_healthy());
  } else {
    failure_.reset();
  }
}

Task<Result<Bytes>> Channel::call_encoded(MethodId method, SplicedString frame, Duration timeout) {
  PendingCall call(calls_, method, timeout);
  if (Status status = send_request(method, call.get_id(), std::move(frame)); !status) {
    // Suspending keeps a caller that retries from monopolizing the event loop.
    co_await sleep_for(kRejectionDelay);
    co_return make_error(std::move(status.error()));
  }
  co_await call.wait_for_completion();
  co_return std::move(call.get_outcome());
}

Task<> Channel::deliver_local_refusal(CallId id, OverdueRequestLimiter& limiter, ShardId shard) {
  Error error = co_await limiter.wait_for_refusal(shard);
  if (PendingCall* call = calls_.find_call(id)) call->complete_call(make_error(std::move(error)));
}

Task<Result<Bytes>> Channel::relay_encoded(const Channel& target, MethodId method,
                                           SplicedString frame, Duration timeout) {
  return call(
      RelayRequest{target.address_, method,
                   Bytes(std::move(frame.flatten_text())).get_slice(kFrameHeaderSize), timeout},
      timeout);
}

Status Channel::send_request(MethodId method, CallId call, SplicedString frame) {
  RETURN_IF_ERROR(send_frame({FrameKind::kRequest, method, call}, std::move(frame)));
  expect_answer();
  return {};
}

void Channel::send_message_frame(MethodId method, SplicedString frame) {
  static_cast<void>(send_frame({FrameKind::kMessage, method, kAcceptsReplies}, std::move(frame)));
  const TimePoint now = environment_.loop.get_time();
  if (!connection_ || local_server_ != nullptr || now < next_message_probe_time_) return;
  next_message_probe_time_ = now + kMessageProbeInterval;
  expect_answer();
}

Status Channel::send_frame(FrameHeader header, SplicedString frame) {
  if (frame.size() > kMaximumFrameSize) {
    return make_error(ErrorCode::kValueTooLarge,
                      "the request for method {} has {} bytes; the limit is {}", header.method,
                      frame.size(), kMaximumFrameSize);
  }
  if (!connection_) {
    if (failure_ && environment_.loop.get_time() < next_connect_time_) return make_error(*failure_);
    connection_ = environment_.network.connect_to(address_, lane_);
    connect_time_ = environment_.loop.get_time();
    has_received_frame_ = false;
    connection_->start_receiving(
        {.on_frame = [this](const Bytes& received) { receive_frame(received); },
         .on_close = [this](const Error& cause) { handle_close(cause); },
         .check_peer = [this] { return check_peer(); }});
    // A connection without a handshake has its identity at once.
    RETURN_IF_ERROR(disconnect_refused_peer());
    if (traffic_class_ == TrafficClass::kMetadata && address_ != environment_.own_address) {
      pacer_ =
          std::make_shared<FramePacer>(environment_.loop, *connection_, ConnectionSide::kCaller);
    }
    if (idle_timer_ == TimerId()) schedule_idle_check();
  }
  has_sent_since_idle_check_ = true;
  if (connection_->get_unsent_byte_count() >= environment_.maximum_unsent_bytes) {
    return make_error(ErrorCode::kUnavailable, "the send buffer to {} is full", address_);
  }
  header.wall_time = environment_.loop.get_wall_time();
  header.interactive_hop_count =
      environment_.server.get_load().get_interactive_hops(*connection_, environment_.loop);
  write_frame_header(header, frame.text);
  if (pacer_) {
    pacer_->send_frame(header, std::move(frame));
  } else {
    connection_->send_frame(std::move(frame));
  }
  return {};
}

Status Channel::check_peer() const { return environment_.server.check_admission(*connection_); }

Status Channel::disconnect_refused_peer() {
  Status status = connection_ ? check_peer() : Status();
  if (!status) drop_connection(status.error());
  return status;
}

void Channel::receive_frame(const Bytes& frame) {
  const Result<FrameHeader> header = read_frame_header(frame.get_view());
  if (!header.has_value()) {
    // Transient, because the outcome of the calls is unknown and another node may serve them.
    drop_connection({ErrorCode::kUnavailable,
                     fmt::format("connection to {}: {}", address_, header.error().message)});
    return;
  }
  if (silence_timeout_count_ > 0 || silent_tick_count_ >= kTicksPerSilenceTimeout / 2) {
    slow_answer_time_ = environment_.loop.get_time();
    if (environment_.on_late_answer) environment_.on_late_answer();
  }
  has_received_frame_ = true;
  failure_.reset();
  reconnect_backoff_.reset();
  is_answer_expected_ = false;
  // The frame may have been received many ticks ago, and have waited behind others.
  silent_tick_count_ = 0;
  silence_timeout_count_ = 0;
  if (peer_clock_ != nullptr)
    peer_clock_->record_sample(header->wall_time, environment_.loop.get_time());
  if (header->kind == FrameKind::kProbeReply && frame.size() == kFrameHeaderSize)
    probe_pause_end_time_ = environment_.loop.get_time() + environment_.probe_pause;
  if (pacer_) pacer_->record_received_frame(*header, frame);
  if (header->kind == FrameKind::kMessage) {
    environment_.server.handle_reply(*connection_, header->method,
                                     frame.get_slice(kFrameHeaderSize));
  }
  if (header->kind != FrameKind::kResponse) return;
  if (traffic_class_ == TrafficClass::kMetadata)
    calls_.record_response(header->method, header->call);
  if (PendingCall* call = calls_.find_call(header->call)) {
    call->complete_call(frame.get_slice(kFrameHeaderSize));
  }
}

void Channel::handle_close(const Error& cause) {
  is_peer_untrusted_ = cause.code == ErrorCode::kUnauthenticated;
  drop_connection({ErrorCode::kUnavailable,
                   fmt::format("connection to {} failed: {}", address_, describe_error(cause))});
  // A reset by a rebooted peer need not wait for a whole tick before the next probe.
  if (tick_timer_ != TimerId()) schedule_tick(next_connect_time_ - environment_.loop.get_time());
  if (close_handler_) close_handler_();
}

void Channel::drop_connection(const Error& error) {
  pacer_.reset();
  connection_.reset();
  received_byte_count_ = 0;
  silent_tick_count_ = 0;
  silence_timeout_count_ = 0;
  is_answer_expected_ = false;
  next_message_probe_time_ = {};
  // The delay is zero after a connection that worked, and jittered so that clients spread out.
  next_connect_time_ = environment_.loop.get_time();
  if (reconnect_backoff_) {
    next_connect_time_ += reconnect_backoff_->take_jittered_delay();
  } else {
    reconnect_backoff_.emplace(kMinimumReconnectDelay, kMaximumReconnectDelay);
  }
  if (local_server_ != nullptr) return;
  failure_ = error;
  calls_.fail_calls(error);
}

void Channel::schedule_idle_check() {
  idle_timer_ = environment_.loop.start_timer(kIdleCheckPeriod, [this] {
    idle_timer_ = TimerId();
    if (!std::exchange(has_sent_since_idle_check_, false) && calls_.is_empty()) {
      pacer_.reset();
      connection_.reset();
      received_byte_count_ = 0;
    }
    if (connection_) schedule_idle_check();
  });
}

void Channel::expect_answer() {
  is_answer_expected_ = true;
  probe_pause_end_time_ = TimePoint::min();
  start_monitoring();
}

void Channel::start_monitoring() {
  if (tick_timer_ != TimerId()) return;
  silent_tick_count_ = 0;
  if (connection_) received_byte_count_ = connection_->get_received_byte_count();
  schedule_tick(get_tick_interval());
}

Duration Channel::get_tick_interval() const {
  return environment_.silence_timeout / kTicksPerSilenceTimeout;
}

void Channel::schedule_tick(Duration delay) {
  environment_.loop.cancel_timer(tick_timer_);
  tick_due_time_ = environment_.loop.get_time() + delay;
  tick_timer_ = environment_.loop.start_timer(delay, [this] { handle_tick(); });
}

void Channel::handle_tick() {
  tick_timer_ = TimerId();
  const TimePoint now = environment_.loop.get_time();
  const bool is_probed_in_background = failure_ && now < background_probe_end_time_;
  if (calls_.is_empty() && !is_answer_expected_ && !is_probed_in_background) return;
  if (is_connect_queued()) connect_time_ = now;

  // On a slow link, a probe waits behind a large request for longer than the silence timeout.
  if (traffic_class_ == TrafficClass::kBulk && connection_ && connection_->poll_send_progress()) {
    send_progress_time_ = now;
    silent_tick_count_ = 0;
  } else if (connection_ && connection_->get_received_byte_count() != received_byte_count_) {
    received_byte_count_ = connection_->get_received_byte_count();
    silent_tick_count_ = 0;
  } else if (environment_.waits_for_accepted_connections && is_handshake_pending()) {
    silent_tick_count_ = 0;
  } else if (failure_ || now >= probe_pause_end_time_) {
    // After a late tick the peer's answer may be waiting unread in the socket.
    const bool is_late = now - tick_due_time_ > get_tick_interval();
    if (connection_ && !is_late) count_silent_tick();
    // One probe per silence timeout: more would add load to a peer that is slow from overload.
    if (!connection_ || silent_tick_count_ % kTicksPerSilenceTimeout == (failure_ ? 1 : kProbeTick))
      send_probe();
  }
  schedule_tick(get_tick_interval());
}

void Channel::send_probe() { static_cast<void>(send_frame({FrameKind::kProbe}, allocate_frame())); }

void Channel::count_silent_tick() {
  if (silent_tick_count_ == 0 && !failure_ &&
      environment_.loop.get_time() - slow_answer_time_ > kSlowPeerDuration) {
    silence_doubling_count_ = 0;
  }
  if (++silent_tick_count_ < kTicksPerSilenceTimeout << silence_doubling_count_) return;
  silent_tick_count_ = 0;
  if (is_handshake_pending() && environment_.on_overdue_handshake)
    environment_.on_overdue_handshake();
  if (is_connect_queued()) return;
  record_coverage("rpc.silent_peer");
  is_answer_expected_ = false;
  const Duration timeout = environment_.silence_timeout * (1 << silence_doubling_count_);
  const Error error{ErrorCode::kUnavailable,
                    fmt::format("{} has not answered for {} ms", address_, timeout / 1ms)};
  failure_ = error;
  calls_.fail_calls(error);
  const bool is_consensus = traffic_class_ == TrafficClass::kConsensus;
  if (!is_consensus && silence_doubling_count_ < kMaximumSilenceDoublings)
    ++silence_doubling_count_;
  ++silence_timeout_count_;
  // Another connection would only return to the end of the peer's queue of handshakes.
  if (is_handshake_pending()) return;
  if (timeout >= kFinalSilenceTimeout ||
      silence_timeout_count_ >=
          (is_consensus ? kSilenceTimeoutsPerConsensusConnection : kSilenceTimeoutsPerConnection)) {
    drop_connection(error);
  }
}

}  // namespace reelfs::rpc
