#pragma once

#include <optional>
#include <queue>
#include <vector>

#include "runtime/event_loop.h"

namespace reelfs {

// Callbacks ordered by due time, then by insertion.
class EventQueue {
 public:
  TimerId add_event(Duration due_time, Callback callback);
  void cancel_event(TimerId id);
  // Returns Duration::max() if the queue is empty.
  Duration get_earliest_time();
  // Requires get_earliest_time() < Duration::max(), with no change to the queue since that call.
  Callback pop_event();
  void clear_events();

 private:
  static constexpr int kSlotIndexBits = 24;

  struct Slot {
    TimerId id;
    Callback callback;
  };

  static size_t get_slot_index(TimerId id) { return id.value % (1U << kSlotIndexBits); }
  Callback release_slot(TimerId id);

  using Entry = std::pair<Duration, TimerId>;
  // Entries of cancelled events stay until they reach the top.
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
  std::vector<Slot> slots_;
  std::vector<size_t> free_slot_indexes_;
  uint64_t event_count_ = 0;
};

}  // namespace reelfs
