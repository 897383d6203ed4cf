#include "metadata/nfs/open_table.h"

#include "metadata/nfs/client_step.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::nfs {
namespace {

// Each row that is not cached restarts the step.
constexpr size_t kStatesPerPurgeStep = 64;
constexpr size_t kReservationsPerPurgeStep = 512;
// Covers the opens that had found a cached name before the first refusal made Linux discard it.
constexpr Duration kSecondRefusalDelay = 250ms;

Key make_states_key(InodeId inode, SessionId client) {
  return {Table::kNfsFileStates, inode.value, client.value};
}

Key make_reservation_key(InodeId inode, uint32_t number) {
  return {Table::kNfsReservation, inode.value, number};
}

}  // namespace

Task<Status> OpenTable::load_indexes() {
  const auto load_hold = [this](const storage::Row& row) {
    const SessionId client(Key::parse_integer(row.key, 1));
    const Hold hold{InodeId(Key::parse_integer(row.key, 0)), client};
    holds_.insert(holds_.end(), hold);
    ++file_counts_[client];
    index_share_modes(hold, storage::decode_row<FileStates>(row.value));
  };
  CO_RETURN_IF_ERROR(co_await leader_.visit_table(Table::kNfsFileStates, load_hold));
  CO_ASSIGN_OR_RETURN(const auto rows, co_await leader_.scan_table(Table::kNfsReservation));
  for (const storage::Row& row : rows) {
    reservations_[{InodeId(Key::parse_integer(row.key, 0)), Key::parse_integer(row.key, 1)}] =
        storage::decode_row<SessionId>(row.value);
  }
  co_return Status();
}

Task<Status> OpenTable::purge_opens(PurgeCallback on_purge) {
  const auto has_ended = [&](const auto& entry) {
    return registry_.has_session_ended(entry.first);
  };
  if (std::ranges::none_of(file_counts_, has_ended)) co_return Status();
  std::vector<Hold> ended;
  for (const Hold& hold : holds_) {
    if (registry_.has_session_ended(hold.second)) ended.push_back(hold);
  }
  const auto erase_page = [&](storage::View& view) -> Status {
    std::vector<FileStates> page;
    for (auto hold = ended.rbegin(); hold != ended.rend() && page.size() < kStatesPerPurgeStep;
         ++hold)
      page.push_back(load_states(view, *hold));
    for (const FileStates& states : page) {
      const auto [inode, client] = ended.back();
      on_purge(view, client, inode, states);
      store_states(view, ended.back(), {});
      ended.pop_back();
    }
    return {};
  };
  while (!ended.empty()) {
    CO_RETURN_IF_ERROR(co_await leader_.get_leadership().execute_step(erase_page));
  }
  co_return Status();
}

Task<Status> OpenTable::purge_reservations() {
  if (reservations_.empty()) co_return Status();
  co_return co_await leader_.get_leadership().evaluate_step([&](storage::View& view) -> Status {
    std::vector<Reservation> ended;
    for (const auto& [reservation, client] : reservations_) {
      if (ended.size() == kReservationsPerPurgeStep) break;
      if (leader_.get_expired_sessions().contains_session(view, client))
        ended.push_back(reservation);
    }
    for (const Reservation& reservation : ended) {
      view.erase_row(make_reservation_key(reservation.first, reservation.second));
      reservations_.erase(reservation);
    }
    return {};
  });
}

void OpenTable::list_held_inodes(ShardId inode_shard, std::vector<InodeId>& inodes) const {
  for (auto hold = holds_.lower_bound({make_shard_scoped_id<InodeId>(inode_shard, 0), {}});
       hold != holds_.end() && get_home_shard(hold->first) == inode_shard; ++hold) {
    inodes.push_back(hold->first);
  }
}

FileStates OpenTable::load_states(storage::View& view, const Hold& hold) const {
  if (!holds_.contains(hold)) return {};
  record_coverage("nfs.states_loaded");
  return view.get_row<FileStates>(make_states_key(hold.first, hold.second)).value();
}

