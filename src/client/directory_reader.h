#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <utility>
#include <vector>

#include "client/session.h"

namespace reelfs::client {

// A set of (inode, link) pairs, as one bitmap per block of 64 consecutive inode numbers.
class LinkSet {
 public:
  // The table then has 2^21 slots, which occupy 50 MiB.
  static constexpr size_t kDefaultBlockLimit = 1'800'000;

  explicit LinkSet(size_t block_limit = kDefaultBlockLimit) : block_limit_(block_limit) {}

  // Returns false if the pair is in the set. A pair that needs a block beyond the limit is not
  // stored, so it is never mistaken for a duplicate.
  bool insert_link(InodeId inode, LinkId link);
  void clear_links() { blocks_.clear(); }

 private:
  size_t block_limit_;
  absl::flat_hash_map<std::pair<uint64_t, LinkId>, uint64_t> blocks_;
};

// One listing of a directory, in bounded memory. Calls must not overlap.
//
// A name that exists during the whole listing is returned exactly once, even if a rename replaces
// its target. A link that is renamed to unused names meanwhile is returned at most once, under any
// of them. The second guarantee covers every link that LinkSet stores: at least the first 1.8
// million, and up to 115 million when the inode numbers are dense, as they are in a directory that
// was filled quickly.
class DirectoryReader {
 public:
  DirectoryReader(Session& session, Credentials credentials, InodeId directory,
                  bool with_attributes = false);

  // Returns the next entries, which are valid until the next call, or none at the end.
  Task<Result<std::span<const DirectoryEntry>>> read_next_entries();
  // Returns entries that follow `cookie`. Cookie 0, or one before the entries that the last call
  // returned, starts a new listing.
  Task<Result<std::span<const DirectoryEntry>>> read_entries_after(DirectoryCookie cookie);

  // Continues the listing in another session.
  void set_session(Session& session) { session_ = &session; }

 private:
  Task<Status> fetch_page(DirectoryCookie cookie);

  Session* session_;
  ReadDirectoryRequest request_;
  // The entries after request_.cookie, up to end_cookie_, without duplicates.
  std::vector<DirectoryEntry> entries_;
  // The last cookie that the server returned.
  DirectoryCookie end_cookie_;
  bool has_page_ = false;
  bool is_last_page_ = false;
  LinkSet returned_links_;
};

// Returns a whole listing, in cookie order.
Task<Result<std::vector<DirectoryEntry>>> list_directory(Session& session, Credentials credentials,
                                                         InodeId directory,
                                                         bool with_attributes = false);

}  // namespace reelfs::client
