#include "admin/usage.h"

#include <algorithm>

#include "admin/display_text.h"
#include "admin/gateway_caller.h"
#include "admin/map_change.h"
#include "admin/tree_path.h"
#include "controller/requests.h"
#include "metadata/usage/messages.h"
#include "metadata/usage/usage_reader.h"
#include "runtime/wait_for_all.h"

namespace reelfs::admin {
namespace {

using metadata::usage::Contribution;

Task<Result<InodeId>> resolve_live_directory(ClusterConnection& connection,
                                             std::vector<std::string> names) {
  if (connection.get_map().feature_version < kFeatureVersion5) {
    co_return make_error(ErrorCode::kNotSupported,
                         "usage and quotas need feature version 5; finish the upgrade");
  }
  GatewayCaller caller(connection);
  Result<InodeId> directory = co_await caller.resolve_directory(names);
  if (directory && is_snapshot_inode(*directory))
    directory = make_error(ErrorCode::kInvalidArgument, "a snapshot has no usage and no quota");
  if (directory) co_return directory;
  co_return make_error(directory.error().code, "{:?}: {}", join_tree_path(names),
                       describe_error(directory.error()));
}

// Returns the removed directories whose quota was set at `path`.
Task<Result<std::vector<InodeId>>> list_removed_quota_directories(ClusterConnection& connection,
                                                                  std::string path) {
  std::vector<Quota> quotas = connection.get_map().quotas;
  std::erase_if(quotas, [&](const Quota& quota) { return quota.path != path; });
  const auto totals = co_await metadata::usage::read_quota_usage(connection.get_router(), quotas);
  std::vector<InodeId> directories;
  for (size_t index = 0; index < quotas.size(); ++index) {
    if (has_error(totals[index], ErrorCode::kStaleInode)) {
      directories.push_back(quotas[index].directory);
    } else {
      CO_RETURN_IF_ERROR(totals[index]);
    }
  }
  co_return directories;
}

std::optional<Quota> copy_quota(const ClusterMap& map, InodeId directory) {
  const Quota* quota = find_quota(map.quotas, directory);
  return quota != nullptr ? std::optional(*quota) : std::nullopt;
}

Task<std::vector<Contribution>> list_subdirectories(ClusterConnection& connection,
                                                    InodeId directory, size_t count,
                                                    Duration timeout) {
  const metadata::usage::ListSubdirectoryUsageRequest request{directory,
                                                              static_cast<uint32_t>(count)};
  auto subdirectories =
      co_await connection.get_router().call_leader(get_home_shard(directory), request, timeout);
  co_return std::move(subdirectories).value_or(std::vector<Contribution>());
}

Task<std::vector<Contribution>> list_largest_directories(ClusterConnection& connection,
                                                         size_t count, Duration timeout) {
  if (count == 0) co_return {};
  std::vector<Contribution> largest =
      co_await list_subdirectories(connection, kRootInode, count, timeout);
  std::vector<Task<std::vector<Contribution>>> listings;
  listings.reserve(largest.size());
  for (const Contribution& parent : largest)
    listings.push_back(list_subdirectories(connection, parent.contributor, count, timeout));
  for (const auto& listing : co_await wait_for_all(std::move(listings)))
    largest.insert(largest.end(), listing.begin(), listing.end());
  keep_largest_contributions(largest, count);
  co_return largest;
}

}  // namespace

double DirectoryUsage::get_used_share() const {
  if (!quota || !usage) return 0;
  const auto divide_by_limit = [](int64_t value, std::optional<int64_t> limit) {
    return limit ? static_cast<double>(value) / static_cast<double>(*limit) : 0;
  };
  return std::max(divide_by_limit(usage->bytes, quota->byte_limit),
                  divide_by_limit(usage->get_entry_count(), quota->entry_limit));
}

Task<Result<DirectoryUsage>> read_directory_usage(ClusterConnection& connection, std::string path) {
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> names, split_tree_path(path));
  CO_ASSIGN_OR_RETURN(const InodeId directory, co_await resolve_live_directory(connection, names));
  if (!connection.get_map().has_complete_usage()) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the totals are incomplete, because the cluster is counting its files "
                         "after an upgrade, a forced recovery or a repair");
  }
  CO_ASSIGN_OR_RETURN(const TreeUsage usage, co_await metadata::usage::read_tree_usage(
                                                 connection.get_router(), directory));
  co_return DirectoryUsage{directory, join_tree_path(names), usage,
                           copy_quota(connection.get_map(), directory)};
}

