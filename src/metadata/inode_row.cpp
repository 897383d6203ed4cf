#include "metadata/inode_row.h"

namespace reelfs::metadata {

Result<InodeRow> load_inode(storage::View& view, InodeId inode) {
  std::optional<InodeRow> row = view.get_row<InodeRow>(make_inode_key(inode));
  if (!row) return make_error(ErrorCode::kStaleInode);
  return std::move(*row);
}

void record_inode_change(InodeRow& row, WallTime now) {
  row.change_time = std::max(now, row.change_time + Duration(1));
  ++row.change_counter;
}

Attributes make_attributes(InodeId inode, const InodeRow& row) {
  return {.inode = inode,
          .type = row.type,
          .mode = row.permissions.mode,
          .user = row.permissions.user,
          .group = row.permissions.group,
          .link_count = row.link_count,
          .size = row.size,
          .allocated_bytes = row.allocated_bytes,
          .device_number = row.device_number,
          .access_time = row.access_time,
          .modification_time = row.modification_time,
          .change_time = row.change_time,
          .change_counter = row.change_counter,
          .parent = row.parent};
}

}  // namespace reelfs::metadata
