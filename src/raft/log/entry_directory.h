#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "raft/log/entry_location_list.h"
#include "raft/log/log_record.h"

namespace reelfs::raft {

// The durable state of every group, with the location of each entry. It is rebuilt from the records
// when the log is opened. Thread-safe.
class EntryDirectory {
 public:
  // Applies the durable record at `offset` of `segment`. Fails if it violates LogWrite's rules.
  Status apply_record(const LogRecord& record, SegmentNumber segment, uint32_t offset);
  // Fails if a group's entries do not reach down to its base.
  [[nodiscard]] Status check_completeness() const;

  [[nodiscard]] std::vector<GroupCheckpoint> get_checkpoints() const;
  // Returns the groups with an entry in a segment before `segment`, ordered by their first segment.
  [[nodiscard]] std::vector<GroupCheckpoint> list_groups_before(SegmentNumber segment) const;
  [[nodiscard]] std::optional<GroupCheckpoint> find_checkpoint(ShardId shard) const;
  // Follows the rules of SharedLog::read_entries. The result is empty if `first` does not exist.
  [[nodiscard]] std::vector<EntryLocation> locate_entries(ShardId shard, LogIndex first,
                                                          LogIndex last, size_t byte_limit) const;
  // Returns the last entry of `shard` in a segment before `segment`, or LogIndex().
  [[nodiscard]] LogIndex find_last_index_before(ShardId shard, SegmentNumber segment) const;
  // Earlier segments hold nothing that recovery or a reader needs.
  [[nodiscard]] SegmentNumber get_oldest_needed_segment() const;

 private:
  struct GroupEntries {
    GroupCheckpoint state;
    // Ends at state.last_index. Only during recovery can it start above state.base + 1.
    EntryLocationList locations;
  };

  static Status apply_write(GroupEntries& group, const LogWrite& write, const LogRecord& record,
                            SegmentNumber segment, uint32_t record_offset);

  mutable std::mutex mutex_;
  std::map<ShardId, GroupEntries> groups_;
  SegmentNumber newest_segment_ = 0;
};

}  // namespace reelfs::raft
