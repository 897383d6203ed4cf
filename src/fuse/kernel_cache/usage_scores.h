#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "fuse/nodes/node_table.h"

namespace reelfs::fuse {

// Finds the directories that are searched in most periods. One burst of lookups, such as that of a
// tree walk, selects none.
class UsageScores {
 public:
  static constexpr size_t kMaximumDirectoryCount = 1024;

  void record_lookup(KernelNodeId directory) {
    if (scores_.size() < kMaximumDirectoryCount || scores_.contains(directory))
      ++scores_[directory].lookup_count;
  }

  // Returns the directories that will probably be searched in the next period.
  std::vector<KernelNodeId> end_period() {
    std::vector<KernelNodeId> selected;
    absl::erase_if(scores_, [&](auto& entry) {
      Score& score = entry.second;
      score.value =
          (kDecay * score.value) + std::min(std::exchange(score.lookup_count, 0), kMaximumGain);
      if (score.value > kMaximumGain) selected.push_back(entry.first);
      return score.value < kMinimumScore;
    });
    return selected;
  }

  [[nodiscard]] bool is_empty() const { return scores_.empty(); }

 private:
  // A fill costs two requests, and an uncached lookup three. These values select a directory from
  // about 0.5 lookups per period, and for at most four periods after its last one.
  static constexpr double kDecay = 0.75;
  static constexpr uint64_t kMaximumGain = 2;
  static constexpr double kMinimumScore = 0.6;

  struct Score {
    double value = 0;
    // In the current period.
    uint64_t lookup_count = 0;
  };

  absl::flat_hash_map<KernelNodeId, Score> scores_;
};

}  // namespace reelfs::fuse
