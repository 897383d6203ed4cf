// Distinguishes the limit of one directory or inode from a full cluster. Both are ENOSPC.
#pragma once

#include "base/result.h"

namespace reelfs {

inline constexpr uint64_t kInodeLimitDetail = 1;

inline tl::unexpected<Error> make_inode_limit_error(std::string message) {
  return make_error(Error{ErrorCode::kNoSpace, std::move(message), kInodeLimitDetail});
}

inline bool is_full_cluster_error(const Error& error) {
  return error.code == ErrorCode::kNoSpace && error.detail != kInodeLimitDetail;
}

}  // namespace reelfs
