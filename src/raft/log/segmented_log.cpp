#include "raft/log/segmented_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <iterator>

#include "base/check.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {
namespace {

constexpr uint64_t kMinimumSegmentBytes = 512;
// Offsets within a segment have 32 bits.
constexpr uint64_t kMaximumSegmentBytes = uint64_t{1} << 30;
// The margin of a small disk must hold several segments.
constexpr uint64_t kSegmentDiskDivisor = 128;
constexpr uint64_t kSmallSegmentBytes = uint64_t{1} << 20;
// A batch takes no further submission once it fills this fraction of a segment.
constexpr uint64_t kBatchSegmentDivisor = 4;
constexpr size_t kPreparedSegmentCount = 2;
constexpr size_t kRetainedSegmentCountWhenLow = 1;
constexpr uint64_t kRetentionSurplusDivisor = 4;
constexpr uint64_t kOverdueMarginDiskDivisor = 8;
constexpr size_t kLogReaderThreadCount = 2;
constexpr Duration kLogMaintenanceInterval = 250ms;
// Outlasts the election of another leader on this node.
constexpr int kExtensionIntervalCount = 20;
constexpr Duration kLogWriteRetryDelay = 20ms;

// True for a lack of space, descriptors or memory. A failed sync is always kIoError.
bool is_resource_shortage(const Status& status) {
  return has_error(status, ErrorCode::kNoSpace) || has_error(status, ErrorCode::kUnavailable);
}

}  // namespace

SegmentedLog::SegmentedLog(Process& process, const LogOptions& options, LogIdentity identity)
    : process_(process),
      options_(options),
      identity_(identity),
      writer_pool_(process.create_worker_pool("log-write", 1)),
      reader_pool_(process.create_worker_pool("log-read", kLogReaderThreadCount)),
      reserve_(process.get_data_disk(), options),
      segments_(process.get_data_disk(), options.segment_bytes) {}

Result<std::unique_ptr<SegmentedLog>> SegmentedLog::open_log(Process& process,
                                                             const LogOptions& options) {
  if (options.segment_bytes < kMinimumSegmentBytes ||
      options.segment_bytes > kMaximumSegmentBytes || options.retained_segment_count == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the log needs segment_bytes in [{}, {}] and retained_segment_count above 0; "
                      "got {} and {}",
                      kMinimumSegmentBytes, kMaximumSegmentBytes, options.segment_bytes,
                      options.retained_segment_count);
  }
  ASSIGN_OR_RETURN(const LogIdentity identity, open_log_identity(process, options.initial_disk_id));
  ASSIGN_OR_RETURN(const DiskUsage usage, process.get_data_disk().get_usage());
  LogOptions scaled_options = options;
  scaled_options.segment_bytes = std::min(
      options.segment_bytes,
      std::max(std::bit_floor(usage.total_bytes / kSegmentDiskDivisor), kSmallSegmentBytes));
  scaled_options.overdue_margin_bytes =
      std::min(options.overdue_margin_bytes, usage.total_bytes / kOverdueMarginDiskDivisor);
  std::unique_ptr<SegmentedLog> log(new SegmentedLog(process, scaled_options, identity));
  RETURN_IF_ERROR(log->recover_content());
  return log;
}

Status SegmentedLog::recover_content() {
  ASSIGN_OR_RETURN(const LogTail tail, recover_log(identity_.record_tag, segments_, directory_));
  record_writer_.emplace(identity_.record_tag, options_, segments_, directory_, tail);
  RETURN_IF_ERROR(maintain_segments());
  RETURN_IF_ERROR(marker_.open_marker(process_.get_volatile_disk(), identity_.disk));

  std::vector<LogWrite> unverifying_writes;
  for (GroupCheckpoint& group : directory_.get_checkpoints()) {
    recovered_shards_.push_back(group.shard);
    group.hard_state.is_verified = false;
    unverifying_writes.push_back({.shard = group.shard, .hard_state = group.hard_state});
  }
  if (marker_.is_log_current(tail)) return marker_.advance_marker(tail.last_id);
  if (!recovered_shards_.empty()) record_coverage("raft.log.verified_flags_cleared");
  const Status status = append_and_mark(unverifying_writes);
  return has_error(status, ErrorCode::kNoSpace) ? append_and_mark(unverifying_writes) : status;
}

void SegmentedLog::start_maintenance() {
  maintenance_loop_ = &process_.create_loop("log-maintain");
  maintenance_loop_->post_from_any_thread([this] { run_periodic_maintenance(); });
}

