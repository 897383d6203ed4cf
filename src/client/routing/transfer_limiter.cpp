#include "client/routing/transfer_limiter.h"

#include <algorithm>

namespace reelfs::client {
namespace {

// A channel that was slow is tried again after this time.
constexpr Duration kSampleLifetime = 10s;
constexpr Duration kPendingWriteTimeout = 5s;

}  // namespace

Task<> TransferLimiter::wait_for_stall(Transfer& transfer, Duration minimum_timeout) {
  const Duration timeout = transfer.window.timeout.get_value(minimum_timeout);
  for (bool has_progress = true; has_progress;) {
    const TimePoint start_time = get_loop().get_time();
    co_await sleep_for(timeout);
    if (!transfer.write_key) break;
    if (transfer.channel.get_send_progress_time() > start_time) continue;
    const UpdatePendingWriteRequest request{*transfer.write_key};
    has_progress = (co_await transfer.channel.call(request, kPendingWriteTimeout)).value_or(false);
  }
  transfer.window.timeout.record_expiry(timeout);
}

Task<> TransferLimiter::report_abandonment(Transfer& transfer, Duration timeout) {
  while (!transfer.is_abandoned) co_await transfer.change.wait();
  const UpdatePendingWriteRequest request{transfer.write_key.value(), /*is_abandoned=*/true};
  static_cast<void>(co_await transfer.channel.call(request, timeout));
}

size_t TransferLimiter::select_upload_channel(std::span<const rpc::Channel* const> channels,
                                              size_t transfer_size) {
  TimePerByte shortest_time = 1s;
  for (const rpc::Channel* channel : channels) {
    Window& window = windows_[channel];
    if (get_loop().get_time() - window.sample_time > kSampleLifetime) window.time_per_byte.reset();
    shortest_time = std::min(shortest_time, window.time_per_byte.value_or(shortest_time));
  }
  // A channel without a sample counts as the fastest, and wins a tie.
  const auto estimate_duration = [&](const rpc::Channel* channel) {
    const Window& window = windows_[channel];
    return std::pair(
        window.time_per_byte.value_or(shortest_time) * (window.pending_bytes + transfer_size),
        window.time_per_byte.has_value());
  };
  return std::ranges::min_element(channels, {}, estimate_duration) - channels.begin();
}

}  // namespace reelfs::client
