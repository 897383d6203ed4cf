#include "nfs/direct_write_table.h"

#include <algorithm>

namespace reelfs::nfs {

std::shared_ptr<DirectWriteTable::Entry> DirectWriteTable::start_write(SessionId client,
                                                                       const NfsStateId& state) {
  constexpr size_t kMaximumEntryCount = 65536;
  const std::scoped_lock lock(mutex_);
  if (entries_.size() >= kMaximumEntryCount) entries_.clear();
  std::shared_ptr<Entry>& entry = entries_[{client, state.inode}];
  if (!entry) entry = std::make_shared<Entry>();
  entry->state = state;
  return entry;
}

void DirectWriteTable::record_change_counter(Entry& entry, uint64_t change_counter) {
  const std::scoped_lock lock(mutex_);
  entry.change_counter = std::max(entry.change_counter, change_counter);
}

std::optional<NfsStateId> DirectWriteTable::find_write_state(SessionId client,
                                                             const Attributes& attributes) const {
  const std::scoped_lock lock(mutex_);
  const auto position = entries_.find({client, attributes.inode});
  if (position == entries_.end()) return std::nullopt;
  const std::shared_ptr<Entry>& entry = position->second;
  const bool is_running = entry.use_count() > 1;
  if (!is_running && attributes.change_counter > entry->change_counter) return std::nullopt;
  return entry->state;
}

void DirectWriteTable::erase_write_state(SessionId client, const NfsStateId& state) {
  const std::scoped_lock lock(mutex_);
  const auto position = entries_.find({client, state.inode});
  if (position != entries_.end() && position->second->state == state) entries_.erase(position);
}

}  // namespace reelfs::nfs
