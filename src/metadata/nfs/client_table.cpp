#include "metadata/nfs/client_table.h"

#include <algorithm>

#include "metadata/nfs/client_step.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::nfs {
namespace {

constexpr size_t kClientsPerPurgeStep = 256;
// Linux renews its lease every 20 s, and may then be disconnected for 60 s. systemd ends a mount
// that has waited for 90 s.
constexpr Duration kPreviousBootTimeout = 85s;

Key make_client_key(SessionId client) { return {Table::kNfsClient, client.value}; }

uint32_t find_free_slot_bank(const std::vector<SessionRecord>& sessions) {
  uint32_t bank = 0;
  while (std::ranges::count(sessions, bank, &SessionRecord::slot_bank) > 0) ++bank;
  return bank;
}

// The host is empty before feature version 3.
bool may_be_same_host(const std::string& left, const std::string& right) {
  return left == right || left.empty() || right.empty();
}

ExchangeIdResponse describe_client(SessionId id, const ClientRow& row) {
  return {id, row.creation_sequence + 1, row.last_created_session.has_value()};
}

}  // namespace

Task<Status> ClientTable::load_clients() {
  CO_ASSIGN_OR_RETURN(const auto rows, co_await leader_.scan_table(Table::kNfsClient));
  for (const storage::Row& row : rows) {
    const SessionId id(Key::parse_integer(row.key, 0));
    const Client& client = clients_[id] = {storage::decode_row<ClientRow>(row.value)};
    clients_by_owner_.emplace(client.row.owner, id);
  }
  co_return Status();
}

Task<Status> ClientTable::purge_ended_clients() {
  std::vector<SessionId> ended;
  for (const auto& [id, client] : clients_) {
    if (registry_.has_session_ended(id) && !opens_.has_opens(id)) ended.push_back(id);
  }
  const auto erase_page = [&](storage::View& view) -> Status {
    for (size_t count = 0; count < kClientsPerPurgeStep && !ended.empty(); ++count) {
      const SessionId id = ended.back();
      ended.pop_back();
      view.erase_row(make_client_key(id));
      auto position = clients_by_owner_.lower_bound(clients_.at(id).row.owner);
      while (position->second != id) ++position;
      clients_by_owner_.erase(position);
      clients_.erase(id);
    }
    return {};
  };
  while (!ended.empty()) {
    CO_RETURN_IF_ERROR(co_await leader_.get_leadership().execute_step(erase_page));
  }
  co_return Status();
}

bool ClientTable::has_ended_client(const ClientOwner& owner) const {
  const auto [begin, end] = clients_by_owner_.equal_range(owner);
  return std::any_of(begin, end,
                     [&](const auto& entry) { return registry_.has_session_ended(entry.second); });
}

std::optional<BootId> ClientTable::find_boot(SessionId id) const {
  const auto position = clients_.find(id);
  if (position == clients_.end()) return std::nullopt;
  const ClientRow& row = position->second.row;
  return BootId(
      compute_keyed_hash(leader_.get_router().get_map().name_hash_key,
                         fmt::format("{} {} {}", row.owner[0], row.owner[1], row.verifier)));
}

std::vector<SessionId> ClientTable::list_other_boots(SessionId id) const {
  const auto client = clients_.find(id);
  if (client == clients_.end()) return {};
  const ClientRow& row = client->second.row;
  std::vector<SessionId> boots;
  for (auto [entry, end] = clients_by_owner_.equal_range(row.owner); entry != end; ++entry) {
    const ClientRow& other = clients_.at(entry->second).row;
    if (other.verifier != row.verifier && !other.sessions.empty() &&
        may_be_same_host(other.host, row.host)) {
      boots.push_back(entry->second);
    }
  }
  return boots;
}

ClientTable::Client* ClientTable::find_client(storage::View& view, SessionId id) {
  const auto position = clients_.find(id);
  if (position == clients_.end()) return nullptr;
  view.get_value(make_client_key(id));
  return registry_.is_session_live(view, id) ? &position->second : nullptr;
}

Result<SessionRecord*> ClientTable::find_session(storage::View& view, const NfsSessionId& id) {
  if (Client* const client = find_client(view, id.client)) {
    const auto session = std::ranges::find(client->row.sessions, id, &SessionRecord::id);
    if (session != client->row.sessions.end()) return &*session;
  }
  return make_error(NfsStatus::kBadSession);
}

std::optional<SessionId> ClientTable::find_by_owner(
    storage::View& view, const ClientOwner& owner,
    absl::FunctionRef<bool(SessionId, const ClientRow&)> is_match) {
  for (auto [position, end] = clients_by_owner_.equal_range(owner); position != end; ++position) {
    const SessionId id = position->second;
    if (is_match(id, clients_.at(id).row) && find_client(view, id) != nullptr) return id;
  }
  return std::nullopt;
}