Task<Status> set_quota(ClusterConnection& connection, std::string path,
                       std::optional<int64_t> byte_limit, std::optional<int64_t> entry_limit) {
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> names, split_tree_path(path));
  CO_ASSIGN_OR_RETURN(const InodeId directory, co_await resolve_live_directory(connection, names));
  Quota quota = copy_quota(connection.get_map(), directory).value_or(Quota{directory});
  quota.path = join_tree_path(names);
  if (byte_limit) quota.byte_limit = byte_limit == 0 ? std::nullopt : byte_limit;
  if (entry_limit) quota.entry_limit = entry_limit == 0 ? std::nullopt : entry_limit;
  controller::ChangeQuotasRequest request{.added = quota};
  CO_ASSIGN_OR_RETURN(request.removed_directories,
                      co_await list_removed_quota_directories(connection, quota.path));
  co_return co_await change_cluster_map(connection, std::move(request));
}

Task<Status> remove_quota(ClusterConnection& connection, std::string path) {
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> names, split_tree_path(path));
  controller::ChangeQuotasRequest request;
  CO_ASSIGN_OR_RETURN(request.removed_directories,
                      co_await list_removed_quota_directories(connection, join_tree_path(names)));
  const Result<InodeId> directory = co_await resolve_live_directory(connection, names);
  if (!directory && (request.removed_directories.empty() || is_transient(directory.error().code)))
    co_return make_error(directory.error());
  if (directory && copy_quota(connection.get_map(), *directory))
    request.removed_directories.push_back(*directory);
  if (request.removed_directories.empty())
    co_return make_error(ErrorCode::kNotFound, "{:?} has no quota", join_tree_path(names));
  co_return co_await change_cluster_map(connection, std::move(request));
}

Task<UsageReport> collect_usage(ClusterConnection& connection, PathResolver& paths,
                                size_t largest_count, Duration timeout) {
  const std::shared_ptr<const ClusterMap> map = connection.share_map();
  UsageReport report{map->has_complete_usage()};
  if (map->feature_version < kFeatureVersion5) co_return report;
  const auto largest = co_await list_largest_directories(connection, largest_count, timeout);
  const auto totals =
      co_await metadata::usage::read_quota_usage(connection.get_router(), map->quotas, timeout);
  const TimePoint deadline = get_loop().get_time() + timeout;
  for (const Contribution& element : largest) {
    std::string path = co_await paths.find_path(element.contributor, deadline);
    report.largest_directories.push_back({element.contributor, std::move(path), element.usage,
                                          copy_quota(*map, element.contributor)});
  }
  for (size_t index = 0; index < totals.size(); ++index) {
    const Quota& quota = map->quotas[index];
    std::string path = quota.path;
    if (totals[index]) path = co_await paths.find_path(quota.directory, deadline);
    if (path.find("<inode ") != std::string::npos) path = quota.path;
    report.quotas.push_back({quota.directory, std::move(path), totals[index], quota});
  }
  std::ranges::sort(report.quotas, {}, [](const DirectoryUsage& element) {
    return std::pair(-element.get_used_share(), element.directory);
  });
  co_return report;
}

std::string_view get_quota_state_name(const DirectoryUsage& directory) {
  if (has_error(directory.usage, ErrorCode::kStaleInode)) return "removed";
  constexpr std::array<std::string_view, 3> kNames = {"ok", "refuses_creates", "refuses_growth"};
  return kNames.at(static_cast<size_t>(directory.quota.value().level));
}

std::string format_quota_table(const std::vector<DirectoryUsage>& quotas) {
  if (quotas.empty()) return "There are no quotas.\n";
  static constexpr std::string_view kRowFormat =
      "{:>5}  {:>10}  {:>10}  {:>10}  {:>10}  {:<15}  {}\n";
  std::string text =
      fmt::format(kRowFormat, "used", "size", "limit", "entries", "limit", "state", "path");
  for (const DirectoryUsage& row : quotas) {
    const Quota& quota = row.quota.value();
    text += fmt::format(kRowFormat,
                        row.usage ? fmt::format("{:.0f}%", 100 * row.get_used_share()) : "-",
                        row.usage ? format_byte_count(row.usage->bytes) : "-",
                        quota.byte_limit ? format_byte_count(*quota.byte_limit) : "none",
                        row.usage ? std::to_string(row.usage->get_entry_count()) : "-",
                        quota.entry_limit ? std::to_string(*quota.entry_limit) : "none",
                        get_quota_state_name(row), escape_control_characters(row.path));
  }
  return text;
}

}  // namespace reelfs::admin
