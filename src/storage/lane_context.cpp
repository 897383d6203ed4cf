#include "storage/lane_context.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::storage {
namespace {

constexpr size_t kMaximumWriteBackTableBytes = size_t{8} << 20;
constexpr Duration kFullDiskRetryDelay = 100ms;
// Each flush creates a table file, so a flush waits for the other replicas' write-backs.
constexpr Duration kFlushBatchingDelay = 20ms;

}  // namespace

LaneContext::LaneContext(NodeStorage& storage, LaneIndex lane)
    : storage_(storage), writer_pool_(*storage.writer_pools_.at(lane.value)) {
  const CacheSizes sizes = CacheSizes::divide_cache(storage.options_.cache_bytes);
  row_cache_bytes_ = sizes.row_cache_bytes / storage.options_.lane_count;
  write_back_bytes_ = std::max<size_t>(sizes.write_back_bytes / storage.options_.lane_count, 1);
}

bool LaneContext::try_reserve_transfer_bytes(uint64_t byte_count, bool has_low_space_permit,
                                             bool is_voter) {
  if (is_low_on_space() && !has_low_space_permit) return false;
  // The measurement is read last, so it includes the rows of every released reservation.
  const uint64_t reserved_bytes = storage_.reserved_transfer_bytes_ += byte_count;
  const raft::SpaceMeasurement space = storage_.get_space();
  uint64_t minimum_bytes = space.low_space_bytes;
  if (has_low_space_permit)
    minimum_bytes = is_voter ? space.get_out_of_space_bytes() : space.get_margin_bytes();
  if (space.usable_bytes >= space.reserve_bytes + minimum_bytes + reserved_bytes) return true;
  release_transfer_bytes(byte_count);
  return false;
}

// The log's periodic maintenance handles a failure.
Task<> LaneContext::measure_space() {
  static_cast<void>(co_await run_blocking(
      storage_.flush_pool_, [log = storage_.log_.get()] { return log->measure_space(); }));
}

Task<Status> LaneContext::try_write(StoreOperation operation) {
  return run_operation(writer_pool_, std::move(operation));
}

Task<> LaneContext::write_until_success(StoreOperation operation) {
  return repeat_until_success(writer_pool_, std::move(operation));
}

Task<> LaneContext::flush_store() {
  if (!next_flush_) next_flush_.emplace();
  const Future<bool> flush = *next_flush_;
  if (flush_task_.is_empty()) flush_task_.spawn_task(run_flushes());
  co_await flush.get_value();
}

DiskCondition LaneContext::get_disk_condition() const {
  return storage_.process_.get_data_disk().get_monitor().get_condition();
}

Error LaneContext::report_store_failure(const Error& cause) {
  const std::string message = "the metadata store failed: " + describe_error(cause);
  DiskMonitor& monitor = storage_.process_.get_data_disk().get_monitor();
  if (cause.code == ErrorCode::kCorruptData) {
    monitor.record_permanent_error(message);
  } else {
    monitor.record_error(message);
  }
  return {ErrorCode::kUnavailable, message};
}

size_t LaneContext::get_write_back_table_limit() const {
  return std::min(kMaximumWriteBackTableBytes, write_back_bytes_ / (2 * replica_count));
}

Task<Status> LaneContext::run_operation(WorkerPool& pool, StoreOperation operation) {
  return run_blocking(
      pool, [store = &get_store(), operation = std::move(operation)] { return operation(*store); });
}

// The store refuses further writes until a restart. A restart does not repair corruption, so the
// node then keeps running, and its log still counts toward quorums.
void LaneContext::handle_write_failure(const Error& cause) {
  const Error& error = write_failure_.emplace(report_store_failure(cause));
  if (cause.code != ErrorCode::kCorruptData) storage_.process_.exit_with_error(error.message);
}

Task<> LaneContext::repeat_until_success(WorkerPool& pool, StoreOperation operation) {
  while (true) {
    const Status status = co_await run_operation(pool, operation);
    if (status) {
      write_failure_.reset();
      co_return;
    }
    record_coverage("storage.write_retried");
    if (has_error(status, ErrorCode::kNoSpace)) {
      write_failure_ = Error{ErrorCode::kNoSpace, "the disk is full"};
      co_await run_blocking(pool, [log = storage_.log_.get()] {
        log->release_reserved_space();
        return true;
      });
    } else {
      handle_write_failure(status.error());
    }
    co_await sleep_for(kFullDiskRetryDelay);
  }
}

Task<> LaneContext::run_flushes() {
  while (next_flush_) {
    co_await sleep_for(kFlushBatchingDelay);
    const Future<bool> flush = *std::exchange(next_flush_, std::nullopt);
    co_await repeat_until_success(storage_.flush_pool_, &KeyValueStore::flush_to_disk);
    flush.set_value(true);
  }
}

}  // namespace reelfs::storage