RecoveredGroup SegmentedLog::take_recovered_group(ShardId shard) {
  const std::optional<GroupCheckpoint> state = directory_.find_checkpoint(shard);
  REELFS_CHECK(state.has_value(), "the log has no group for shard {}", shard);
  RecoveredGroup group{shard, state->hard_state, state->base};
  group.entries.reserve(state->last_index.value - state->base.position.index.value);
  for (const EntryLocation& location : directory_.locate_entries(
           shard, state->base.position.index.get_next(), state->last_index, SIZE_MAX)) {
    Entry& entry = group.entries.emplace_back(Entry{location.index, location.term, location.type});
    if (entry.type == EntryType::kData || location.payload_size == 0) continue;
    // A failure has ended the process.
    if (auto stored = read_entries_blocking(shard, entry.index, entry.index, 0)) {
      entry.payload = std::move(stored->front().payload);
    }
  }
  return group;
}

void SegmentedLog::submit_writes(std::vector<LogWrite> writes, Callback on_durable) {
  {
    const std::scoped_lock lock(submission_mutex_);
    submissions_.push_back({std::move(writes), {&get_loop(), std::move(on_durable)}});
    if (std::exchange(is_writer_scheduled_, true)) return;
  }
  schedule_writer();
}

Task<Result<std::vector<Entry>>> SegmentedLog::read_entries(ShardId shard, LogIndex first,
                                                            LogIndex last, size_t byte_limit) {
  return run_blocking(reader_pool_, [this, shard, first, last, byte_limit] {
    return read_entries_blocking(shard, first, last, byte_limit);
  });
}

// Retained entries need their space again when their rows are flushed, and a segment with one large
// record exceeds the segment size, so the limit from the available space applies to bytes too.
LogIndex SegmentedLog::get_compaction_target(ShardId shard) const {
  const uint64_t retained_bytes = reserve_.get_surplus_bytes() / kRetentionSurplusDivisor;
  return directory_.find_last_index_before(
      shard, std::max(segments_.get_first_of_newest(get_retained_segment_count()),
                      segments_.find_first_within_bytes(retained_bytes)));
}

LogIndex SegmentedLog::get_overdue_index(ShardId shard) const {
  const uint64_t age_bytes =
      RecordWriter::get_large_copy_age(get_retained_segment_count()) * options_.segment_bytes +
      options_.overdue_margin_bytes;
  return directory_.find_last_index_before(shard, segments_.find_first_within_bytes(age_bytes));
}

void SegmentedLog::set_backlog(ShardId shard, bool has_backlog) {
  const std::scoped_lock lock(backlog_mutex_);
  if (has_backlog) {
    shards_with_backlog_.insert(shard);
  } else {
    shards_with_backlog_.erase(shard);
  }
  if (has_backlog_.exchange(!shards_with_backlog_.empty()) || !has_backlog) return;
  record_coverage("raft.log_backlog");
  spdlog::warn("the log accepts no entries until the store has flushed those of shard_id={}",
               shard.value);
}

void SegmentedLog::report_follower(ShardId shard, LogIndex match_index, Duration silence_duration) {
  const size_t normal_count = options_.retained_segment_count;
  if (options_.extended_segment_count <= normal_count ||
      silence_duration >= options_.follower_absence_timeout ||
      match_index >=
          directory_.find_last_index_before(shard, segments_.get_first_of_newest(normal_count))) {
    return;
  }
  record_coverage("raft.log.retention_extended");
  extension_interval_count_ = kExtensionIntervalCount;
  segment_budget_ = options_.extended_segment_count;
}

// One segment at a time: after a large decrease, RecordWriter would copy the entries of groups that
// have had no time to compact, and deleting many files at once would delay its syncs.
void SegmentedLog::reduce_segment_budget() {
  if (extension_interval_count_ > 0) {
    --extension_interval_count_;
  } else if (const size_t budget = segment_budget_; budget > options_.retained_segment_count) {
    segment_budget_ =
        std::clamp(segments_.get_live_count(), options_.retained_segment_count, budget - 1);
  }
}

Status SegmentedLog::append_and_mark(const std::vector<LogWrite>& writes) {
  Status status = record_writer_->append_record(writes, get_retained_segment_count());
  if (has_error(status, ErrorCode::kNoSpace)) reserve_.release_space();
  if (!status) return status;
  reach_crash_point("raft.log.before_marker");
  status = marker_.advance_marker(record_writer_->get_tail().last_id);
  if (status) return {};
  return make_error(ErrorCode::kIoError, "cannot write the rollback marker: {}",
                    describe_error(status.error()));
}

