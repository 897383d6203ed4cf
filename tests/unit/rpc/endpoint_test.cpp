#include "rpc/endpoint.h"

#include <gmock/gmock.h>

#include "runtime/wait_for_all.h"
#include "support/simulated_test.h"

namespace reelfs::rpc {
namespace {

struct EchoRequest {
  static constexpr MethodId kMethod{900};
  using Response = std::string;
  std::string text;
  Duration delay{};
  size_t reserved_bytes = 0;

  [[nodiscard]] size_t estimate_response_size() const { return reserved_bytes; }
};
struct NodeOnlyRequest {
  static constexpr MethodId kMethod{901};
  using Response = Empty;
};
struct UnregisteredRequest {
  static constexpr MethodId kMethod{902};
  using Response = Empty;
};
struct MalformedEchoRequest {
  static constexpr MethodId kMethod = EchoRequest::kMethod;
  using Response = std::string;
  int length_without_content = 0;
};
struct CounterMessage {
  static constexpr MethodId kMethod{903};
  int increment = 0;
};

constexpr char kServerAddress[] = "server:1";

struct EchoServer {
  EchoServer(Process& process, ConnectionLimits limits)
      : endpoint(process.get_network(),
                 {.lane = LaneIndex(0), .own_address = kServerAddress, .limits = limits}) {
    endpoint.register_handler<EchoRequest>(
        PeerRole::kClient,
        [this](EchoRequest request, CallContext) { return echo_text(std::move(request)); });
    endpoint.register_handler<NodeOnlyRequest>(
        PeerRole::kNode, [](NodeOnlyRequest, CallContext) -> Task<Result<Empty>> {
          co_return make_error(ErrorCode::kNotFound, "handler error");
        });
    endpoint.register_message_handler<CounterMessage>(
        PeerRole::kClient, [this](CounterMessage message, CallContext context) {
          counter += message.increment;
          reply_path = context.reply_path == nullptr ? ReplyPath() : *context.reply_path;
        });
    EXPECT_TRUE(process.get_network().listen_on(kServerAddress));
  }

  Task<Result<std::string>> echo_text(EchoRequest request) {
    maximum_running_count = std::max(maximum_running_count, ++started_count - finished_count);
    if (request.delay > Duration()) co_await sleep_for(request.delay);
    ++finished_count;
    co_return request.text;
  }

  int started_count = 0;
  int finished_count = 0;
  int maximum_running_count = 0;
  int counter = 0;
  ReplyPath reply_path;
  Endpoint endpoint;
};

class EndpointTest : public SimulatedTest {
 protected:
  EndpointTest() { start_server(); }

  void start_server(ConnectionLimits limits = {}) {
    server_host_.kill_process();
    SimulatedProcess& process = server_host_.start_process();
    server_ = &process.create_object<EchoServer>(process, limits);
  }
  static Channel& get_server_channel(Endpoint& endpoint) {
    return endpoint.get_channel(kServerAddress, LaneIndex(0), TrafficClass::kMetadata);
  }
  Task<Result<std::string>> call_echo(Duration delay = {}, Duration timeout = 60s) {
    return channel_.call(EchoRequest{"text", delay}, timeout);
  }
  // Returns an endpoint in a new process that has the client role.
  std::pair<SimulatedProcess&, Endpoint&> start_client() {
    SimulatedProcess& process = simulator_.create_host("client").start_process(PeerRole::kClient);
    return {process, process.create_object<Endpoint>(process.get_network(), Endpoint::Options())};
  }

