#pragma once

#include <mutex>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/real/busy_poll_policy.h"
#include "runtime/real/poller.h"
#include "runtime/real/timer_queue.h"

namespace reelfs {

// An event loop on its own thread. Each iteration polls descriptors, then runs posted callbacks,
// expired timers and deferred callbacks.
class RealEventLoop final : public EventLoop {
 public:
  RealEventLoop(const std::string& name, uint64_t random_seed, Duration busy_poll_limit = {});
  ~RealEventLoop() override;

  // Returns the loop that runs on the calling thread.
  static RealEventLoop& get_current() { return static_cast<RealEventLoop&>(get_loop()); }

  [[nodiscard]] TimePoint get_time() const override;
  [[nodiscard]] WallTime get_wall_time() const override;
  [[nodiscard]] Duration get_busy_time() const override { return busy_time_; }
  uint64_t generate_random() override { return random_generator_(); }
  void post(Callback callback) override { ready_callbacks_.push_back(std::move(callback)); }
  void post_from_any_thread(Callback callback) override;
  void defer(Callback callback) override { deferred_callbacks_.push_back(std::move(callback)); }
  TimerId start_timer(Duration delay, Callback callback) override;
  void cancel_timer(TimerId timer) override { timers_.remove_timer(timer); }

  Poller& get_poller() { return poller_; }
  // Joins the thread after its current iteration. Afterwards the caller may use the loop's objects.
  void stop_thread();
  // Destroys the pending callbacks of a stopped loop. Returns whether there were any; their
  // destructors may have posted more.
  bool discard_callbacks();

 private:
  void run_iteration();
  void collect_events();
  void wait_for_events(TimePoint now);
  void poll_events();
  void collect_remote_callbacks();
  void run_ready_callbacks();
  void run_callbacks(std::vector<Callback>& callbacks);

  Poller poller_{*this};
  std::mt19937_64 random_generator_;
  TimerQueue timers_;
  std::vector<Callback> ready_callbacks_;
  std::vector<Callback> deferred_callbacks_;
  std::vector<Callback> running_callbacks_;
  BusyPollPolicy busy_poll_policy_;
  Duration busy_time_{};
  bool is_stopping_ = false;

  std::mutex remote_mutex_;
  std::vector<Callback> remote_callbacks_;
  bool is_waiting_ = false;  // Guarded by remote_mutex_.

  std::thread thread_;
};

}  // namespace reelfs
