#include "rpc/request_throttle.h"

#include "support/simulated_test.h"

namespace reelfs::rpc {
namespace {

// The lane is always busy and has an interactive client, and no request ever finishes.
class RequestThrottleTest : public SimulatedTest {
 protected:
  static constexpr MethodId kFloodMethod{900};
  static constexpr MethodId kRareMethod{901};

  static void send_request(RequestThrottle& throttle, MethodId method, int& started_count) {
    if (throttle.try_start_request()) {
      ++started_count;
    } else {
      throttle.queue_request(method, [&started_count] { ++started_count; });
    }
  }

  // Sends 10,000 requests per second on each of `throttles`.
  Task<> flood_lane(std::vector<RequestThrottle*> throttles, Duration duration) {
    const TimePoint end_time = get_loop().get_time() + duration;
    while (get_loop().get_time() < end_time) {
      load_.record_interactive_hops(1, get_loop().get_time());
      for (RequestThrottle* throttle : throttles) {
        for (int index = 0; index < 10; ++index)
          send_request(*throttle, kFloodMethod, flood_count_);
      }
      simulator_.get_test_process().get_main_loop().charge_cpu_time(900us);
      co_await sleep_for(1ms);
    }
  }

  LaneLoad load_;
  int flood_count_ = 0;
  RequestThrottle throttle_{get_loop(), load_};
};

CO_TEST_F(RequestThrottleTest, BurstIsNotLimited) {
  co_await flood_lane({&throttle_}, 400ms);
  EXPECT_EQ(simulator_.get_hooks().get_coverage_count("rpc.request_throttled"), 0);
}

CO_TEST_F(RequestThrottleTest, RareMethodOvertakesTheBacklogWhileRunningRequestsAreBlocked) {
  co_await flood_lane({&throttle_}, 1s);
  EXPECT_LT(flood_count_, 6000);
  int rare_count = 0;
  send_request(throttle_, kRareMethod, rare_count);
  co_await flood_lane({&throttle_}, 6ms);
  EXPECT_EQ(rare_count, 1);
}

CO_TEST_F(RequestThrottleTest, OverloadByManyConnectionsIsNotLimited) {
  RequestThrottle second_throttle(get_loop(), load_);
  RequestThrottle third_throttle(get_loop(), load_);
  co_await flood_lane({&throttle_, &second_throttle, &third_throttle}, 1s);
  EXPECT_GT(flood_count_, 29'000);
}

using LaneLoadTest = SimulatedTest;

CO_TEST_F(LaneLoadTest, HopCountDecreasesExpiresAndIsNotSentToThePreviousRelease) {
  Network& network = simulator_.get_test_process().get_network();
  simulator_.create_host("new");
  simulator_.create_host("old").set_transport_version(kOldestTransportVersion);
  const auto connection = network.connect_to("new:1", LaneIndex());
  LaneLoad load;
  load.record_interactive_hops(kMaximumInteractiveHopCount, get_loop().get_time());
  EXPECT_EQ(load.get_interactive_hops(*connection, get_loop()), kMaximumInteractiveHopCount - 1);
  EXPECT_EQ(load.get_interactive_hops(*network.connect_to("old:1", LaneIndex()), get_loop()), 0);
  co_await sleep_for(1s);
  EXPECT_EQ(load.get_interactive_hops(*connection, get_loop()), 0);
}

}  // namespace
}  // namespace reelfs::rpc
