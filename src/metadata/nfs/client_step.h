#pragma once

#include "metadata/leader_context.h"
#include "metadata/nfs/messages.h"
#include "metadata/request_records.h"
#include "metadata/session/session_registry.h"

namespace reelfs::metadata::nfs {

// Front ends renew leases in batches, a little after the client's request.
inline constexpr Duration kRenewalAllowance = 2s;

// False for a client that has been silent for longer than the advertised lease.
inline bool has_current_lease(const session::SessionRegistry& registry, SessionId client) {
  const std::optional<Duration> idle_time = registry.find_idle_time(client);
  return idle_time && *idle_time < kNfsLeaseDuration + kRenewalAllowance;
}

// Runs `body`, a function Result<Response>(View&), exactly once for `id`, at the home shard of
// id.session. The body writes nothing if it fails, and no read follows it.
template <typename Body, typename Reply = std::invoke_result_t<Body&, storage::View&>>
Task<Reply> mutate_client_state(LeaderContext& leader, const session::SessionRegistry& registry,
                                RequestId id, Body body) {
  const auto run_body = [&](storage::View& view) -> Result<Reply> {
    if (!registry.is_session_live(view, id.session)) return make_error(ErrorCode::kSessionExpired);
    return Result<Reply>(tl::in_place, body(view));
  };
  const auto step = [&](storage::View& view) { return evaluate_once(leader, view, id, run_body); };
  CO_ASSIGN_OR_RETURN(Reply reply, co_await leader.get_leadership().execute_step(step));
  co_return reply;
}

}  // namespace reelfs::metadata::nfs
