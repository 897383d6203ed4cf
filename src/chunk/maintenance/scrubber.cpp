#include "chunk/maintenance/scrubber.h"

#include "chunk/maintenance/throttle.h"

namespace reelfs::chunk {
namespace {

// Recovery and repair have the disk first after a restart.
constexpr Duration kMaximumFirstScrubDelay = 10min;
constexpr Duration kScrubCheckpointPeriod = 1min;
// The rate is divided by this while the disk has had other requests within kOtherRequestLifetime.
constexpr uint64_t kYieldingScrubRateDivisor = 3;
constexpr Duration kOtherRequestLifetime = 200ms;

class Scrubber {
 public:
  explicit Scrubber(const MaintenanceContext& context)
      : context_(context),
        store_(context.store),
        log_(store_.get_scrub_log()),
        throttle_(context.options.scrub_bytes_per_second,
                  std::bind_front(&Scrubber::has_other_requests, this), kYieldingScrubRateDivisor) {
  }

  Task<> run_passes() {
    const Duration period = context_.options.scrub_period;
    if (store_.get_usage().chunk_count > 0 || log_.get_progress().start_time)
      co_await sleep_for(std::min(period, kMaximumFirstScrubDelay));
    while (true) {
      ScrubProgress progress = log_.get_progress();
      if (progress.completed_start_time && !progress.remaining_segments) {
        const Duration pause = progress.completion_time + period - get_loop().get_wall_time();
        co_await sleep_for(std::clamp(pause, Duration::zero(), period));
      }
      if (!progress.remaining_segments) progress.start_time = get_loop().get_wall_time();
      co_await finish_pass(progress);
    }
  }

 private:
  // Later segments get only chunks that are new, or were verified when they were relocated.
  Task<> finish_pass(ScrubProgress progress) {
    SegmentRange range = progress.remaining_segments.value_or(store_.get_segment_range());
    TimePoint checkpoint_time = get_loop().get_time() + kScrubCheckpointPeriod;
    while (const std::optional<SegmentId> segment = store_.find_first_segment(range)) {
      progress.remaining_segments = range;
      log_.set_progress(progress);
      if (get_loop().get_time() >= checkpoint_time) {
        checkpoint_time = get_loop().get_time() + kScrubCheckpointPeriod;
        static_cast<void>(co_await store_.store_scrub_log());
      }
      co_await scrub_segment(*segment);
      range.begin = segment->get_next();
    }
    log_.set_progress({.start_time = progress.start_time,
                       .completed_start_time = progress.start_time,
                       .completion_time = get_loop().get_wall_time()});
    static_cast<void>(co_await store_.store_scrub_log());
  }

  Task<> scrub_segment(SegmentId segment) {
    const Result<ChunkList> chunks = co_await store_.list_segment_chunks(segment);
    is_segment_suspect_ = !chunks;
    if (chunks) {
      static_cast<void>(co_await throttle_.process_chunks(
          *chunks, std::bind_front(&Scrubber::scrub_chunk, this)));
    }
    log_.set_segment_suspect(segment, is_segment_suspect_);
  }

  Task<Status> scrub_chunk(ChunkReference chunk) {
    ++own_read_count_;
    const CopyState state = co_await store_.verify_chunk(chunk);
    is_segment_suspect_ |= state != CopyState::kIntact && state != CopyState::kMissing;
    context_.counters.scrubbed_bytes += chunk.size;
    co_return Status();
  }

  bool has_other_requests() {
    const TimePoint now = get_loop().get_time();
    const uint64_t count = store_.get_write_count() + store_.get_read_count() - own_read_count_;
    if (std::exchange(other_request_count_, count) != count)
      quiet_time_ = now + kOtherRequestLifetime;
    return now < quiet_time_;
  }

  const MaintenanceContext& context_;
  ChunkStore& store_;
  ScrubLog& log_;
  Throttle throttle_;
  bool is_segment_suspect_ = false;
  uint64_t own_read_count_ = 0;
  uint64_t other_request_count_ = 0;
  TimePoint quiet_time_ = TimePoint::min();
};

}  // namespace

Task<> scrub_forever(const MaintenanceContext& context) {
  Scrubber scrubber(context);
  co_await scrubber.run_passes();
}

}  // namespace reelfs::chunk
