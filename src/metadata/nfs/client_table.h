#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "metadata/nfs/messages.h"
#include "metadata/nfs/open_table.h"
#include "metadata/nfs/reclaim_table.h"
#include "runtime/task.h"
#include "storage/view.h"

namespace reelfs::metadata {
class LeaderContext;
}

namespace reelfs::metadata::nfs {

struct ClientRow {
  ClientOwner owner{};
  uint64_t verifier = 0;
  UserId principal;
  // The sequence and the reply of the last CREATE_SESSION. The client is confirmed once it is set.
  uint32_t creation_sequence = 0;
  std::optional<SessionRecord> last_created_session;
  std::vector<SessionRecord> sessions;
  bool has_completed_reclaim = false;
  bool lacks_callbacks = false;
  std::string host;
  ConnectionEpoch connection_epoch;
  bool accepts_change_type = false;
  bool is_linux = false;
};

// The records and sessions of the NFS clients whose home is this shard (RFC 8881, sections 18.35
// and 18.36). Each record is a session of the SessionRegistry, and ends with it.
class ClientTable {
 public:
  ClientTable(LeaderContext& leader, session::SessionRegistry& registry, const OpenTable& opens,
              const EndedBootTable& ended_boots)
      : leader_(leader), registry_(registry), opens_(opens), ended_boots_(ended_boots) {}

  Task<Status> load_clients();
  // Erases the records whose sessions have ended and whose opens are purged.
  Task<Status> purge_ended_clients();
  [[nodiscard]] bool has_ended_client(const ClientOwner& owner) const;
  // Also finds an ended client until its record is purged.
  [[nodiscard]] std::optional<BootId> find_boot(SessionId id) const;
  // Returns the clients with sessions that may be earlier boots of the machine of `id`.
  [[nodiscard]] std::vector<SessionId> list_other_boots(SessionId id) const;

  Task<Result<ExchangeIdResponse>> handle_request(ExchangeIdRequest request);
  Task<Result<SessionRecord>> handle_request(CreateNfsSessionRequest request);
  Task<Result<LoadSessionResponse>> handle_request(LoadSessionRequest request);
  Task<Result<std::vector<NfsSessionId>>> handle_request(RenewSessionsRequest request);
  Task<Result<rpc::Empty>> handle_request(CheckpointSlotRequest request);
  Task<Result<CallbackState>> handle_request(UpdateCallbackStateRequest request);
  Task<Result<rpc::Empty>> handle_request(DestroyNfsSessionRequest request);
  Task<Result<rpc::Empty>> handle_request(DestroyClientRequest request);
  Task<Result<rpc::Empty>> handle_request(CompleteReclaimRequest request);
  Task<Result<CheckReclaimResponse>> handle_request(CheckReclaimRequest request);

  // Both are the last reads of a step, and fail with kSessionExpired for a client that has ended.
  Result<ConnectionEpoch> get_connection_epoch(storage::View& view, SessionId id);
  Result<ConnectionEpoch> advance_connection_epoch(storage::View& view, SessionId id);

 private:
  struct Client {
    ClientRow row;
    // The only front end that has loaded a session, or FrontEndId() before the first. Unset if
    // there are several, or if an earlier leader may have served one.
    std::optional<FrontEndId> sole_front_end;
    // Set once CREATE_SESSION was delayed, which can last longer than the lease.
    bool has_waited_for_previous_boot = false;
  };

  // Returns nullptr for a client that is unknown or has ended. The step's result then depends on
  // the client's rows, so it waits for their commit.
  Client* find_client(storage::View& view, SessionId id);
  // Returns NFS4ERR_BADSESSION for an unknown session.
  Result<SessionRecord*> find_session(storage::View& view, const NfsSessionId& id);
  std::optional<SessionId> find_by_owner(
      storage::View& view, const ClientOwner& owner,
      absl::FunctionRef<bool(SessionId, const ClientRow&)> is_match);
  // Returns the client that the unconfirmed client `id` replaces, if any.
  Result<std::optional<SessionId>> find_previous_boot(storage::View& view, SessionId id);
  [[nodiscard]] bool has_state(SessionId id) const;
  void store_client(storage::View& view, SessionId id);

  Result<ExchangeIdResponse> exchange_id(storage::View& view, const ExchangeIdRequest& request,
                                         std::vector<SessionId>& ended_clients);
  Result<SessionRecord> create_session(storage::View& view, const CreateNfsSessionRequest& request,
                                       std::vector<SessionId>& ended_clients);
  // Runs `body`, a function Result<T>(View&, std::vector<SessionId>&), and atomically ends the
  // clients that it lists.
  template <typename Body>
  Task<std::invoke_result_t<Body&, storage::View&, std::vector<SessionId>&>> execute_ending_step(
      Body body);

  LeaderContext& leader_;
  session::SessionRegistry& registry_;
  const OpenTable& opens_;
  const EndedBootTable& ended_boots_;
  // Equal to the rows as proposed.
  absl::btree_map<SessionId, Client> clients_;
  absl::btree_multimap<ClientOwner, SessionId> clients_by_owner_;
};

}  // namespace reelfs::metadata::nfs
