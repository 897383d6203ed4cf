#include "chunk/maintenance/segment_poller.h"

#include <algorithm>

namespace reelfs::chunk {
namespace {

// A full hard disk has 80,000 segments, so the pauses are multiples of a check's duration.
constexpr int kRequestedCheckPauseFactor = 10;
constexpr int kPeriodicCheckPauseFactor = 200;
// A longer check was delayed by a stall.
constexpr Duration kMaximumCountedCheckDuration = 3s;
constexpr Duration kSegmentCheckTimeout = 1s;

}  // namespace

Task<> SegmentPoller::check_segments_forever() {
  Duration duration{};
  while (true) {
    if (!requested_check_) {
      co_await request_arrival_.wait_for(
          std::max(context_.options.repair_period, kPeriodicCheckPauseFactor * duration));
    }
    const std::optional<Future<bool>> completion = std::exchange(requested_check_, {});
    const TimePoint start_time = get_loop().get_time();
    co_await context_.store.check_segment_files();
    duration = std::min(get_loop().get_time() - start_time, kMaximumCountedCheckDuration);
    reuse_end_time_ = get_loop().get_time() + kRequestedCheckPauseFactor * duration;
    if (completion) completion->set_value(true);
  }
}

Task<> SegmentPoller::wait_for_check() {
  if (get_loop().get_time() < reuse_end_time_ ||
      is_disk_faulty(context_.store.get_disk_monitor().get_condition())) {
    co_return;
  }
  if (!requested_check_) requested_check_.emplace();
  request_arrival_.notify_all();
  co_await requested_check_->wait_for(kSegmentCheckTimeout);
}

}  // namespace reelfs::chunk
