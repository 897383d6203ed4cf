#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "runtime/future.h"
#include "runtime/task_scope.h"
#include "storage/applied_row_reader.h"
#include "storage/lane_context.h"
#include "storage/shard_image.h"
#include "storage/shard_layout.h"

namespace reelfs::storage {

// The applied rows of one replica: a write-back cache in front of the key-value store. Entries are
// applied to the active table. Sealed tables are written in order, each in one batch with its
// applied index, so the store always holds the exact state after some entry.
class ShardStore {
 public:
  ShardStore(LaneContext& lane, ShardId shard, ShardState state);
  ShardStore(const ShardStore&) = delete;
  ShardStore& operator=(const ShardStore&) = delete;
  ~ShardStore();

  [[nodiscard]] const AppliedRows& get_applied_rows() const { return applied_rows_; }
  // Includes the unwritten entries.
  [[nodiscard]] const ShardState& get_state() const { return state_; }
  [[nodiscard]] LogIndex get_durable_index() const { return durable_index_; }

  // `writes` is a kRowWrites command, or empty.
  void apply_entry(LogIndex index, std::string_view writes);
  // Starts to make the applied entries durable, unless a flush is running.
  void start_flush();
  // Sets ShardState::is_divergent, and starts to make it durable.
  void set_divergent(bool is_divergent);
  // Captures the rows as they are at the call.
  Future<ShardImage> capture_image();
  // See raft::StateMachine::begin_snapshot.
  Task<Result<std::unique_ptr<raft::SnapshotWriter>>> begin_snapshot(bool is_voter);

 private:
  class SnapshotReceiver;

  struct SealedTable {
    std::shared_ptr<const WriteBackTable> table;
    ShardState state;
    bool captures_image = false;
    // Set when the table is written; the snapshot is nullptr unless `captures_image`.
    Future<ShardImage> completion;
  };

  Future<ShardImage> seal_active_table(bool captures_image = false);
  Task<> write_sealed_tables();
  Task<> seal_after_delay();
  Task<> flush_rows();
  Task<> switch_to_received_slot(raft::SnapshotMetadata metadata);
  Task<Status> erase_unused_slot();
  void schedule_write_back();

  LaneContext& lane_;
  ShardId shard_;
  ShardState state_;
  LogIndex sealed_index_;
  LogIndex durable_index_;
  AppliedRows applied_rows_;
  std::shared_ptr<WriteBackTable> active_table_;
  std::deque<SealedTable> sealed_tables_;
  // The unused slot may hold the rows of an abandoned snapshot.
  bool has_abandoned_rows_ = true;
  TaskScope write_task_;
  TaskScope delay_task_;
  TaskScope flush_task_;
};

}  // namespace reelfs::storage
