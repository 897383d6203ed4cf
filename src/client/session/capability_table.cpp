#include "client/session/capability_table.h"

namespace reelfs::client {

void CapabilityTable::enable_eviction(InodeLister list_used_inodes, size_t generation_size) {
  list_used_inodes_ = std::move(list_used_inodes);
  generation_size_ = generation_size;
}

Capability CapabilityTable::find_session(std::optional<SessionId> session) const {
  const auto position = sessions_.find(session.value_or(SessionId()));
  return position == sessions_.end() ? Capability() : position->second;
}

Capability CapabilityTable::find_inode(InodeId inode) const {
  const auto position = inodes_.find(inode);
  return position == inodes_.end() ? Capability() : position->second.capability;
}

void CapabilityTable::record_inode(const Attributes& attributes) {
  const bool is_new =
      inodes_.insert_or_assign(attributes.inode, InodeEntry{attributes.capability}).second;
  if (!is_new || !list_used_inodes_ || ++insertion_count_ < generation_size_) return;
  insertion_count_ = 0;
  for (const InodeId inode : list_used_inodes_()) {
    if (const auto entry = inodes_.find(inode); entry != inodes_.end())
      entry->second.is_recent = true;
  }
  absl::erase_if(inodes_, [](const auto& entry) { return !entry.second.is_recent; });
  for (auto& [inode, entry] : inodes_) entry.is_recent = false;
}

}  // namespace reelfs::client
