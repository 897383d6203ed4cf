#pragma once

#include <absl/container/btree_map.h>

#include <bitset>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "metadata/nfs/messages.h"
#include "nfs/slot_epochs.h"
#include "nfs/wire/session_operations.h"
#include "runtime/read_coalescer.h"
#include "runtime/semaphore.h"
#include "topology/shard_router.h"

namespace reelfs::nfs {

namespace home = metadata::nfs;

using ConnectionId = StrongId<struct ConnectionIdTag, uint64_t>;

inline constexpr uint32_t kMaximumSessionSlotCount = 64;

// What one lane has seen of a slot. It only saves work: the request records at the shards are what
// keeps a mutation from running twice.
struct Slot {
  Semaphore mutex{1};
  // With wraps counted. 0 before the first request.
  uint64_t sequence = 0;
  RequestDigest digest;
  ConnectionId connection;
  // See CompoundProperties.
  bool has_destructive_request = false;
  // The encoded results, if the client asked to cache them.
  std::string cached_reply;
  // Set while a compound runs.
  std::optional<TimePoint> start_time;
};

class CachedSession {
 public:
  [[nodiscard]] const home::SessionRecord& get_record() const { return loaded_.session; }
  [[nodiscard]] bool has_completed_reclaim() const { return loaded_.has_completed_reclaim; }
  [[nodiscard]] bool accepts_change_type() const { return loaded_.accepts_change_type; }
  // A record from before feature version 5 has only accepts_change_type.
  [[nodiscard]] bool is_linux() const { return loaded_.is_linux || accepts_change_type(); }
  [[nodiscard]] bool has_compound_from_before(TimePoint time) const {
    return std::ranges::any_of(slots_, [time](const auto& entry) {
      return entry.second.start_time.value_or(time) < time;
    });
  }
  void record_completed_reclaim() { loaded_.has_completed_reclaim = true; }

 private:
  friend class SessionCache;

  home::LoadSessionResponse loaded_;
  // Both precede the requests that the home shard answered.
  TimePoint load_time_;
  TimePoint renewal_time_;
  bool needs_renewal_ = false;
  std::map<uint32_t, Slot> slots_;
};

// The use of one connection by one session.
struct Attachment {
  // Returns the latest epoch that is known to have begun before the request was sent.
  [[nodiscard]] std::optional<home::ConnectionEpoch> find_request_epoch(
      const SequenceOperation& operation) const;
  // Applies to the later requests of the connection, and to those of `slot` after `sequence`.
  void raise_epoch(uint32_t slot, uint32_t sequence, home::ConnectionEpoch new_epoch);

  Semaphore mutex{1};
  // Unset until the home shard has attached the connection.
  std::optional<home::ConnectionEpoch> epoch;
  std::shared_ptr<SlotEpochs> slot_epochs;
  SendTimeBound send_time_bound;
  std::bitset<kMaximumSessionSlotCount> used_slots;
};

struct CompoundProperties {
  size_t byte_count = 0;
  uint32_t operation_count = 0;
  RequestDigest digest;
  // True if its first mutation could destroy later work, and its caller can be killed.
  bool is_destructive = false;
  uint32_t transaction_id = 0;
};

// The exclusive use of a slot by one execution of a compound.
struct SlotClaim {
  std::shared_ptr<CachedSession> session;
  Slot* slot = nullptr;
  uint32_t slot_index = 0;
  // False if this lane can tell that no copy of the request was sent earlier.
  bool may_be_resend = true;
  // True if another lane served the slot's previous request, as with several connections.
  bool follows_other_lane = false;
  std::shared_ptr<Attachment> attachment;
  // The result of Attachment::find_request_epoch when the request arrived.
  home::ConnectionEpoch connection_epoch;
  home::CompoundHash compound;
  // See SendTimeBound.
  TimePoint earliest_send_time;
  // See ReplyTimes::Bounds.
  std::optional<TimePoint> drain_end_time;
  Semaphore::Permit permit;
};

// The NFS sessions that one lane serves. It loads a session from its home shard at the first
// request, so a client that reconnects to any node needs no handshake, and it renews leases in
// batches.
class SessionCache {
 public:
  SessionCache(ShardRouter& router, SlotEpochDirectory& slot_epochs);

  // Waits until no earlier copy of the request runs on this lane. Fails with the status of
  // SEQUENCE.
  Task<Result<SlotClaim>> claim_slot(SequenceOperation operation, CompoundProperties properties,
                                     ConnectionId connection);
  // Asks the home shard, whatever is cached.
  Task<Result<std::shared_ptr<CachedSession>>> load_session(NfsSessionId id);
  void forget_session(const NfsSessionId& id) { sessions_.erase(id); }
  void forget_client(SessionId client);
  void forget_connection(ConnectionId connection) { attachments_.erase(connection); }

 private:
  [[nodiscard]] std::shared_ptr<CachedSession> find_fresh_session(const NfsSessionId& id) const;
  Task<Result<std::shared_ptr<CachedSession>>> fetch_session(NfsSessionId id);
  std::shared_ptr<Attachment> get_attachment(ConnectionId connection, const NfsSessionId& id);
  Task<Result<home::ConnectionEpoch>> attach_connection(Attachment& attachment,
                                                        SequenceOperation operation,
                                                        home::CompoundHash compound);
  Task<Status> admit_sequence(CachedSession& session, const SequenceOperation& operation,
                              uint64_t sequence);
  Task<> run_renewals();
  Task<> renew_sessions(ShardId shard, std::vector<NfsSessionId> ids);

  ShardRouter& router_;
  SlotEpochDirectory& slot_epochs_;
  home::FrontEndId front_end_id_;
  absl::btree_map<NfsSessionId, std::shared_ptr<CachedSession>> sessions_;
  // An attachment outlives the CachedSession of an idle client.
  std::map<ConnectionId, std::map<NfsSessionId, std::shared_ptr<Attachment>>> attachments_;
  WaitList first_session_waiter_;
  ReadCoalescer<NfsSessionId, Result<std::shared_ptr<CachedSession>>> loads_;
  TaskScope tasks_;
};

// Returns the value nearest to `checkpoint` whose low 32 bits are `sequence`, or 0 if that is
// negative.
[[nodiscard]] uint64_t extend_sequence(uint64_t checkpoint, uint32_t sequence);

}  // namespace reelfs::nfs
