#include "client/client.h"
#include "support/simulated_test.h"

namespace reelfs::client {
namespace {

// Its peers never answer, like nodes that have not yet received a whole request.
class UnansweredNetwork final : public Network {
 public:
  std::unique_ptr<Connection> connect_to(const std::string& /*address*/,
                                         LaneIndex /*lane*/) override {
    return std::make_unique<UnansweredConnection>(*this);
  }
  Status listen_on(const std::string& /*address*/) override { return {}; }
  void accept_connections(LaneIndex /*lane*/, AcceptHandler /*handler*/) override {}

  bool has_send_progress = true;
  int upload_count = 0;

 private:
  class UnansweredConnection final : public Connection {
   public:
    explicit UnansweredConnection(UnansweredNetwork& network) : network_(network) {}

    void start_receiving(Handlers /*handlers*/) override {}
    void send_frame(SplicedString frame) override {
      if (frame.size() > kMaximumTransferSize) ++network_.upload_count;
    }
    [[nodiscard]] size_t get_unsent_byte_count() const override { return 0; }
    [[nodiscard]] uint64_t get_received_byte_count() const override { return 0; }
    [[nodiscard]] bool poll_send_progress() override { return network_.has_send_progress; }
    void set_receiving_paused(bool /*is_paused*/) override {}
    [[nodiscard]] const PeerIdentity& get_peer_identity() const override { return identity_; }
    [[nodiscard]] const std::string& get_peer_address() const override { return identity_.name; }

   private:
    UnansweredNetwork& network_;
    PeerIdentity identity_{.role = PeerRole::kNode};
  };
};

class SlowUploadTest : public SimulatedTest {
 protected:
  Task<> send_upload() {
    Route route = client_.create_route();
    const UploadRequest request{.data = Bytes(std::string(size_t{8} << 20, 'x'))};
    static_cast<void>(co_await client_.call(route, request));
  }

  UnansweredNetwork network_;
  Client client_{network_, {.addresses = {"gateway-0:7000", "gateway-1:7000", "gateway-2:7000"}}};
};

CO_TEST_F(SlowUploadTest, UploadIsResentOnlyAfterItsTransmissionStops) {
  TaskScope scope;
  scope.spawn_task(send_upload());
  co_await sleep_for(20s);
  EXPECT_EQ(network_.upload_count, 1);

  network_.has_send_progress = false;
  co_await sleep_for(1200ms);
  EXPECT_EQ(network_.upload_count, 2);
}

}  // namespace
}  // namespace reelfs::client
