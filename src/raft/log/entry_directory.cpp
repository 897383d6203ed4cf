#include "raft/log/entry_directory.h"

#include <algorithm>

#include "base/hash.h"

namespace reelfs::raft {

Status EntryDirectory::apply_record(const LogRecord& record, SegmentNumber segment,
                                    uint32_t offset) {
  ASSIGN_OR_RETURN(const RecordBody body, decode_record_body(record));
  const std::scoped_lock lock(mutex_);
  newest_segment_ = segment;
  for (const GroupCheckpoint& checkpoint : body.checkpoints) {
    groups_[checkpoint.shard].state = checkpoint;
  }
  for (const LogWrite& write : body.writes) {
    RETURN_IF_ERROR(apply_write(groups_[write.shard], write, record, segment, offset));
  }
  return {};
}

Status EntryDirectory::apply_write(GroupEntries& group, const LogWrite& write,
                                   const LogRecord& record, SegmentNumber segment,
                                   uint32_t record_offset) {
  auto& [state, locations] = group;
  state.shard = write.shard;
  if (write.hard_state) state.hard_state = *write.hard_state;
  if (write.base) state.base = *write.base;
  const LogIndex base_index = state.base.position.index;
  if (write.discards_entries) locations.clear();
  if (write.discards_entries || state.last_index < base_index) state.last_index = base_index;
  while (!locations.empty() && locations.front().index <= base_index) locations.pop_front();

  for (const Entry& entry : write.entries) {
    if (entry.index <= base_index || entry.index > state.last_index.get_next()) {
      return make_error(ErrorCode::kCorruptData, "entry {} of shard {} does not extend ({}, {}]",
                        entry.index, write.shard, base_index, state.last_index);
    }
    while (!locations.empty() && locations.back().index >= entry.index) locations.pop_back();
    const Bytes& payload = entry.payload;
    const size_t offset = payload.empty() ? 0 : payload.data() - record.content.data();
    locations.push_back(
        {entry.index, entry.term, segment, static_cast<uint32_t>(record_offset + offset),
         static_cast<uint32_t>(payload.size()), compute_crc32c(payload.get_view()), entry.type});
    state.last_index = entry.index;
  }
  return {};
}

Status EntryDirectory::check_completeness() const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [shard, group] : groups_) {
    const LogIndex base_index = group.state.base.position.index;
    if (base_index.value + group.locations.size() != group.state.last_index.value) {
      return make_error(ErrorCode::kCorruptData, "the entries of shard {} after {} are missing",
                        shard, base_index);
    }
  }
  return {};
}

std::vector<GroupCheckpoint> EntryDirectory::get_checkpoints() const {
  const std::scoped_lock lock(mutex_);
  std::vector<GroupCheckpoint> checkpoints;
  checkpoints.reserve(groups_.size());
  for (const auto& [shard, group] : groups_) checkpoints.push_back(group.state);
  return checkpoints;
}

std::optional<GroupCheckpoint> EntryDirectory::find_checkpoint(ShardId shard) const {
  const std::scoped_lock lock(mutex_);
  const auto group = groups_.find(shard);
  if (group == groups_.end()) return std::nullopt;
  return group->second.state;
}

std::vector<EntryLocation> EntryDirectory::locate_entries(ShardId shard, LogIndex first,
                                                          LogIndex last, size_t byte_limit) const {
  const std::scoped_lock lock(mutex_);
  const auto group = groups_.find(shard);
  if (group == groups_.end() || first <= group->second.state.base.position.index) return {};
  const std::deque<EntryLocation>& locations = group->second.locations;
  std::vector<EntryLocation> selected;
  size_t byte_count = 0;
  for (auto location = std::ranges::lower_bound(locations, first, {}, &EntryLocation::index);
       location != locations.end() && location->index <= last; ++location) {
    selected.push_back(*location);
    byte_count += location->payload_size;
    if (byte_count >= byte_limit) break;
  }
  return selected;
}

LogIndex EntryDirectory::find_last_index_before(ShardId shard, SegmentNumber segment) const {
  const std::scoped_lock lock(mutex_);
  const auto group = groups_.find(shard);
  if (group == groups_.end()) return {};
  const std::deque<EntryLocation>& locations = group->second.locations;
  const auto end = std::ranges::lower_bound(locations, segment, {}, &EntryLocation::segment);
  return end == locations.begin() ? LogIndex() : std::prev(end)->index;
}

SegmentNumber EntryDirectory::get_oldest_needed_segment() const {
  const std::scoped_lock lock(mutex_);
  SegmentNumber oldest = newest_segment_;
  for (const auto& [shard, group] : groups_) {
    if (!group.locations.empty()) oldest = std::min(oldest, group.locations.front().segment);
  }
  return oldest;
}

}  // namespace reelfs::raft
