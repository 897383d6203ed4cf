#include "checker/workloads/file_workload.h"

namespace reelfs::checker {
namespace {

// Workers read and write only the bytes that they have locked, which makes cached reads and
// buffered writes linearizable. They keep some locks between steps, so that faults find locks held.
class LockWorkload final : public FileWorkload {
 public:
  explicit LockWorkload(uint64_t byte_count)
      : FileWorkload("locks (P4)"), byte_count_(byte_count) {}

  // Every lock must become available, including those of dead clients.
  Task<> read_final_state(Worker& worker) override {
    const File file = co_await open_file(worker, {.access_mask = kReadAndWrite});
    if (!file) co_return;
    co_await record_blocking_lock(worker, *file, {LockType::kExclusive, 0, byte_count_ - 1});
    co_await record_call(worker, *file, ReadCall{0, byte_count_});
    co_await release_all_locks(worker, *file);
  }

 private:
  Task<Status> create_files(Worker& worker) override {
    CO_RETURN_IF_ERROR(co_await FileWorkload::create_files(worker));
    const Outcome outcome = co_await record_call_with_open(worker, TruncateCall{byte_count_});
    co_return outcome.error ? make_error(*outcome.error) : Status();
  }

  Task<> run_session(Worker& worker) override {
    // After a failed buffered write, a file accepts no further write or lock.
    for (bool has_failed_write = true; has_failed_write;) {
      const File file = co_await open_file(worker, {.access_mask = kReadAndWrite});
      if (!file) co_return;
      has_failed_write = false;
      while (!has_failed_write && co_await worker.wait_for_next_step()) {
        has_failed_write = is_out_of_space(co_await run_step(worker, *file));
      }
      co_await release_all_locks(worker, *file);
      static_cast<void>(co_await file->close_file());
    }
  }

  Task<Outcome> record_blocking_lock(Worker& worker, WorkloadFile& file, LockCall lock) {
    lock.is_blocking = true;
    return worker.record_operation(get_scope(), lock, file.wait_for_lock(lock));
  }

  LockCall generate_lock(Random& random) const {
    const uint64_t first_byte = random.generate_below(byte_count_);
    return {random.choose_value({LockType::kUnlock, LockType::kShared, LockType::kExclusive}),
            first_byte, random.generate_between(first_byte, byte_count_ - 1)};
  }

  // Returns the outcome of its write, if it has one.
  Task<Outcome> run_step(Worker& worker, WorkloadFile& file) {
    Random& random = worker.get_random();
    const LockCall lock = generate_lock(random);
    const uint64_t first_byte = lock.first_byte;
    Outcome outcome;
    if (lock.type != LockType::kUnlock && random.generate_bool(0.1)) {
      // A waiter that holds nothing cannot deadlock.
      if ((co_await release_all_locks(worker, file)).error) co_return Outcome();
      outcome = co_await record_blocking_lock(worker, file, lock);
    } else {
      outcome = co_await record_call(worker, file, lock);
    }
    if (outcome.error || lock.type == LockType::kUnlock) co_return Outcome();
    const uint64_t length = lock.last_byte - first_byte + 1;
    co_await record_call(worker, file, ReadCall{first_byte, length});
    if (lock.type != LockType::kExclusive || !co_await worker.wait_for_next_step())
      co_return Outcome();
    const WriteCall write{first_byte, worker.generate_data(length)};
    if (random.generate_bool()) co_return co_await record_call(worker, file, write);
    co_return co_await write_and_unlock(worker, file, write);
  }

  // The unlock is what flushes the write. If it fails, either of them may have taken effect.
  Task<Outcome> write_and_unlock(Worker& worker, WorkloadFile& file, WriteCall write) {
    const OperationIndex write_index = worker.begin_operation(get_scope(), write);
    const Status status = co_await file.buffer_write(write);
    Outcome outcome = convert_to_outcome(status);
    if (status) outcome = co_await release_all_locks(worker, file);
    worker.get_recorder().finish_operation(write_index, outcome);
    co_return outcome;
  }

  Task<Outcome> release_all_locks(Worker& worker, WorkloadFile& file) {
    const LockCall unlock{LockType::kUnlock, 0, byte_count_ - 1};
    const OperationIndex index = worker.begin_operation(get_scope(), unlock);
    const Outcome outcome = co_await file.perform_call(unlock);
    // kNoSpace concerns only a write. The history must show the release.
    worker.get_recorder().finish_operation(index, is_out_of_space(outcome) ? Outcome() : outcome);
    co_return outcome;
  }

  uint64_t byte_count_;
};

}  // namespace

std::unique_ptr<Workload> create_lock_workload(Random& random) {
  return std::make_unique<LockWorkload>(random.generate_between(1, 12));
}

}  // namespace reelfs::checker
