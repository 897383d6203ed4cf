#pragma once

#include <map>
#include <vector>

#include "chunk/chunk_client.h"
#include "metadata/maintenance/release_auditor.h"
#include "runtime/wait_list.h"

namespace reelfs::metadata::file {

// Only for the upgrade from release 0.4.0, during which rewritten chunks get no label. A forced
// recovery from a voter that lacks such a rewrite needs the old chunks, so those stay in
// Table::kReplacedChunk. They are released when every voter has stored the rewrite, their file has
// no block, or the cluster is almost full.
class ReplacedChunkReleaser {
 public:
  ReplacedChunkReleaser(LeaderContext& leader, chunk::ChunkClient& chunk_client,
                        ReleaseAuditor& auditor)
      : leader_(leader), chunk_client_(chunk_client), auditor_(auditor) {}

  // Runs for the whole term, and begins with the rows that earlier leaders left.
  Task<Status> run_scans();
  // Called after the rows of `chunks` are committed.
  void add_chunks(const std::vector<chunk::ChunkReference>& chunks);
  // False if a compaction of this file must release its old chunks at once.
  [[nodiscard]] bool can_retain_chunks(InodeId inode, uint64_t allocated_bytes) const;

 private:
  Task<Result<std::vector<storage::Row>>> scan_page(std::string cursor);
  Task<Status> load_retained_bytes();
  Task<Status> scan_rows();
  [[nodiscard]] bool is_cluster_almost_full() const;
  Task<Result<bool>> has_blocks(InodeId inode);
  Task<Status> release_chunks(const std::vector<storage::Row>& rows);

  LeaderContext& leader_;
  chunk::ChunkClient& chunk_client_;
  ReleaseAuditor& auditor_;
  // The sizes of each file's replaced chunks. Approximate while rows are being committed.
  std::map<InodeId, uint64_t> retained_bytes_;
  bool is_scan_due_ = true;
  WaitList scan_waiter_;
};

}  // namespace reelfs::metadata::file
