#include "rpc/endpoint.h"

#include <string_view>

#include "rpc/lane_load.h"
#include "rpc/relay.h"

namespace reelfs::rpc {
namespace {

constexpr int kHeartbeatsPerSilenceTimeout = 4;

Task<Result<Bytes>> relay_request(Channel& channel, RelayRequest request) {
  // Otherwise each sender would wait for the silence timeout again.
  if (!channel.is_healthy()) {
    co_return make_error(ErrorCode::kUnavailable, "the relay cannot reach {}", request.address);
  }
  co_return co_await channel.call_encoded(
      request.method, allocate_frame().append(request.payload.get_view()), request.timeout);
}

Task<Result<Bytes>> relay_on_new_connection(ChannelEnvironment environment, LaneIndex lane,
                                            RelayRequest request) {
  environment.waits_for_accepted_connections = true;
  Channel channel(environment, request.address, lane, TrafficClass::kMetadata, nullptr);
  co_return co_await relay_request(channel, std::move(request));
}

}  // namespace

Endpoint::Endpoint(Network& network, Options options)
    : options_(std::move(options)),
      clock_(get_loop()),
      server_(std::make_shared<Server>(options_.limits,
                                       options_.silence_timeout / kHeartbeatsPerSilenceTimeout)),
      channel_environment_{.loop = get_loop(),
                           .network = network,
                           .clock = clock_,
                           .server = *server_,
                           .own_address = options_.own_address,
                           .silence_timeout = options_.silence_timeout,
                           .probe_pause = options_.probe_pause,
                           .maximum_unsent_bytes = options_.limits.maximum_unsent_bytes,
                           .on_late_answer = options_.on_late_answer,
                           .on_overdue_handshake = options_.on_overdue_handshake} {
  if (!options_.lane) return;
  register_handler<RelayRequest>(PeerRole::kNode, [this](RelayRequest request, CallContext) {
    if (request.needs_new_connection)
      return relay_on_new_connection(channel_environment_, *options_.lane, std::move(request));
    Channel& channel = get_channel(request.address, *options_.lane, TrafficClass::kMetadata);
    return relay_request(channel, std::move(request));
  });
  network.accept_connections(
      *options_.lane, [weak_server = std::weak_ptr(server_)](std::unique_ptr<Connection> accepted) {
        if (const auto server = weak_server.lock()) server->add_connection(std::move(accepted));
      });
}

Endpoint::~Endpoint() { cancel_handlers(); }

void Endpoint::set_admission_check(AdmissionCheck check) {
  server_->set_admission_check(std::move(check));
  for (auto& [key, channel] : channels_) static_cast<void>(channel.disconnect_refused_peer());
}

void Endpoint::report_interactive_call() {
  server_->get_load().record_interactive_hops(kMaximumInteractiveHopCount + 1,
                                              channel_environment_.loop.get_time());
}

Channel& Endpoint::get_channel(const std::string& address, LaneIndex lane,
                               TrafficClass traffic_class) {
  const auto found = channels_.find(std::tuple(traffic_class, lane, std::string_view(address)));
  if (found != channels_.end()) return found->second;
  const bool is_local = lane == options_.lane && address == options_.own_address;
  return channels_
      .try_emplace({traffic_class, lane, address}, channel_environment_, address, lane,
                   traffic_class, is_local ? server_.get() : nullptr)
      .first->second;
}

}  // namespace reelfs::rpc
