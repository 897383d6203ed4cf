#include "nfs/listing_table.h"

#include "runtime/test_hooks.h"

namespace reelfs::nfs {

void Listing::remove_repeated_links(DirectoryCookie start_cookie,
                                    std::vector<DirectoryEntry>& entries) {
  if (start_cookie < std::exchange(last_start_cookie_, start_cookie)) received_links_.clear_links();
  for (const ReturnedLink& returned : std::exchange(last_page_, {})) {
    if (returned.cookie <= start_cookie) received_links_.insert_link(returned.inode, returned.link);
  }
  LinkSet page_links;
  for (DirectoryEntry& entry : std::exchange(entries, {})) {
    const bool is_new = page_links.insert_link(entry.inode, entry.link) &&
                        !received_links_.contains_link(entry.inode, entry.link);
    if (is_new || has_replacement_flag(entry.link) ||
        is_bug_planted("nfs.list_renamed_entry_again")) {
      last_page_.push_back({entry.cookie, entry.inode, entry.link});
      entries.push_back(std::move(entry));
    } else {
      record_coverage("nfs.renamed_entry_omitted");
    }
  }
}

size_t Listing::estimate_memory_size() const {
  constexpr size_t kFixedSize = 256;
  constexpr size_t kSizePerElement = 56;
  return kFixedSize + (kSizePerElement * (received_links_.get_block_count() + last_page_.size()));
}

Listing ListingTable::take_listing(const ListingKey& key) {
  const std::lock_guard lock(mutex_);
  const auto position = positions_.find(key);
  return position == positions_.end() ? Listing() : extract_listing(position->second);
}

void ListingTable::store_listing(const ListingKey& key, Listing listing) {
  const std::lock_guard lock(mutex_);
  if (positions_.contains(key)) return;
  memory_size_ += listing.estimate_memory_size();
  positions_[key] = queue_.emplace(queue_.end(), key, std::move(listing));
  while (memory_size_ > memory_limit_) extract_listing(queue_.begin());
}

Listing ListingTable::extract_listing(Queue::iterator position) {
  Listing listing = std::move(position->second);
  memory_size_ -= listing.estimate_memory_size();
  positions_.erase(position->first);
  queue_.erase(position);
  return listing;
}

}  // namespace reelfs::nfs
