// Requests from NFS front ends to the home shards of NFS clients. Each is sent as a ShardRequest.
// Protocol errors are those of make_error(NfsStatus). A request with a RequestId is applied exactly
// once, and concerns the client id.session.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "metadata/refusals.h"
#include "protocol/lock_operations.h"
#include "protocol/nfs_types.h"

namespace reelfs::metadata::nfs {

// A keyed hash of a client's owner string.
using ClientOwner = std::array<uint64_t, 2>;
// Random identity of one lane of one run of a node.
using FrontEndId = StrongId<struct FrontEndIdTag, uint64_t>;
// Counts the connections on which a client has been served.
using ConnectionEpoch = StrongId<struct ConnectionEpochTag, uint64_t>;
// Is the same for each copy of a compound, and differs between compounds.
using CompoundHash = StrongId<struct CompoundHashTag, uint64_t>;

// The concurrent sessions of a client. Each uses its own bank of the client's request slots.
inline constexpr uint32_t kSlotBankCount = 4;
// Both widths are parts of a SequenceNumber.
inline constexpr int kGenerationBits = 14;
inline constexpr int kLockStateIndexBits = 10;

// How a client wants to be called.
struct CallbackTarget {
  uint32_t program = 0;
  uint32_t minor_version = 0;
  // An encoded AUTH_SYS credential, or empty for AUTH_NONE.
  std::string credential;
};

struct CallbackState {
  CallbackTarget target;
  // The last sequence of slot 0 that the client is known to have received.
  uint32_t used_sequence = 0;
  // Where the back channel was last bound.
  std::optional<NodeId> node;
};

// What a front end needs to serve a session on any node.
struct SessionRecord {
  NfsSessionId id;
  uint32_t slot_bank = 0;
  NfsChannelAttributes fore_channel;
  NfsChannelAttributes back_channel;
  // By slot, a recent sequence with its wraps counted. Absent elements are 0.
  std::vector<uint64_t> slot_checkpoints;
  // The client that this session's creation ended, or SessionId().
  SessionId previous_boot;
  std::optional<CallbackState> callbacks;
};

struct ExchangeIdResponse {
  SessionId client;
  uint32_t next_sequence = 0;
  bool is_confirmed = false;
};

struct ExchangeIdRequest {
  static constexpr MethodId kMethod{500};
  using Response = ExchangeIdResponse;

  ClientOwner owner{};
  uint64_t verifier = 0;
  UserId principal;
  bool is_update = false;
  // Shown to administrators.
  std::string client_name;
  // The client's sessions get no back channel.
  bool lacks_callbacks = false;
  // The client's IP address.
  std::string host;
  // The client decodes change_attr_type with minor version 1 too.
  bool accepts_change_type = false;
  // The client's implementation id names Linux. From feature version 5.
  bool is_linux = false;
};

// Confirms the client, and ends the previous boot of its owner if that has opens. Fails with
// NFS4ERR_DELAY while that may be another, running machine.
struct CreateNfsSessionRequest {
  static constexpr MethodId kMethod{501};
  using Response = SessionRecord;

  SessionId client;
  uint32_t sequence = 0;
  UserId principal;
  NfsChannelAttributes fore_channel;
  NfsChannelAttributes back_channel;
  std::optional<CallbackTarget> callback_target;
};

struct LoadSessionResponse {
  SessionRecord session;
  bool has_completed_reclaim = false;
  // False only if no other front end has loaded the session.
  bool is_shared = true;
  // See ExchangeIdRequest for both.
  bool accepts_change_type = false;
  bool is_linux = false;
};

// Also renews the client's lease.
struct LoadSessionRequest {
  static constexpr MethodId kMethod{502};
  using Response = LoadSessionResponse;

  NfsSessionId session;
  FrontEndId front_end;
};

// Renews the leases of the clients of `sessions`. Returns the sessions that no longer exist.
struct RenewSessionsRequest {
  static constexpr MethodId kMethod{503};
  using Response = std::vector<NfsSessionId>;

