#include "rpc/frame_pacer.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::rpc {
namespace {

// A connection with a shorter round trip is not paced.
constexpr Duration kCongestedRoundTrip = 32ms;
// A packet with this many frames costs little per frame, so more waiting would only add latency.
constexpr size_t kFullPacketFrameCount = 16;
constexpr int kPacketsPerRoundTrip = 4;
constexpr Duration kMaximumSendInterval = 400ms;

}  // namespace

void FramePacer::send_frame(SplicedString frame) {
  if (held_frames_.empty() && get_send_interval(loop_.get_time()) == Duration()) {
    connection_.send_frame(std::move(frame));
    return;
  }
  record_coverage("rpc.frame_held");
  held_byte_count_ += frame.size();
  held_frames_.push_back(std::move(frame));
  if (held_frames_.size() >= kFullPacketFrameCount) send_held_frames();
  if (held_frames_.empty() || send_timer_ != TimerId()) return;
  send_timer_ =
      loop_.start_timer(next_send_time_ - loop_.get_time(), [this] { send_held_frames(); });
}

void FramePacer::record_probe_reply() {
  if (!probe_time_) return;
  round_trip_ = loop_.get_time() - *std::exchange(probe_time_, std::nullopt);
  if (!is_congested()) send_held_frames();
}

bool FramePacer::is_congested() const { return round_trip_ >= kCongestedRoundTrip; }

Duration FramePacer::get_send_interval(TimePoint now) const {
  const Duration round_trip = std::max(round_trip_, now - probe_time_.value_or(now));
  if (round_trip < kCongestedRoundTrip) return {};
  return std::min(round_trip / kPacketsPerRoundTrip, kMaximumSendInterval);
}

void FramePacer::send_held_frames() {
  loop_.cancel_timer(std::exchange(send_timer_, TimerId()));
  const TimePoint now = loop_.get_time();
  next_send_time_ = now + get_send_interval(now);
  held_byte_count_ = 0;
  for (SplicedString& frame : std::exchange(held_frames_, {}))
    connection_.send_frame(std::move(frame));
}

}  // namespace reelfs::rpc
