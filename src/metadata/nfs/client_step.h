#pragma once

#include "metadata/session/leader_state.h"
#include "metadata/shard_leader.h"

namespace reelfs::metadata::nfs {

inline session::SessionRegistry& get_session_registry(const ShardLeader& leader) {
  return leader.get_sessions().get_registry();
}

// Runs `body`, a function Result<Response>(View&), exactly once for `id`, at the home shard of
// id.session. The body writes nothing if it fails, and no read follows it.
template <typename Body, typename Reply = std::invoke_result_t<Body&, storage::View&>>
Task<Reply> mutate_client_state(ShardLeader& leader, RequestId id, Body body) {
  const auto step = [&](storage::View& view) -> Result<Reply> {
    if (const auto recorded = load_request_history(leader, view, id).reply) {
      return Result<Reply>(tl::in_place, decode_reply<typename Reply::value_type>(*recorded));
    }
    if (!get_session_registry(leader).is_session_live(view, id.session)) {
      return make_error(ErrorCode::kSessionExpired);
    }
    const AdoptionNumber adoption = load_adoption_counter(view);
    Reply reply = body(view);
    record_reply(view, id, adoption, encode_reply(reply));
    return Result<Reply>(tl::in_place, std::move(reply));
  };
  CO_ASSIGN_OR_RETURN(Reply reply, co_await leader.get_leadership().execute_step(step));
  co_return reply;
}

}  // namespace reelfs::metadata::nfs