  std::vector<NfsSessionId> sessions;
};

// Raises one of SessionRecord::slot_checkpoints.
struct CheckpointSlotRequest {
  static constexpr MethodId kMethod{504};
  using Response = rpc::Empty;

  NfsSessionId session;
  uint32_t slot = 0;
  uint64_t sequence = 0;
};

// Returns the state after the changes, if any.
struct UpdateCallbackStateRequest {
  static constexpr MethodId kMethod{520};
  using Response = CallbackState;

  NfsSessionId session;
  // Ignored unless it follows the logged one.
  std::optional<uint32_t> used_sequence;
  std::optional<CallbackTarget> target;
  std::optional<NodeId> node;
};

struct DestroyNfsSessionRequest {
  static constexpr MethodId kMethod{505};
  using Response = rpc::Empty;

  NfsSessionId session;
};

struct DestroyClientRequest {
  static constexpr MethodId kMethod{506};
  using Response = rpc::Empty;

  SessionId client;
};

struct CompleteReclaimRequest {
  static constexpr MethodId kMethod{507};
  using Response = rpc::Empty;

  RequestId id;
};

struct CheckReclaimResponse {
  // The row shows that the inode was open for reading too. From feature version 5.
  bool was_readable = false;
};

// Fails with NFS4ERR_IO if share_access includes writing and the ReclaimTable lacks `inode`. It may
// follow the CompleteReclaimRequest of another mount of the machine, and then fails with
// NFS4ERR_NO_GRACE only if that can lift no fence. From feature version 4.
struct CheckReclaimRequest {
  static constexpr MethodId kMethod{600};
  using Response = CheckReclaimResponse;

  SessionId client;
  InodeId inode;
  uint32_t share_access = 0;
  // The row of an inode that was locked counts too. From feature version 5.
  bool accepts_locked_inode = false;
};

// Returns the `result` of the first copy of the request, so that a read on which a later mutation
// depends has the same result in every execution of a compound.
struct PinResultRequest {
  static constexpr MethodId kMethod{508};
  using Response = Bytes;

  RequestId id;
  Result<Bytes> result;
};

// Starts the client's next epoch, and fences its announced mutations.
struct AttachConnectionRequest {
  static constexpr MethodId kMethod{522};
  using Response = ConnectionEpoch;

  SessionId client;
  // The connection's first compound. The client has not abandoned it, so it is not fenced.
  CompoundHash compound;
};

// Returns the client's epoch. If that is `epoch`, the mutation `id` is logged and may be sent; see
// PendingMutations.
struct AnnounceMutationRequest {
  static constexpr MethodId kMethod{523};
  using Response = ConnectionEpoch;

  RequestId id;
  MutationTarget target;
  ConnectionEpoch epoch;
  Duration timeout{};
  CompoundHash compound;
};

struct ShareMode {
  uint32_t access = 0;
  uint32_t deny = 0;
};

struct OpenState {
  NfsStateId id;
  LockOwnerId owner;
  ShareMode mode;
  // That of the AddOpenRequest that created the open.
  InodeId export_root;
  // The authorizing_root of each AddOpenRequest, oldest first. From feature version 4.
  std::vector<InodeId> authorizing_roots;
};

struct AddOpenResponse {
  OpenState open;
  // The owner's open before this request.
  std::optional<OpenState> previous_open;
  // If set, the sender must look for conflicts at every home shard and send
  // ResolveShareCheckRequest.
  bool needs_share_check = false;
};

// Creates or upgrades the owner's open, which keeps the inode from being reclaimed.
struct AddOpenRequest {
  static constexpr MethodId kMethod{510};
  using Response = AddOpenResponse;

