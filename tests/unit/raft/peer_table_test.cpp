#include "raft/host/peer_table.h"

#include "support/simulated_test.h"

namespace reelfs::raft {
namespace {

struct Version4Heartbeat {
  uint64_t leader_digest = 0;
  uint64_t follower_digest = 0;
  bool requests_heartbeats = false;
  bool has_failed_calls = false;
};

using PeerTableTest = SimulatedTest;

CO_TEST_F(PeerTableTest, HeartbeatHasTheEncodingOfVersion4UntilTimesMayBeSent) {
  bool may_send_times = false;
  const HostOptions options{.resolve_address = [](NodeId) { return std::optional<std::string>(); },
                            .may_send_heartbeat_times = [&] { return may_send_times; }};
  rpc::Endpoint endpoint(simulator_.get_test_process().get_network(), {});
  PeerTable peers(options, Member(), endpoint, [](NodeId) {});
  const auto encode_next_heartbeat = [&] {
    for (TickCount tick = 0; tick < kHeartbeatTicks; ++tick) peers.begin_tick();
    const Peer& peer = peers.watch_peer(NodeId(1));
    peers.finish_tick();
    return encode_value(peer.batch.heartbeat.value());
  };
  co_await sleep_for(1s);
  EXPECT_EQ(encode_next_heartbeat(), encode_value(Version4Heartbeat{.requests_heartbeats = true}));
  may_send_times = true;
  EXPECT_FALSE(decode_value<Version4Heartbeat>(encode_next_heartbeat()).has_value());
}

}  // namespace
}  // namespace reelfs::raft
