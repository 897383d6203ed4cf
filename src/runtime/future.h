#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "runtime/task.h"
#include "runtime/wait_list.h"

namespace reelfs {

// A value that is set once and awaited by tasks of the same event loop. Copies share the value.
template <typename T>
class Future {
  struct State {
    std::optional<T> value;
    WaitList waiters;
  };

 public:
  // Only the first call has an effect.
  void set_value(T value) const {
    if (state_->value) return;
    state_->value.emplace(std::move(value));
    state_->waiters.notify_all();
  }
  [[nodiscard]] bool is_ready() const { return state_->value.has_value(); }

  // Returns a copy of the value.
  Task<T> get_value() const { return wait_and_copy(state_); }
  // Moves the value out, so there must be no other consumer.
  Task<T> take_value() const { return wait_and_move(state_); }
  // Like take_value. Requires is_ready().
  [[nodiscard]] T take_ready_value() const { return std::move(*state_->value); }
  // Returns false if the value is not set within `timeout`.
  Task<bool> wait_for(Duration timeout) const { return wait_with_timeout(state_, timeout); }

 private:
  static Task<T> wait_and_copy(std::shared_ptr<State> state) {
    if (!state->value) co_await state->waiters.wait();
    co_return *state->value;
  }
  static Task<T> wait_and_move(std::shared_ptr<State> state) {
    if (!state->value) co_await state->waiters.wait();
    co_return std::move(*state->value);
  }
  static Task<bool> wait_with_timeout(std::shared_ptr<State> state, Duration timeout) {
    if (!state->value) co_await state->waiters.wait_for(timeout);
    co_return state->value.has_value();
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace reelfs