  RequestId id;
  InodeId inode;
  LockOwnerId owner;
  ShareMode mode;
  // That of the file handle, because each handle of an inode has its own
  // opens (RFC 8881, section 9.9). InodeId() matches any handle.
  InodeId export_root;
  // For a handle without an export root, the export that allows the open. From feature version 4.
  std::optional<InodeId> authorizing_root;
  // Fails with NFS4ERR_FILE_OPEN if FileStates::has_other_writer. From feature version 5.
  bool excludes_other_writers = false;
  // Fences an open for writing if the machine has lost a lock on `inode`. From feature version 5.
  bool is_reclaim = false;
  // Fails with NFS4ERR_IO if the client has a fenced open of `inode`. From feature version 5.
  bool truncates = false;
  // What the reply tells a Linux client; see SizeRefresh. From feature version 5.
  std::optional<CachedSize> cached_size;
};

// Starts a SizeRefresh of an open, or with `is_tested` advances it. From feature version 5.
struct RefreshSizeRequest {
  static constexpr MethodId kMethod{604};
  using Response = rpc::Empty;

  RequestId id;
  InodeId inode;
  uint32_t open_number = 0;
  bool is_tested = false;
};

// Returns whether `open` would be part of a SizeRefresh. From feature version 5.
struct IsRefreshingOpenRequest {
  static constexpr MethodId kMethod{605};
  using Response = bool;

  AddOpenRequest open;
};

// Fences the client's opens for writing of `inode`, because it tries to reclaim a lock on that.
// From feature version 5.
struct FenceOpensRequest {
  static constexpr MethodId kMethod{603};
  using Response = rpc::Empty;

  RequestId id;
  InodeId inode;
};

// Records `error` as the outcome of an open, unless an AddOpenRequest with this id came first.
struct FailOpenRequest {
  static constexpr MethodId kMethod{509};
  using Response = AddOpenResponse;

  RequestId id;
  Error error;
};

// Sent to the inode's shard. Returns OrphanRow::remover, or SessionId(). From feature version 4.
struct ReadRemoverRequest {
  static constexpr MethodId kMethod{601};
  using Response = SessionId;

  InodeId inode;
};

// Precedes an open of an inode without links; see FileStates::admit_reopening. From feature
// version 4.
struct AdmitReopeningRequest {
  static constexpr MethodId kMethod{602};
  using Response = rpc::Empty;

  RequestId id;
  InodeId inode;
  LockOwnerId owner;
  // From feature version 5.
  bool is_for_writing = false;
};

struct HoldQuery {
  InodeId inode;
  RequestId open_id;
  // The client has also removed the inode. From feature version 5.
  bool is_temporary_file = false;
  // Another session of the same home shard that has removed the inode. It may be a later client of
  // the same machine. From feature version 5.
  SessionId other_remover;
};

// Returns each inode that its client open_id.session has open, or may still open with open_id, and
// each temporary file that the machine of an ended client may still reclaim.
struct FindHeldInodesRequest {
  static constexpr MethodId kMethod{526};
  using Response = std::vector<InodeId>;

  std::vector<HoldQuery> queries;
};

// Returns whether `client` has `inode` open with any bit of `share_access`.
struct HasOpenRequest {
  static constexpr MethodId kMethod{528};
  using Response = bool;

  SessionId client;
  InodeId inode;
  uint32_t share_access = kNfsShareBoth;
  // As in AddOpenRequest. From feature version 5.
  InodeId export_root;
};

// Returns the opens that `client` has of `inode`. From feature version 4.
struct ListOpensRequest {
  static constexpr MethodId kMethod{623};
  using Response = std::vector<OpenState>;

  SessionId client;
  InodeId inode;
  // Selects the open with this NfsStateId::number, or the open of that lock state.
  std::optional<uint32_t> state_number;
};

// Returns whether an open other than `open`, of a client with a current lease, conflicts with it.
// If `open` denies access, later opens of the inode at this shard get needs_share_check.
struct CheckShareRequest {
  static constexpr MethodId kMethod{511};
  using Response = bool;

  SessionId client;
  OpenState open;
};

// Undoes the open and returns NFS4ERR_SHARE_DENIED if has_conflict.
struct ResolveShareCheckRequest {
  static constexpr MethodId kMethod{512};
  using Response = rpc::Empty;

