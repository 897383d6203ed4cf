#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "gateway/gateway.h"
#include "nfs/wire/file_operations.h"

namespace reelfs::nfs {

// Produces the change_info4 of mutations from the change counters that one lane has read.
//
// If a directory's counter after a mutation exceeds an earlier one by exactly the mutation's own
// changes, nothing else happened between the two, and the client may keep what it has cached. In a
// directory that others change as well this never holds, so the reads are left out there.
class DirectoryChanges {
 public:
  DirectoryChanges(gateway::Gateway& gateway, const ShardRouter& router)
      : gateway_(gateway), router_(router) {}

  void record_attributes(const Attributes& directory);
  // Called before a mutation is first sent. Returns nothing if the change is not worth measuring.
  // `may_have_changed` says that the client may have changed the directory through another lane.
  Task<std::optional<uint64_t>> read_counter_before(InodeId directory, bool may_have_changed);
  // Called after a mutation that set or removed `own_change_count` entries of `directory`.
  Task<ChangeInfo> describe_change(InodeId directory, std::optional<uint64_t> before,
                                   uint64_t own_change_count);

 private:
  struct Observation {
    uint64_t change_counter = 0;
    // Consecutive mutations that were not the only change.
    uint32_t contention_count = 0;
    TimePoint suspension_end_time;
  };

  Observation& get_observation(InodeId directory);
  Task<> fetch_attributes(InodeId directory, Future<Result<Attributes>> result);
  Task<std::optional<uint64_t>> read_counter(InodeId directory);
  void suspend_measurement(InodeId directory);

  gateway::Gateway& gateway_;
  const ShardRouter& router_;
  absl::flat_hash_map<InodeId, Observation> observations_;
};

}  // namespace reelfs::nfs
