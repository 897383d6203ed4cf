#include "runtime/simulated/event_queue.h"

#include "base/check.h"

namespace reelfs {

TimerId EventQueue::add_event(Duration due_time, Callback callback) {
  if (free_slot_indexes_.empty()) {
    REELFS_CHECK(slots_.size() < 1U << kSlotIndexBits, "too many events: {}", slots_.size());
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const size_t index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  const TimerId id(++event_count_ << kSlotIndexBits | index);
  slots_[index] = {id, std::move(callback)};
  entries_.emplace(due_time, id);
  return id;
}

void EventQueue::cancel_event(TimerId id) {
  if (id != TimerId() && slots_[get_slot_index(id)].id == id) release_slot(id);
}

Duration EventQueue::get_earliest_time() {
  for (; !entries_.empty(); entries_.pop()) {
    const auto& [due_time, id] = entries_.top();
    if (slots_[get_slot_index(id)].id == id) return due_time;
  }
  return Duration::max();
}

Callback EventQueue::pop_event() {
  const TimerId id = entries_.top().second;
  entries_.pop();
  return release_slot(id);
}

void EventQueue::clear_events() {
  // The destructor of a callback may add or cancel events.
  while (free_slot_indexes_.size() < slots_.size()) {
    for (size_t index = slots_.size(); index-- > 0;) cancel_event(slots_[index].id);
  }
  entries_ = {};
}

Callback EventQueue::release_slot(TimerId id) {
  Slot& slot = slots_[get_slot_index(id)];
  slot.id = TimerId();
  free_slot_indexes_.push_back(get_slot_index(id));
  return std::move(slot.callback);
}

}  // namespace reelfs