void OpenTable::index_share_modes(const Hold& hold, const FileStates& states) {
  uint32_t access = 0;
  uint32_t deny = 0;
  for (const OpenState& open : states.opens) {
    access |= open.mode.access;
    deny |= open.mode.deny;
  }
  const auto set_membership = [&](absl::btree_set<Hold>& holds, uint32_t bit) {
    if (bit != 0) {
      holds.insert(hold);
    } else {
      holds.erase(hold);
    }
  };
  set_membership(writing_holds_, access & kNfsShareWrite);
  set_membership(read_denying_holds_, deny & kNfsShareRead);
  set_membership(write_denying_holds_, deny & kNfsShareWrite);
}

bool OpenTable::has_share_conflict(storage::View& view, const OpenState& open) const {
  const auto has_conflict_in = [&](const absl::btree_set<Hold>& holds, uint32_t bit) {
    for (auto hold = holds.lower_bound({open.id.inode, {}});
         bit != 0 && hold != holds.end() && hold->first == open.id.inode; ++hold) {
      if (has_current_lease(registry_, hold->second) &&
          load_states(view, *hold).has_share_conflict(open))
        return true;
    }
    return false;
  };
  return has_conflict_in(read_denying_holds_, open.mode.access & kNfsShareRead) ||
         has_conflict_in(write_denying_holds_, open.mode.access & kNfsShareWrite) ||
         has_conflict_in(writing_holds_, open.mode.deny & kNfsShareWrite) ||
         has_conflict_in(holds_, open.mode.deny & kNfsShareRead);
}

void OpenTable::store_states(storage::View& view, const Hold& hold, const FileStates& states) {
  index_share_modes(hold, states);
  const auto [inode, client] = hold;
  const Key key = make_states_key(inode, client);
  if (states.opens.empty()) {
    if (holds_.erase(hold) == 0) return;
    view.erase_row(key);
    if (--file_counts_[client] == 0) file_counts_.erase(client);
  } else if (holds_.insert(hold).second) {
    view.insert_row(key, states);
    ++file_counts_[client];
  } else {
    view.put_row(key, states);
  }
}

template <typename Change>
Task<std::invoke_result_t<Change&, storage::View&, FileStates&>> OpenTable::change_states(
    RequestId id, InodeId inode, Change change) {
  const Hold hold{inode, id.session};
  return mutate_client_state(leader_, registry_, id, [this, hold, change](storage::View& view) {
    FileStates states = load_states(view, hold);
    auto reply = change(view, states);
    // An undone open is both a change and an error.
    store_states(view, hold, states);
    return reply;
  });
}

template <typename T>
Result<T> OpenTable::apply_fence(storage::View& view, SessionId client, const NfsStateId& state,
                                 Result<T> result) const {
  if (result || find_nfs_status(result.error()) != NfsStatus::kBadStateId) return result;
  const std::optional<BootId> boot = find_boot_(client);
  if (boot && ReclaimTable::is_state_fenced(view, *boot, state))
    return make_error(NfsStatus::kIoError);
  return result;
}

bool OpenTable::is_reserved(InodeId inode) const {
  const auto position = reservations_.lower_bound({inode, 0});
  return position != reservations_.end() && position->first.first == inode;
}

Task<Result<AddOpenResponse>> OpenTable::handle_request(AddOpenRequest request) {
  return change_states(
      request.id, request.inode,
      [this, request](storage::View& view, FileStates& states) -> Result<AddOpenResponse> {
        const auto count = file_counts_.find(request.id.session);
        if (states.opens.empty() && count != file_counts_.end() &&
            count->second >= leader_.get_options().sessions.held_inode_limit) {
          return make_error(NfsStatus::kNoSpace);
        }
        const auto boot = request.is_reclaim ? find_boot_(request.id.session) : std::nullopt;
        const bool has_lost_lock =
            boot && ended_boots_.may_have_lost_lock(view, *boot, request.inode);
        ASSIGN_OR_RETURN(AddOpenResponse response, states.add_open(request, has_lost_lock));
        response.needs_share_check = response.open.mode.deny != 0 || is_reserved(request.inode);
        return response;
      });
}

