#include "metadata/operations/rename_source.h"

#include <sys/stat.h>

#include "metadata/operations/peek_handlers.h"
#include "metadata/shard_leader.h"
#include "metadata/transaction/participant.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

// A directory or a sticky parent needs further reads, which could wait for this intent. An inode on
// a third shard needs a second prepare, which would no longer run in parallel with this one.
bool can_prepare_source(ShardId shard, const PrepareRenameSourceRequest& request,
                        const EntryState& state) {
  if (!state.target || state.target->type == FileType::kDirectory || state.is_partition_idle ||
      (state.directory_permissions.mode & S_ISVTX) != 0) {
    return false;
  }
  const ShardId inode_shard = get_home_shard(state.target->inode);
  return (inode_shard == shard || inode_shard == request.attempt.id.shard) &&
         check_access(request.credentials, state.directory_permissions, FileType::kDirectory,
                      kAccessWrite | kAccessExecute);
}

}  // namespace

ParticipantPlan make_source_steps(ShardId shard, const PrepareRenameSourceRequest& request,
                                  const EntryState& state) {
  ParticipantPlan steps{shard, {CheckEntry{request.entry, state}}};
  if (state.target && get_home_shard(state.target->inode) == shard) {
    AddToLinkCount move{state.target->inode, 0, request.link_directory};
    if (request.records_link) move.link = state.target->link;
    steps.effects.emplace_back(move);
  }
  steps.effects.emplace_back(SetEntry{request.entry, std::nullopt});
  return steps;
}

Task<Result<RenameSource>> prepare_rename_source(ShardLeader& leader,
                                                 PrepareRenameSourceRequest request) {
  const ShardId shard = leader.get_shard_id();
  // This read does not wait for intents, because one may belong to an earlier copy of `request`.
  CO_ASSIGN_OR_RETURN(EntryState state,
                      co_await leader.get_leadership().evaluate_step([&](storage::View& view) {
                        return load_entry_state(view, shard, request.entry);
                      }));
  if (!can_prepare_source(shard, request, state)) {
    CO_ASSIGN_OR_RETURN(state, co_await peek_entry(leader, {std::move(request.entry)}));
    co_return RenameSource{state};
  }
  CO_ASSIGN_OR_RETURN(
      const IntentId intent,
      co_await leader.get_participant().prepare_intent(
          {{request.attempt, request.age, make_source_steps(shard, request, state)}}));
  record_coverage("metadata.rename_source_prepared");
  co_return RenameSource{state, intent};
}

}  // namespace reelfs::metadata
