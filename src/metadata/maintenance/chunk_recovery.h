#pragma once

#include "chunk/chunk_search.h"
#include "metadata/lease/lease_table.h"
#include "metadata/maintenance/content_maintenance.h"
#include "metadata/maintenance/logged_rewrite.h"

namespace reelfs::metadata::file {

// In the first step after a forced recovery. Later chunks have at least `next_write_epoch`.
void begin_chunk_recovery(storage::View& view, WriteEpoch next_write_epoch);

// A forced recovery discards the rewrites that its survivor lacks, so extents can name chunks that
// have been deleted. This checks every block once, and rebinds such extents to the chunks that now
// hold their bytes. Until then ChunkClassifier declares no chunk of the file unreferenced.
class ChunkRecovery {
 public:
  ChunkRecovery(LeaderContext& leader, LeaseTable& leases, chunk::ChunkClient& chunk_client,
                ContentMaintenance& maintenance)
      : leader_(leader), leases_(leases), chunk_client_(chunk_client), maintenance_(maintenance) {}

  // Continues from the ChunkRecoveryRow, if there is one. Then erases the RewriteRows of earlier
  // terms.
  Task<> run_recovery();

 private:
  using Blocks = std::map<BlockId, ExtentList>;
  using RewritesByInode = std::map<InodeId, std::vector<RewriteRow>>;

  // What the chunk servers have for some blocks.
  struct Search {
    RewritesByInode rewrites;
    chunk::LabelSearch labels;
    chunk::ChunkPresences presences;
  };

  // Returns true if nothing remains to be done.
  Task<Result<bool>> run_pass();
  Task<Status> scan_blocks(ChunkRecoveryRow& recovery, const RewritesByInode& rewrites);
  Task<Status> retry_incomplete_blocks(const ChunkRecoveryRow& recovery,
                                       const RewritesByInode& rewrites);
  Task<Status> check_blocks(const ChunkRecoveryRow& recovery, RewritesByInode rewrites,
                            Blocks blocks, bool is_retry);
  // Writes each moved tail whose chunk is unreadable to a new chunk, which becomes its source.
  Task<> rewrite_moved_tails(Search& search);
  Status rebind_block(storage::View& view, const ChunkRecoveryRow& recovery, BlockId block,
                      Search& search, LoggedRewrite& rewrite, EditOutcome& outcome);

  LeaderContext& leader_;
  LeaseTable& leases_;
  chunk::ChunkClient& chunk_client_;
  ContentMaintenance& maintenance_;
};

}  // namespace reelfs::metadata::file
