#pragma once

#include <deque>
#include <utility>

#include "runtime/simulated/clock.h"
#include "runtime/task_scope.h"

namespace reelfs {

class SimulatedProcess;

class SimulatedLoop final : public EventLoop {
 public:
  SimulatedLoop(Scheduler& scheduler, const SimulatedClock& clock, SimulatedProcess& process)
      : scheduler_(scheduler), clock_(clock), process_(process) {}

  [[nodiscard]] TimePoint get_time() const override { return clock_.get_time(); }
  [[nodiscard]] WallTime get_wall_time() const override { return clock_.get_wall_time(); }
  [[nodiscard]] Duration get_busy_time() const override { return busy_time_; }
  uint64_t generate_random() override { return scheduler_.get_random().generate_bits(); }
  void post(Callback callback) override;
  void post_from_any_thread(Callback callback) override { post(std::move(callback)); }
  void defer(Callback callback) override;
  TimerId start_timer(Duration delay, Callback callback) override;
  void cancel_timer(TimerId timer) override { timers_.cancel_event(timer); }

  // Calls `function` immediately, as if from a callback of this loop, and returns its result.
  template <typename Function>
  decltype(auto) call_function(Function&& function) {
    const Activation activation(*this);
    return std::forward<Function>(function)();
  }
  // Starts `task` on this loop. It is cancelled when the process ends.
  template <typename T>
  void spawn_task(Task<T> task) {
    call_function([&] { tasks_.spawn_task(std::move(task)); });
  }
  [[nodiscard]] SimulatedProcess& get_process() const { return process_; }
  // Postpones the next iteration by `cost`. Returns the true time at which the work is finished.
  Duration charge_cpu_time(Duration cost) {
    busy_time_ += cost;
    return busy_end_time_ = std::max(busy_end_time_, scheduler_.get_time()) + cost;
  }

 private:
  friend class SimulatedProcess;

  class Activation {
   public:
    explicit Activation(EventLoop& loop) : previous_(std::exchange(current_event_loop, &loop)) {}
    Activation(const Activation&) = delete;
    Activation& operator=(const Activation&) = delete;
    ~Activation() { current_event_loop = previous_; }

   private:
    EventLoop* previous_;
  };

  // Ensures that run_iteration is scheduled for the earliest work.
  void schedule_wakeup();
  void run_iteration();
  void run_callbacks(std::deque<Callback>& callbacks, size_t maximum_count);
  void clear_callbacks();

  Scheduler& scheduler_;
  const SimulatedClock& clock_;
  SimulatedProcess& process_;
  std::deque<Callback> posted_;
  std::deque<Callback> deferred_;
  EventQueue timers_;
  TimerId wakeup_event_;
  Duration wakeup_time_ = Duration::max();
  Duration busy_end_time_{};
  Duration busy_time_{};
  bool is_iterating_ = false;
  TaskScope tasks_;
};

}  // namespace reelfs
