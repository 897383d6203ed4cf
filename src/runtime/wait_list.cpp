#include "runtime/wait_list.h"

#include <utility>

namespace reelfs {

// The posted callback that resumes a Waiter. The two point to each other, so that either may be
// destroyed first without a heap allocation for shared state.
class Waiter::Resumption {
 public:
  explicit Resumption(Waiter* waiter) : waiter_(waiter) { waiter_->resumption_ = this; }
  Resumption(Resumption&& other) noexcept : waiter_(std::exchange(other.waiter_, nullptr)) {
    if (waiter_ != nullptr) waiter_->resumption_ = this;
  }
  ~Resumption() { detach_waiter(); }

  void operator()() {
    if (Waiter* waiter = detach_waiter()) waiter->handle_.resume();
  }

  Waiter* detach_waiter() {
    if (waiter_ != nullptr) waiter_->resumption_ = nullptr;
    return std::exchange(waiter_, nullptr);
  }

 private:
  Waiter* waiter_;
};

Waiter::~Waiter() {
  if (resumption_ != nullptr) resumption_->detach_waiter();
  if (timer_ != TimerId()) loop_->cancel_timer(timer_);
}

void Waiter::await_suspend(std::coroutine_handle<> handle) {
  loop_ = &get_loop();
  handle_ = handle;
  if (list_ != nullptr) list_->push_back(*this);
  if (!timeout_) return;
  timer_ = loop_->start_timer(*timeout_, [this] {
    timer_ = TimerId();
    unlink();
    handle_.resume();
  });
}

void Waiter::schedule_resumption() {
  unlink();
  is_notified_ = true;
  if (timer_ != TimerId()) loop_->cancel_timer(std::exchange(timer_, TimerId()));
  loop_->post(Resumption(this));
}

}  // namespace reelfs
