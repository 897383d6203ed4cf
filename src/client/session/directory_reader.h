#pragma once

#include <span>
#include <vector>

#include "client/session/session.h"
#include "protocol/link_set.h"

namespace reelfs::client {

// One listing of a directory, in bounded memory. Calls must not overlap.
//
// A name that exists during the whole listing is returned exactly once, even if a rename replaces
// its target. A link that is renamed to unused names meanwhile is returned at most once, under any
// of them. The second guarantee covers every link that LinkSet stores: at least the first 1.8
// million, and up to 115 million when the inode numbers are dense, as they are in a directory that
// was filled quickly.
//
// A link that replaces another name is returned at most once among the entries that are read ahead
// together. In a later batch that name has its previous target, unless that has been returned too.
class DirectoryReader {
 public:
  static constexpr size_t kMaximumReadAheadCount = 65536;

  // It reads whole pages until it has `read_ahead_count` entries, or the client's listing budget is
  // exhausted.
  DirectoryReader(Session& session, Credentials credentials, InodeId directory,
                  bool with_attributes = false, size_t read_ahead_count = 1);

  // Returns the next entries, which are valid until the next call, or none at the end.
  Task<Result<std::span<const DirectoryEntry>>> read_next_entries();
  // Returns entries that follow `cookie`. Cookie 0, or one before the entries that the last call
  // returned, starts a new listing.
  Task<Result<std::span<const DirectoryEntry>>> read_entries_after(DirectoryCookie cookie);

  // Continues the listing in another session.
  void set_session(Session& session) { session_ = &session; }
  void set_credentials(Credentials credentials) { request_.credentials = std::move(credentials); }
  void set_listing_capability(Capability capability) { request_.listing_capability = capability; }

  [[nodiscard]] size_t get_buffered_count() const { return entries_.size(); }
  // Frees the buffered entries, which the next call reads again. The caller has used none after
  // `last_used_cookie`. It may overlap another call. The rest of the listing has smaller batches,
  // so that readers which share a memory limit do not free and read full batches for each call.
  void release_entries(DirectoryCookie last_used_cookie);

  void transfer_state(auto& archive);

 private:
  struct ReleasedLink {
    DirectoryCookie cookie;
    InodeId inode;
    LinkId link;
  };

  // Replaces the buffer, which must be empty, with the entries after end_cookie_.
  Task<Status> fetch_entries();
  // Counts the entries up to `cookie` as returned, and discards the others.
  void discard_entries(DirectoryCookie cookie);

  Session* session_;
  ReadDirectoryRequest request_;
  // The entries after request_.cookie, up to end_cookie_, without duplicates.
  std::vector<DirectoryEntry> entries_;
  // The last cookie that the server returned.
  DirectoryCookie end_cookie_;
  // The argument of the last call.
  DirectoryCookie position_;
  // The links after position_ that the caller may have used before release_entries.
  std::vector<ReleasedLink> released_links_;
  size_t initial_read_ahead_count_;
  size_t read_ahead_count_ = initial_read_ahead_count_;
  bool has_page_ = false;
  bool is_last_page_ = false;
  // Those before entries_.
  LinkSet returned_links_;
};

// Returns a whole listing, in cookie order.
Task<Result<std::vector<DirectoryEntry>>> list_directory(Session& session, Credentials credentials,
                                                         InodeId directory,
                                                         bool with_attributes = false);

}  // namespace reelfs::client
