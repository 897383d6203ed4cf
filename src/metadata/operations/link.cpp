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
  CO_ASSIGN_OR_RETURN(InodeSnapshot snapshot, co_await planner.read_inode(request.inode));
  InodeRow& row = snapshot.row;
  if (row.type == FileType::kDirectory) co_return make_error(ErrorCode::kNotPermitted);
  if (row.link_count == 0 && row.anonymous_state != AnonymousState::kAwaitsLink)
    co_return make_error(ErrorCode::kNotFound);
  if (row.link_count >= kMaximumLinkCount) co_return make_error(ErrorCode::kTooManyLinks);
  CO_RETURN_IF_ERROR(check_available_space(planner.get_leader()));

  planner.get_plan().add_effect(get_home_shard(request.inode), AddToLinkCount{request.inode, 1});
  const LinkId link = assign_replacement_flag(LinkId(get_loop().generate_random()), false);
  planner.set_entry(entry, EntryTarget{request.inode, row.type, link});
  ++row.link_count;
  row.change_time = std::max(planner.get_leader().get_time(), row.change_time + Duration(1));
  co_return make_attributes(request.inode, row);
}

}  // namespace

Task<Result<Attributes>> link_entry(ShardLeader& leader, LinkRequest request) {
  return run_entry_mutation(leader, std::move(request), plan_link);
}

}  // namespace reelfs::metadata
