#include "metadata/session/leader_state.h"

#include "metadata/leader_context.h"

namespace reelfs::metadata::session {

Task<Status> LeaderState::recover_state() {
  CO_RETURN_IF_ERROR(co_await registry_.load_sessions());
  if (is_home_shard()) leader_.spawn_task(broadcaster_.run_broadcasts());
  CO_RETURN_IF_ERROR(co_await fence_.resume_recovery());
  leader_.spawn_restarting_task("purge of expired sessions",
                                [this] { return fence_.run_purges(); });
  leader_.spawn_restarting_task("reclamation of orphans",
                                [this] { return reclaimer_.run_cycles(); });
  co_return Status();
}

void LeaderState::start_expiry() {
  if (is_home_shard())
    leader_.spawn_restarting_task("session expiry", [this] { return registry_.run_expiry(); });
}

bool LeaderState::is_home_shard() const {
  return leader_.get_shard_id().value < leader_.get_router().get_map().session_shard_count;
}

}  // namespace reelfs::metadata::session