Task<Result<AddOpenResponse>> OpenTable::handle_request(FailOpenRequest request) {
  co_return co_await mutate_client_state(leader_, registry_, request.id,
                                         [&](storage::View& /*view*/) -> Result<AddOpenResponse> {
                                           return make_error(request.error);
                                         });
}

Task<Result<rpc::Empty>> OpenTable::handle_request(FenceOpensRequest request) {
  return change_states(request.id, request.inode,
                       [](storage::View& /*view*/, FileStates& states) -> Result<rpc::Empty> {
                         states.fence_writing_opens();
                         return rpc::Empty();
                       });
}

Task<Result<rpc::Empty>> OpenTable::handle_request(RefreshSizeRequest request) {
  return change_states(
      request.id, request.inode,
      [request](storage::View& /*view*/, FileStates& states) -> Result<rpc::Empty> {
        states.advance_size_refresh(request);
        return rpc::Empty();
      });
}

Task<Result<bool>> OpenTable::handle_request(IsRefreshingOpenRequest request) {
  return leader_.get_leadership().execute_step(
      [this, open = request.open](storage::View& view) -> Result<bool> {
        return load_states(view, {open.inode, open.id.session}).is_refreshing_open(open);
      });
}

Task<Result<rpc::Empty>> OpenTable::handle_request(AdmitReopeningRequest request) {
  const auto count_refusals = [&](storage::View& view) -> Result<size_t> {
    return load_states(view, {request.inode, request.id.session}).count_refusals(request.owner);
  };
  CO_ASSIGN_OR_RETURN(const size_t refusal_count,
                      co_await leader_.get_leadership().execute_step(count_refusals));
  if (request.is_for_writing && refusal_count == 1) co_await sleep_for(kSecondRefusalDelay);
  co_return co_await change_states(request.id, request.inode,
                                   [&](storage::View& /*view*/, FileStates& states) {
                                     return states.admit_reopening(request, refusal_count);
                                   });
}

Task<Result<bool>> OpenTable::handle_request(CheckShareRequest request) {
  const NfsStateId& state = request.open.id;
  co_return co_await leader_.get_leadership().execute_step(
      [&](storage::View& view) -> Result<bool> {
        if (has_share_conflict(view, request.open)) return true;
        if (request.open.mode.deny != 0) {
          view.put_row(make_reservation_key(state.inode, state.number), request.client);
          reservations_[{state.inode, state.number}] = request.client;
        }
        return false;
      });
}

Task<Result<rpc::Empty>> OpenTable::handle_request(ResolveShareCheckRequest request) {
  return change_states(
      request.id, request.added.open.id.inode,
      [request](storage::View& /*view*/, FileStates& states) -> Result<rpc::Empty> {
        if (!request.has_conflict) return rpc::Empty();
        states.undo_open(request.added);
        return make_error(NfsStatus::kShareDenied);
      });
}

Task<Result<rpc::Empty>> OpenTable::handle_request(ReleaseShareRequest request) {
  return leader_.get_leadership().execute_step(
      [this, state = request.state](storage::View& view) -> Result<rpc::Empty> {
        if (reservations_.erase({state.inode, state.number}) > 0) {
          view.erase_row(make_reservation_key(state.inode, state.number));
        }
        return rpc::Empty();
      });
}

Task<Result<NfsStateId>> OpenTable::handle_request(DowngradeOpenRequest request) {
  return change_states(request.id, request.state.inode,
                       [request](storage::View& /*view*/, FileStates& states) {
                         return states.downgrade_open(request.state, request.mode);
                       });
}

Task<Result<CloseOpenResponse>> OpenTable::handle_request(CloseOpenRequest request) {
  return change_states(
      request.id, request.state.inode,
      [this, request](storage::View& /*view*/, FileStates& states) {
        Result<CloseOpenResponse> response = states.close_open(request.state);
        if (response && states.opens.empty() && reclaims_.is_inode_held(request.state.inode)) {
          if (const std::optional<BootId> boot = find_boot_(request.id.session))
            reclaims_.end_hold(*boot, request.state.inode);
        }
        return response;
      });
}

