#include "bench/echo_chain.h"

#include <deque>

#include "runtime/event_loop.h"
#include "runtime/future.h"
#include "runtime/task_scope.h"

namespace reelfs::bench {
namespace {

constexpr int kEchoesPerChain = 6;
constexpr size_t kEchoSize = 128;
constexpr Duration kChainInterval = 100ms;
constexpr Duration kEchoTimeout = 1s;

class EchoClient {
 public:
  EchoClient(RecordNetwork& network, const std::string& address)
      : connection_(network.connect_to(address)) {
    connection_->start_receiving(
        {[this](const Bytes& /*record*/) { finish_echo(); }, [](const Error& /*cause*/) {}});
  }

  Task<> run_chain(Recorder& recorder) {
    const TimePoint start_time = get_loop().get_time();
    for (int count = 0; count < kEchoesPerChain; ++count) {
      const Future<bool> reply = replies_.emplace_back();
      connection_->send_frame(std::string(kEchoSize, 'e'));
      if (!co_await reply.wait_for(kEchoTimeout)) co_return;
    }
    recorder.record_latency(Metric::kEchoChain, start_time);
  }

 private:
  void finish_echo() {
    if (replies_.empty()) return;
    const Future<bool> reply = replies_.front();
    replies_.pop_front();
    reply.set_value(true);
  }

  std::deque<Future<bool>> replies_;
  std::unique_ptr<Connection> connection_;
};

}  // namespace

EchoServer::EchoServer(RecordNetwork& network) {
  network.accept_connections([this](std::unique_ptr<Connection> accepted, const std::string&) {
    const auto connection = connections_.insert(connections_.end(), std::move(accepted));
    (*connection)
        ->start_receiving({[connection](const Bytes& record) {
                             (*connection)->send_frame(std::string(record.get_view()));
                           },
                           [this, connection](const Error& /*cause*/) {
                             get_loop().post(
                                 [this, connection] { connections_.erase(connection); });
                           }});
  });
}

Task<> measure_echo_chains(RecordNetwork& network, std::span<const std::string> addresses,
                           Recorder& recorder, TimePoint end) {
  std::deque<EchoClient> clients;
  for (const std::string& address : addresses) clients.emplace_back(network, address);
  TaskScope chains;
  while (get_loop().get_time() < end || !chains.is_empty()) {
    if (get_loop().get_time() < end) {
      chains.spawn_task(clients[get_loop().generate_random() % clients.size()].run_chain(recorder));
    }
    co_await sleep_for(kChainInterval);
  }
}

}  // namespace reelfs::bench
