#include "runtime/simulated/worker_pool.h"

#include "runtime/simulated/host.h"

namespace reelfs {

void SimulatedWorkerPool::submit_work(Callback work, Callback completion) {
  queue_.push_back({std::move(work), std::move(completion), &get_simulated_loop()});
  resume_threads();
}

void SimulatedWorkerPool::resume_threads() {
  for (Thread& thread : threads_) {
    if (!thread.item && !queue_.empty()) {
      thread = {.item = std::move(queue_.front()),
                .start_tick = disk_.get_monitor().begin_operation()};
      queue_.pop_front();
    }
    if (thread.item && !thread.is_scheduled) {
      schedule_step(thread, Duration());
    }
  }
}

void SimulatedWorkerPool::clear_work() {
  for (Thread& thread : threads_) {
    // The process of another host may go on to use the disk.
    if (thread.item) disk_.get_monitor().finish_operation(thread.start_tick, thread.kind, {});
    thread.item.reset();
  }
  std::exchange(queue_, {}).clear();
}

void SimulatedWorkerPool::schedule_step(Thread& thread, Duration access_time) {
  const Duration latency = disk_.get_latency();
  thread.is_scheduled = true;
  const Duration delay =
      access_time + scheduler_.get_random().generate_duration(latency / 10, latency);
  thread.duration += delay;
  scheduler_.schedule_event(delay, [this, &thread] { run_step(thread); });
}

void SimulatedWorkerPool::run_step(Thread& thread) {
  if (!thread.item || !process_.is_running() || disk_.is_stalled()) {
    thread.is_scheduled = false;
    return;
  }
  Item& item = *thread.item;
  if (!std::exchange(thread.has_run_work, true)) {
    const uint64_t sync_count = disk_.get_sync_count();
    // Test hooks find the calling process through the current loop.
    item.loop->call_function(item.work);
    HardDiskModel* const model = disk_.get_hard_disk_model();
    const Duration access_time =
        model == nullptr ? Duration() : model->queue_accesses(scheduler_.get_time());
    if (disk_.get_sync_count() != sync_count) thread.kind = DiskOperationKind::kWrite;
    if (thread.kind == DiskOperationKind::kWrite || access_time > Duration()) {
      schedule_step(thread, access_time);
      return;
    }
  }
  item.loop->post([work = std::move(item.work), done = std::move(item.completion)]() mutable {
    if (done) done();
  });
  disk_.get_monitor().finish_operation(thread.start_tick, thread.kind, thread.duration);
  thread = {};
  resume_threads();
}

}  // namespace reelfs
