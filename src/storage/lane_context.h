#pragma once

#include <functional>
#include <optional>

#include "runtime/future.h"
#include "runtime/task_scope.h"
#include "storage/node_storage.h"

namespace reelfs::storage {

// The access of one lane's replicas to the node's storage, and the memory budgets that they share.
class LaneContext {
 public:
  // Runs on a worker thread, so it owns the data that it uses.
  using StoreOperation = std::function<Status(KeyValueStore&)>;

  LaneContext(NodeStorage& storage, LaneIndex lane);

  [[nodiscard]] KeyValueStore& get_store() const { return *storage_.store_; }
  [[nodiscard]] WorkerPool& get_reader_pool() const { return storage_.reader_pool_; }
  [[nodiscard]] bool is_low_on_space() const { return storage_.is_low_on_space(); }
  // The node's one permit to receive a snapshot while it is low on space.
  bool try_acquire_low_space_permit() {
    return !storage_.is_low_space_permit_taken_.exchange(true);
  }
  void release_low_space_permit() {
    set_permit_holder_blocked(false);
    storage_.is_low_space_permit_taken_ = false;
  }
  // For the holder of the permit. See NodeStorage::is_out_of_space.
  void set_permit_holder_blocked(bool is_blocked) {
    storage_.is_permit_holder_blocked_ = is_blocked;
  }
  // Reserves disk space for received rows, which no measurement includes before their flush. Fails
  // if the node's reservations would make it low on space, or with the permit, take its margin.
  // With the permit, a voter may continue until the node is out of space.
  bool try_reserve_transfer_bytes(uint64_t byte_count, bool has_low_space_permit, bool is_voter);
  void release_transfer_bytes(uint64_t byte_count) {
    storage_.reserved_transfer_bytes_ -= byte_count;
  }
  // The rows of an ended transfer may be unflushed, so a later one releases their reservation.
  void disown_transfer_bytes(uint64_t byte_count) {
    storage_.disowned_transfer_bytes_ += byte_count;
  }
  uint64_t take_disowned_transfer_bytes() { return storage_.disowned_transfer_bytes_.exchange(0); }
  [[nodiscard]] bool has_reserved_transfer_bytes() const {
    return storage_.reserved_transfer_bytes_ > 0;
  }
  Task<> measure_space();
  [[nodiscard]] Duration get_write_back_delay() const { return storage_.options_.write_back_delay; }

  // Runs `operation` once, after the lane's earlier writes, even if the task is cancelled.
  Task<Status> try_write(StoreOperation operation);
  // Repeats `operation` while the disk is full, with the help of the reserved space.
  Task<> write_until_success(StoreOperation operation);
  // Makes the completed writes durable. Concurrent callers share one flush.
  Task<> flush_store();
  // Marks the disk as failing, so that other replicas lead. Returns a transient error.
  Error report_store_failure(const Error& cause);
  [[nodiscard]] DiskCondition get_disk_condition() const;
  // Set while a write that the store has refused is being repeated.
  [[nodiscard]] const std::optional<Error>& get_write_failure() const { return write_failure_; }

  // The size of one leadership's row cache.
  [[nodiscard]] size_t get_row_cache_limit() const { return row_cache_bytes_ / leadership_count; }
  // The size at which a write-back table is written. Tables below it fill at most half of the
  // budget, so a full cache always has tables that are being written.
  [[nodiscard]] size_t get_write_back_table_limit() const;
  [[nodiscard]] bool is_write_back_cache_full() const {
    return unwritten_byte_count >= write_back_bytes_;
  }

  size_t replica_count = 0;
  size_t leadership_count = 0;
  size_t unwritten_byte_count = 0;

 private:
  Task<Status> run_operation(WorkerPool& pool, StoreOperation operation);
  void handle_write_failure(const Error& cause);
  Task<> repeat_until_success(WorkerPool& pool, StoreOperation operation);
  Task<> run_flushes();

  NodeStorage& storage_;
  std::optional<Error> write_failure_;
  WorkerPool& writer_pool_;
  size_t row_cache_bytes_ = 0;
  size_t write_back_bytes_ = 0;
  // Completed by the next flush that starts.
  std::optional<Future<bool>> next_flush_;
  TaskScope flush_task_;
};

}  // namespace reelfs::storage
