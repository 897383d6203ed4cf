#include "rpc/frame_pacer.h"

#include "support/simulated_test.h"

namespace reelfs::rpc {
namespace {

// The clocks of the two meters are a day apart.
class DelayMeterTest : public testing::Test {
 protected:
  void exchange_timings(int count, Duration round_trip, Duration handler_time = 10ms) {
    for (int index = 0; index < count; ++index) {
      server_.record_timing(caller_.take_due_timing(now_).value_or(Timing()), get_server_time());
      now_ += handler_time;
      const Timing echo = server_.take_due_timing(get_server_time()).value_or(Timing());
      now_ += round_trip;
      caller_.record_timing(echo, now_);
    }
  }
  [[nodiscard]] TimePoint get_server_time() const { return now_ + 1440min; }
  [[nodiscard]] Duration get_queueing_delay() const {
    return caller_.get_delays(now_).queueing_delay;
  }

  TimePoint now_{60min};
  DelayMeter caller_{ConnectionSide::kCaller};
  DelayMeter server_{ConnectionSide::kServer};
};

TEST_F(DelayMeterTest, DistanceAndSlowHandlersAreNotQueueing) {
  exchange_timings(1, 80ms);
  exchange_timings(50, 80ms, 500ms);
  EXPECT_EQ(caller_.get_delays(now_).minimum_round_trip, 80ms);
  EXPECT_EQ(get_queueing_delay(), 0ms);
}

TEST_F(DelayMeterTest, BothSidesLearnOfAStandingQueueUntilTheMeasurementExpires) {
  exchange_timings(1, 2ms);
  exchange_timings(50, 12ms);
  EXPECT_GT(get_queueing_delay(), 9ms);
  EXPECT_GT(server_.get_delays(get_server_time()).queueing_delay, 9ms);
  now_ += 1s;
  EXPECT_EQ(get_queueing_delay(), 0ms);
  EXPECT_EQ(server_.get_delays(get_server_time()).queueing_delay, 0ms);
}

TEST_F(DelayMeterTest, OnePauseIsNotAStandingQueue) {
  exchange_timings(10, 2ms);
  exchange_timings(1, 2s);
  EXPECT_LT(get_queueing_delay(), 1ms);
}

TEST_F(DelayMeterTest, LongerRouteBecomesTheMinimum) {
  exchange_timings(1, 2ms);
  exchange_timings(1000, 40ms);
  EXPECT_LT(get_queueing_delay(), 1ms);
}

// Counts the requests and responses that are sent.
struct CallCountingConnection final : Connection {
  void start_receiving(Handlers /*handlers*/) override {}
  void send_frame(SplicedString frame) override {
    if (read_frame_header(frame.text).value().kind <= FrameKind::kResponse) ++sent_count;
  }
  [[nodiscard]] size_t get_unsent_byte_count() const override { return 0; }
  [[nodiscard]] uint64_t get_received_byte_count() const override { return 0; }
  void set_receiving_paused(bool /*is_paused*/) override {}
  [[nodiscard]] const PeerIdentity& get_peer_identity() const override { return identity; }
  [[nodiscard]] const std::string& get_peer_address() const override { return identity.name; }

  PeerIdentity identity;
  int sent_count = 0;
};

// The pacer of a server.
class FramePacerTest : public SimulatedTest {
 protected:
  void receive_requests(int count, const PathDelays& delays) {
    pacer_->record_received_frame({FrameKind::kProbeReply},
                                  Bytes(encode_frame(Timing{.delays = delays}).text));
    for (int index = 0; index < count; ++index) {
      pacer_->record_received_frame({.kind = FrameKind::kRequest, .call = CallId(++request_count_)},
                                    {});
    }
  }
  // Each response has its own loop iteration.
  Task<> send_responses(int count) {
    for (int index = 0; index < count; ++index) {
      const FrameHeader header{.kind = FrameKind::kResponse, .call = CallId(++response_count_)};
      std::string frame = allocate_frame();
      write_frame_header(header, frame);
      pacer_->send_frame(header, std::move(frame));
      co_await sleep_for(100us);
    }
  }

  static constexpr PathDelays kCongestedPath{.minimum_round_trip = 5ms, .queueing_delay = 5ms};

  CallCountingConnection connection_;
  std::shared_ptr<FramePacer> pacer_ = std::make_shared<FramePacer>(
      simulator_.get_test_process().get_main_loop(), connection_, ConnectionSide::kServer);
  uint64_t request_count_ = 0;
  uint64_t response_count_ = 0;
};

CO_TEST_F(FramePacerTest, HoldsNothingOnAnIdlePath) {
  receive_requests(100, {.minimum_round_trip = 50ms});
  co_await send_responses(1);
  EXPECT_EQ(connection_.sent_count, 1);
}

CO_TEST_F(FramePacerTest, HoldsNeitherOfTwoCalls) {
  receive_requests(2, {.queueing_delay = 1s});
  co_await send_responses(1);
  EXPECT_EQ(connection_.sent_count, 1);
}

CO_TEST_F(FramePacerTest, HoldsHalfOfTheCallsForALimitedTimeIfHalfOfTheRoundTripIsQueueing) {
  receive_requests(9, kCongestedPath);
  co_await send_responses(3);
  EXPECT_EQ(connection_.sent_count, 0);
  co_await send_responses(2);
  EXPECT_EQ(connection_.sent_count, 4);
  co_await sleep_for(15ms);
  EXPECT_EQ(connection_.sent_count, 5);
}

CO_TEST_F(FramePacerTest, DoesNotWaitForLongPolls) {
  receive_requests(20, {});
  response_count_ = request_count_;
  co_await sleep_for(200ms);
  receive_requests(1, kCongestedPath);
  co_await send_responses(1);
  EXPECT_EQ(connection_.sent_count, 1);
}

}  // namespace
}  // namespace reelfs::rpc
