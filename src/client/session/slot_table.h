#pragma once

#include <algorithm>
#include <vector>

#include "protocol/sequence_generation.h"
#include "runtime/semaphore.h"

namespace reelfs::client {

// The slots of one session. The lowest free slot is used first, because a shard keeps a record for
// every slot that has reached it.
class SlotTable {
 public:
  // Owns a slot for the duration of one mutation.
  class Lease {
   public:
    // `permit` comes from table.wait_for_slot().
    Lease(SlotTable& table, Semaphore::Permit permit);
    Lease(const Lease&) = delete;
    Lease& operator=(const Lease&) = delete;
    ~Lease();

    [[nodiscard]] RequestId get_request_id(SessionId session) const;

    // Without this call the request counts as abandoned, and the slot starts a new generation.
    void mark_answered() { is_answered_ = true; }

   private:
    SlotTable& table_;
    Semaphore::Permit permit_;
    size_t index_;
    bool is_answered_ = false;
  };

  Task<Semaphore::Permit> wait_for_slot() { return free_slots_.acquire(); }
  [[nodiscard]] bool is_idle() const { return std::ranges::none_of(slots_, &Slot::is_used); }

  void transfer_state(auto& archive);

 private:
  struct Slot {
    SequenceNumber sequence;
    bool is_used = false;
  };

  std::vector<Slot> slots_;
  Semaphore free_slots_{kMaximumSlotCount};
};

}  // namespace reelfs::client
