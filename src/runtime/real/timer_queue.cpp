#include "runtime/real/timer_queue.h"

#include <utility>

namespace reelfs {
namespace {

// A TimerId is the slot's generation followed by its index.
constexpr int kTimerSlotBits = 32;

}  // namespace

TimerId TimerQueue::add_timer(TimePoint deadline, Callback callback) {
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  slots_[slot_index].callback = std::move(callback);
  heap_.emplace_back();
  fill_hole(heap_.size() - 1, {deadline, slot_index});
  return TimerId((uint64_t{slots_[slot_index].generation} << kTimerSlotBits) | slot_index);
}

Callback TimerQueue::remove_timer(TimerId timer) {
  const auto slot_index = static_cast<uint32_t>(timer.value);
  if (slot_index >= slots_.size()) return nullptr;
  if (slots_[slot_index].generation != timer.value >> kTimerSlotBits) return nullptr;
  return remove_slot(slot_index);
}

Callback TimerQueue::remove_expired_timer(TimePoint now) {
  if (heap_.empty() || heap_.front().deadline > now) return nullptr;
  return remove_slot(heap_.front().slot_index);
}

std::optional<TimePoint> TimerQueue::get_next_deadline() const {
  if (heap_.empty()) return std::nullopt;
  return heap_.front().deadline;
}

Callback TimerQueue::remove_slot(uint32_t slot_index) {
  Slot& slot = slots_[slot_index];
  const HeapEntry last_entry = heap_.back();
  heap_.pop_back();
  if (slot.heap_index < heap_.size()) fill_hole(slot.heap_index, last_entry);
  if (++slot.generation == 0) slot.generation = 1;
  free_slot_indexes_.push_back(slot_index);
  return std::exchange(slot.callback, nullptr);
}

void TimerQueue::fill_hole(size_t hole_index, HeapEntry entry) {
  while (hole_index > 0 && entry.deadline < heap_[(hole_index - 1) / 2].deadline) {
    store_entry(hole_index, heap_[(hole_index - 1) / 2]);
    hole_index = (hole_index - 1) / 2;
  }
  for (size_t child = (2 * hole_index) + 1; child < heap_.size(); child = (2 * hole_index) + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1].deadline < heap_[child].deadline) ++child;
    if (entry.deadline <= heap_[child].deadline) break;
    store_entry(hole_index, heap_[child]);
    hole_index = child;
  }
  store_entry(hole_index, entry);
}

void TimerQueue::store_entry(size_t heap_index, HeapEntry entry) {
  heap_[heap_index] = entry;
  slots_[entry.slot_index].heap_index = heap_index;
}

}  // namespace reelfs