// Cloned machines have the same owner, and behind a proxy also the same address. One that has
// renewed its lease after the EXCHANGE_ID of `id` is not an earlier boot of that. A client without
// opens blocks nobody, so it is left to expire: if its machine were running, that would repeat its
// unanswered requests under the ids of a new client.
Result<std::optional<SessionId>> ClientTable::find_previous_boot(storage::View& view,
                                                                 SessionId id) {
  const ClientRow& row = clients_.at(id).row;
  const Duration age = registry_.find_idle_time(id).value_or(Duration());
  const auto is_silent_holder = [&](SessionId other_id, const ClientRow& other) {
    return other.last_created_session && may_be_same_host(other.host, row.host) &&
           opens_.has_opens(other_id) &&
           registry_.find_idle_time(other_id).value_or(age) + kRenewalAllowance >= age;
  };
  const auto may_use_opens = [&](SessionId other_id, const ClientRow& other) {
    return is_silent_holder(other_id, other) &&
           registry_.find_idle_time(other_id).value_or(kPreviousBootTimeout) + kRenewalAllowance <
               kPreviousBootTimeout;
  };
  if (const std::optional<SessionId> holder = find_by_owner(view, row.owner, may_use_opens)) {
    registry_.preserve_idle_time(*holder);
    clients_.at(id).has_waited_for_previous_boot = true;
    return make_error(NfsStatus::kDelay);
  }
  return find_by_owner(view, row.owner, is_silent_holder);
}

bool ClientTable::has_state(SessionId id) const {
  return !clients_.at(id).row.sessions.empty() || opens_.has_opens(id);
}

void ClientTable::store_client(storage::View& view, SessionId id) {
  view.put_row(make_client_key(id), clients_.at(id).row);
}

template <typename Body>
Task<std::invoke_result_t<Body&, storage::View&, std::vector<SessionId>&>>
ClientTable::execute_ending_step(Body body) {
  std::vector<SessionId> ended;
  auto reply = co_await leader_.get_leadership().execute_step([&](storage::View& view) {
    ended.clear();
    auto result = body(view, ended);
    if (!result) ended.clear();
    for (const SessionId id : ended) registry_.erase_session(view, id);
    return result;
  });
  if (reply) registry_.forget_sessions(ended);
  co_return reply;
}

Result<ExchangeIdResponse> ClientTable::exchange_id(storage::View& view,
                                                    const ExchangeIdRequest& request,
                                                    std::vector<SessionId>& ended_clients) {
  const auto find_on_host = [&](bool is_confirmed) {
    return find_by_owner(view, request.owner, [&](SessionId id, const ClientRow& row) {
      // Two clones that wait for a third would end each other's records for ever.
      if (!is_confirmed && clients_.at(id).has_waited_for_previous_boot &&
          row.verifier != request.verifier)
        return false;
      return row.last_created_session.has_value() == is_confirmed &&
             may_be_same_host(row.host, request.host);
    });
  };
  std::optional<SessionId> confirmed =
      find_by_owner(view, request.owner, [&](SessionId /*id*/, const ClientRow& row) {
        return row.last_created_session && row.verifier == request.verifier;
      });
  if (!confirmed) confirmed = find_on_host(/*is_confirmed=*/true);
  const std::optional<SessionId> unconfirmed = find_on_host(/*is_confirmed=*/false);
  if (confirmed) {
    ClientRow& row = clients_.at(*confirmed).row;
    const bool has_same_principal = row.principal == request.principal;
    if (has_same_principal && row.verifier == request.verifier) {
      // The record may date from feature version 1.
      if (request.lacks_callbacks && !std::exchange(row.lacks_callbacks, true))
        store_client(view, *confirmed);
      return describe_client(*confirmed, row);
    }
    if (request.is_update) {
      return make_error(has_same_principal ? NfsStatus::kNotSame : NfsStatus::kNotPermitted);
    }
    if (!has_same_principal) {
      // Another principal must not take the state that a client may still come back for.
      if (has_state(*confirmed)) return make_error(NfsStatus::kClientIdInUse);
      ended_clients.push_back(*confirmed);
    }
  }
  if (request.is_update) return make_error(NfsStatus::kNotFound);
  if (unconfirmed) ended_clients.push_back(*unconfirmed);
  // CREATE_SESSION may have to wait for the silence of that client.
  if (confirmed && opens_.has_opens(*confirmed)) registry_.preserve_idle_time(*confirmed);
  ASSIGN_OR_RETURN(
      const SessionId id,
      registry_.add_session(view, {.client_name = request.client_name, .is_nfs_client = true}));
  Client& client =
      clients_[id] = {{request.owner, request.verifier, request.principal}, FrontEndId()};
  client.row.lacks_callbacks = request.lacks_callbacks;
  client.row.host = request.host;
  client.row.accepts_change_type = request.accepts_change_type;
  client.row.is_linux = request.is_linux;
  clients_by_owner_.emplace(request.owner, id);
  store_client(view, id);
  return describe_client(id, client.row);
}

