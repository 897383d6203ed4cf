// A deterministic simulation of hosts, networks and disks on one thread. The same seed and the same
// calls give the same execution.
//
//   Simulator simulator(seed);
//   SimulatedHost& host = simulator.create_host("node0");
//   SimulatedProcess& process = host.start_process();
//   Service& service = process.create_object<Service>(process);
//   Result<int> result = simulator.run_task(process.get_main_loop(), service.compute_value());
//   host.cut_power();  // Destroys `service`.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <string>
#include <type_traits>
#include <variant>

#include "base/check.h"
#include "runtime/future.h"
#include "runtime/simulated/hooks.h"
#include "runtime/simulated/host.h"
#include "runtime/simulated/network.h"

namespace reelfs {
namespace simulator_detail {

template <typename T>
using Storable = std::conditional_t<std::is_void_v<T>, std::monostate, T>;

template <typename T>
Task<> publish_result(Task<T> task, Future<Storable<T>> future) {
  if constexpr (std::is_void_v<T>) {
    co_await task;
    future.set_value({});
  } else {
    future.set_value(co_await task);
  }
}

}  // namespace simulator_detail

// Starts `task` on another loop of the simulation. If its process ends first, the value is not set.
template <typename T>
Future<simulator_detail::Storable<T>> start_on_loop(SimulatedLoop& loop, Task<T> task) {
  Future<simulator_detail::Storable<T>> future;
  loop.spawn_task(simulator_detail::publish_result(std::move(task), future));
  return future;
}

template <typename T>
Task<T> run_on_loop(SimulatedLoop& loop, Task<T> task) {
  co_return static_cast<T>(co_await start_on_loop(loop, std::move(task)).take_value());
}

// Outside callbacks, the current loop is the main loop of a process on the host "test", so test
// code can construct objects, start timers and spawn tasks directly. Objects that use the
// simulation are destroyed before it. The run_ methods may not be called from a callback or task.
class Simulator {
 public:
  static constexpr Duration kDefaultTaskTimeout = 30min;

  explicit Simulator(uint64_t seed = 1);
  Simulator(const Simulator&) = delete;
  Simulator& operator=(const Simulator&) = delete;
  ~Simulator();

  SimulatedHost& create_host(const std::string& name) {
    return hosts_.emplace_back(network_, name);
  }
  SimulatedProcess& get_test_process() { return hosts_.front().get_latest_process(); }
  SimulatedNetwork& get_network() { return network_; }
  SimulatedHooks& get_hooks() { return hooks_; }
  Random& get_random() { return scheduler_.get_random(); }
  // True time since the start of the simulation.
  [[nodiscard]] Duration get_time() const { return scheduler_.get_time(); }
  // A hash of the time of every event and the content of every frame so far.
  [[nodiscard]] uint64_t get_trace_digest() const { return scheduler_.get_digest(); }
  [[nodiscard]] uint64_t get_event_count() const { return scheduler_.get_event_count(); }

  void run_for(Duration duration);
  // Evaluates `condition` after every event. Returns false if it is still false after `timeout`.
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> condition, Duration timeout);

  // Runs the simulation until `task` finishes. Aborts if that takes longer than `timeout`.
  template <typename T>
  T run_task(SimulatedLoop& loop, Task<T> task, Duration timeout = kDefaultTaskTimeout) {
    const auto future = start_on_loop(loop, std::move(task));
    const bool is_finished = run_until([&] { return future.is_ready(); }, timeout);
    REELFS_CHECK(is_finished, "the task did not finish in {} s of virtual time", timeout / 1s);
    return static_cast<T>(future.take_ready_value());
  }
  template <typename T>
  T run_task(Task<T> task, Duration timeout = kDefaultTaskTimeout) {
    return run_task(get_test_process().get_main_loop(), std::move(task), timeout);
  }

 private:
  Scheduler scheduler_;
  SimulatedNetwork network_{scheduler_};
  SimulatedHooks hooks_{scheduler_.get_random()};
  std::deque<SimulatedHost> hosts_;
  EventLoop* previous_loop_;
  TestHooks* previous_hooks_;
  bool is_running_ = false;
};

}  // namespace reelfs