  RequestId id;
  AddOpenResponse added;
  bool has_conflict = false;
};

// Ends the effect of CheckShareRequest after the open was closed.
struct ReleaseShareRequest {
  static constexpr MethodId kMethod{513};
  using Response = rpc::Empty;

  NfsStateId state;
};

struct DowngradeOpenRequest {
  static constexpr MethodId kMethod{514};
  using Response = NfsStateId;

  RequestId id;
  NfsStateId state;
  ShareMode mode;
};

struct CloseOpenResponse {
  // The owners whose locks the sender must release.
  std::vector<LockOwnerId> lock_owners;
  bool had_reservation = false;
};

struct CloseOpenRequest {
  static constexpr MethodId kMethod{515};
  using Response = CloseOpenResponse;

  RequestId id;
  NfsStateId state;
};

// Accompanies the share access of a state that must not write; see FileStates::fenced_numbers.
inline constexpr uint32_t kWritesAreFenced = uint32_t{1} << 31;
// Accompanies the share access of an open that TEST_STATEID must call invalid; see SizeRefresh.
inline constexpr uint32_t kNeedsSizeRefresh = uint32_t{1} << 30;

// Returns, for each open or lock state, the result of FileStates::get_share_access. A fenced state
// of an ended client (see ReclaimTable) has NFS4ERR_IO.
struct CheckStatesRequest {
  static constexpr MethodId kMethod{516};
  using Response = std::vector<Result<uint32_t>>;

  SessionId client;
  std::vector<NfsStateId> states;
};

// Changes with every RecordLockRequest that changes a lock state. All are 0 for an absent state.
struct LockStateVersion {
  uint32_t sequence = 0;
  uint32_t overtaken_lock_count = 0;
  uint32_t finished_undo_count = 0;
};

struct LockTarget {
  // The number of the open's state.
  uint32_t open_number = 0;
  LockOwnerId owner;
  // For callbacks.
  std::string owner_name;
  // Only in the response to a PrepareLockRequest with returns_version.
  std::optional<LockStateVersion> version;
  // For SetLockRequest. Only in the response to a PrepareLockRequest with checks_size.
  std::optional<CachedSize> cached_size;
};

// Validates the state id of a LOCK or LOCKU.
struct PrepareLockRequest {
  static constexpr MethodId kMethod{517};
  using Response = LockTarget;

  RequestId id;
  // The state of an open if new_owner is set, and otherwise a lock state.
  NfsStateId state;
  std::optional<LockOwnerId> new_owner;
  LockType type = LockType::kUnlock;
  // See LockTarget.
  std::string new_owner_name;
  bool returns_version = false;
  // These two are for Linux, and for an exclusive lock or an unlock of the whole file. The second
  // is the size before the unlock. From feature version 5.
  bool checks_size = false;
  std::optional<CachedSize> unlocked_size;
};

// Records a change that the inode's shard has made, and returns the next lock state id.
struct RecordLockRequest {
  static constexpr MethodId kMethod{518};
  using Response = NfsStateId;

  RequestId id;
  InodeId inode;
  uint32_t open_number = 0;
  FileLock lock;
  // See LockTarget.
  std::string owner_name;
  // From before the change. If a change of the same bytes was recorded since, the inode's shard may
  // have made the two in either order. The request then fails with NFS4ERR_OLD_STATEID, and the
  // sender must repeat its change.
  std::optional<LockStateVersion> expected_version;
};

// For a LOCK that has failed after an overtaken attempt. Returns the changes that restore the
// owner's recorded locks in the range of `lock`. Every change of the owner counts as overtaken
// until the sender has made them and has sent is_finished.
struct UndoLockRequest {
  static constexpr MethodId kMethod{527};
  using Response = std::vector<FileLock>;

  RequestId id;
  // Both as in PrepareLockRequest.
  NfsStateId state;
  std::optional<LockOwnerId> new_owner;
  FileLock lock;
  bool is_finished = false;
};

struct FreeStateRequest {
  static constexpr MethodId kMethod{519};
  using Response = rpc::Empty;

  RequestId id;
  NfsStateId state;
};

}  // namespace reelfs::metadata::nfs
