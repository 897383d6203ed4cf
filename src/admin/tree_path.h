// Paths that start at the cluster's root, with or without a leading slash.
#pragma once

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "base/result.h"

namespace reelfs::admin {

inline Result<std::vector<std::string>> split_tree_path(const std::string& path) {
  std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  std::erase(names, ".");
  if (std::ranges::count(names, "..") == 0) return names;
  return make_error(ErrorCode::kInvalidArgument, "the path {:?} must not contain \"..\"", path);
}

inline std::string join_tree_path(const std::vector<std::string>& names) {
  return fmt::format("/{}", fmt::join(names, "/"));
}

}  // namespace reelfs::admin
