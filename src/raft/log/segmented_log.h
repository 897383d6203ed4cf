#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "raft/log/catch_up_limiter.h"
#include "raft/log/log_identity.h"
#include "raft/log/log_options.h"
#include "raft/log/record_writer.h"
#include "raft/log/rollback_marker.h"
#include "raft/log/shared_log.h"
#include "raft/log/space_reserve.h"
#include "runtime/process.h"

namespace reelfs::raft {

// The SharedLog in the directory "raft" of a process's data disk. One worker writes everything that
// was submitted during its previous fdatasync as one record. It is destroyed after the process's
// threads have stopped.
class SegmentedLog final : public SharedLog {
 public:
  // Recovers or creates the log. Blocks. kCorruptData means that the disk is lost.
  static Result<std::unique_ptr<SegmentedLog>> open_log(Process& process,
                                                        const LogOptions& options);
  // Starts the thread that recycles segments and watches the disk space. Called once, before the
  // first write.
  void start_maintenance();

  // For another writer on the disk that got kNoSpace and will retry. Blocks.
  void release_reserved_space() { reserve_.release_space(); }
  // Measures the disk's space ahead of the periodic maintenance. Blocks.
  Status measure_space() { return reserve_.update_reserve(); }
  [[nodiscard]] bool is_out_of_space() const { return reserve_.is_out_of_space(); }
  [[nodiscard]] SpaceMeasurement get_space() const override { return reserve_.get_measurement(); }

  // The number of entries written since the log was opened.
  [[nodiscard]] uint64_t get_entry_count() const { return entry_count_; }

  [[nodiscard]] DiskId get_disk_id() const override { return identity_.disk; }
  [[nodiscard]] std::vector<ShardId> list_recovered_shards() const override {
    return recovered_shards_;
  }
  RecoveredGroup take_recovered_group(ShardId shard) override;
  void submit_writes(std::vector<LogWrite> writes, Callback on_durable) override;
  Task<Result<std::vector<Entry>>> read_entries(ShardId shard, LogIndex first, LogIndex last,
                                                size_t byte_limit) override;
  [[nodiscard]] LogIndex get_compaction_target(ShardId shard) const override;
  [[nodiscard]] LogIndex get_overdue_index(ShardId shard) const override;
  void set_backlog(ShardId shard, bool has_backlog) override;
  [[nodiscard]] bool has_backlog() const override { return has_backlog_; }
  void report_follower(ShardId shard, LogIndex match_index, Duration silence_duration) override;
  [[nodiscard]] bool is_low_on_space() const override { return reserve_.is_low_on_space(); }
  [[nodiscard]] TimePoint get_catch_up_resume_time() const override {
    return catch_up_limiter_.get_resume_time();
  }
  void record_catch_up_bytes(uint64_t byte_count) override {
    catch_up_limiter_.record_bytes(byte_count, get_space().usable_bytes, get_loop().get_time());
  }

 private:
  struct Completion {
    EventLoop* loop = nullptr;
    Callback on_durable;
  };
  struct Submission {
    std::vector<LogWrite> writes;
    Completion completion;
  };

  SegmentedLog(Process& process, const LogOptions& options, LogIdentity identity);

  Status recover_content();
  Status append_and_mark(const std::vector<LogWrite>& writes);
  void schedule_writer();
  bool write_submissions();
  bool collect_batch();
  Status maintain_segments();
  void run_maintenance();
  void run_periodic_maintenance();
  void reduce_segment_budget();
  Result<std::vector<Entry>> read_entries_blocking(ShardId shard, LogIndex first, LogIndex last,
                                                   size_t byte_limit);
  [[nodiscard]] size_t get_retained_segment_count() const;
  void exit_after_failure(const Error& cause);

  Process& process_;
  LogOptions options_;
  LogIdentity identity_;
  WorkerPool& writer_pool_;
  WorkerPool& reader_pool_;
  // Has no other work, so its callbacks may block.
  EventLoop* maintenance_loop_ = nullptr;
  SpaceReserve reserve_;
  CatchUpLimiter catch_up_limiter_;
  SegmentSet segments_;
  EntryDirectory directory_;
  std::vector<ShardId> recovered_shards_;
  std::atomic<uint64_t> entry_count_ = 0;
  // From LogOptions::retained_segment_count to extended_segment_count.
  std::atomic<size_t> segment_budget_ = options_.retained_segment_count;
  // The number of maintenance intervals until segment_budget_ starts to decrease.
  std::atomic<int> extension_interval_count_ = 0;

  std::mutex backlog_mutex_;
  std::set<ShardId> shards_with_backlog_;
  std::atomic<bool> has_backlog_ = false;

  // Used by the writer's thread.
  std::optional<RecordWriter> record_writer_;
  RollbackMarker marker_;
  std::vector<LogWrite> batch_writes_;
  // The retries of a batch on a full disk are one operation, so that the disk counts as stalled.
  std::optional<DiskMonitor::Tick> retry_start_tick_;
  std::vector<Completion> batch_completions_;

  std::mutex submission_mutex_;
  std::deque<Submission> submissions_;
  bool is_writer_scheduled_ = false;
};

}  // namespace reelfs::raft
