#include "metadata/usage/quota_enforcer.h"

#include "metadata/messages.h"
#include "metadata/usage/rows.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::usage {
namespace {

// How long a move into a tree that is over its quota may remain unnoticed.
constexpr Duration kAdmittingParentAge = 10s;
constexpr Duration kParentReadTimeout = 500ms;
constexpr size_t kMaximumCachedParentCount = 16384;
// Pointers that were read at different times can form a loop.
constexpr int kMaximumSearchDepth = 2048;

// A truncated file may reach twice its former size plus this, for this long.
constexpr uint64_t kRewriteMarginBytes = uint64_t{64} << 20;
constexpr Duration kRewriteDuration = 10min;

}  // namespace

Task<Status> QuotaEnforcer::check_directory(InodeId directory, QuotaLevel level) {
  const TimePoint start_time = get_loop().get_time();
  if (co_await search_ancestors(directory, level, start_time - kAdmittingParentAge))
    co_return Status();
  // The directory may just have left the tree, so a refusal needs current pointers.
  co_return co_await search_ancestors(directory, level, start_time);
}

bool QuotaEnforcer::has_quota_at_level(QuotaLevel level) {
  const ClusterMap& map = leader_.get_router().get_map();
  if (std::exchange(map_version_, map.version) != map.version) {
    highest_level_ = QuotaLevel::kWithinLimits;
    for (const Quota& quota : map.quotas) highest_level_ = std::max(highest_level_, quota.level);
    if (highest_level_ == QuotaLevel::kWithinLimits) parents_ = {};
  }
  return highest_level_ >= level;
}

// A truncation to 0 begins a save, which must then be able to finish. So it is refused whenever
// growth is, and otherwise exempts the following writes from a level that begins later.
std::optional<Status> QuotaEnforcer::admit_edit(uint64_t old_size, uint64_t old_stored_bytes,
                                                InodeRow& row,
                                                const std::optional<Status>& directory_status) {
  const uint64_t stored_bytes = get_stored_bytes(row);
  const bool is_emptied = old_size > 0 && row.size == 0;
  if (!is_emptied && stored_bytes <= old_stored_bytes) return Status();
  std::optional<RewriteAllowance>& allowance = row.rewrite_allowance;
  if (allowance && leader_.get_time() >= allowance->end_time) allowance.reset();
  const bool is_rewrite = !is_emptied && allowance && stored_bytes <= allowance->stored_bytes;
  if (!is_rewrite && has_quota_at_level(QuotaLevel::kRefusesGrowth) &&
      (!directory_status || !*directory_status)) {
    return directory_status;
  }
  if (is_emptied && leader_.get_router().get_map().feature_version >= kFeatureVersion5) {
    const uint64_t earlier_bytes = allowance ? allowance->stored_bytes : 0;
    allowance = {leader_.get_time() + kRewriteDuration,
                 std::max(earlier_bytes, 2 * old_stored_bytes + kRewriteMarginBytes)};
  }
  return Status();
}

Task<Status> QuotaEnforcer::search_ancestors(InodeId directory, QuotaLevel level,
                                             TimePoint earliest_read_time) {
  for (int depth = 0; depth < kMaximumSearchDepth && directory != InodeId(); ++depth) {
    const Quota* quota = find_quota(leader_.get_router().get_map().quotas, directory);
    if (quota != nullptr && quota->level >= level) {
      record_coverage("quota.change_refused");
      co_return make_error(ErrorCode::kQuotaExceeded);
    }
    if (directory == kRootInode) break;
    const auto cached = parents_.find(directory);
    if (cached != parents_.end() && cached->second.read_time >= earliest_read_time) {
      directory = cached->second.parent;
    } else {
      directory = co_await parent_reads_.read_value(directory);
    }
  }
  co_return Status();
}

Task<InodeId> QuotaEnforcer::read_parent(InodeId directory) {
  const TimePoint start_time = get_loop().get_time();
  const auto pointer = co_await leader_.get_router().call_leader(
      get_home_shard(directory), ReadParentRequest{directory}, kParentReadTimeout);
  if (parents_.size() >= kMaximumCachedParentCount) parents_.clear();
  CachedParent& cached = parents_[directory];
  // While the shard does not answer, the previous pointer applies.
  if (!has_transient_error(pointer)) cached.parent = pointer.value_or(ParentPointer()).parent;
  cached.read_time = start_time;
  co_return cached.parent;
}

}  // namespace reelfs::metadata::usage
