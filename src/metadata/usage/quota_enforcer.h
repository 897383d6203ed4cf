#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "metadata/leader_context.h"
#include "runtime/read_coalescer.h"

namespace reelfs::metadata::usage {

// Applies the levels of ClusterMap::quotas to the changes of a shard. It reads the ancestors of a
// directory only while some quota has a level that would refuse the change.
class QuotaEnforcer {
 public:
  explicit QuotaEnforcer(LeaderContext& leader) : leader_(leader) {}

  // Fails with kQuotaExceeded if a quota of `directory` or an ancestor has `level` or a higher one.
  // An ancestor that cannot be read counts as having no quota.
  Task<Status> check_directory(InodeId directory, QuotaLevel level);
  // False if check_directory would succeed for every directory.
  [[nodiscard]] bool has_quota_at_level(QuotaLevel level);

  // Decides in a step whether a file may change from the old sizes to `row`, and records the
  // RewriteAllowance of a truncation. `directory_status` is the result of check_directory with
  // kRefusesGrowth. Returns nullopt if the decision needs that result and it is absent.
  std::optional<Status> admit_edit(uint64_t old_size, uint64_t old_stored_bytes, InodeRow& row,
                                   const std::optional<Status>& directory_status);

 private:
  struct CachedParent {
    // InodeId() if it is unknown, or the directory was removed.
    InodeId parent;
    TimePoint read_time;
  };

  // Uses the cached pointers whose read began at or after `earliest_read_time`.
  Task<Status> search_ancestors(InodeId directory, QuotaLevel level, TimePoint earliest_read_time);
  Task<InodeId> read_parent(InodeId directory);

  LeaderContext& leader_;
  absl::flat_hash_map<InodeId, CachedParent> parents_;
  MapVersion map_version_;
  // Among the quotas of map_version_.
  QuotaLevel highest_level_ = QuotaLevel::kWithinLimits;
  ReadCoalescer<InodeId, InodeId> parent_reads_{std::bind_front(&QuotaEnforcer::read_parent, this)};
};

}  // namespace reelfs::metadata::usage
