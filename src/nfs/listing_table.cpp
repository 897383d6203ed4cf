#include "nfs/listing_table.h"

#include "runtime/test_hooks.h"

namespace reelfs::nfs {

// A page is read in one step of one shard, so it has no link twice.
void Listing::remove_repeated_links(DirectoryCookie start_cookie,
                                    std::vector<DirectoryEntry>& entries) {
  std::erase_if(entries, [&](const DirectoryEntry& entry) {
    const std::pair link(entry.inode, assign_replacement_flag(entry.link, false));
    const auto found = lowest_cookies_.find(link);
    if (found == lowest_cookies_.end()) {
      if (lowest_cookies_.size() < kLinkLimit) lowest_cookies_.emplace(link, entry.cookie);
      return false;
    }
    found->second = std::min(found->second, entry.cookie);
    if (found->second > start_cookie || has_replacement_flag(entry.link)) return false;
    record_coverage("nfs.renamed_entry_omitted");
    return !is_bug_planted("nfs.list_renamed_entry_again");
  });
}

size_t Listing::estimate_memory_size() const {
  constexpr size_t kFixedSize = 256;
  constexpr size_t kSizePerLink = 40;
  return kFixedSize + (kSizePerLink * lowest_cookies_.size());
}

void ListingTable::remove_repeated_links(const ListingKey& key, DirectoryCookie start_cookie,
                                         std::vector<DirectoryEntry>& entries) {
  const std::lock_guard lock(mutex_);
  const auto [position, is_new] = positions_.try_emplace(key);
  if (is_new) {
    position->second = queue_.emplace(queue_.end(), key, Listing());
  } else {
    queue_.splice(queue_.end(), queue_, position->second);
    memory_size_ -= queue_.back().second.estimate_memory_size();
  }
  queue_.back().second.remove_repeated_links(start_cookie, entries);
  memory_size_ += queue_.back().second.estimate_memory_size();
  while (memory_size_ > memory_limit_) evict_first_listing();
}

void ListingTable::finish_listing(const ListingKey& key, DirectoryCookie start_cookie) {
  const std::lock_guard lock(mutex_);
  const auto position = positions_.find(key);
  if (position == positions_.end()) return;
  queue_.splice(queue_.begin(), queue_, position->second);
  // A resend of the first page starts another listing.
  if (start_cookie == DirectoryCookie()) evict_first_listing();
}

void ListingTable::evict_first_listing() {
  memory_size_ -= queue_.front().second.estimate_memory_size();
  positions_.erase(queue_.front().first);
  queue_.pop_front();
}

}  // namespace reelfs::nfs
