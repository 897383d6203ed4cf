#include "metadata/attributes/set_attributes.h"

#include "metadata/operations/operations.h"
#include "metadata/operations/planner.h"

namespace reelfs::metadata {
namespace {

// Every partition takes part: it has a copy of the permissions, and an explicit modification time
// overrides the one that it has stored.
Task<EncodedReply> plan_directory_attributes(Planner& planner,
                                             const SetAttributesRequest& request) {
  const InodeId directory = request.inode;
  CO_ASSIGN_OR_RETURN(InodeSnapshot snapshot, co_await planner.read_inode(directory));
  InodeRow& row = snapshot.row;
  if (request.size) co_return make_error(ErrorCode::kIsDirectory);
  const ChangeContext context = planner.get_leader().make_change_context();
  const SpaceUse space_use = file::get_space_use(request, row);
  CO_RETURN_IF_ERROR(file::apply_attribute_changes(request, context, row));
  CO_RETURN_IF_ERROR(planner.get_leader().get_space().admit_change(space_use, directory));

  SetDirectoryAttributes effect{directory, row.permissions};
  if (request.access_time) effect.access_time = row.access_time;
  if (request.modification_time) effect.modification_time = row.modification_time;
  // A removed directory accepts the change, as on Linux, but has no partition left to update.
  if (row.link_count == 0) {
    effect.modification_time.reset();
    snapshot.partition_shards.clear();
  }
  bool overrides_partition_times = false;
  if (effect.modification_time) {
    effect.uses_commit_time = !request.modification_time->time;
    overrides_partition_times = !effect.uses_commit_time && row.layout_version != LayoutVersion();
  }
  planner.get_plan().add_effect(get_home_shard(directory), effect);
  for (const ShardId shard : snapshot.partition_shards) {
    planner.get_plan().add_effect(
        shard, SetPartitionPermissions{directory, row.permissions, overrides_partition_times});
  }
  Attributes attributes = make_attributes(directory, row);
  attributes.has_partial_times = true;
  co_return encode_reply(Result<Attributes>(attributes));
}

}  // namespace

Task<Result<Attributes>> set_attributes(ShardLeader& leader, SetAttributesRequest request) {
  // The type never changes, but the inode of a new directory may still be an intent.
  CO_RETURN_IF_ERROR(
      co_await leader.get_locks().wait_for_intents({make_inode_claim(request.inode)}));
  CO_ASSIGN_OR_RETURN(
      const bool is_directory,
      co_await leader.get_leadership().evaluate_step([&](storage::View& view) -> Result<bool> {
        return load_inode(view, request.inode).map(&InodeRow::type) == FileType::kDirectory;
      }));
  if (!is_directory) co_return co_await file::set_attributes(leader, std::move(request));
  const auto plan_function = [&](Planner& planner) {
    return plan_directory_attributes(planner, request);
  };
  co_return decode_reply<Attributes>(co_await run_planned_mutation(
      leader, request.id, {LockScope::kPlanning, request.inode}, plan_function));
}

}  // namespace reelfs::metadata
