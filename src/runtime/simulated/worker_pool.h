#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "runtime/simulated/disk.h"
#include "runtime/simulated/loop.h"
#include "runtime/worker_pool.h"

namespace reelfs {

// Each work item runs at one instant, a random delay after it reaches a thread. If it synced the
// pool's disk, its thread stays busy, and its completion waits, for the disk's latency. The
// monitor of that disk sees each item as one operation.
class SimulatedWorkerPool final : public WorkerPool {
 public:
  SimulatedWorkerPool(Scheduler& scheduler, SimulatedProcess& process, SimulatedDisk& disk,
                      size_t thread_count)
      : scheduler_(scheduler), process_(process), disk_(disk), threads_(thread_count) {}

  void submit_work(Callback work, Callback completion) override;
  // Continues after a pause of the process or a stall of the disk.
  void resume_threads();
  void clear_work();

 private:
  struct Item {
    Callback work;
    Callback completion;
    SimulatedLoop* loop;
  };
  struct Thread {
    std::optional<Item> item;
    DiskMonitor::Tick start_tick;
    // The sum of the delays so far.
    Duration duration{};
    DiskOperationKind kind = DiskOperationKind::kRead;
    bool has_run_work = false;
    bool is_scheduled = false;
  };

  // Adds the random latency of the disk to `access_time`.
  void schedule_step(Thread& thread, Duration access_time);
  void run_step(Thread& thread);

  Scheduler& scheduler_;
  SimulatedProcess& process_;
  SimulatedDisk& disk_;
  std::vector<Thread> threads_;
  std::deque<Item> queue_;
};

}  // namespace reelfs
