// The usage of a directory tree, and its limits. See journal/design/usage-and-quotas.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace reelfs {

// The inodes below a directory, or a change of them. A sum of changes can be negative.
struct TreeUsage {
  // Excludes holes.
  int64_t bytes = 0;
  // Every inode that is not a directory.
  int64_t file_count = 0;
  int64_t directory_count = 0;

  [[nodiscard]] int64_t get_entry_count() const { return file_count + directory_count; }
  [[nodiscard]] bool is_zero() const { return *this == TreeUsage(); }

  TreeUsage& operator+=(const TreeUsage& other) {
    bytes += other.bytes;
    file_count += other.file_count;
    directory_count += other.directory_count;
    return *this;
  }
  TreeUsage operator-() const { return {-bytes, -file_count, -directory_count}; }
  friend TreeUsage operator+(TreeUsage left, const TreeUsage& right) { return left += right; }
  friend TreeUsage operator-(TreeUsage left, const TreeUsage& right) { return left += -right; }
  friend bool operator==(const TreeUsage&, const TreeUsage&) = default;
};

// The values are stored. Each level includes the refusals of the lower ones.
enum class QuotaLevel : uint8_t {
  kWithinLimits,
  // A limit is reached.
  kRefusesCreates,
  // The bytes have reached kQuotaGracePercent above their limit.
  kRefusesGrowth,
};

inline constexpr int64_t kQuotaGracePercent = 10;
inline constexpr size_t kMaximumQuotaCount = 4096;
inline constexpr int64_t kMaximumQuotaLimit = int64_t{1} << 62;

struct Quota {
  InodeId directory;
  // The path that `directory` had when the quota was last set.
  std::string path;
  std::optional<int64_t> byte_limit;
  std::optional<int64_t> entry_limit;
  // What the shards enforce.
  QuotaLevel level = QuotaLevel::kWithinLimits;

  // Returns the level that `usage` justifies.
  [[nodiscard]] QuotaLevel compute_level(const TreeUsage& usage) const;

  friend bool operator==(const Quota&, const Quota&) = default;
};

[[nodiscard]] std::string describe_usage(const TreeUsage& usage);
// Returns a predicate, such as "refuses new files".
[[nodiscard]] std::string_view describe_quota_level(QuotaLevel level);

// `quotas` is sorted by directory. Returns nullptr if `directory` has none.
[[nodiscard]] const Quota* find_quota(const std::vector<Quota>& quotas, InodeId directory);

}  // namespace reelfs
