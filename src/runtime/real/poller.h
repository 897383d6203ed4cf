// Readiness notification for one event loop, on epoll.
#pragma once

#include <memory>
#include <optional>

#include "runtime/event_loop.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs {

class Poller {
 public:
  // Readiness callbacks are posted to `loop`.
  explicit Poller(EventLoop& loop);

  // Posts the callbacks of the ready descriptors without waiting.
  void poll_events() { dispatch_events(/*timeout_ms=*/0); }
  // Also waits for the first event, `deadline` or interrupt_wait. May return early.
  void wait_for_events(std::optional<TimePoint> deadline);
  // Thread-safe.
  void interrupt_wait();

 private:
  friend class DescriptorWatcher;

  void dispatch_events(int timeout_ms);
  void control_descriptor(int operation, int descriptor, uint32_t events, void* owner);

  EventLoop& loop_;
  FileDescriptor epoll_;
  FileDescriptor interruption_;
  FileDescriptor timer_;
  std::optional<TimePoint> armed_deadline_;
};

// One-shot, level-triggered waits on a descriptor, which must stay open while the watcher exists.
// A callback never runs after the watcher is destroyed, and may destroy the watcher.
class DescriptorWatcher {
 public:
  DescriptorWatcher(Poller& poller, int descriptor);
  DescriptorWatcher(const DescriptorWatcher&) = delete;
  DescriptorWatcher& operator=(const DescriptorWatcher&) = delete;
  ~DescriptorWatcher();

  // An error or a hangup counts as readiness. Has no effect if a wait of the same kind is pending.
  void wait_until_readable(Callback callback);
  void wait_until_writable(Callback callback);

 private:
  friend class Poller;
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace reelfs
