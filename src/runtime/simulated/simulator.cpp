#include "runtime/simulated/simulator.h"

namespace reelfs {

Simulator::Simulator(uint64_t seed)
    : scheduler_(seed),
      previous_loop_(current_event_loop),
      previous_hooks_(std::exchange(current_test_hooks, &hooks_)) {
  current_event_loop = &create_host("test").start_process().get_main_loop();
}

Simulator::~Simulator() {
  for (SimulatedHost& host : hosts_) host.release_resources();
  scheduler_.clear_events();
  current_event_loop = previous_loop_;
  current_test_hooks = previous_hooks_;
}

void Simulator::run_for(Duration duration) {
  static_cast<void>(run_until([] { return false; }, duration));
}

bool Simulator::run_until(absl::FunctionRef<bool()> condition, Duration timeout) {
  REELFS_CHECK(!is_running_, "a task must use co_await sleep_for() to let the simulation run");
  is_running_ = true;
  const Duration time_limit = get_time() + timeout;
  bool is_satisfied = condition();
  for (bool has_events = true; has_events && !is_satisfied;) {
    has_events = scheduler_.run_next_event(time_limit);
    is_satisfied = condition();
  }
  is_running_ = false;
  return is_satisfied;
}

}  // namespace reelfs
