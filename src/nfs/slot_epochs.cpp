#include "nfs/slot_epochs.h"

#include "runtime/test_hooks.h"

namespace reelfs::nfs {

SlotEpochs::Epoch SlotEpochs::get_epoch(uint32_t slot, uint32_t sequence) const {
  const std::scoped_lock lock(mutex_);
  const auto position = entries_.find(slot);
  if (position == entries_.end()) return {};
  const Entry& entry = position->second;
  return static_cast<int32_t>(sequence - entry.sequence) > 0 ? entry.epoch : Epoch();
}

void SlotEpochs::raise_epoch(uint32_t slot, uint32_t sequence, Epoch epoch) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_[slot];
  if (epoch > entry.epoch) entry = {sequence, epoch};
}

std::shared_ptr<SlotEpochs> SlotEpochDirectory::get_slot_epochs(const NfsSessionId& session) {
  const std::scoped_lock lock(mutex_);
  // Each call adds at most one entry, so the unused ones stay proportional to the others.
  constexpr int kVisitCount = 2;
  for (int count = 0; count < kVisitCount && !sessions_.empty(); ++count) {
    if (next_visited_ == sessions_.end()) next_visited_ = sessions_.begin();
    record_coverage("nfs.slot_epochs_visited");
    next_visited_ =
        next_visited_->second.expired() ? sessions_.erase(next_visited_) : std::next(next_visited_);
  }
  std::shared_ptr<SlotEpochs> epochs = sessions_[session].lock();
  if (!epochs) sessions_[session] = epochs = std::make_shared<SlotEpochs>();
  return epochs;
}

}  // namespace reelfs::nfs
