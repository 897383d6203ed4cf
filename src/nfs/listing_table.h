#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <mutex>
#include <span>
#include <tuple>
#include <vector>

#include "protocol/link_set.h"
#include "protocol/namespace_operations.h"

namespace reelfs::nfs {

using CookieVerifier = StrongId<struct CookieVerifierTag, uint64_t>;
// The client, the directory, and the verifier of the listing's first reply.
using ListingKey = std::tuple<SessionId, InodeId, CookieVerifier>;

// The links that one listing has returned, so that it omits an entry that was renamed meanwhile.
class Listing {
 public:
  // `entries` follow `start_cookie`. Only the links up to it are known to have reached the client.
  void remove_repeated_links(DirectoryCookie start_cookie, std::vector<DirectoryEntry>& entries);
  [[nodiscard]] size_t estimate_memory_size() const;

 private:
  struct ReturnedLink {
    DirectoryCookie cookie;
    InodeId inode;
    LinkId link;
  };

  // Bounds the time for which a rehash blocks the lane.
  static constexpr size_t kBlockLimit = 200'000;

  LinkSet received_links_{kBlockLimit};
  DirectoryCookie last_start_cookie_;
  std::vector<ReturnedLink> last_page_;
};

// The listings that wait for their next READDIR, which any lane may receive. Thread-safe.
class ListingTable {
 public:
  static constexpr size_t kDefaultMemoryLimit = size_t{64} << 20;

  explicit ListingTable(size_t memory_limit = kDefaultMemoryLimit) : memory_limit_(memory_limit) {}

  // Returns an empty listing if `key` is unknown.
  Listing take_listing(const ListingKey& key);
  // Evicts the listings that have waited longest.
  void store_listing(const ListingKey& key, Listing listing);

 private:
  using Queue = std::list<std::pair<ListingKey, Listing>>;

  Listing extract_listing(Queue::iterator position);

  const size_t memory_limit_;
  std::mutex mutex_;
  Queue queue_;
  absl::flat_hash_map<ListingKey, Queue::iterator> positions_;
  size_t memory_size_ = 0;
};

}  // namespace reelfs::nfs
