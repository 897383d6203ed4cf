#include "client/session/slot_table.h"

#include <algorithm>

namespace reelfs::client {

SlotTable::Lease::Lease(SlotTable& table, Semaphore::Permit permit)
    : table_(table),
      permit_(std::move(permit)),
      index_(std::ranges::find(table.slots_, false, &Slot::is_used) - table.slots_.begin()) {
  if (index_ == table_.slots_.size()) table_.slots_.emplace_back();
  Slot& slot = table_.slots_[index_];
  slot = {.sequence = slot.sequence.get_next(), .is_used = true};
}

SlotTable::Lease::~Lease() {
  Slot& slot = table_.slots_[index_];
  slot.is_used = false;
  if (!is_answered_) slot.sequence = start_next_generation(slot.sequence);
}

RequestId SlotTable::Lease::get_request_id(SessionId session) const {
  return {session, SlotIndex(static_cast<uint32_t>(index_)), table_.slots_[index_].sequence};
}

}  // namespace reelfs::client
