#pragma once

#include <atomic>
#include <memory>
#include <string_view>

#include "runtime/real/real_event_loop.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"

namespace reelfs {

// Set by any thread to stop work whose result is no longer needed.
using CancellationFlag = std::shared_ptr<std::atomic<bool>>;

// Waits for one socket until a deadline that covers a whole exchange.
class SocketWaiter {
 public:
  // `exchange_name` is a literal for the error message.
  SocketWaiter(const FileDescriptor& descriptor, std::string_view exchange_name, Duration timeout,
               CancellationFlag is_cancelled = nullptr)
      : watcher_(RealEventLoop::get_current().get_poller(), descriptor.get_value()),
        exchange_name_(exchange_name),
        deadline_(get_loop().get_time() + timeout),
        is_cancelled_(std::move(is_cancelled)) {}

  Task<Status> wait_until_readable() {
    watcher_.wait_until_readable([this] { readiness_.notify_all(); });
    return wait_for_readiness();
  }
  Task<Status> wait_until_writable() {
    watcher_.wait_until_writable([this] { readiness_.notify_all(); });
    return wait_for_readiness();
  }

 private:
  Task<Status> wait_for_readiness() {
    const Duration timeout = deadline_ - get_loop().get_time();
    if (timeout <= Duration::zero() || !co_await readiness_.wait_for(timeout)) {
      co_return make_error(ErrorCode::kTimeout, "the {} timed out", exchange_name_);
    }
    if (is_cancelled_ && *is_cancelled_) co_return make_error(ErrorCode::kInterrupted);
    co_return Status();
  }

  DescriptorWatcher watcher_;
  std::string_view exchange_name_;
  TimePoint deadline_;
  CancellationFlag is_cancelled_;
  WaitList readiness_;
};

}  // namespace reelfs
