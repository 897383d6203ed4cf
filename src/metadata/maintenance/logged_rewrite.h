#pragma once

#include "metadata/maintenance/rewrite_rows.h"
#include "runtime/task.h"

namespace reelfs::metadata {
class LeaderContext;
}

namespace reelfs::metadata::file {

// False until the cluster has feature version 4.
[[nodiscard]] bool are_rewrites_labelled(const LeaderContext& leader, storage::View& view);

// The RewriteRow and the label of one encoding, compaction or move of a tail. It does nothing
// unless are_rewrites_labelled.
class LoggedRewrite {
 public:
  // How the new chunks hold the source.
  enum class Layout : uint8_t { kConcatenated, kWithGaps };

  LoggedRewrite(LeaderContext& leader, InodeId inode);

  // In the step that selects `source`. That must be committed before a chunk is written, so that no
  // label describes content which the file never had.
  void log_plan(storage::View& view, const InodeRow& row, const ExtentList& source, Layout layout);
  // In the step that substitutes `chunks`.
  void log_result(storage::View& view, std::vector<chunk::ChunkReference> chunks);
  // Instead of both. The chunk needs no label: a replica that lacks this step has the tail.
  void log_tail_move(storage::View& view, const FileTail& tail, const chunk::ChunkReference& chunk);
  // Instead of both, in the step of a forced recovery that rebinds `extents`.
  void log_rebinding(storage::View& view, std::vector<ReboundExtent> extents);
  // Called when the result is committed, or the rewrite has failed.
  Task<> erase_row();

  [[nodiscard]] bool is_logged() const { return row_.has_value(); }
  [[nodiscard]] const std::optional<chunk::ChunkLabel>& get_label() const { return label_; }

 private:
  chunk::RewriteStamp issue_stamp();

  LeaderContext& leader_;
  Key key_;
  std::optional<RewriteRow> row_;
  std::optional<chunk::ChunkLabel> label_;
};

}  // namespace reelfs::metadata::file
