#include "metadata/operations/entry_rules.h"
#include "metadata/operations/operations.h"
#include "metadata/space_admission.h"

namespace reelfs::metadata {
namespace {

Task<Result<Attributes>> plan_link(Planner& planner, const LinkRequest& request,
                                   const ObservedEntry& entry) {
  CO_RETURN_IF_ERROR(check_search_access(request.credentials, entry));
  if (entry.state.target) co_return make_error(ErrorCode::kAlreadyExists);
  CO_RETURN_IF_ERROR(check_insertion(planner, request.credentials, entry));
  CO_ASSIGN_OR_RETURN(const InodeSnapshot snapshot, co_await planner.read_inode(request.inode));
  const InodeRow& row = snapshot.row;
  if (row.type == FileType::kDirectory) co_return make_error(ErrorCode::kNotPermitted);
  if (row.link_count == 0 && row.anonymous_state != AnonymousState::kAwaitsLink)
    co_return make_error(ErrorCode::kNotFound);
  if (row.link_count >= kMaximumLinkCount) co_return make_error(ErrorCode::kTooManyLinks);
  CO_RETURN_IF_ERROR(
      planner.get_leader().get_space().admit_change(SpaceUse::kNewData, request.inode));
  Attributes attributes = make_attributes(request.inode, row);
  // Another shard's `row` may be a deposed leader's, and CheckInode omits its size and times.
  const ShardId shard = get_home_shard(request.inode);
  if (shard != planner.get_leader().get_shard_id()) {
    CO_ASSIGN_OR_RETURN(const auto confirmed,
                        co_await planner.get_leader().get_router().call_leader(
                            shard, ReadInodesRequest{{request.inode}}));
    // CheckInode fails if the inode is gone.
    attributes = confirmed.at(0).value_or(attributes);
  }

  const LinkId link = assign_replacement_flag(LinkId(get_loop().generate_random()), false);
  const EntryTarget target{request.inode, row.type, link};
  planner.add_to_link_count(target, 1, entry.name.directory);
  planner.set_entry(entry, target);
  ++attributes.link_count;
  attributes.change_time =
      std::max(planner.get_leader().get_time(), attributes.change_time + Duration(1));
  co_return attributes;
}

}  // namespace

Task<Result<Attributes>> link_entry(ShardLeader& leader, LinkRequest request) {
  return run_entry_mutation(leader, std::move(request), plan_link);
}

}  // namespace reelfs::metadata
