#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/codec.h"
#include "rpc/method.h"
#include "runtime/network.h"
#include "runtime/task.h"

namespace reelfs::rpc {

// Each class has its own connection to a destination, so that it never queues behind another.
enum class TrafficClass : uint8_t { kConsensus, kMetadata, kBulk };

struct CallContext {
  // Valid for the whole call.
  const PeerIdentity* identity = nullptr;
};

// A lazily connected, automatically reconnected path to one lane of one node. While calls are
// outstanding it probes the peer, and fails them with kUnavailable when the connection closes or
// stays silent for the endpoint's silence timeout. A slow handler is therefore not a failure.
class Channel {
 public:
  // Sends `request` at most once. Transport failures are kUnavailable and kTimeout. A channel to
  // the endpoint's own lane calls the handler without encoding. Safe to cancel; the handler
  // continues.
  template <typename Request>
  Task<Result<typename Request::Response>> call(Request request, Duration timeout);
  // Sends a one-way message, or drops it if the send buffer is full.
  template <typename Message>
  void send_message(const Message& message);
  // False from a failure until the peer next answers. A channel that failed is probed in the
  // background while callers keep asking. A new channel is healthy.
  [[nodiscard]] bool is_healthy();
};

// The RPC client and server of one event loop.
class Endpoint {
 public:
  struct Options {
    // Set on servers: the endpoint accepts the connections for `lane`.
    std::optional<LaneIndex> lane;
    std::string own_address;
    Duration silence_timeout = 400ms;
  };

  Endpoint(Network& network, Options options);

  // The reference is valid for the life of the endpoint.
  Channel& get_channel(const std::string& address, LaneIndex lane, TrafficClass traffic_class);

  // Peers below `minimum_role` get kUnauthenticated. Handlers run concurrently.
  template <typename Request>
  void register_handler(
      PeerRole minimum_role,
      std::function<Task<Result<typename Request::Response>>(Request, CallContext)> handler);
  template <typename Message>
  void register_message_handler(PeerRole minimum_role,
                                std::function<void(Message, CallContext)> handler);

  // Hybrid logical clock: strictly increasing, at least the wall clock, and later than the clock of
  // every node whose frames this endpoint has received.
  WallTime get_hybrid_time();
};

}  // namespace reelfs::rpc
