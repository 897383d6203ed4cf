// Extents that a client holds between two requests, and can neither forge nor change.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "metadata/content/extents.h"
#include "topology/cluster_map.h"

namespace reelfs::gateway {

// What a signature is valid for.
struct SignatureScope {
  enum class Purpose : uint8_t { kReadTicket = 1, kUploadReceipt };

  Purpose purpose = Purpose::kReadTicket;
  SessionId session;
  InodeId inode;
};

[[nodiscard]] std::string sign_extents(const ClusterMap& map, SignatureScope scope,
                                       const metadata::file::ExtentList& extents);
// Fails with kBadHandle unless `signed_extents` is a result of sign_extents for `scope`.
Result<metadata::file::ExtentList> verify_extents(const ClusterMap& map, SignatureScope scope,
                                                  std::string_view signed_extents);

}  // namespace reelfs::gateway
