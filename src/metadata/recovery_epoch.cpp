#include "metadata/recovery_epoch.h"

#include "metadata/content/write_epochs.h"
#include "metadata/inode_allocator.h"
#include "metadata/leader_context.h"
#include "metadata/maintenance/chunk_recovery.h"
#include "raft/types.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

void add_to_counter(storage::View& view, Table table, uint64_t increment) {
  view.put_row(Key(table), view.get_row<uint64_t>(Key(table)).value_or(0) + increment);
}

}  // namespace

Task<Status> skip_discarded_identifiers(LeaderContext& leader) {
  return leader.get_leadership().evaluate_step([&leader](storage::View& view) -> Status {
    const uint64_t epoch = raft::get_recovery_epoch(leader.get_leadership().get_term());
    const uint64_t stored_epoch = view.get_row<uint64_t>(Key(Table::kRecoveryEpoch)).value_or(0);
    if (stored_epoch == epoch) return {};
    record_coverage("metadata.discarded_identifiers_skipped");
    // The rows lack the skips of these epochs, as those of a shard that has restarted empty do.
    const uint64_t missed_epoch_count = epoch - stored_epoch - 1;
    // The discarded entries can include such a skip. The random part makes this one differ.
    const uint64_t skipped_count = (2 * missed_epoch_count + 1) * kMaximumDiscardedIdentifierCount +
                                   get_loop().generate_random() % kMaximumDiscardedIdentifierCount;
    skip_discarded_inode_numbers(view, missed_epoch_count);
    // The skipped ids have no session, so every shard learns that they have expired.
    if (leader.get_shard_id().value < leader.get_router().get_map().session_shard_count)
      add_to_counter(view, Table::kSessionCounter, skipped_count);
    // The collector may have deleted uncommitted chunks of any earlier write epoch.
    const WriteEpoch write_epoch(file::load_write_epochs(view).current.value + skipped_count);
    view.put_row(Key(Table::kWriteEpochs), file::WriteEpochs{write_epoch, write_epoch});
    if (file::are_rewrites_labelled(leader, view)) file::begin_chunk_recovery(view, write_epoch);
    // See SessionFence::resume_recovery.
    const ClusterMap& map = leader.get_router().get_map();
    for (uint32_t home = 0; home < map.session_shard_count; ++home)
      view.put_row(Key(Table::kUnfencedHomeShard, home), map.recovery_nonce);
    view.put_row(Key(Table::kRecoveryEpoch), epoch);
    return {};
  });
}

}  // namespace reelfs::metadata
