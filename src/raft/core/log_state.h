#pragma once

#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "raft/log/shared_log.h"
#include "raft/types.h"

namespace reelfs::raft {

// The size of `entry` for memory limits and flow control.
inline size_t get_entry_size(const Entry& entry) { return sizeof(Entry) + entry.payload.size(); }

// The in-memory part of one group's log: the terms and configurations of all entries, a cached
// suffix of the entries, and which of them are durable and committed.
class LogState {
 public:
  // `entries` are the durable entries after `base`; their data payloads are not used.
  LogState(SnapshotMetadata base, const std::vector<Entry>& entries);

  [[nodiscard]] LogPosition get_base() const { return base_.position; }
  [[nodiscard]] LogIndex get_last_index() const { return last_index_; }
  [[nodiscard]] LogIndex get_durable_index() const { return durable_index_; }
  [[nodiscard]] LogIndex get_commit_index() const { return commit_index_; }
  // The index that the replica may count or report as stored.
  [[nodiscard]] LogIndex get_acknowledged_index() const;
  [[nodiscard]] LogPosition get_last_position() const { return get_position(last_index_); }
  // Requires an `index` from the base to the last entry.
  [[nodiscard]] LogPosition get_position(LogIndex index) const;
  [[nodiscard]] bool contains(LogPosition position) const;
  // Returns the last position, the base included, whose index and term do not exceed `limit`'s.
  [[nodiscard]] std::optional<LogPosition> find_position_within(LogPosition limit) const;

  // A configuration takes effect when it is appended.
  [[nodiscard]] const Configuration& get_configuration() const;
  [[nodiscard]] LogIndex get_configuration_index() const;
  [[nodiscard]] const Configuration& get_configuration_at(LogIndex index) const;
  [[nodiscard]] SnapshotMetadata describe_prefix(LogIndex last) const;

  // Replaces the entries at and after entry.index, which must be uncommitted.
  void append_entry(Entry entry);
  void advance_commit_index(LogIndex index) { commit_index_ = std::max(commit_index_, index); }
  // Makes `snapshot`, whose state is durable, the base. Keeps later entries if the log contains it.
  void set_base(SnapshotMetadata snapshot);

  [[nodiscard]] LogIndex get_first_cached_index() const;
  [[nodiscard]] const Entry& get_cached_entry(LogIndex index) const;
  // Drops the durable entries up to `unneeded_index`, and more while the cache exceeds its limit.
  void evict_entries(LogIndex unneeded_index);
  [[nodiscard]] size_t get_cached_byte_count() const { return cached_byte_count_; }

  [[nodiscard]] bool has_unsubmitted_changes() const;
  // Moves the unsubmitted changes into a write. Each call is followed by one complete_write.
  LogWrite begin_write();
  void complete_write();

 private:
  void record_entry(const Entry& entry);
  void truncate_after(LogIndex last);
  void evict_first_entry();

  SnapshotMetadata base_;
  // The first position of each term after the base's term.
  std::vector<LogPosition> term_starts_;
  std::vector<std::pair<LogIndex, Configuration>> configurations_;
  // Ends at last_index_, and includes every entry after durable_index_.
  std::deque<Entry> cache_;
  size_t cached_byte_count_ = 0;

  LogIndex last_index_;
  LogIndex submitted_index_;
  LogIndex durable_index_;
  LogIndex commit_index_;
  // For each incomplete write, the value of durable_index_ that it will justify.
  std::deque<LogIndex> pending_writes_;
  bool has_new_base_ = false;
  bool must_discard_entries_ = false;
};

}  // namespace reelfs::raft
