#pragma once

#include <span>
#include <vector>

#include "client/session.h"
#include "protocol/link_set.h"

namespace reelfs::client {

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