Task<Result<CheckStatesRequest::Response>> OpenTable::handle_request(CheckStatesRequest request) {
  co_return co_await leader_.get_leadership().execute_step(
      [&](storage::View& view) -> Result<CheckStatesRequest::Response> {
        if (!registry_.is_session_live(view, request.client)) {
          return make_error(ErrorCode::kSessionExpired);
        }
        CheckStatesRequest::Response accesses;
        for (const NfsStateId& state : request.states) {
          accesses.push_back(apply_fence(
              view, request.client, state,
              load_states(view, {state.inode, request.client}).get_share_access(state)));
        }
        return accesses;
      });
}

Task<Result<LockTarget>> OpenTable::handle_request(PrepareLockRequest request) {
  return mutate_client_state(leader_, registry_, request.id, [this, request](storage::View& view) {
    const Hold hold{request.state.inode, request.id.session};
    FileStates states = load_states(view, hold);
    Result<LockTarget> target =
        apply_fence(view, request.id.session, request.state, states.prepare_lock(request));
    if (target && states.update_cached_size(request, *target)) store_states(view, hold, states);
    return target;
  });
}

Task<Result<NfsStateId>> OpenTable::handle_request(RecordLockRequest request) {
  return change_states(
      request.id, request.inode, [this, request](storage::View& /*view*/, FileStates& states) {
        Result<NfsStateId> state = states.record_lock(request);
        if (state && leader_.get_router().get_map().feature_version >= kFeatureVersion5)
          states.has_used_locks = true;
        return state;
      });
}

Task<Result<file::LockList>> OpenTable::handle_request(UndoLockRequest request) {
  return change_states(
      request.id, request.state.inode,
      [request](storage::View& /*view*/, FileStates& states) { return states.undo_lock(request); });
}

Task<Result<rpc::Empty>> OpenTable::handle_request(FreeStateRequest request) {
  return change_states(
      request.id, request.state.inode,
      [request](storage::View& /*view*/, FileStates& states) -> Result<rpc::Empty> {
        RETURN_IF_ERROR(states.free_lock_state(request.state));
        return rpc::Empty();
      });
}

Task<Result<std::vector<InodeId>>> OpenTable::handle_request(FindHeldInodesRequest request) {
  co_return co_await leader_.get_leadership().execute_step(
      [&](storage::View& view) -> Result<std::vector<InodeId>> {
        std::vector<InodeId> inodes;
        for (const auto& [inode, id, is_temporary_file, other_remover] : request.queries) {
          if (ended_boots_.is_inode_held_for(other_remover, inode)) {
            inodes.push_back(inode);
            continue;
          }
          if (!registry_.is_session_live(view, id.session)) {
            if (is_temporary_file && reclaims_.is_inode_held(inode)) inodes.push_back(inode);
            continue;
          }
          const auto record = view.get_row<RequestRecord>(make_record_key(id));
          if (holds_.contains({inode, id.session}) || !record || record->sequence < id.sequence) {
            inodes.push_back(inode);
          }
        }
        return inodes;
      });
}

Task<Result<std::vector<OpenState>>> OpenTable::handle_request(ListOpensRequest request) {
  return leader_.get_leadership().execute_step(
      [this, request](storage::View& view) -> Result<std::vector<OpenState>> {
        if (!registry_.is_session_live(view, request.client))
          return make_error(ErrorCode::kSessionExpired);
        return load_states(view, {request.inode, request.client}).list_opens(request.state_number);
      });
}

Task<Result<bool>> OpenTable::handle_request(HasOpenRequest request) {
  return leader_.get_leadership().execute_step([request](storage::View& view) -> Result<bool> {
    const auto states = view.get_row<FileStates>(make_states_key(request.inode, request.client));
    return states && states->has_open(request.share_access, request.export_root);
  });
}

}  // namespace reelfs::metadata::nfs
