#include "gateway/quota_view.h"

#include <set>

#include "gateway/access/ancestor_finder.h"
#include "metadata/usage/usage_reader.h"

namespace reelfs::gateway {

Task<Result<FileSystemUsage>> apply_export_quotas(ShardRouter& router, NamespaceReader& reader,
                                                  InodeId export_root,
                                                  FileSystemUsage cluster_usage) {
  if (router.get_map().quotas.empty() || is_snapshot_inode(export_root)) co_return cluster_usage;
  AncestorFinder finder(reader);
  AncestorFinder::ParentMap path;
  const auto search = co_await finder.find_ancestor(
      export_root, [](InodeId directory) { return directory == kRootInode; }, path);
  if (!has_error(search, ErrorCode::kNotDirectory)) CO_RETURN_IF_ERROR(search);
  std::set<InodeId> ancestors{export_root};
  for (const auto& [directory, parent] : path) ancestors.insert(parent);
  std::vector<Quota> quotas;
  for (const InodeId directory : ancestors) {
    if (const Quota* quota = find_quota(router.get_map().quotas, directory))
      quotas.push_back(*quota);
  }
  const auto totals = co_await metadata::usage::read_quota_usage(router, quotas);
  // Of each kind of limit, the one with the least remainder is shown.
  FileSystemUsage usage = cluster_usage;
  std::optional<uint64_t> least_remaining_bytes;
  const auto compute_remainder = [](int64_t limit, int64_t used) {
    return static_cast<uint64_t>(std::clamp<int64_t>(limit - used, 0, limit));
  };
  for (size_t index = 0; index < quotas.size(); ++index) {
    if (has_error(totals[index], ErrorCode::kStaleInode)) continue;
    CO_ASSIGN_OR_RETURN(const TreeUsage total, Result<TreeUsage>(totals[index]));
    if (const std::optional<int64_t> limit = quotas[index].byte_limit) {
      const uint64_t remainder = compute_remainder(*limit, total.bytes);
      if (remainder < least_remaining_bytes.value_or(UINT64_MAX)) {
        least_remaining_bytes = remainder;
        usage.available_bytes = std::min(remainder, cluster_usage.available_bytes);
        // Clients derive the used bytes from the difference.
        usage.total_bytes = *limit - (remainder - usage.available_bytes);
      }
    }
    if (const std::optional<int64_t> limit = quotas[index].entry_limit) {
      const uint64_t remainder = compute_remainder(*limit, total.get_entry_count());
      if (remainder < usage.free_inode_count.value_or(UINT64_MAX)) {
        usage.free_inode_count = remainder;
        usage.inode_count = *limit - remainder;
      }
    }
  }
  co_return usage;
}

}  // namespace reelfs::gateway
