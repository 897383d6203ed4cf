#include "metadata/operations/record_refusal.h"

#include "metadata/operations/planner.h"

namespace reelfs::metadata {
namespace {

// Reading the entry consults its previous owners.
Task<EncodedReply> plan_refusal(Planner& planner, const HashedName& name, const Error& error) {
  CO_RETURN_IF_ERROR(co_await planner.read_own_entry(name));
  co_return make_error(error);
}

}  // namespace

// A refusal does not queue behind a copy of its mutation that is waiting at this shard.
Task<Result<rpc::Empty>> record_refusal(ShardLeader& leader, RefuseRequest request) {
  EncodedReply reply;
  if (request.target.name.empty()) {
    const auto record_error = [&](storage::View& view) {
      if (auto recorded = load_request_history(leader, view, request.id).reply)
        return Result<EncodedReply>(tl::in_place, std::move(*recorded));
      record_reply(view, request.id, load_adoption_counter(view), make_error(request.error));
      return Result<EncodedReply>(tl::in_place, make_error(request.error));
    };
    CO_ASSIGN_OR_RETURN(reply, co_await leader.get_leadership().execute_step(record_error));
  } else {
    const HashedName name = hash_entry(leader, {request.target.inode, request.target.name});
    reply = co_await run_planned_mutation(
        leader, request.id, {LockScope::kPlanning, name.directory, ~name.hash.value},
        [&](Planner& planner) { return plan_refusal(planner, name, request.error); });
  }
  CO_RETURN_IF_ERROR(std::move(reply));
  co_return rpc::Empty();
}

}  // namespace reelfs::metadata
