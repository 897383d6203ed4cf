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
  if (write.discards_entries) locations = {};
  if (write.discards_entries || state.last_index < base_index) state.last_index = base_index;
  locations.erase_through(base_index);

  for (const Entry& entry : write.entries) {
    if (entry.index <= base_index || entry.index > state.last_index.get_next()) {
      return make_error(ErrorCode::kCorruptData, "entry {} of shard {} does not extend ({}, {}]",
                        entry.index, write.shard, base_index, state.last_index);
    }
    const Bytes& payload = entry.payload;
    const size_t offset = payload.empty() ? 0 : payload.data() - record.content.data();
    locations.append_location(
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
    if (base_index.value + group.locations.get_entry_count() != group.state.last_index.value) {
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

std::vector<GroupCheckpoint> EntryDirectory::list_groups_before(SegmentNumber segment) const {
  const std::scoped_lock lock(mutex_);
  std::vector<GroupCheckpoint> checkpoints;
  for (const auto& [shard, group] : groups_) {
    if (group.locations.find_last_index_before(segment) != LogIndex())
      checkpoints.push_back(group.state);
  }
  std::ranges::sort(checkpoints, {}, [this](const GroupCheckpoint& checkpoint) {
    return std::pair(groups_.at(checkpoint.shard).locations.get_first_segment(), checkpoint.shard);
  });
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
  return group->second.locations.copy_range(first, last, byte_limit);
}

LogIndex EntryDirectory::find_last_index_before(ShardId shard, SegmentNumber segment) const {
  const std::scoped_lock lock(mutex_);
  const auto group = groups_.find(shard);
  if (group == groups_.end()) return {};
  return group->second.locations.find_last_index_before(segment);
}

SegmentNumber EntryDirectory::get_oldest_needed_segment() const {
  const std::scoped_lock lock(mutex_);
  SegmentNumber oldest = newest_segment_;
  for (const auto& [shard, group] : groups_) {
    if (group.locations.get_entry_count() == 0) continue;
    oldest = std::min(oldest, group.locations.get_first_segment());
  }
  return oldest;
}

}  // namespace reelfs::raft
