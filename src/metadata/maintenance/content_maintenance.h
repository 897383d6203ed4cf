#pragma once

#include <functional>
#include <set>

#include "chunk/chunk_client.h"
#include "metadata/content/content_editor.h"
#include "metadata/maintenance/logged_rewrite.h"
#include "metadata/maintenance/release_auditor.h"
#include "metadata/maintenance/replaced_chunk_releaser.h"
#include "runtime/semaphore.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"

namespace reelfs::metadata {
class LeaderContext;
}

namespace reelfs::metadata::file {

// A leader's background work on file content: pending erasures, the compaction of blocks, and the
// move of tails to chunks.
class ContentMaintenance {
 public:
  ContentMaintenance(LeaderContext& leader, chunk::ChunkClient& chunk_client,
                     ReleaseAuditor& auditor, ReplacedChunkReleaser& releaser)
      : leader_(leader), chunk_client_(chunk_client), auditor_(auditor), releaser_(releaser) {}

  // Runs for the whole term, and begins with the erasures that earlier leaders left.
  Task<Status> run_erasures();
  // Trims the truncated inline rows that leaders of release 0.4.0 have left.
  Task<Status> trim_inline_rows();
  // Called after the edit is committed, or was blocked.
  void handle_outcome(const EditOutcome& outcome);
  // Returns kIoError if the edit is blocked by a compaction whose source data is lost.
  [[nodiscard]] Status check_can_progress(const EditOutcome& outcome) const;
  // Resumes when an erasure or a compaction has advanced.
  Waiter wait_for_progress(Duration timeout) { return progress_waiters_.wait_for(timeout); }

  // Moves the block's data out of `chunk`, of which it reads only the referenced ranges. Returns
  // false if the block does not use that chunk.
  Task<Result<bool>> replace_chunk(BlockId block, chunk::ChunkReference chunk);

 private:
  // Returns the extents of one aligned chunk-sized window of a block, or none.
  using SourceSelector = std::function<ExtentList(const ExtentList&)>;

  static constexpr size_t kCompactionConcurrency = 4;

  Task<Status> continue_erasure(InodeId inode);
  // Returns false if the row must wait for space.
  Task<Result<bool>> trim_inline_row(InodeId inode);
  Task<> run_compaction(BlockId block);
  // Returns false if the source is empty, and kCorruptData if its data is lost.
  Task<Result<bool>> compact_window(BlockId block, const SourceSelector& select_source);
  Task<Result<bool>> rewrite_window(BlockId block, const SourceSelector& select_source,
                                    LoggedRewrite& rewrite);
  Task<> run_tail_move(InodeId inode);
  Task<Status> move_tail(InodeId inode, LoggedRewrite& rewrite);

  LeaderContext& leader_;
  chunk::ChunkClient& chunk_client_;
  ReleaseAuditor& auditor_;
  ReplacedChunkReleaser& releaser_;
  bool has_erasures_ = true;
  WaitList erasure_waiter_;
  // The blocks that are queued or being compacted. A dropped one is queued by its next write.
  std::set<BlockId> compacting_blocks_;
  // Those of them whose last attempt found that no node has the data.
  std::set<BlockId> unreadable_blocks_;
  // A move that is dropped or fails is started again by the file's next append.
  std::set<InodeId> moving_tails_;
  Semaphore compaction_slots_{kCompactionConcurrency};
  WaitList progress_waiters_;
};

}  // namespace reelfs::metadata::file
