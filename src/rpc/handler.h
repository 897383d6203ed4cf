// The typed adapters between frames and registered handlers.
#pragma once

#include <any>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "rpc/frame.h"
#include "rpc/overdue_request_limiter.h"
#include "rpc/reply_path.h"
#include "runtime/network.h"
#include "runtime/task_scope.h"

namespace reelfs::rpc {

inline constexpr Duration kClockAgreementTolerance = 200ms;

// The pointers are valid for the whole call.
struct CallContext {
  const PeerIdentity* identity = nullptr;
  const std::string* peer_address = nullptr;
  // Where a handler caches what it derives from the two fields above. Null in a local call.
  std::any* connection_state = nullptr;
  // Set for a remote request, and for a one-way message whose sender accepts replies.
  const ReplyPath* reply_path = nullptr;
  TransportVersion transport_version = kNewestTransportVersion;
  // Since this time, the own clock has lost at most kClockAgreementTolerance against the times in
  // the peer's requests. A clock that stops, as in a paused virtual machine, thereby restarts it.
  TimePoint clock_agreement_time = TimePoint::max();

  // True for a request of a release before 0.5.0, which refuses a response with a newer field.
  [[nodiscard]] bool is_from_previous_release() const {
    return transport_version < kNewestTransportVersion;
  }
};

class ServerConnection;

// A received request or message. It keeps its CallContext valid.
struct IncomingCall {
  [[nodiscard]] CallContext get_context() const;
  // One of these is called exactly once for a request. They have no effect for a message.
  void send_response(SplicedString frame) const;
  void send_error(Error error) const;
  void reject_malformed_payload() const;
  // Counts a response against the connection's limits while it is being produced.
  void reserve_response_bytes(size_t byte_count);
  // Stops counting the request against the connection's limits. It is still answered.
  void release_charge();

  std::shared_ptr<ServerConnection> connection;
  FrameHeader header;
  // The frame and the reserved response.
  size_t charged_bytes = 0;
  bool is_charged = true;
};

class Handler {
 public:
  Handler(FrameKind kind, PeerRole minimum_role) : kind_(kind), minimum_role_(minimum_role) {}
  virtual ~Handler() = default;

  virtual void handle_payload(const Bytes& payload, IncomingCall call, TaskScope& scope) = 0;
  // Handles a one-way message, also one that arrived on a channel. Drops a malformed `payload`.
  virtual void handle_message(const Bytes& /*payload*/, CallContext /*context*/) {}
  [[nodiscard]] FrameKind get_kind() const { return kind_; }
  [[nodiscard]] PeerRole get_minimum_role() const { return minimum_role_; }
  void count_call() { ++call_count_; }
  [[nodiscard]] uint64_t get_call_count() const { return call_count_; }

 private:
  FrameKind kind_;
  PeerRole minimum_role_;
  uint64_t call_count_ = 0;
};

template <typename Request>
class RequestHandler final : public Handler {
 public:
  using Function = std::function<Task<Result<typename Request::Response>>(Request, CallContext)>;

  RequestHandler(PeerRole minimum_role, Function function)
      : Handler(FrameKind::kRequest, minimum_role), function_(std::move(function)) {}

  [[nodiscard]] const Function& get_function() const { return function_; }
  OverdueRequestLimiter& get_limiter() { return limiter_; }
  // Returns nothing for a request that the OverdueRequestLimiter does not limit.
  static std::optional<ShardId> find_limited_shard(const Request& request) {
    if constexpr (requires { request.get_limited_shard(); }) {
      return request.get_limited_shard();
    } else {
      return std::nullopt;
    }
  }

  void handle_payload(const Bytes& payload, IncomingCall call, TaskScope& scope) override {
    Result<Request> request = decode_value<Request>(payload);
    if (!request.has_value()) {
      call.reject_malformed_payload();
      return;
    }
    const std::optional<ShardId> shard = find_limited_shard(*request);
    if (shard && limiter_.is_at_limit(*shard)) {
      scope.spawn_task(send_refusal(std::move(call), *shard));
      return;
    }
    if constexpr (requires { request->estimate_response_size(); }) {
      call.reserve_response_bytes(request->estimate_response_size());
    }
    auto task = function_(std::move(*request), call.get_context());
    scope.spawn_task(send_result(std::move(task), std::move(call), shard));
  }

 private:
  Task<> send_result(Task<Result<typename Request::Response>> task, IncomingCall call,
                     std::optional<ShardId> shard) {
    OverdueRequestLimiter::RunningRequest running(limiter_, shard, &call);
    call.send_response(encode_frame(co_await task));
  }

  Task<> send_refusal(IncomingCall call, ShardId shard) {
    call.release_charge();
    call.send_error(co_await limiter_.wait_for_refusal(shard));
  }

  Function function_;
  OverdueRequestLimiter limiter_;
};

template <typename Message>
class MessageHandler final : public Handler {
 public:
  using Function = std::function<void(Message, CallContext)>;

  MessageHandler(PeerRole minimum_role, Function function)
      : Handler(FrameKind::kMessage, minimum_role), function_(std::move(function)) {}

  void handle_payload(const Bytes& payload, IncomingCall call, TaskScope& /*scope*/) override {
    handle_message(payload, call.get_context());
  }

  void handle_message(const Bytes& payload, CallContext context) override {
    Result<Message> message = decode_value<Message>(payload);
    if (message.has_value()) function_(std::move(*message), context);
  }

 private:
  Function function_;
};

}  // namespace reelfs::rpc
