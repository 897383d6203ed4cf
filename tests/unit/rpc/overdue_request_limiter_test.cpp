#include "rpc/overdue_request_limiter.h"

#include "rpc/endpoint.h"
#include "runtime/future.h"
#include "support/simulated_test.h"

namespace reelfs::rpc {
namespace {

struct ShardedRequest {
  static constexpr MethodId kMethod{910};
  using Response = Empty;

  [[nodiscard]] ShardId get_limited_shard() const { return shard; }

  ShardId shard;
};

// The parameter is true for calls from the server's own lane.
class OverdueRequestTest : public SimulatedTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr ShardId kStalledShard{1};
  static constexpr ShardId kHealthyShard{2};
  static constexpr size_t kCallerCount = 100;
  static constexpr Duration kCallTimeout = 3s;

  OverdueRequestTest() {
    server_.register_handler<ShardedRequest>(
        PeerRole::kNode,
        [this](ShardedRequest request, CallContext) { return handle_request(request); });
    EXPECT_TRUE(simulator_.get_test_process().get_network().listen_on(address_));
  }

  Task<Result<Empty>> call_shard(ShardId shard) {
    return (GetParam() ? server_ : caller_)
        .get_channel(address_, LaneIndex(0), TrafficClass::kMetadata)
        .call(ShardedRequest{shard}, kCallTimeout);
  }
  void start_callers() {
    for (size_t index = 0; index < kCallerCount; ++index) callers_.spawn_task(resend_request());
  }

  Task<> check_stall() {
    start_callers();
    co_await sleep_for(2min);
    EXPECT_LE(stalled_count_, 2 * kCallerCount);
    EXPECT_TRUE(is_ok(co_await call_shard(kHealthyShard)));
    stall_end_.set_value(true);
    co_await sleep_for(1s);
    EXPECT_EQ(success_count_, kCallerCount);
    EXPECT_EQ(stalled_count_, 0);
  }

 private:
  Task<Result<Empty>> handle_request(ShardedRequest request) {
    if (request.shard == kHealthyShard) co_return Empty();
    ++stalled_count_;
    co_await stall_end_.get_value();
    --stalled_count_;
    co_return Empty();
  }

  Task<> resend_request() {
    while (!co_await call_shard(kStalledShard)) co_await sleep_for(100ms);
    ++success_count_;
  }

  size_t stalled_count_ = 0;
  size_t success_count_ = 0;
  Future<bool> stall_end_;
  const std::string address_ = simulator_.get_test_process().get_host().get_name() + ":1";
  Endpoint server_{simulator_.get_test_process().get_network(),
                   {.lane = LaneIndex(0),
                    .own_address = address_,
                    .limits = {.maximum_request_count = kCallerCount}}};
  Endpoint caller_{simulator_.get_test_process().get_network(), {}};
  TaskScope callers_;
};

TEST_P(OverdueRequestTest, StalledShardKeepsFewResendsAndBlocksNoOtherShard) {
  simulator_.run_task(check_stall());
}

INSTANTIATE_TEST_SUITE_P(, OverdueRequestTest, testing::Bool());

}  // namespace
}  // namespace reelfs::rpc
