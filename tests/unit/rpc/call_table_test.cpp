#include "rpc/call_table.h"

#include "rpc/endpoint.h"
#include "runtime/wait_for_all.h"
#include "support/simulated_test.h"

namespace reelfs::rpc {
namespace {

struct QueuedRequest {
  static constexpr MethodId kMethod{911};
  using Response = Empty;

  bool is_answered = true;
};

// The server answers one request per kServiceTime, in order.
class QueuedCallTest : public SimulatedTest {
 protected:
  static constexpr Duration kServiceTime = 100ms;
  static constexpr size_t kQueueLength = 100;

  QueuedCallTest() {
    server_.register_handler<QueuedRequest>(
        PeerRole::kNode,
        [this](QueuedRequest request, CallContext) { return handle_request(request); });
    EXPECT_TRUE(simulator_.get_test_process().get_network().listen_on(address_));
  }

  Task<Result<Empty>> call_server(QueuedRequest request, Duration timeout) {
    return caller_.get_channel(address_, LaneIndex(0), TrafficClass::kMetadata)
        .call(request, timeout);
  }
  // Returns the number of calls that have succeeded.
  Task<size_t> fill_queue(Duration timeout) {
    std::vector<Task<Result<Empty>>> calls;
    while (calls.size() < kQueueLength) calls.push_back(call_server({}, timeout));
    co_return std::ranges::count_if(co_await wait_for_all(std::move(calls)),
                                    [](const Result<Empty>& reply) { return reply.has_value(); });
  }
  Task<> keep_server_busy() {
    while (true) EXPECT_TRUE(is_ok(co_await call_server({}, 3s)));
  }

 private:
  Task<Result<Empty>> handle_request(QueuedRequest request) {
    if (!request.is_answered) co_await sleep_for(60min);
    idle_time_ = std::max(idle_time_, get_loop().get_time()) + kServiceTime;
    co_await sleep_for(idle_time_ - get_loop().get_time());
    co_return Empty();
  }

  TimePoint idle_time_;
  const std::string address_ = simulator_.get_test_process().get_host().get_name() + ":1";
  Endpoint server_{simulator_.get_test_process().get_network(),
                   {.lane = LaneIndex(0), .own_address = address_}};
  Endpoint caller_{simulator_.get_test_process().get_network(), {}};
};

CO_TEST_F(QueuedCallTest, CallOutlastsItsTimeoutWhileEarlierCallsAreAnswered) {
  EXPECT_EQ(co_await fill_queue(3s), kQueueLength);
}

CO_TEST_F(QueuedCallTest, ShortTimeoutIsNotExtended) {
  EXPECT_LE(co_await fill_queue(1s), 1s / kServiceTime);
}

CO_TEST_F(QueuedCallTest, AnswersToLaterCallsExtendNoTimeout) {
  TaskScope load;
  load.spawn_task(keep_server_busy());
  co_await sleep_for(5s);
  const Duration start_time = simulator_.get_time();
  EXPECT_TRUE(has_error(co_await call_server({.is_answered = false}, 3s), ErrorCode::kTimeout));
  EXPECT_LT(simulator_.get_time() - start_time, 3010ms);
}

}  // namespace
}  // namespace reelfs::rpc
