#include "rpc/server.h"

#include <algorithm>

#include "support/simulated_test.h"

namespace reelfs::rpc {
namespace {

struct NumberedRequest {
  static constexpr MethodId kMethod{900};
  using Response = Empty;
  uint64_t number = 0;
};

// Delivers any number of frames in one iteration of the loop, as a socket does after a burst.
class BurstConnection final : public Connection {
 public:
  void deliver_requests(uint64_t begin, uint64_t end, MethodId method = NumberedRequest::kMethod) {
    for (uint64_t number = begin; number < end; ++number) {
      std::string frame = encode_frame(NumberedRequest{number}).text;
      write_frame_header({FrameKind::kRequest, method, CallId(number + 1)}, frame);
      handlers.on_frame(Bytes(std::move(frame)));
    }
  }

  void start_receiving(Handlers new_handlers) override { handlers = std::move(new_handlers); }
  void send_frame(SplicedString /*frame*/) override {}
  [[nodiscard]] size_t get_unsent_byte_count() const override { return 0; }
  [[nodiscard]] uint64_t get_received_byte_count() const override { return 0; }
  void set_receiving_paused(bool /*is_paused*/) override {}
  [[nodiscard]] const PeerIdentity& get_peer_identity() const override { return identity_; }
  [[nodiscard]] const std::string& get_peer_address() const override { return identity_.name; }

  Handlers handlers;

 private:
  PeerIdentity identity_{.role = PeerRole::kNode};
};

class RequestBurstTest : public SimulatedTest {
 protected:
  static constexpr uint64_t kBurstSize = 10'000;

  RequestBurstTest() { add_handler(NumberedRequest::kMethod); }

  void add_handler(MethodId method) {
    server_.add_handler(method, std::make_unique<RequestHandler<NumberedRequest>>(
                                    PeerRole::kNode, [this](NumberedRequest request, CallContext) {
                                      started_numbers_.push_back(request.number);
                                      return make_reply();
                                    }));
  }

  static Task<Result<Empty>> make_reply() { co_return Empty(); }

  BurstConnection& add_connection() {
    auto connection = std::make_unique<BurstConnection>();
    BurstConnection& reference = *connection;
    server_.add_connection(std::move(connection));
    return reference;
  }

  std::vector<uint64_t> started_numbers_;
  Server server_{{}, 100ms};
};

CO_TEST_F(RequestBurstTest, BurstYieldsToTheLoopAndToOtherConnections) {
  add_connection().deliver_requests(0, kBurstSize);
  add_connection().deliver_requests(kBurstSize, kBurstSize + 1);
  EXPECT_LT(started_numbers_.size(), kBurstSize / 10);

  co_await sleep_for(1s);
  EXPECT_EQ(started_numbers_.size(), kBurstSize + 1);
  EXPECT_LT(std::ranges::find(started_numbers_, kBurstSize) - started_numbers_.begin(),
            kBurstSize / 10);
  std::erase(started_numbers_, kBurstSize);
  EXPECT_TRUE(std::ranges::is_sorted(started_numbers_));
}

CO_TEST_F(RequestBurstTest, RareMethodOvertakesABurstOfManyConnections) {
  constexpr MethodId kRareMethod{901};
  constexpr uint64_t kRequestsPerConnection = 10;
  add_handler(kRareMethod);
  BurstConnection* connection = nullptr;
  for (uint64_t number = 0; number < kBurstSize; number += kRequestsPerConnection) {
    connection = &add_connection();
    connection->deliver_requests(number, number + kRequestsPerConnection);
  }
  connection->deliver_requests(kBurstSize, kBurstSize + 1, kRareMethod);
  const size_t started_count = started_numbers_.size();

  co_await sleep_for(1s);
  EXPECT_EQ(started_numbers_.at(started_count + 1), kBurstSize);
}

CO_TEST_F(RequestBurstTest, WaitingRequestsOfClosedConnectionAreDropped) {
  BurstConnection& connection = add_connection();
  connection.deliver_requests(0, kBurstSize);
  const size_t started_count = started_numbers_.size();
  auto on_close = std::move(connection.handlers.on_close);
  on_close(Error{ErrorCode::kUnavailable});
  add_connection().deliver_requests(0, 1);

  co_await sleep_for(1s);
  EXPECT_EQ(started_numbers_.size(), started_count + 1);
}

}  // namespace
}  // namespace reelfs::rpc
