#include "rpc/frame_pacer.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::rpc {
namespace {

// Scheduling alone causes this much queueing delay.
constexpr Duration kIgnoredQueueingDelay = 500us;
// A packet of this size costs little per frame, so more waiting would only add latency.
constexpr size_t kFullPacketFrameCount = 16;
constexpr size_t kFullPacketByteCount = size_t{16} << 10;
// Of the other calls in flight, if the whole round trip is queueing. A caller's count includes the
// calls in the network, and a server's does not.
constexpr double kHeldRequestShare = 0.75;
constexpr double kHeldResponseShare = 1;
constexpr int kHoldTimePerQueueingDelay = 3;
constexpr Duration kMaximumHoldTime = 400ms;
// A call counts as in flight for one to two times this duration plus the hold time.
constexpr Duration kRecentCallDuration = 50ms;

}  // namespace

void FramePacer::send_frame(const FrameHeader& header, SplicedString frame) {
  count_call(header);
  if (is_packet_open_) {
    connection_.send_frame(std::move(frame));
    return;
  }
  const TimePoint now = loop_.get_time();
  if (held_frames_.empty() && meter_.get_delays(now).queueing_delay <= kIgnoredQueueingDelay) {
    send_due_timing(now);
    connection_.send_frame(std::move(frame));
    return;
  }
  held_byte_count_ += frame.size();
  held_frames_.push_back(std::move(frame));
  const bool is_call = header.kind == FrameKind::kRequest || header.kind == FrameKind::kResponse;
  const Duration hold_time = is_call ? compute_hold_time(now) : Duration();
  if (hold_time == Duration()) {
    send_held_frames();
  } else if (send_timer_ == TimerId()) {
    record_coverage("rpc.frame_held");
    send_timer_ = loop_.start_timer(hold_time, [this] { send_held_frames(); });
  }
}

void FramePacer::record_received_frame(const FrameHeader& header, const Bytes& frame) {
  count_call(header);
  if (header.kind == FrameKind::kProbeReply && frame.size() > kFrameHeaderSize) {
    const Result<Timing> timing = decode_value<Timing>(frame.get_slice(kFrameHeaderSize));
    if (timing.has_value()) meter_.record_timing(*timing, loop_.get_time());
  }
  if (!held_frames_.empty() && compute_hold_time(loop_.get_time()) == Duration())
    send_held_frames();
}

void FramePacer::count_call(const FrameHeader& header) {
  if (header.kind == FrameKind::kResponse) calls_.remove_call(header.call);
  if (header.kind != FrameKind::kRequest) return;
  const TimePoint now = loop_.get_time();
  calls_.expire_calls(
      now, kRecentCallDuration + kHoldTimePerQueueingDelay * meter_.get_delays(now).queueing_delay);
  calls_.add_call(header.call);
}

Duration FramePacer::compute_hold_time(TimePoint now) {
  const PathDelays delays = meter_.get_delays(now);
  const Duration queueing_delay = delays.queueing_delay - kIgnoredQueueingDelay;
  if (queueing_delay <= Duration() || held_frames_.size() >= kFullPacketFrameCount ||
      held_byte_count_ >= kFullPacketByteCount) {
    return {};
  }
  const bool is_caller = side_ == ConnectionSide::kCaller;
  const size_t call_count = calls_.get_call_count() + (is_caller ? 0 : held_frames_.size());
  const double held_share = (is_caller ? kHeldRequestShare : kHeldResponseShare) * queueing_delay /
                            (queueing_delay + delays.minimum_round_trip);
  const double batch_size = held_share * (static_cast<double>(call_count) - 1);
  if (static_cast<double>(held_frames_.size()) >= batch_size) return {};
  return std::min(kHoldTimePerQueueingDelay * queueing_delay, kMaximumHoldTime);
}

void FramePacer::send_held_frames() {
  loop_.cancel_timer(std::exchange(send_timer_, TimerId()));
  send_due_timing(loop_.get_time());
  for (SplicedString& frame : held_frames_) connection_.send_frame(std::move(frame));
  held_frames_.clear();
  held_byte_count_ = 0;
  is_packet_open_ = true;
  loop_.defer([weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) self->is_packet_open_ = false;
  });
}

void FramePacer::send_due_timing(TimePoint now) {
  const std::optional<Timing> timing = meter_.take_due_timing(now);
  if (!timing) return;
  SplicedString frame = encode_frame(*timing);
  write_frame_header({FrameKind::kProbeReply}, frame.text);
  connection_.send_frame(std::move(frame));
}

}  // namespace reelfs::rpc