Task<Result<ExchangeIdResponse>> ClientTable::handle_request(ExchangeIdRequest request) {
  co_return co_await execute_ending_step([&](storage::View& view, std::vector<SessionId>& ended) {
    return exchange_id(view, request, ended);
  });
}

Result<SessionRecord> ClientTable::create_session(storage::View& view,
                                                  const CreateNfsSessionRequest& request,
                                                  std::vector<SessionId>& ended_clients) {
  Client* const client = find_client(view, request.client);
  if (client == nullptr) return make_error(NfsStatus::kStaleClientId);
  ClientRow& row = client->row;
  const bool is_confirmed = row.last_created_session.has_value();
  if (is_confirmed && request.sequence == row.creation_sequence) return *row.last_created_session;
  if (request.sequence != row.creation_sequence + 1) {
    return make_error(NfsStatus::kSequenceMisordered);
  }
  if (!is_confirmed) {
    if (!client->has_waited_for_previous_boot && !has_current_lease(registry_, request.client))
      return make_error(NfsStatus::kStaleClientId);
    if (request.principal != row.principal) return make_error(NfsStatus::kClientIdInUse);
    ASSIGN_OR_RETURN(const std::optional<SessionId> previous_boot,
                     find_previous_boot(view, request.client));
    if (previous_boot) {
      record_coverage("nfs.client_rebooted");
      ended_clients.push_back(*previous_boot);
    }
  }
  const uint32_t generation = is_confirmed ? row.last_created_session->id.generation + 1 : 1;
  if (generation >> kGenerationBits != 0) return make_error(NfsStatus::kNoSpace);
  // macOS abandons its session without DESTROY_SESSION if SEQUENCE fails during a reconnect.
  if (row.sessions.size() == kSlotBankCount) row.sessions.erase(row.sessions.begin());
  const uint32_t bank = find_free_slot_bank(row.sessions);

  const auto nonce = static_cast<uint32_t>(get_loop().generate_random());
  row.sessions.push_back(
      {{request.client, generation, nonce}, bank, request.fore_channel, request.back_channel});
  if (!ended_clients.empty()) row.sessions.back().previous_boot = ended_clients.front();
  if (request.callback_target && !row.lacks_callbacks)
    row.sessions.back().callbacks = {*request.callback_target};
  row.creation_sequence = request.sequence;
  row.last_created_session = row.sessions.back();
  registry_.record_contact(view, request.client);
  store_client(view, request.client);
  return row.sessions.back();
}

Task<Result<SessionRecord>> ClientTable::handle_request(CreateNfsSessionRequest request) {
  co_return co_await execute_ending_step([&](storage::View& view, std::vector<SessionId>& ended) {
    return create_session(view, request, ended);
  });
}

Task<Result<LoadSessionResponse>> ClientTable::handle_request(LoadSessionRequest request) {
  co_return co_await leader_.get_leadership().execute_step(
      [&](storage::View& view) -> Result<LoadSessionResponse> {
        ASSIGN_OR_RETURN(const SessionRecord* const session, find_session(view, request.session));
        Client& client = clients_.at(request.session.client);
        if (client.sole_front_end == FrontEndId()) client.sole_front_end = request.front_end;
        if (client.sole_front_end != request.front_end) client.sole_front_end.reset();
        registry_.record_contact(view, request.session.client);
        return LoadSessionResponse{*session, client.row.has_completed_reclaim,
                                   !client.sole_front_end, client.row.accepts_change_type,
                                   client.row.is_linux};
      });
}

// Reads no row, so a session may be listed whose end is never committed. It is then loaded again.
Task<Result<std::vector<NfsSessionId>>> ClientTable::handle_request(RenewSessionsRequest request) {
  const auto renew_sessions = [&](storage::View& view) -> Status {
    std::erase_if(request.sessions, [&](const NfsSessionId& id) {
      const auto client = clients_.find(id.client);
      return client != clients_.end() &&
             std::ranges::count(client->second.row.sessions, id, &SessionRecord::id) > 0 &&
             registry_.record_contact(view, id.client);
    });
    return {};
  };
  CO_RETURN_IF_ERROR(co_await leader_.get_leadership().execute_step(renew_sessions));
  co_return std::move(request.sessions);
}

