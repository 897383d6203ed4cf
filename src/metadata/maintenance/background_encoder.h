#pragma once

#include <deque>

#include "metadata/maintenance/content_maintenance.h"
#include "metadata/maintenance/rewrite_plan.h"

namespace reelfs::metadata::file {

// Converts the copies of a shard's large files to stripes, and moves bulk data off flash. Chunk
// servers handle the data. Each round reads part of the queue of changed windows, waits, and
// converts those that have not changed again.
class BackgroundEncoder {
 public:
  BackgroundEncoder(LeaderContext& leader, const chunk::ClientOptions& chunk_options,
                    ContentMaintenance& maintenance)
      : leader_(leader), chunk_options_(chunk_options), maintenance_(maintenance) {}

  // Runs for the whole term.
  Task<Status> run_rounds();

 private:
  struct QueuedWindow {
    WindowId id;
    uint64_t change_counter = 0;
  };

  // Adapts the EncoderState to the map.
  Status update_state(storage::View& view);
  Task<Status> read_queue();
  // Continues the scan of old blocks, if there is one, until `deadline`.
  Task<Status> queue_old_blocks(TimePoint deadline);
  Task<> convert_windows();
  Task<Status> convert_window(QueuedWindow window, LoggedRewrite& rewrite);
  // A snapshot keeps the old chunks, so every rewrite of its files adds space.
  [[nodiscard]] bool could_fill_cluster(InodeId inode, const RewritePlan& plan) const;
  // Removes the window from the queue if the plan is empty.
  RewritePlan plan_or_dequeue(storage::View& view, WindowId window) const;
  Task<Result<std::vector<chunk::ChunkReference>>> rewrite_data(
      InodeId inode, WriteEpoch epoch, const RewritePlan& plan,
      std::optional<chunk::ChunkLabel> label);

  LeaderContext& leader_;
  const chunk::ClientOptions& chunk_options_;
  ContentMaintenance& maintenance_;
  // As in the EncoderState.
  BulkStorage storage_;
  // The rest of this round's windows.
  std::deque<QueuedWindow> windows_;
  size_t failure_count_ = 0;
  // Where the next read_queue starts, so that windows that keep failing do not starve others.
  std::string queue_cursor_{Key(Table::kChangedWindow)};
};

}  // namespace reelfs::metadata::file
