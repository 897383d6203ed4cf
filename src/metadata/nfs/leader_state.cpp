#include "metadata/nfs/leader_state.h"

#include "metadata/leader_context.h"

namespace reelfs::metadata::nfs {

Task<Status> LeaderState::recover_state() {
  if (leader_.get_shard_id().value >= leader_.get_router().get_map().session_shard_count) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(co_await clients_.load_clients());
  CO_RETURN_IF_ERROR(co_await opens_.load_indexes());
  CO_RETURN_IF_ERROR(co_await reclaims_.load_index());
  CO_RETURN_IF_ERROR(co_await ended_boots_.load_rows());
  CO_RETURN_IF_ERROR(co_await pending_mutations_.load_mutations());
  leader_.spawn_restarting_task("purge of NFS clients", [this] { return run_purges(); });
  leader_.spawn_task(pending_mutations_.run_timeouts());
  co_return Status();
}

Task<Result<ExchangeIdResponse>> LeaderState::handle_request(ExchangeIdRequest request) {
  CO_ASSIGN_OR_RETURN(const ExchangeIdResponse response, co_await clients_.handle_request(request));
  if (clients_.has_ended_client(request.owner)) CO_RETURN_IF_ERROR(co_await purge_ended_clients());
  co_return response;
}

Task<Status> LeaderState::run_purges() {
  while (true) {
    co_await sleep_for(leader_.get_options().sessions.tick_interval);
    CO_RETURN_IF_ERROR(co_await opens_.purge_reservations());
    CO_RETURN_IF_ERROR(co_await purge_ended_clients());
    CO_RETURN_IF_ERROR(co_await reclaims_.erase_expired_rows());
  }
}

Task<Status> LeaderState::purge_ended_clients() {
  const Semaphore::Permit permit = co_await purge_mutex_.acquire();
  const uint64_t version = registry_.get_expiry_version();
  if (purged_expiry_version_ == version) co_return Status();
  CO_RETURN_IF_ERROR(
      co_await opens_.purge_opens(std::bind_front(&LeaderState::update_reclaim_table, this)));
  CO_RETURN_IF_ERROR(co_await clients_.purge_ended_clients());
  purged_expiry_version_ = version;
  co_return Status();
}

void LeaderState::update_reclaim_table(storage::View& view, SessionId client, InodeId inode,
                                       const FileStates& states) {
  const std::optional<BootId> boot = clients_.find_boot(client);
  if (!boot) return;
  const FeatureVersion version = leader_.get_router().get_map().feature_version;
  const bool was_locked = states.may_hold_locks() || states.is_fenced();
  if (states.has_open(kNfsShareWrite) && version >= kFeatureVersion5)
    ended_boots_.record_open(view, *boot, client, inode, was_locked);
  if (was_locked) {
    // A client of this boot that ended earlier may have left a row.
    reclaims_.erase_inode(view, *boot, inode);
    if (version < kFeatureVersion5) return;
    if (states.has_open(kNfsShareWrite)) reclaims_.fence_state(view, *boot, {.inode = inode});
    for (const OpenState& open : states.opens) {
      if ((open.mode.access & kNfsShareWrite) != 0) reclaims_.fence_state(view, *boot, open.id);
    }
  } else if (states.has_open(kNfsShareWrite) && version >= kFeatureVersion4) {
    reclaims_.add_inode(view, *boot, inode,
                        version >= kFeatureVersion5 && states.has_open(kNfsShareRead));
  }
}

}  // namespace reelfs::metadata::nfs
