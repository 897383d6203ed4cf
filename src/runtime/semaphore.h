#pragma once

#include <cstddef>
#include <memory>
#include <utility>

#include "runtime/task.h"
#include "runtime/wait_list.h"

namespace reelfs {

// A counting semaphore for the tasks of one event loop. Units are granted in FIFO order, so small
// requests cannot starve a large one. With a capacity of 1 it is a mutex.
class Semaphore {
  struct State;

 public:
  // Returns its units when it is destroyed. It may outlive the semaphore.
  class Permit {
   public:
    Permit() = default;
    Permit(Permit&& other) noexcept = default;
    Permit& operator=(Permit&& other) noexcept;
    ~Permit() { release_units(); }

    void release_units();

   private:
    friend class Semaphore;
    Permit(std::shared_ptr<State> state, size_t unit_count)
        : state_(std::move(state)), unit_count_(unit_count) {}

    std::shared_ptr<State> state_;
    size_t unit_count_ = 0;
  };

  explicit Semaphore(size_t capacity);

  // A `unit_count` above the capacity takes the whole capacity. Safe to cancel.
  Task<Permit> acquire(size_t unit_count = 1) { return wait_for_units(state_, unit_count); }
  [[nodiscard]] size_t get_available_count() const;

 private:
  static Task<Permit> wait_for_units(std::shared_ptr<State> state, size_t unit_count);

  std::shared_ptr<State> state_;
};

}  // namespace reelfs
