#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <optional>

#include "protocol/namespace_operations.h"

namespace reelfs::client {

// Decides when one page of a directory, with attributes, is cheaper than the lookups that it saves:
// after a listing of that page, and after many misses in one directory.
class PrefetchPlanner {
 public:
  // `request` has returned `entry_count` names without attributes.
  void record_listed_page(ReadDirectoryRequest request, size_t entry_count);
  // Counts a lookup that the cache could not answer. Returns a page that is now worth fetching.
  std::optional<ReadDirectoryRequest> record_miss(const LookupRequest& lookup, bool has_lease);
  // Called under the directory's lease. Returns false if `page` was already fetched under it.
  bool begin_prefetch(const ReadDirectoryRequest& page);
  // Called when the directory's cached entries are dropped.
  void forget_lease(InodeId directory) { leased_directories_.erase(directory); }

 private:
  struct ListedPage {
    ReadDirectoryRequest request;
    // The misses in its directory since the listing.
    uint32_t miss_count = 0;
  };

  struct LeasedDirectory {
    uint32_t miss_count = 0;
    absl::flat_hash_set<std::pair<DirectoryCookie, uint32_t>> fetched_pages;
  };

  void erase_listed_page(const ReadDirectoryRequest& page);

  // The oldest is first.
  std::deque<ListedPage> listed_pages_;
  absl::flat_hash_map<InodeId, LeasedDirectory> leased_directories_;
};

}  // namespace reelfs::client
