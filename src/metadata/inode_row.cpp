#include "metadata/inode_row.h"

#include <algorithm>

namespace reelfs::metadata {
namespace {

// rsync and tar compare whole seconds.
constexpr Duration kVisibleTimeStep = 1s;

// Returns the least amount by which a modification must advance the time. The steps after the first
// add up to at most the elapsed time, so a busy file does not get further ahead.
std::optional<Duration> find_minimum_time_step(const InodeRow& row, const ChangeContext& context) {
  if (row.lagging_clock_time) {
    return std::clamp(std::chrono::abs(context.now - *row.lagging_clock_time), Duration(1),
                      kVisibleTimeStep);
  }
  if (row.modification_time > context.now + kVisibleTimeStep) {
    return kVisibleTimeStep;
  }
  return std::nullopt;
}

}  // namespace

Result<InodeRow> load_inode(storage::View& view, InodeId inode) {
  std::optional<InodeRow> row = view.get_row<InodeRow>(make_inode_key(inode));
  if (!row || row->is_partly_reclaimed) return make_error(ErrorCode::kStaleInode);
  return std::move(*row);
}

void record_inode_change(InodeRow& row, const ChangeContext& context) {
  row.change_time = std::max(context.now, row.change_time + Duration(1));
  context.advance_change_counter(row.change_counter);
  if (row.type == FileType::kDirectory) ++row.time_increment;
}

void advance_modification_time(InodeRow& row, const ChangeContext& context) {
  WallTime time = context.now;
  std::optional<Duration> step;
  // Only utimens sets a later time, and a modification replaces that.
  if (row.modification_time <= row.change_time) {
    step = find_minimum_time_step(row, context);
    time = std::max(time, clamp_to_wall_time(row.modification_time + step.value_or(Duration(1))));
  }
  row.modification_time = time;
  row.change_time = std::max(row.change_time, time);
  row.lagging_clock_time = step && time > context.now ? std::optional(context.now) : std::nullopt;
}

Attributes make_attributes(InodeId inode, const InodeRow& row) {
  return {.inode = inode,
          .type = row.type,
          .mode = row.permissions.mode,
          .user = row.permissions.user,
          .group = row.permissions.group,
          .link_count = row.link_count,
          .size = row.size,
          .allocated_bytes = row.allocated_bytes + row.tail.data.size(),
          .device_number = row.device_number,
          .access_time = row.access_time,
          .modification_time = row.modification_time,
          .change_time = row.change_time,
          .change_counter = row.change_counter,
          .parent = row.parent,
          .acls = row.permissions.acls};
}

}  // namespace reelfs::metadata
