#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "fuse/nodes/node_table.h"
#include "runtime/task_scope.h"

namespace reelfs::fuse {

struct MountState;

// The directories in which files were recently published by a rename. They are used too rarely to
// repay a refill in CPU time, but a publish walks its path three times, and its latency matters
// most. See journal/performance/refills.md.
class OutputPaths {
 public:
  explicit OutputPaths(MountState& state) : state_(state) {}

  void record_publish(KernelNodeId directory);
  // Appends the nodes to refill to `ids`, and requests the leases that their fills lack.
  void prepare_refill(std::vector<KernelNodeId>& ids);
  void cancel_requests() { tasks_.cancel_tasks(); }

 private:
  struct OutputDirectory {
    KernelNodeId id;
    TimePoint publish_time;
  };

  void lease_ancestors(KernelNodeId id);

  MountState& state_;
  // The most recent last.
  std::vector<OutputDirectory> directories_;
  // The number of refills that have found no lease of an ancestor's attributes.
  absl::flat_hash_map<InodeId, uint64_t> unleased_counts_;
  TaskScope tasks_;
};

}  // namespace reelfs::fuse
