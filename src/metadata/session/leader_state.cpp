#include "metadata/session/leader_state.h"

#include "metadata/leader_context.h"

namespace reelfs::metadata::session {

Task<Status> LeaderState::recover_state() {
  CO_RETURN_IF_ERROR(co_await registry_.load_sessions());
  if (leader_.get_shard_id().value < leader_.get_router().get_map().session_shard_count) {
    leader_.spawn_task(registry_.run_expiry());
    leader_.spawn_task(broadcaster_.run_broadcasts());
  }
  CO_RETURN_IF_ERROR(co_await fence_.resume_recovery());
  leader_.spawn_task(fence_.run_purges());
  leader_.spawn_task(reclaimer_.run_cycles());
  co_return Status();
}

}  // namespace reelfs::metadata::session
