// The requests about usage. All are from feature version 5.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "metadata/usage/rows.h"
#include "rpc/method.h"

namespace reelfs::metadata::usage {

// Succeeds once the contributions are committed. Fails with kConflict if the receiver has another
// generation, or has accepted a later batch of `sender`.
struct ReportUsageRequest {
  static constexpr MethodId kMethod{730};
  using Response = rpc::Empty;

  uint64_t generation = 0;
  ShardId sender;
  BatchNumber number;
  std::vector<Contribution> contributions;
  // The directories with a contribution whose source CountPropagation has flagged, in order.
  std::vector<InodeId> flagged_directories;
  // The directories whose totals follow a move, and are reported without waiting for a round.
  std::vector<InodeId> urgent_directories;
};

// Returns the total of each directory, or nullopt if it was removed. The shard is their home.
struct ReadUsageRequest {
  static constexpr MethodId kMethod{731};
  using Response = std::vector<std::optional<TreeUsage>>;

  std::vector<InodeId> directories;
};

// If all shards reply true to CountUsageRequest within kCountTimeout, there was an instant at which
// none had results to report.
inline constexpr Duration kCountTimeout = 2s;
inline constexpr Duration kCountIdleTime = 3s;

// From the controller. Makes the shard count its inodes for `generation`, and returns true once it
// has, and has had no results of any shard's count to report for kCountIdleTime. A shard does not
// take a later generation from the map, because the former replicas of a recovered shard can elect
// a leader when they return, and would report discarded inodes.
struct CountUsageRequest {
  static constexpr MethodId kMethod{732};
  using Response = bool;

  uint64_t generation = 0;
};

// Continues the comparison of the shard's usage rows with its inodes. Returns a description of each
// difference, or nullopt if it needs another request. An unknown `id` starts a new comparison.
struct AuditUsageRequest {
  static constexpr MethodId kMethod{733};
  using Response = std::optional<std::vector<std::string>>;

  uint64_t id = 0;
};

// Returns the largest subdirectories of `directory`, largest first. The shard is its home.
struct ListSubdirectoryUsageRequest {
  static constexpr MethodId kMethod{734};
  using Response = std::vector<Contribution>;

  InodeId directory;
  uint32_t count_limit = 0;
};

}  // namespace reelfs::metadata::usage
