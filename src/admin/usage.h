// The usage of directory trees, and their quotas.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/path_resolver.h"

namespace reelfs::admin {

struct DirectoryUsage {
  InodeId directory;
  std::string path;
  // kStaleInode if the directory of a quota was removed.
  Result<TreeUsage> usage;
  std::optional<Quota> quota;

  // The larger of the used shares of both limits. 0 without a quota or a usage.
  [[nodiscard]] double get_used_share() const;
};

struct UsageReport {
  // See ClusterMap::has_complete_usage.
  bool is_complete = false;
  // Of the first two levels below the root, the largest first.
  std::vector<DirectoryUsage> largest_directories;
  // The fullest first.
  std::vector<DirectoryUsage> quotas;
};

// The `path` of these functions starts at the cluster's root, with or without a leading slash.

// Fails with kUnavailable unless ClusterMap::has_complete_usage.
Task<Result<DirectoryUsage>> read_directory_usage(ClusterConnection& connection, std::string path);
// A limit that is absent keeps its value, and 0 removes it.
Task<Status> set_quota(ClusterConnection& connection, std::string path,
                       std::optional<int64_t> byte_limit, std::optional<int64_t> entry_limit);
Task<Status> remove_quota(ClusterConnection& connection, std::string path);

// Omits the largest directories whose parent's shard does not answer within `timeout`.
Task<UsageReport> collect_usage(ClusterConnection& connection, PathResolver& paths,
                                size_t largest_count, Duration timeout);

// Returns "ok", "refuses_creates", "refuses_growth" or "removed". Requires a quota.
[[nodiscard]] std::string_view get_quota_state_name(const DirectoryUsage& directory);
// Each result ends with a newline.
[[nodiscard]] std::string format_quota_table(const std::vector<DirectoryUsage>& quotas);
[[nodiscard]] std::string format_directory_usage_json(const DirectoryUsage& directory);
[[nodiscard]] std::string format_usage_report_json(const UsageReport& report);

}  // namespace reelfs::admin
