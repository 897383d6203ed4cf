#pragma once

#include <map>

#include "controller/capacity/target_table.h"

namespace reelfs::controller {

// Tracks the space that is not writable now, but returns without a deletion: that of absent disks
// until they are declared dead, and garbage. While there is any, writes wait instead of failing.
class ReturningSpace {
 public:
  void record_targets(const ClusterMap& map, const TargetTable& targets, TimePoint now);
  // Returns `targets`, as last recorded, with the space of absent disks as writable.
  [[nodiscard]] TargetTable add_absent_disks(TargetTable targets) const;
  // The same with the garbage too.
  [[nodiscard]] TargetTable add_to_targets(const ClusterMap& map, const TargetTable& targets,
                                           TimePoint now) const;

 private:
  struct Record {
    uint64_t writable_bytes = 0;
    // What compaction and the moves of its members are about to free.
    uint64_t pending_bytes = 0;
    // When pending_bytes was last 0, or last decreased.
    TimePoint progress_time;
  };

  [[nodiscard]] uint64_t get_pending_bytes(StorageTarget target, TimePoint now) const;

  // As of the last time that each disk answered.
  std::map<StorageTarget, Record> records_;
};

}  // namespace reelfs::controller