  SimulatedHost& server_host_ = simulator_.create_host("server");
  EchoServer* server_ = nullptr;
  Endpoint endpoint_{simulator_.get_test_process().get_network(), {}};
  Channel& channel_ = get_server_channel(endpoint_);
};

CO_TEST_F(EndpointTest, ReturnsResponsesAndHandlerErrors) {
  EXPECT_EQ((co_await call_echo()).value_or(""), "text");
  const auto failed = co_await channel_.call(NodeOnlyRequest{}, 1s);
  CO_ASSERT_TRUE(has_error(failed, ErrorCode::kNotFound));
  EXPECT_EQ(failed.error().message, "handler error");
}

CO_TEST_F(EndpointTest, QueuedAndBlockedCallsCauseFewProbes) {
  Endpoint endpoint(simulator_.get_test_process().get_network(),
                    {.silence_timeout = 240ms, .probe_pause = 750ms});
  Channel& channel = get_server_channel(endpoint);
  CO_ASSERT_OK(co_await channel.call(EchoRequest{"queued", 70ms}, 10s));
  EXPECT_EQ(server_->endpoint.count_calls_by_method()[kProbeMethod], 0);
  CO_ASSERT_OK(co_await channel.call(EchoRequest{"blocked", 2s}, 10s));
  EXPECT_THAT(
      server_->endpoint.count_calls_by_method(),
      testing::ElementsAre(testing::Pair(kProbeMethod, 3), testing::Pair(EchoRequest::kMethod, 2)));
}

CO_TEST_F(EndpointTest, ClockFollowsNodesButNotClients) {
  constexpr Duration kClockError = kClockTolerance / 2;
  auto [process, endpoint] = start_client();
  process.get_host().shift_wall_clock(kClockError);
  CO_ASSERT_OK(co_await run_on_loop(process.get_main_loop(),
                                    get_server_channel(endpoint).call(EchoRequest{}, 1s)));
  EXPECT_LT(server_->endpoint.get_clock().get_time(), get_loop().get_wall_time() + kClockError / 2);

  server_host_.shift_wall_clock(kClockError);
  const WallTime server_time = server_->endpoint.get_clock().get_time();
  CO_ASSERT_OK(co_await call_echo());
  EXPECT_GT(endpoint_.get_clock().get_time(), server_time);
}

TEST_F(EndpointTest, RefusesClientConnectionsAboveTheLimitsUntilOneCloses) {
  start_server({.maximum_client_connection_count = 3, .maximum_connection_count_per_name = 2});
  std::vector<SimulatedHost*> hosts;
  const auto get_refusal = [&](const std::string& name) {
    hosts.push_back(&simulator_.create_host(fmt::format("host{}", hosts.size())));
    SimulatedProcess& process = hosts.back()->start_process(PeerRole::kClient, name);
    auto& endpoint = process.create_object<Endpoint>(process.get_network(), Endpoint::Options());
    const auto response = simulator_.run_task(process.get_main_loop(),
                                              get_server_channel(endpoint).call(EchoRequest(), 1s));
    simulator_.run_for(2s);
    return response ? "" : response.error().message;
  };
  EXPECT_EQ(get_refusal("a") + get_refusal("a"), "");
  EXPECT_THAT(get_refusal("a"), testing::HasSubstr("'a' has the maximum of 2 connections"));
  EXPECT_EQ(get_refusal("b"), "");
  EXPECT_THAT(get_refusal("c"), testing::HasSubstr("maximum of 3 client connections"));
  EXPECT_TRUE(is_ok(simulator_.run_task(call_echo())));
  hosts.front()->kill_process();
  simulator_.run_for(1s);
  EXPECT_EQ(get_refusal("a"), "");
}

TEST_F(EndpointTest, CountsExpectedResponsesAgainstTheMemoryOfAClient) {
  constexpr size_t kResponseSize = size_t{1} << 20;
  auto [process, endpoint] = start_client();
  for (const ConnectionLimits limits :
       {ConnectionLimits{.maximum_request_bytes = 4 * kResponseSize},
        ConnectionLimits{.maximum_bytes_per_name = 4 * kResponseSize}}) {
    start_server(limits);
    simulator_.run_for(1s);
    std::vector<Task<Result<std::string>>> calls;
    while (calls.size() < 20)
      calls.push_back(get_server_channel(endpoint).call(EchoRequest{"", 10ms, kResponseSize}, 10s));
    for (const auto& response :
         simulator_.run_task(process.get_main_loop(), wait_for_all(std::move(calls))))
      EXPECT_TRUE(is_ok(response));
    EXPECT_EQ(server_->maximum_running_count, 4);
  }
}

CO_TEST_F(EndpointTest, RejectsUnknownMethodsAndMalformedOrOversizedRequests) {
  EXPECT_TRUE(
      has_error(co_await channel_.call(UnregisteredRequest{}, 1s), ErrorCode::kNotSupported));
  EXPECT_TRUE(
      has_error(co_await channel_.call(MalformedEchoRequest{50}, 1s), ErrorCode::kCorruptData));
  EXPECT_TRUE(
      has_error(co_await channel_.call(EchoRequest{std::string(kMaximumFrameSize, 'x')}, 1s),
                ErrorCode::kValueTooLarge));
  EXPECT_TRUE(is_ok(co_await call_echo()));
}

CO_TEST_F(EndpointTest, RejectsPeerBelowMinimumRole) {
  auto [process, endpoint] = start_client();
  const auto result = co_await run_on_loop(
      process.get_main_loop(), get_server_channel(endpoint).call(NodeOnlyRequest{}, 1s));
  EXPECT_TRUE(has_error(result, ErrorCode::kUnauthenticated));
}

CO_TEST_F(EndpointTest, AnswersOtherProtocolVersionWithItsOwnAndClosesOnMalformedHeader) {
  auto connection =
      simulator_.get_test_process().get_network().connect_to(kServerAddress, LaneIndex(0));
  const Future<Bytes> reply;
  const Future<Error> close_cause;
  connection->start_receiving({[&](Bytes frame) { reply.set_value(std::move(frame)); },
                               [&](Error cause) { close_cause.set_value(std::move(cause)); }});
  const std::string newer_frame(kFrameHeaderSize, kProtocolVersion + 1);
  connection->send_frame(newer_frame);
  EXPECT_EQ((co_await reply.get_value()).get_view()[0], kProtocolVersion);
  EXPECT_THAT(read_frame_header(newer_frame).error().message, testing::HasSubstr("version 2"));
  connection->send_frame(std::string(3, kProtocolVersion));
  EXPECT_TRUE(co_await close_cause.wait_for(1s));
}

CO_TEST_F(EndpointTest, SlowHandlerIsNotAFailureButTimesOut) {
  EXPECT_TRUE(is_ok(co_await call_echo(10s)));
  const Duration start_time = simulator_.get_time();
  EXPECT_TRUE(has_error(co_await call_echo(10s, 30ms), ErrorCode::kTimeout));
  EXPECT_LT(simulator_.get_time() - start_time, 32ms);
  EXPECT_TRUE(channel_.is_healthy());
}

CO_TEST_F(EndpointTest, SilentPeerFailsCallsAndRecoversThroughBackgroundProbes) {
  CO_ASSERT_OK(co_await call_echo());
  server_host_.cut_power();
  const Duration start_time = simulator_.get_time();
  EXPECT_TRUE(has_error(co_await call_echo(), ErrorCode::kUnavailable));
  EXPECT_LT(simulator_.get_time() - start_time, 500ms);
  EXPECT_FALSE(co_await wait_until([&] { return channel_.is_healthy(); }, 5s));
  start_server();
  EXPECT_TRUE(co_await wait_until([&] { return channel_.is_healthy(); }, 300ms));
  EXPECT_TRUE(is_ok(co_await call_echo()));
}

CO_TEST_F(EndpointTest, SilentPeerGetsOneProbeBeforeTheCallFails) {
  struct SilentServer {
    std::unique_ptr<Connection> connection;
    int frame_count = 0;
  };
  server_host_.kill_process();
  SimulatedProcess& process = server_host_.start_process();
  auto& server = process.create_object<SilentServer>();
  process.get_network().accept_connections(LaneIndex(0), [&server](auto accepted) {
    server.connection = std::move(accepted);
    server.connection->start_receiving({[&server](const Bytes& frame) {
                                          // Timing frames share the packets of other frames.
                                          if (read_frame_header(frame.get_view())->kind !=
                                              FrameKind::kProbeReply)
                                            ++server.frame_count;
                                        },
                                        [](const Error&) {}});
  });
  CO_ASSERT_OK(process.get_network().listen_on(kServerAddress));
  EXPECT_TRUE(has_error(co_await call_echo(), ErrorCode::kUnavailable));
  EXPECT_EQ(server.frame_count, 2);
}

CO_TEST_F(EndpointTest, SilentConnectionIsReplacedWithinASessionsExpiryTimeout) {
  server_host_.kill_process();
  SimulatedProcess& process = server_host_.start_process();
  auto& connections = process.create_object<std::vector<std::unique_ptr<Connection>>>();
  process.get_network().accept_connections(LaneIndex(0), [&connections](auto accepted) {
    connections.emplace_back(std::move(accepted))
        ->start_receiving({[](const Bytes&) {}, [](const Error&) {}});
  });
  CO_ASSERT_OK(process.get_network().listen_on(kServerAddress));
  for (Duration timeout = 1s; timeout <= 8s; timeout += 1s) {
    Endpoint endpoint(simulator_.get_test_process().get_network(), {.silence_timeout = timeout});
    Channel& channel = endpoint.get_channel(kServerAddress, LaneIndex(0), TrafficClass::kMetadata);
    // The second connection starts with the doubled timeouts of the first.
    for (const size_t expected_count : {connections.size() + 2, connections.size() + 3}) {
      const Duration start_time = simulator_.get_time();
      while (connections.size() < expected_count)
        EXPECT_FALSE(co_await channel.call(EchoRequest(), 1s));
      EXPECT_LT(simulator_.get_time() - start_time, 50s) << timeout / 1s;
    }
  }
}

CO_TEST_F(EndpointTest, SilenceTimeoutGrowsForASlowPeerAndShrinksAgain) {
  simulator_.get_network().set_conditions({.minimum_delay = 300ms, .maximum_delay = 300ms});
  EXPECT_TRUE(has_error(co_await call_echo(), ErrorCode::kUnavailable));
  co_await sleep_for(1s);
  for (int index = 0; index < 10; ++index) CO_ASSERT_OK(co_await call_echo());
  simulator_.get_network().set_conditions({});
  CO_ASSERT_OK(co_await call_echo(3s));
  server_host_.cut_power();
  const Duration start_time = simulator_.get_time();
  EXPECT_TRUE(has_error(co_await call_echo(), ErrorCode::kUnavailable));
  EXPECT_LT(simulator_.get_time() - start_time, 500ms);
}

CO_TEST_F(EndpointTest, CallsShareFewerPacketsWhenThePeerCannotKeepUp) {
  // One request and one response per millisecond would be twice the capacity of the server's host.
  server_host_.get_packet_queue().set_costs({.packet = 1ms});
  std::vector<Future<Result<std::string>>> replies;
  while (replies.size() < 3000) {
    replies.push_back(
        start_on_loop(simulator_.get_test_process().get_main_loop(), call_echo({}, 600ms)));
    co_await sleep_for(1ms);
  }
  for (const auto& reply : replies) CO_ASSERT_OK(co_await reply.get_value());
}

CO_TEST_F(EndpointTest, LongPollsDoNotDelayOtherCalls) {
  for (int index = 0; index < 10; ++index)
    start_on_loop(simulator_.get_test_process().get_main_loop(), call_echo(2s));
  for (const Duration end_time = simulator_.get_time() + 1s; simulator_.get_time() < end_time;)
    CO_ASSERT_OK(co_await call_echo());
  EXPECT_EQ(simulator_.get_hooks().get_coverage_count("rpc.frame_held"), 0);
  co_await sleep_for(2s);
}

CO_TEST_F(EndpointTest, ClosedConnectionIsReportedAtOnce) {
  int close_count = 0;
  channel_.set_close_handler([&] { ++close_count; });
  channel_.send_message(CounterMessage{2});
  EXPECT_TRUE(co_await wait_until([&] { return server_->counter == 2; }, 5ms));
  server_host_.kill_process();
  EXPECT_TRUE(co_await wait_until([&] { return close_count == 1; }, 2ms));
  EXPECT_FALSE(channel_.is_healthy());
  EXPECT_TRUE(has_error(co_await call_echo(), ErrorCode::kUnavailable));
}

CO_TEST_F(EndpointTest, ReplyReachesTheSenderUnlessItRefusesThePeer) {
  int reply_count = 0;
  endpoint_.register_message_handler<CounterMessage>(
      PeerRole::kNode, [&](CounterMessage, CallContext) { ++reply_count; });
  channel_.send_message(CounterMessage{1});
  co_await sleep_for(5ms);
  EXPECT_TRUE(server_->reply_path.try_send_message(CounterMessage()));
  EXPECT_TRUE(co_await wait_until([&] { return reply_count == 1; }, 5ms));
  endpoint_.set_admission_check(
      [](const Connection&) -> Status { return make_error(ErrorCode::kUnauthenticated); });
  EXPECT_TRUE(server_->reply_path.try_send_message(CounterMessage()));
  EXPECT_FALSE(co_await wait_until([&] { return reply_count > 1; }, 5ms));
}

CO_TEST_F(EndpointTest, ReplyNeedsAnOpenConnectionOfASenderThatAcceptsIt) {
  auto connection =
      simulator_.get_test_process().get_network().connect_to(kServerAddress, LaneIndex(0));
  for (const CallId call : {CallId(), kAcceptsReplies}) {
    SplicedString frame = encode_frame(CounterMessage{1});
    write_frame_header({FrameKind::kMessage, CounterMessage::kMethod, call}, frame.text);
    connection->send_frame(std::move(frame));
    co_await sleep_for(5ms);
    EXPECT_EQ(server_->reply_path.try_send_message(CounterMessage()), call == kAcceptsReplies);
  }
  connection.reset();
  co_await sleep_for(5ms);
  EXPECT_FALSE(server_->reply_path.try_send_message(CounterMessage()));
}

CO_TEST_F(EndpointTest, UnusedConnectionIsClosedWithoutFailure) {
  EXPECT_TRUE(is_ok(co_await call_echo(3min, 4min)));
  co_await sleep_for(55s);
  EXPECT_EQ(server_->endpoint.get_accepted_connection_count(), 1);
  co_await sleep_for(70s);
  EXPECT_EQ(server_->endpoint.get_accepted_connection_count(), 0);
  EXPECT_TRUE(channel_.is_healthy());
  EXPECT_TRUE(is_ok(co_await call_echo()));
}

CO_TEST_F(EndpointTest, PausedCallerDoesNotSuspectThePeer) {
  auto [process, endpoint] = start_client();
  const auto result = start_on_loop(
      process.get_main_loop(), get_server_channel(endpoint).call(EchoRequest{"text", 20s}, 60s));
  for (int pause_index = 0; pause_index < 10; ++pause_index) {
    process.set_paused(true);
    co_await sleep_for(1s);
    process.set_paused(false);
    co_await sleep_for(30us);
  }
  EXPECT_TRUE(is_ok(co_await result.get_value()));
}

CO_TEST_F(EndpointTest, DuplicatedAndReorderedRequestsRunOnce) {
  simulator_.get_network().set_conditions(
      {.duplication_probability = 0.5, .reorder_probability = 0.3});
  std::vector<Task<Result<std::string>>> calls;
  for (int index = 0; index < 200; ++index) calls.push_back(call_echo());
  for (const auto& result : co_await wait_for_all(std::move(calls))) EXPECT_TRUE(is_ok(result));
  co_await sleep_for(1s);
  EXPECT_EQ(server_->started_count, 200);
  EXPECT_GT(simulator_.get_hooks().get_coverage_count("rpc.duplicate_request"), 0);
}

CO_TEST_F(EndpointTest, RequestLimitPausesReceptionWithoutFailingCalls) {
  start_server({.maximum_request_count = 4});
  std::vector<Task<Result<std::string>>> calls;
  for (int index = 0; index < 20; ++index) calls.push_back(call_echo(2s));
  for (const auto& result : co_await wait_for_all(std::move(calls))) EXPECT_TRUE(is_ok(result));
  EXPECT_EQ(server_->maximum_running_count, 4);
}

CO_TEST_F(EndpointTest, HandlerContinuesAfterCallIsCancelled) {
  TaskScope scope;
  scope.spawn_task(call_echo(1s));
  scope.cancel_tasks();
  EXPECT_TRUE(co_await wait_until([&] { return server_->finished_count == 1; }, 2s));
}

CO_TEST_F(EndpointTest, CallsToOwnLaneUseNoConnection) {
  SimulatedLoop& loop = server_host_.get_process()->get_main_loop();
  Channel& channel = get_server_channel(server_->endpoint);
  EXPECT_TRUE(is_ok(co_await run_on_loop(loop, channel.call(EchoRequest{"text"}, 1s))));
  EXPECT_TRUE(is_ok(co_await run_on_loop(loop, channel.call(EchoRequest{"text", 1ms}, 1s))));
  EXPECT_TRUE(has_error(co_await run_on_loop(loop, channel.call(EchoRequest{"text", 2s}, 1s)),
                        ErrorCode::kTimeout));
  EXPECT_TRUE(co_await wait_until([&] { return server_->finished_count == 3; }, 2s));
  EXPECT_EQ(server_->endpoint.get_accepted_connection_count(), 0);
}

}  // namespace
}  // namespace reelfs::rpc
