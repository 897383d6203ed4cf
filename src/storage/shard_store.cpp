#include "storage/shard_store.h"

#include "base/check.h"
#include "runtime/test_hooks.h"

namespace reelfs::storage {

// Writes the chunks of a snapshot to the unused slot.
class ShardStore::SnapshotReceiver final : public raft::SnapshotWriter {
 public:
  SnapshotReceiver(ShardStore& owner, bool is_voter) : owner_(owner), is_voter_(is_voter) {}
  SnapshotReceiver(const SnapshotReceiver&) = delete;
  SnapshotReceiver& operator=(const SnapshotReceiver&) = delete;
  ~SnapshotReceiver() override {
    owner_.has_abandoned_rows_ = true;
    owner_.lane_.disown_transfer_bytes(reserved_bytes_);
    if (has_low_space_permit_) owner_.lane_.release_low_space_permit();
  }

  Task<Status> write_chunk(Bytes chunk) override {
    if (!co_await reserve_space(chunk.size())) {
      if (has_written_rows_ && co_await owner_.erase_unused_slot())
        co_await owner_.lane_.flush_store();
      co_return make_error(ErrorCode::kNoSpace, "the disk has no space for the snapshot");
    }
    has_written_rows_ = true;
    const std::string prefix = get_slot_prefix(owner_.shard_, get_other_slot(owner_.state_.slot));
    co_return co_await owner_.lane_.try_write(
        [prefix, chunk = std::move(chunk)](KeyValueStore& store) {
          const auto batch = store.create_batch();
          const bool is_valid = visit_row_writes(chunk.get_view(), [&](const RowWrite& row) {
            batch->put_value(prefix + std::string(row.key), row.value);
          });
          if (is_valid) return batch->commit_writes();
          return Status(make_error(ErrorCode::kCorruptData, "malformed snapshot chunk"));
        });
  }

  Task<Status> commit_snapshot(raft::SnapshotMetadata metadata) override {
    co_await owner_.switch_to_received_slot(std::move(metadata));
    co_return Status();
  }

 private:
  static constexpr Duration kSpaceTimeout = 30s;
  static constexpr Duration kSpacePollInterval = 100ms;

  // A snapshot frees the replica's old rows only when it is complete. With little space, only one
  // snapshot therefore continues, and it leaves the space that compactions need.
  Task<bool> reserve_space(uint64_t byte_count) {
    LaneContext& lane = owner_.lane_;
    const TimePoint deadline = get_loop().get_time() + kSpaceTimeout;
    while (!lane.try_reserve_transfer_bytes(byte_count, has_low_space_permit_, is_voter_)) {
      reserved_bytes_ += lane.take_disowned_transfer_bytes();
      if (reserved_bytes_ > 0) {
        co_await lane.flush_store();
        co_await lane.measure_space();
        lane.release_transfer_bytes(std::exchange(reserved_bytes_, 0));
        continue;
      }
      if (!has_low_space_permit_ && lane.try_acquire_low_space_permit()) {
        has_low_space_permit_ = true;
        continue;
      }
      record_coverage("storage.snapshot_lacks_space");
      // The reservations of other snapshots may count rows that the measurement includes too.
      const bool is_measurement_exact = !lane.has_reserved_transfer_bytes();
      if (has_low_space_permit_ && is_voter_) lane.set_permit_holder_blocked(is_measurement_exact);
      const bool should_yield_space =
          has_written_rows_ && !has_low_space_permit_ && is_measurement_exact;
      if (should_yield_space || get_loop().get_time() >= deadline) co_return false;
      co_await sleep_for(kSpacePollInterval);
    }
    if (has_low_space_permit_) lane.set_permit_holder_blocked(false);
    reserved_bytes_ += byte_count;
    co_return true;
  }

