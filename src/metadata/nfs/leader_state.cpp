#include "metadata/nfs/leader_state.h"

#include "metadata/leader_context.h"

namespace reelfs::metadata::nfs {

Task<Status> LeaderState::recover_state() {
  if (leader_.get_shard_id().value >= leader_.get_router().get_map().session_shard_count) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(co_await clients_.load_clients());
  CO_RETURN_IF_ERROR(co_await opens_.load_indexes());
  CO_RETURN_IF_ERROR(co_await pending_mutations_.load_mutations());
  leader_.spawn_task(run_purges());
  leader_.spawn_task(pending_mutations_.run_timeouts());
  co_return Status();
}

Task<Status> LeaderState::run_purges() {
  uint64_t purged_version = 0;
  while (true) {
    co_await sleep_for(leader_.get_options().sessions.tick_interval);
    CO_RETURN_IF_ERROR(co_await opens_.purge_reservations());
    const uint64_t version = registry_.get_expiry_version();
    if (std::exchange(purged_version, version) == version) continue;
    CO_RETURN_IF_ERROR(co_await opens_.purge_opens());
    CO_RETURN_IF_ERROR(co_await clients_.purge_ended_clients());
  }
}

}  // namespace reelfs::metadata::nfs
