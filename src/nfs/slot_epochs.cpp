#include "nfs/slot_epochs.h"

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
  std::erase_if(sessions_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<SlotEpochs> epochs = sessions_[session].lock();
  if (!epochs) sessions_[session] = epochs = std::make_shared<SlotEpochs>();
  return epochs;
}

}  // namespace reelfs::nfs