  ShardStore& owner_;
  bool is_voter_;
  uint64_t reserved_bytes_ = 0;
  bool has_written_rows_ = false;
  bool has_low_space_permit_ = false;
};

ShardStore::ShardStore(LaneContext& lane, ShardId shard, ShardState state)
    : lane_(lane),
      shard_(shard),
      state_(std::move(state)),
      sealed_index_(state_.applied_index),
      durable_index_(state_.applied_index),
      active_table_(std::make_shared<WriteBackTable>()) {
  applied_rows_ = {&lane.get_store(), get_slot_prefix(shard, state_.slot), active_table_};
  ++lane_.replica_count;
}

ShardStore::~ShardStore() {
  --lane_.replica_count;
  lane_.unwritten_byte_count -= active_table_->get_byte_count();
  for (const SealedTable& sealed : sealed_tables_) {
    lane_.unwritten_byte_count -= sealed.table->get_byte_count();
  }
}

void ShardStore::apply_entry(LogIndex index, std::string_view writes) {
  REELFS_CHECK(index == state_.applied_index.get_next(), "shard {} got entry {} after entry {}",
               shard_, index, state_.applied_index);
  state_.applied_index = index;
  if (!writes.empty()) {
    const size_t old_byte_count = active_table_->get_byte_count();
    const bool is_valid = active_table_->apply_writes(writes);
    REELFS_CHECK(is_valid, "entry {} of shard {} is malformed or of a newer format", index, shard_);
    lane_.unwritten_byte_count += active_table_->get_byte_count() - old_byte_count;
  }
  schedule_write_back();
}

void ShardStore::start_flush() {
  if (durable_index_ < state_.applied_index && flush_task_.is_empty()) {
    flush_task_.spawn_task(flush_rows());
  }
}

void ShardStore::set_divergent(bool is_divergent) {
  if (std::exchange(state_.is_divergent, is_divergent) != is_divergent)
    flush_task_.spawn_task(flush_rows());
}

Future<ShardImage> ShardStore::capture_image() {
  return seal_active_table(/*captures_image=*/true);
}

Task<Result<std::unique_ptr<raft::SnapshotWriter>>> ShardStore::begin_snapshot(bool is_voter) {
  // Stores the shard's state, by which a later process finds the rows of an interrupted snapshot.
  co_await seal_active_table().get_value();
  CO_RETURN_IF_ERROR(co_await erase_unused_slot());
  co_return std::make_unique<SnapshotReceiver>(*this, is_voter);
}

void ShardStore::schedule_write_back() {
  if (active_table_->get_byte_count() > lane_.get_write_back_table_limit() ||
      should_force_path("storage.early_write_back")) {
    seal_active_table();
  } else if (delay_task_.is_empty()) {
    delay_task_.spawn_task(seal_after_delay());
  }
}

Future<ShardImage> ShardStore::seal_active_table(bool captures_image) {
  const Future<ShardImage> completion;
  sealed_tables_.push_back({active_table_, state_, captures_image, completion});
  sealed_index_ = state_.applied_index;
  active_table_->successor = std::make_shared<WriteBackTable>(active_table_->get_record_count());
  active_table_ = active_table_->successor;
  if (write_task_.is_empty()) write_task_.spawn_task(write_sealed_tables());
  return completion;
}

Task<> ShardStore::write_sealed_tables() {
  while (!sealed_tables_.empty()) {
    const SealedTable& sealed = sealed_tables_.front();
    co_await lane_.write_until_success(
        [shard = shard_, table = sealed.table, state = sealed.state](KeyValueStore& store) {
          const auto batch = store.create_batch();
          table->copy_to_batch(get_slot_prefix(shard, state.slot), *batch);
          put_shard_state(*batch, shard, state);
          return batch->commit_writes();
        });
    // Only this task writes the slot, so the store still holds exactly the sealed state.
    sealed.completion.set_value(
        {sealed.captures_image ? lane_.get_store().create_snapshot() : nullptr,
         get_slot_range(shard_, sealed.state.slot), sealed.state.applied_index});
    lane_.unwritten_byte_count -= sealed.table->get_byte_count();
    applied_rows_.oldest_table = sealed.table->successor;
    sealed_tables_.pop_front();
  }
}

Task<> ShardStore::seal_after_delay() {
  while (sealed_index_ < state_.applied_index) {
    // The jitter keeps replicas whose load began together from being written together.
    const Duration delay = lane_.get_write_back_delay();
    co_await sleep_for(delay - Duration(get_loop().generate_random() % (delay.count() / 2 + 1)));
    if (sealed_index_ < state_.applied_index) seal_active_table();
    if (has_abandoned_rows_) static_cast<void>(co_await erase_unused_slot());
  }
}

Task<> ShardStore::flush_rows() {
  const ShardImage written = co_await seal_active_table().get_value();
  co_await lane_.flush_store();
  durable_index_ = std::max(durable_index_, written.index);
}

// The switch is one write of the shard's state. It follows the received rows, and the store loses
// only a suffix of its batches in a crash.
Task<> ShardStore::switch_to_received_slot(raft::SnapshotMetadata metadata) {
  seal_active_table();
  state_.applied_index = metadata.position.index;
  state_.slot = get_other_slot(state_.slot);
  state_.installed_snapshot = std::move(metadata);
  applied_rows_.key_prefix = get_slot_prefix(shard_, state_.slot);
  co_await seal_active_table().get_value();
  reach_crash_point("storage.snapshot_before_flush");
  static_cast<void>(co_await erase_unused_slot());
  co_await lane_.flush_store();
  durable_index_ = state_.applied_index;
}

// Must not start while a receiver is writing the slot, or before a switch of slots is written.
Task<Status> ShardStore::erase_unused_slot() {
  has_abandoned_rows_ = false;
  return lane_.try_write([shard = shard_, slot = get_other_slot(state_.slot)](
                             KeyValueStore& store) { return erase_slot(store, shard, slot); });
}

}  // namespace reelfs::storage
