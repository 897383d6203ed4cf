// Requests between the NFS front ends of different nodes, among which a load balancer may spread
// the connections of one client. Each is sent to lane 0.
#pragma once

#include <string>
#include <vector>

#include "nfs/listing_table.h"
#include "protocol/nfs_types.h"
#include "rpc/method.h"

namespace reelfs::nfs {

inline constexpr Duration kFrontEndCallTimeout = 2s;

// Sends the encoded `operation` on the back channel of `session`, if the receiver has that.
struct SendCallbackRequest {
  static constexpr MethodId kMethod{524};
  using Response = rpc::Empty;

  NfsSessionId session;
  std::string operation;
};

// Returns `entries` after ListingTable::remove_repeated_links.
struct FilterListingRequest {
  static constexpr MethodId kMethod{525};
  using Response = std::vector<DirectoryEntry>;

  SessionId client;
  InodeId directory;
  CookieVerifier verifier;
  DirectoryCookie start_cookie;
  std::vector<DirectoryEntry> entries;
  bool is_last_page = false;
};

}  // namespace reelfs::nfs
