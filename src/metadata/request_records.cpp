#include "metadata/request_records.h"

#include "metadata/leader_context.h"
#include "protocol/nfs_types.h"
#include "protocol/sequence_generation.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

// Further requests with one sequence are refused.
constexpr size_t kMaximumEarlierReplyCount = 15;

RequestHistory find_recorded_reply(RequestRecord record, RequestDigest digest) {
  std::vector<DigestReply>& replies = record.earlier_replies;
  replies.push_back({record.digest, std::move(record.reply)});
  for (DigestReply& recorded : replies) {
    if (recorded.digest != digest && recorded.digest != RequestDigest() &&
        digest != RequestDigest())
      continue;
    record_coverage("metadata.reply_replayed");
    return {std::move(recorded.reply)};
  }
  if (replies.size() <= kMaximumEarlierReplyCount) return {};
  return {EncodedReply(make_error(NfsStatus::kFalseRetry))};
}

}  // namespace

RequestHistory load_request_history(LeaderContext& leader, storage::View& view,
                                    const RequestId& id) {
  if (leader.get_expired_sessions().contains_session(view, id.session)) {
    return {EncodedReply(make_error(ErrorCode::kSessionExpired))};
  }
  std::optional<RequestRecord> record = view.get_row<RequestRecord>(make_record_key(id));
  if (!record) return {};
  if (record->sequence < id.sequence) {
    // An abandoned request may have run after this one was sent, so its record proves nothing.
    if (get_generation(record->sequence) != get_generation(id.sequence)) return {};
    return {.adoption = record->adoption};
  }
  if (record->sequence == id.sequence) return find_recorded_reply(std::move(*record), id.digest);
  record_coverage("metadata.late_copy_refused");
  return {EncodedReply(make_error(ErrorCode::kSupersededRequest))};
}

Status check_recovery_fence(LeaderContext& leader, SessionId session) {
  const ShardId home_shard = get_home_shard(session);
  if (!leader.get_expired_sessions().get_unfenced_home_shards().contains(home_shard)) return {};
  return make_error(ErrorCode::kUnavailable,
                    "shard {} waits for shard {} to end its sessions after a forced recovery",
                    leader.get_shard_id(), home_shard);
}

AdoptionNumber load_adoption_counter(storage::View& view) {
  return view.get_row<AdoptionNumber>(Key(Table::kAdoptionCounter)).value_or(AdoptionNumber());
}

RequestRecord prepare_record(storage::View& view, const RequestId& id, AdoptionNumber adoption) {
  RequestRecord record{.sequence = id.sequence, .adoption = adoption, .digest = id.digest};
  if (id.digest == RequestDigest()) return record;
  std::optional<RequestRecord> previous = view.get_row<RequestRecord>(make_record_key(id));
  if (previous && previous->sequence == id.sequence) {
    record.earlier_replies = std::move(previous->earlier_replies);
    record.earlier_replies.push_back({previous->digest, std::move(previous->reply)});
  }
  return record;
}

void store_record(storage::View& view, const RequestId& id, RequestRecord record,
                  EncodedReply reply) {
  if (is_bug_planted("metadata.drop_request_record")) return;
  record.reply = std::move(reply);
  view.put_row(make_record_key(id), record);
}

void record_reply(storage::View& view, const RequestId& id, AdoptionNumber adoption,
                  EncodedReply reply) {
  store_record(view, id, prepare_record(view, id, adoption), std::move(reply));
}

}  // namespace reelfs::metadata
