#include "metadata/request_records.h"

#include "metadata/leader_context.h"
#include "protocol/sequence_generation.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata {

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
  if (record->sequence == id.sequence) {
    record_coverage("metadata.reply_replayed");
    return {std::move(record->reply)};
  }
  record_coverage("metadata.late_copy_refused");
  return {EncodedReply(make_error(ErrorCode::kSupersededRequest))};
}

AdoptionNumber load_adoption_counter(storage::View& view) {
  return view.get_row<AdoptionNumber>(Key(Table::kAdoptionCounter)).value_or(AdoptionNumber());
}

void record_reply(storage::View& view, const RequestId& id, AdoptionNumber adoption,
                  EncodedReply reply) {
  if (is_bug_planted("metadata.drop_request_record")) return;
  view.put_row(make_record_key(id), RequestRecord{id.sequence, adoption, std::move(reply)});
}

}  // namespace reelfs::metadata
