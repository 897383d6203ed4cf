#include "nfs/session_cache.h"

#include "base/hash.h"
#include "nfs/retry.h"
#include "runtime/test_hooks.h"

namespace reelfs::nfs {
namespace {

constexpr Duration kRenewalInterval = 1s;
// SEQUENCE succeeds only this soon after a renewal. With the lease that it then promises, that is
// well within the time for which the home shard keeps the client's state.
constexpr Duration kRenewalValidity = 60s;
// No slot advances by 2^30 requests in this time, so cached checkpoints are recent enough.
constexpr Duration kLoadValidity = 10min;
constexpr uint64_t kCheckpointDistance = uint64_t{1} << 29;
// A session that was dropped from a connection's list is attached again.
constexpr size_t kMaximumSessionsPerConnection = 64;

uint64_t get_checkpoint(const home::SessionRecord& record, uint32_t slot) {
  return slot < record.slot_checkpoints.size() ? record.slot_checkpoints[slot] : 0;
}

Status check_channel_limits(const NfsChannelAttributes& channel, uint32_t slot,
                            const CompoundProperties& properties) {
  if (slot >= channel.slot_count) return make_error(NfsStatus::kBadSlot);
  if (properties.byte_count > channel.maximum_request_size)
    return make_error(NfsStatus::kRequestTooBig);
  if (properties.operation_count > channel.maximum_operation_count) {
    return make_error(NfsStatus::kTooManyOperations);
  }
  return {};
}

home::CompoundHash hash_compound(const SequenceOperation& operation, RequestDigest digest) {
  return home::CompoundHash(compute_keyed_hash(
      {}, encode_xdr(operation.session, operation.slot, operation.sequence, digest)));
}

// After NFS4ERR_SEQ_FALSE_RETRY, Linux repeats the request with the next sequence.
Status check_sequence_reuse(const std::shared_ptr<Attachment>& attachment,
                            const SequenceOperation& operation,
                            const CompoundProperties& properties) {
  const bool is_admitted = attachment->slot_epochs->get_sequence_users().admit_request(
      operation.slot, operation.sequence,
      {properties.digest, properties.transaction_id, attachment},
      attachment->used_slots.test(operation.slot));
  attachment->used_slots.set(operation.slot);
  return is_admitted ? Status() : make_error(NfsStatus::kFalseRetry);
}

}  // namespace

uint64_t extend_sequence(uint64_t checkpoint, uint32_t sequence) {
  const auto distance = static_cast<int32_t>(sequence - static_cast<uint32_t>(checkpoint));
  return std::max<int64_t>(static_cast<int64_t>(checkpoint) + distance, 0);
}

std::optional<home::ConnectionEpoch> Attachment::find_request_epoch(
    const SequenceOperation& operation) const {
  if (!epoch) return std::nullopt;
  return std::max(*epoch, slot_epochs->get_epoch(operation.slot, operation.sequence));
}

void Attachment::raise_epoch(uint32_t slot, uint32_t sequence, home::ConnectionEpoch new_epoch) {
  epoch = std::max(*epoch, new_epoch);
  slot_epochs->raise_epoch(slot, sequence, new_epoch);
}

SessionCache::SessionCache(ShardRouter& router, SlotEpochDirectory& slot_epochs)
    : router_(router),
      slot_epochs_(slot_epochs),
      front_end_id_(get_loop().generate_random() | 1),
      loads_([this](NfsSessionId id) { return fetch_session(id); }) {
  tasks_.spawn_task(run_renewals());
}

Task<Result<SlotClaim>> SessionCache::claim_slot(SequenceOperation operation,
                                                 CompoundProperties properties,
                                                 ConnectionId connection) {
  SlotClaim claim{.session = find_fresh_session(operation.session),
                  .slot_index = operation.slot,
                  .attachment = get_attachment(connection, operation.session),
                  .compound = hash_compound(operation, properties.digest)};
  std::optional<home::ConnectionEpoch> epoch = claim.attachment->find_request_epoch(operation);
  const TimePoint now = get_loop().get_time();
  const ReplyTimes::Bounds bounds =
      epoch ? claim.attachment->slot_epochs->get_reply_times().record_request(
                  operation.slot, operation.sequence, now)
            : ReplyTimes::Bounds();
  claim.earliest_send_time = claim.attachment->send_time_bound.record_request(now, bounds);
  claim.drain_end_time = bounds.drain_end_time;
  if (!claim.session) {
    CO_ASSIGN_OR_RETURN(claim.session, co_await load_session(operation.session));
  }
  CachedSession& session = *claim.session;
  CO_RETURN_IF_ERROR(
      check_channel_limits(session.get_record().fore_channel, operation.slot, properties));
  session.needs_renewal_ = true;
  if (!epoch) {
    CO_ASSIGN_OR_RETURN(epoch,
                        co_await attach_connection(*claim.attachment, operation, claim.compound));
  }
  claim.connection_epoch = epoch.value_or(home::ConnectionEpoch());
  if (session.is_linux())
    CO_RETURN_IF_ERROR(check_sequence_reuse(claim.attachment, operation, properties));
  // The client has abandoned its requests above highest_slot, and this one must not overtake them.
  for (auto position = session.slots_.upper_bound(std::max(operation.highest_slot, operation.slot));
       position != session.slots_.end(); ++position) {
    if (position->second.has_destructive_request) co_await position->second.mutex.acquire();
  }
  Slot& slot = *(claim.slot = &session.slots_[operation.slot]);
  if (slot.mutex.get_available_count() == 0) record_coverage("nfs.request_waited_for_slot");
  claim.permit = co_await slot.mutex.acquire();

  const uint64_t checkpoint = get_checkpoint(session.get_record(), operation.slot);
  const uint64_t sequence = extend_sequence(checkpoint, operation.sequence);
  if (sequence != slot.sequence + 1 || sequence > checkpoint + kCheckpointDistance) {
    CO_RETURN_IF_ERROR(co_await admit_sequence(session, operation, sequence));
  }
  claim.attachment->raise_epoch(operation.slot, operation.sequence, claim.connection_epoch);
  claim.follows_other_lane = sequence > slot.sequence + 1;
  // A client resends only after it has lost its connection.
  claim.may_be_resend = std::exchange(slot.connection, connection) != connection;
  const bool has_same_sequence = std::exchange(slot.sequence, sequence) == sequence;
  if (has_same_sequence) claim.may_be_resend = true;
  if (has_same_sequence && slot.digest == properties.digest) co_return claim;
  // Linux may reuse the sequence of a killed call. NFS4ERR_SEQ_FALSE_RETRY would make it repeat a
  // request that another lane has run, so the digest is a part of the request id instead.
  slot.digest = properties.digest;
  slot.has_destructive_request = properties.is_destructive;
  slot.cached_reply.clear();
  co_return claim;
}

std::shared_ptr<Attachment> SessionCache::get_attachment(ConnectionId connection,
                                                         const NfsSessionId& id) {
  auto& attachments = attachments_[connection];
  if (attachments.size() >= kMaximumSessionsPerConnection && !attachments.contains(id))
    attachments.clear();
  std::shared_ptr<Attachment>& attachment = attachments[id];
  if (!attachment) attachment = std::make_shared<Attachment>();
  return attachment;
}

// A new connection may replace one whose node still has requests that the client has abandoned.
Task<Result<home::ConnectionEpoch>> SessionCache::attach_connection(Attachment& attachment,
                                                                    SequenceOperation operation,
                                                                    home::CompoundHash compound) {
  const Semaphore::Permit permit = co_await attachment.mutex.acquire();
  if (!attachment.epoch) {
    const SessionId client = operation.session.client;
    const Result<home::ConnectionEpoch> epoch = co_await call_shard(
        router_, get_home_shard(client), home::AttachConnectionRequest{client, compound});
    if (has_error(epoch, ErrorCode::kSessionExpired)) co_return make_error(NfsStatus::kBadSession);
    CO_ASSIGN_OR_RETURN(attachment.epoch, epoch);
    attachment.slot_epochs = slot_epochs_.get_slot_epochs(operation.session);
  }
  co_return attachment.find_request_epoch(operation).value();
}

// Compounds that change nothing are not logged, so a lane cannot know which sequences other lanes
// have served. It accepts a forward jump unless the home shard says that there was no other lane.
Task<Status> SessionCache::admit_sequence(CachedSession& session,
                                          const SequenceOperation& operation, uint64_t sequence) {
  const uint64_t last_sequence = session.slots_[operation.slot].sequence;
  if (sequence == 0 || sequence < last_sequence) {
    co_return make_error(NfsStatus::kSequenceMisordered);
  }
  if (last_sequence != 0 && sequence > last_sequence + 1 && !session.loaded_.is_shared) {
    CO_ASSIGN_OR_RETURN(const auto loaded, co_await load_session(operation.session));
    if (!loaded->loaded_.is_shared) co_return make_error(NfsStatus::kSequenceMisordered);
  }
  if (sequence > get_checkpoint(session.get_record(), operation.slot) + kCheckpointDistance) {
    record_coverage("nfs.slot_checkpoint");
    CO_RETURN_IF_ERROR(co_await call_shard(
        router_, get_home_shard(operation.session.client),
        home::CheckpointSlotRequest{operation.session, operation.slot, sequence}));
    CO_RETURN_IF_ERROR(co_await load_session(operation.session));
  }
  co_return Status();
}

std::shared_ptr<CachedSession> SessionCache::find_fresh_session(const NfsSessionId& id) const {
  const auto position = sessions_.find(id);
  if (position == sessions_.end()) return nullptr;
  const CachedSession& session = *position->second;
  const TimePoint now = get_loop().get_time();
  const bool is_fresh =
      now < session.renewal_time_ + kRenewalValidity && now < session.load_time_ + kLoadValidity;
  return is_fresh ? position->second : nullptr;
}

Task<Result<std::shared_ptr<CachedSession>>> SessionCache::load_session(NfsSessionId id) {
  if (!has_home_shard(router_.get_map(), id.client)) co_return make_error(NfsStatus::kBadSession);
  co_return co_await loads_.read_value(id);
}

Task<Result<std::shared_ptr<CachedSession>>> SessionCache::fetch_session(NfsSessionId id) {
  const TimePoint start_time = get_loop().get_time();
  CO_ASSIGN_OR_RETURN(home::LoadSessionResponse loaded,
                      co_await call_shard(router_, get_home_shard(id.client),
                                          home::LoadSessionRequest{id, front_end_id_}));
  std::shared_ptr<CachedSession>& session = sessions_[id];
  if (!session) session = std::make_shared<CachedSession>();
  session->loaded_ = std::move(loaded);
  session->load_time_ = session->renewal_time_ = start_time;
  first_session_waiter_.notify_all();
  co_return session;
}

Task<> SessionCache::run_renewals() {
  while (true) {
    while (sessions_.empty()) co_await first_session_waiter_.wait();
    co_await sleep_for(kRenewalInterval);
    const TimePoint now = get_loop().get_time();
    std::map<ShardId, std::vector<NfsSessionId>> batches;
    for (auto position = sessions_.begin(); position != sessions_.end();) {
      const auto& [id, session] = *position;
      if (std::exchange(session->needs_renewal_, false)) {
        batches[get_home_shard(id.client)].push_back(id);
      }
      const bool is_idle = now >= session->renewal_time_ + kRenewalValidity;
      position = is_idle ? sessions_.erase(position) : std::next(position);
    }
    for (auto& [shard, ids] : batches) tasks_.spawn_task(renew_sessions(shard, std::move(ids)));
  }
}

void SessionCache::forget_client(SessionId client) {
  sessions_.erase(sessions_.lower_bound({client}), sessions_.lower_bound({client.get_next()}));
}

Task<> SessionCache::renew_sessions(ShardId shard, std::vector<NfsSessionId> ids) {
  const TimePoint start_time = get_loop().get_time();
  const auto ended = co_await router_.call_leader(shard, home::RenewSessionsRequest{ids});
  if (ended) {
    for (const NfsSessionId& id : *ended) sessions_.erase(id);
  }
  for (const NfsSessionId& id : ids) {
    const auto position = sessions_.find(id);
    if (position == sessions_.end()) continue;
    CachedSession& session = *position->second;
    if (ended) {
      session.renewal_time_ = std::max(session.renewal_time_, start_time);
    } else {
      session.needs_renewal_ = true;
    }
  }
}

}  // namespace reelfs::nfs