Task<Result<rpc::Empty>> ClientTable::handle_request(CheckpointSlotRequest request) {
  co_return co_await leader_.get_leadership().execute_step(
      [&](storage::View& view) -> Result<rpc::Empty> {
        ASSIGN_OR_RETURN(SessionRecord* const session, find_session(view, request.session));
        if (request.slot >= session->fore_channel.slot_count)
          return make_error(NfsStatus::kBadSlot);
        std::vector<uint64_t>& checkpoints = session->slot_checkpoints;
        checkpoints.resize(std::max<size_t>(checkpoints.size(), request.slot + 1));
        checkpoints[request.slot] = std::max(checkpoints[request.slot], request.sequence);
        store_client(view, request.session.client);
        return rpc::Empty();
      });
}

Task<Result<CallbackState>> ClientTable::handle_request(UpdateCallbackStateRequest request) {
  co_return co_await leader_.get_leadership().execute_step(
      [&](storage::View& view) -> Result<CallbackState> {
        ASSIGN_OR_RETURN(SessionRecord* const session, find_session(view, request.session));
        if (!session->callbacks && !request.target) return make_error(NfsStatus::kInvalidArgument);
        CallbackState& state =
            session->callbacks ? *session->callbacks : session->callbacks.emplace();
        const bool advances = request.used_sequence == state.used_sequence + 1;
        if (advances) ++state.used_sequence;
        if (request.target) state.target = *request.target;
        if (request.node) state.node = request.node;
        if (advances || request.target || request.node) store_client(view, request.session.client);
        return state;
      });
}

Task<Result<rpc::Empty>> ClientTable::handle_request(DestroyNfsSessionRequest request) {
  co_return co_await leader_.get_leadership().execute_step(
      [&](storage::View& view) -> Result<rpc::Empty> {
        RETURN_IF_ERROR(find_session(view, request.session));
        std::erase_if(clients_.at(request.session.client).row.sessions,
                      [&](const SessionRecord& session) { return session.id == request.session; });
        store_client(view, request.session.client);
        return rpc::Empty();
      });
}

Task<Result<rpc::Empty>> ClientTable::handle_request(DestroyClientRequest request) {
  co_return co_await execute_ending_step(
      [&](storage::View& view, std::vector<SessionId>& ended) -> Result<rpc::Empty> {
        if (find_client(view, request.client) == nullptr) {
          return make_error(NfsStatus::kStaleClientId);
        }
        if (has_state(request.client)) return make_error(NfsStatus::kClientIdBusy);
        ended.push_back(request.client);
        return rpc::Empty();
      });
}

Task<Result<rpc::Empty>> ClientTable::handle_request(CompleteReclaimRequest request) {
  co_return co_await mutate_client_state(
      leader_, registry_, request.id, [&](storage::View& view) -> Result<rpc::Empty> {
        Client* const client = find_client(view, request.id.session);
        if (client == nullptr) return make_error(ErrorCode::kSessionExpired);
        if (std::exchange(client->row.has_completed_reclaim, true)) {
          return make_error(NfsStatus::kCompleteAlready);
        }
        store_client(view, request.id.session);
        return rpc::Empty();
      });
}

Task<Result<CheckReclaimResponse>> ClientTable::handle_request(CheckReclaimRequest request) {
  co_return co_await leader_.get_leadership().execute_step(
      [&](storage::View& view) -> Result<CheckReclaimResponse> {
        const Client* const client = find_client(view, request.client);
        if (client == nullptr) return make_error(ErrorCode::kSessionExpired);
        const BootId boot = find_boot(request.client).value();
        // RFC 8881, section 18.51.3. Linux would open each file anew, and reclaim no lock.
        if (const ClientRow& row = client->row;
            request.accepts_locked_inode && row.has_completed_reclaim && !row.is_linux &&
            !row.accepts_change_type && !ended_boots_.may_contain_boot(boot)) {
          return make_error(NfsStatus::kNoGrace);
        }
        if ((request.share_access & kNfsShareWrite) == 0 ||
            ReclaimTable::contains_inode(view, boot, request.inode) ||
            (request.accepts_locked_inode &&
             ReclaimTable::has_lost_lock(view, boot, request.inode))) {
          return CheckReclaimResponse{ReclaimTable::is_inode_readable(view, boot, request.inode)};
        }
        // After this status Linux fails the descriptors of the open, instead of opening it anew.
        return make_error(NfsStatus::kIoError);
      });
}

Result<ConnectionEpoch> ClientTable::get_connection_epoch(storage::View& view, SessionId id) {
  const Client* const client = find_client(view, id);
  if (client == nullptr) return make_error(ErrorCode::kSessionExpired);
  return client->row.connection_epoch;
}

Result<ConnectionEpoch> ClientTable::advance_connection_epoch(storage::View& view, SessionId id) {
  ASSIGN_OR_RETURN(const ConnectionEpoch epoch, get_connection_epoch(view, id));
  clients_.at(id).row.connection_epoch = epoch.get_next();
  store_client(view, id);
  return epoch.get_next();
}

}  // namespace reelfs::metadata::nfs
