#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>

#include "base/ids.h"
#include "base/time.h"

namespace reelfs {

using Callback = absl::AnyInvocable<void()>;
using TimerId = StrongId<struct TimerIdTag, uint64_t>;

// A single-threaded executor with its clock and random number generator, real or simulated. Except
// for post_from_any_thread, methods are called from the loop's own callbacks.
class EventLoop {
 public:
  virtual ~EventLoop() = default;

  [[nodiscard]] virtual TimePoint get_time() const = 0;
  [[nodiscard]] virtual WallTime get_wall_time() const = 0;
  // The total duration of the finished iterations, without the waits between them.
  [[nodiscard]] virtual Duration get_busy_time() const = 0;
  // Not suitable for secrets; see Process::generate_secret.
  virtual uint64_t generate_random() = 0;

  // Runs `callback` after the callbacks posted earlier.
  virtual void post(Callback callback) = 0;
  virtual void post_from_any_thread(Callback callback) = 0;
  // Runs `callback` when the work that is ready now has finished, before the loop waits. Output
  // batching uses it: the batch grows under load and adds no delay when the loop is idle.
  virtual void defer(Callback callback) = 0;

  virtual TimerId start_timer(Duration delay, Callback callback) = 0;
  // Has no effect if the timer has fired or `timer` is TimerId().
  virtual void cancel_timer(TimerId timer) = 0;
};

// The loop whose callback is running on this thread. Only runtimes assign it.
inline thread_local EventLoop* current_event_loop = nullptr;

inline EventLoop& get_loop() { return *current_event_loop; }

}  // namespace reelfs
