#include "metadata/maintenance/logged_rewrite.h"

#include "metadata/leader_context.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::file {

bool are_rewrites_labelled(const LeaderContext& leader, storage::View& view) {
  // An earlier leader may have had a newer map.
  return leader.get_router().get_map().feature_version >= kFeatureVersion4 ||
         view.get_value(Key(Table::kLastRewrite)).has_value();
}

LoggedRewrite::LoggedRewrite(LeaderContext& leader, InodeId inode)
    : leader_(leader), key_(Table::kRewrite, inode.value, get_loop().generate_random()) {}

chunk::RewriteStamp LoggedRewrite::issue_stamp() {
  const TermScopedId id = leader_.issue_id();
  return {id.term, id.counter};
}

void LoggedRewrite::log_plan(storage::View& view, const InodeRow& row, const ExtentList& source,
                             Layout layout) {
  if (!are_rewrites_labelled(leader_, view)) return;
  row_ = {issue_stamp(), source};
  view.put_row(key_, *row_);
  view.put_row(Key(Table::kLastRewrite), row_->stamp);

  ExtentList ranges;
  uint32_t chunk_offset = 0;
  for (const Extent& extent : source) {
    if (layout == Layout::kWithGaps)
      chunk_offset = static_cast<uint32_t>(extent.offset - source.front().offset);
    insert_extent(ranges, {extent.offset, extent.length, chunk_offset});
    chunk_offset += extent.length;
  }
  // The extents below the tail are not the file's content.
  erase_extents(ranges, get_tail_range(row.tail));
  label_.reset();
  if (ranges.empty()) return;
  label_ = {row_->stamp, row.change_counter};
  for (const Extent& range : ranges)
    label_->ranges.push_back({range.offset, range.length, range.chunk_offset});
}

void LoggedRewrite::log_result(storage::View& view, std::vector<chunk::ChunkReference> chunks) {
  if (!row_) return;
  row_->new_chunks = std::move(chunks);
  view.put_row(key_, *row_);
  record_coverage("file.rewrite_result_logged");
}

void LoggedRewrite::log_tail_move(storage::View& view, const FileTail& tail,
                                  const chunk::ChunkReference& chunk) {
  if (!are_rewrites_labelled(leader_, view)) return;
  row_ = {.stamp = issue_stamp(), .moved_tail = tail};
  log_result(view, {chunk});
}

void LoggedRewrite::log_rebinding(storage::View& view, std::vector<ReboundExtent> extents) {
  if (leader_.get_router().get_map().feature_version < kFeatureVersion5) return;
  row_ = {.stamp = issue_stamp(), .rebound_extents = std::move(extents)};
  view.put_row(key_, *row_);
}

Task<> LoggedRewrite::erase_row() {
  if (!row_) co_return;
  // After a failure, the next leader erases the row.
  std::ignore = co_await leader_.get_leadership().evaluate_step([this](storage::View& view) {
    view.erase_row(key_);
    return Status();
  });
}

}  // namespace reelfs::metadata::file
