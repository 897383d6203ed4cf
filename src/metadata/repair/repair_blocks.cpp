#include "metadata/file/leader_state.h"
#include "metadata/repair/handlers.h"

namespace reelfs::metadata::repair {
namespace {

// Returns false if the rows are consistent, or if an erasure is still changing them.
bool correct_block_rows(storage::View& view, InodeId inode) {
  if (view.get_value(file::make_erasure_key(inode))) return false;
  const Result<InodeRow> stored_row = load_inode(view, inode);
  const std::vector<storage::Row> blocks =
      view.scan_rows(file::make_block_key(inode, file::kAllBlocks.begin),
                     file::make_block_key(inode, file::kAllBlocks.end), kNoRowLimit);
  InodeRow row = stored_row.value_or(InodeRow());
  const uint64_t end_index = file::get_covering_blocks({0, row.size}).end;
  row.has_pending_erasure =
      !blocks.empty() && Key::parse_integer(blocks.back().key, 1) >= end_index;
  if (!row.has_pending_erasure && row.block_count == blocks.size()) return false;

  // The erasure subtracts each block that it erases.
  row.block_count = blocks.size();
  row.allocated_bytes = row.inline_size;
  for (const storage::Row& block : blocks) {
    row.allocated_bytes +=
        file::count_mapped_bytes(storage::decode_row<file::ExtentList>(block.value));
  }
  ++row.change_counter;
  if (stored_row) view.put_row(make_inode_key(inode), row);
  if (row.has_pending_erasure) {
    view.put_row(file::make_erasure_key(inode), file::BlockRange{end_index, file::kAllBlocks.end});
  }
  return true;
}

}  // namespace

Task<Result<bool>> repair_blocks(ShardLeader& leader, RepairBlocksRequest request) {
  const auto step = [&](storage::View& view) -> Result<bool> {
    RETURN_IF_ERROR(leader.get_leases().admit_change(list_changed_leases(view, request.inode)));
    return correct_block_rows(view, request.inode);
  };
  Result<bool> has_changed = co_await leader.get_leadership().execute_step(step);
  if (has_changed.value_or(false)) {
    leader.get_files().get_maintenance().handle_outcome({.has_started_erasure = true});
  }
  co_return has_changed;
}

}  // namespace reelfs::metadata::repair
