#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <list>
#include <mutex>
#include <tuple>
#include <vector>

#include "protocol/namespace_operations.h"

namespace reelfs::nfs {

using CookieVerifier = StrongId<struct CookieVerifierTag, uint64_t>;
// The client, the directory, and the verifier of the listing's first reply.
using ListingKey = std::tuple<SessionId, InodeId, CookieVerifier>;

// The links that one listing has found, so that it omits an entry that was renamed meanwhile.
class Listing {
 public:
  // `entries` follow `start_cookie`. Removes those whose link was found at a cookie up to it, which
  // is right in whatever order pages are read, and however often.
  void remove_repeated_links(DirectoryCookie start_cookie, std::vector<DirectoryEntry>& entries);
  [[nodiscard]] size_t estimate_memory_size() const;

 private:
  // Leaves other listings over a third of ListingTable::kDefaultMemoryLimit.
  static constexpr size_t kLinkLimit = 1'000'000;

  // The rehash of a hash table would block the lane.
  absl::btree_map<std::pair<InodeId, LinkId>, DirectoryCookie> lowest_cookies_;
};

// The listings of one node, whose pages any lane may read. Thread-safe.
class ListingTable {
 public:
  static constexpr size_t kDefaultMemoryLimit = size_t{64} << 20;

  explicit ListingTable(size_t memory_limit = kDefaultMemoryLimit) : memory_limit_(memory_limit) {}

  // See Listing. Evicts finished listings, and then those that have waited longest.
  void remove_repeated_links(const ListingKey& key, DirectoryCookie start_cookie,
                             std::vector<DirectoryEntry>& entries);
  // Called after the last page, which the client may still ask for again.
  void finish_listing(const ListingKey& key, DirectoryCookie start_cookie);

 private:
  using Queue = std::list<std::pair<ListingKey, Listing>>;

  void evict_first_listing();

  const size_t memory_limit_;
  std::mutex mutex_;
  Queue queue_;
  absl::flat_hash_map<ListingKey, Queue::iterator> positions_;
  size_t memory_size_ = 0;
};

}  // namespace reelfs::nfs