void SegmentedLog::schedule_writer() {
  auto is_drained = std::make_shared<bool>(false);
  writer_pool_.submit_work([this, is_drained] { *is_drained = write_submissions(); },
                           [this, is_drained] {
                             if (*is_drained) return;
                             record_coverage("raft.log.write_retried");
                             get_loop().start_timer(kLogWriteRetryDelay,
                                                    [this] { schedule_writer(); });
                           });
}

// Returns false if a batch remains to be retried.
bool SegmentedLog::write_submissions() {
  DiskMonitor& monitor = process_.get_data_disk().get_monitor();
  while (!batch_completions_.empty() || collect_batch()) {
    const std::optional<SegmentNumber> old_segment = record_writer_->get_tail().segment;
    if (const Status status = append_and_mark(batch_writes_); !status) {
      if (!is_resource_shortage(status)) exit_after_failure(status.error());
      if (!retry_start_tick_) retry_start_tick_ = monitor.begin_operation();
      return false;
    }
    if (const auto start_tick = std::exchange(retry_start_tick_, std::nullopt)) {
      monitor.finish_operation(*start_tick, DiskOperationKind::kWrite, /*duration=*/{});
    }
    for (Completion& completion : batch_completions_) {
      completion.loop->post_from_any_thread(std::move(completion.on_durable));
    }
    for (const LogWrite& write : batch_writes_) entry_count_ += write.entries.size();
    batch_completions_.clear();
    batch_writes_.clear();
    if (record_writer_->get_tail().segment != old_segment) {
      maintenance_loop_->post_from_any_thread([this] { run_maintenance(); });
    }
  }
  return true;
}

// Returns false, and ends the writer's turn, if there is no submission.
bool SegmentedLog::collect_batch() {
  const std::scoped_lock lock(submission_mutex_);
  size_t byte_count = 0;
  while (!submissions_.empty() && byte_count < options_.segment_bytes / kBatchSegmentDivisor) {
    Submission& submission = submissions_.front();
    byte_count += estimate_encoded_size(submission.writes);
    std::ranges::move(submission.writes, std::back_inserter(batch_writes_));
    batch_completions_.push_back(std::move(submission.completion));
    submissions_.pop_front();
  }
  reserve_.record_written_bytes(byte_count);
  is_writer_scheduled_ = !batch_completions_.empty();
  return is_writer_scheduled_;
}

// A resource shortage only postpones the work to the next call.
Status SegmentedLog::maintain_segments() {
  Status status;
  // On a slow disk, the loop lasts for as long as the log grows.
  do {
    status = segments_.release_segments(directory_.get_oldest_needed_segment());
    if (status) status = reserve_.update_reserve();
    if (!status || is_low_on_space() || segments_.get_free_count() >= kPreparedSegmentCount) break;
    status = segments_.prepare_free_segment();
  } while (status);
  return is_resource_shortage(status) ? Status() : status;
}

void SegmentedLog::run_maintenance() {
  if (const Status status = maintain_segments(); !status) exit_after_failure(status.error());
}

void SegmentedLog::run_periodic_maintenance() {
  reduce_segment_budget();
  run_maintenance();
  maintenance_loop_->start_timer(kLogMaintenanceInterval, [this] { run_periodic_maintenance(); });
}

// A read that fails is an error only if the entries have not moved or been dropped meanwhile.
Result<std::vector<Entry>> SegmentedLog::read_entries_blocking(ShardId shard, LogIndex first,
                                                               LogIndex last, size_t byte_limit) {
  std::vector<EntryLocation> locations = directory_.locate_entries(shard, first, last, byte_limit);
  while (!locations.empty()) {
    Result<std::vector<Entry>> entries = segments_.read_entries(locations);
    if (entries) return entries;
    if (directory_.locate_entries(shard, first, locations.back().index, SIZE_MAX) == locations) {
      exit_after_failure(entries.error());
      return entries;
    }
    locations = directory_.locate_entries(shard, first, last, byte_limit);
  }
  return make_error(ErrorCode::kNotFound, "the log has no entry {} of shard {}", first, shard);
}

// The log shrinks as the disk fills. Otherwise its old segments would cause low space, which would
// end again when they are released.
size_t SegmentedLog::get_retained_segment_count() const {
  if (is_low_on_space()) return kRetainedSegmentCountWhenLow;
  return std::clamp<size_t>(
      reserve_.get_surplus_bytes() / kRetentionSurplusDivisor / options_.segment_bytes,
      kRetainedSegmentCountWhenLow, segment_budget_);
}

void SegmentedLog::exit_after_failure(const Error& cause) {
  process_.exit_with_error("the Raft log failed: " + describe_error(cause));
}

}  // namespace reelfs::raft
