#include "topology/quota.h"

#include <fmt/core.h>

#include <algorithm>

namespace reelfs {

QuotaLevel Quota::compute_level(const TreeUsage& usage) const {
  if (byte_limit && usage.bytes >= *byte_limit + *byte_limit / (100 / kQuotaGracePercent))
    return QuotaLevel::kRefusesGrowth;
  const bool is_reached = (byte_limit && usage.bytes >= *byte_limit) ||
                          (entry_limit && usage.get_entry_count() >= *entry_limit);
  return is_reached ? QuotaLevel::kRefusesCreates : QuotaLevel::kWithinLimits;
}

std::string describe_usage(const TreeUsage& usage) {
  return fmt::format("{} bytes in {} files and {} directories", usage.bytes, usage.file_count,
                     usage.directory_count);
}

std::string_view describe_quota_level(QuotaLevel level) {
  if (level == QuotaLevel::kWithinLimits) return "refuses nothing";
  return level == QuotaLevel::kRefusesCreates ? "refuses new files"
                                              : "refuses new files and new data";
}

const Quota* find_quota(const std::vector<Quota>& quotas, InodeId directory) {
  const auto quota = std::ranges::lower_bound(quotas, directory, {}, &Quota::directory);
  return quota != quotas.end() && quota->directory == directory ? &*quota : nullptr;
}

}  // namespace reelfs
