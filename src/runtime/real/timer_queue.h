#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "runtime/event_loop.h"

namespace reelfs {

// An indexed binary heap of timers. Cancellation frees a timer's memory at once, and no operation
// allocates in the steady state.
class TimerQueue {
 public:
  TimerId add_timer(TimePoint deadline, Callback callback);
  // Returns the callback, or null if `timer` is not in the queue.
  Callback remove_timer(TimerId timer);
  // Returns the callback of the earliest timer, or null if its deadline is after `now`.
  Callback remove_expired_timer(TimePoint now);
  [[nodiscard]] std::optional<TimePoint> get_next_deadline() const;

 private:
  struct Slot {
    Callback callback;
    // Distinguishes the timers that have used this slot. Never 0.
    uint32_t generation = 1;
    uint32_t heap_index = 0;
  };
  struct HeapEntry {
    TimePoint deadline;
    uint32_t slot_index = 0;
  };

  Callback remove_slot(uint32_t slot_index);
  // Stores `entry` in the heap, given that the element at `hole_index` is unused.
  void fill_hole(size_t hole_index, HeapEntry entry);
  void store_entry(size_t heap_index, HeapEntry entry);

  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
  std::vector<HeapEntry> heap_;
};

}  // namespace reelfs
