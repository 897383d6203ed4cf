#include "client/proof_table.h"

namespace reelfs::client {

void ProofTable::enable_eviction(std::function<bool(InodeId)> is_in_use, size_t generation_size) {
  is_in_use_ = std::move(is_in_use);
  generation_size_ = generation_size;
}

Proof ProofTable::find_session(std::optional<SessionId> session) const {
  const auto position = sessions_.find(session.value_or(SessionId()));
  return position == sessions_.end() ? Proof() : position->second;
}

Proof ProofTable::find_inode(InodeId inode) const {
  const auto position = inodes_.find(inode);
  return position == inodes_.end() ? Proof() : position->second.proof;
}

void ProofTable::record_inode(const Attributes& attributes) {
  const InodeEntry added{attributes.proof, attributes.type == FileType::kDirectory};
  const bool is_new = inodes_.insert_or_assign(attributes.inode, added).second;
  if (!is_new || !is_in_use_ || ++insertion_count_ < generation_size_) return;
  insertion_count_ = 0;
  absl::erase_if(inodes_, [this](const auto& entry) {
    return !entry.second.is_recent && !entry.second.is_directory && !is_in_use_(entry.first);
  });
  for (auto& [inode, entry] : inodes_) entry.is_recent = false;
}

}  // namespace reelfs::client
