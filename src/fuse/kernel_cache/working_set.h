#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <vector>

#include "fuse/nodes/node_table.h"

namespace reelfs::fuse {

// Remembers the nodes that have needed a fill, and detects that they are used again, as they are
// when a program is launched after its timeouts have ended. One batch of fills then saves the
// requests that would precede the fill of each node. See journal/performance/first-task.md.
class WorkingSet {
 public:
  static constexpr size_t kMaximumNodeCount = 1024;
  // A reuse is this many members on different paths within kReuseWindow. The components of one path
  // count as one, however many they are.
  static constexpr int kReusePathCount = 8;
  static constexpr Duration kReuseWindow = 50ms;
  // No timeout ends sooner after a fill.
  static constexpr Duration kMinimumReuseInterval = 400ms;
  // The use of a filled node is invisible, so a node leaves after at most this many batches.
  static constexpr uint64_t kMaximumBatchCountPerNode = 16;

  // The uses of `id` have made its fill due. Returns the other nodes to fill now.
  std::vector<KernelNodeId> record_due_fill(KernelNodeId id, KernelNodeId parent, TimePoint now) {
    if (fill_times_.size() == kMaximumNodeCount && !fill_times_.contains(id)) fill_times_.clear();
    TimePoint& fill_time = fill_times_.try_emplace(id, now).first->second;
    if (std::exchange(fill_time, now) > now - kMinimumReuseInterval) return {};
    if (now >= window_end_) {
      window_end_ = now + kReuseWindow;
      reused_parents_.clear();
      reused_path_count_ = 1;
    }
    if (reused_parents_.insert(parent).second || ++reused_path_count_ != kReusePathCount) return {};
    return take_batch(now);
  }

 private:
  std::vector<KernelNodeId> take_batch(TimePoint now) {
    ++batch_count_;
    std::vector<KernelNodeId> batch;
    absl::erase_if(fill_times_, [&](auto& entry) {
      auto& [id, fill_time] = entry;
      if (fill_time > now - kMinimumReuseInterval) return false;
      fill_time = now;
      batch.push_back(id);
      return (id.value + batch_count_) % kMaximumBatchCountPerNode == 0;
    });
    return batch;
  }

  absl::flat_hash_map<KernelNodeId, TimePoint> fill_times_;
  TimePoint window_end_ = TimePoint::min();
  absl::flat_hash_set<KernelNodeId> reused_parents_;
  int reused_path_count_ = 0;
  uint64_t batch_count_ = 0;
};

}  // namespace reelfs::fuse
