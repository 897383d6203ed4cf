// Exactly-once execution. A shard stores the last reply of each slot with the effects of its
// request, until the session ends.
#pragma once

#include <optional>
#include <type_traits>
#include <vector>

#include "metadata/directory_rows.h"

namespace reelfs::metadata {

class LeaderContext;

// A response in encoded form, or the request's error.
using EncodedReply = Result<Bytes>;

struct DigestReply {
  RequestDigest digest;
  EncodedReply reply;
};

struct RequestRecord {
  SequenceNumber sequence;
  // The shard's adoption counter when the request ran.
  AdoptionNumber adoption;
  EncodedReply reply;
  RequestDigest digest;
  // Those of the earlier requests that had the same sequence.
  std::vector<DigestReply> earlier_replies;
};

// What a shard knows about one request.
struct RequestHistory {
  // Set if the request must not run: its recorded reply, kSupersededRequest or kSessionExpired.
  std::optional<EncodedReply> reply;
  // The slot's previous request ran here after this adoption. The new request was sent later still,
  // so it cannot have run on a previous owner of any partition adopted until then.
  AdoptionNumber adoption;
};

inline Key make_record_key(const RequestId& id) {
  return {Table::kRequestRecord, id.session.value, id.slot.value};
}

[[nodiscard]] RequestHistory load_request_history(LeaderContext& leader, storage::View& view,
                                                  const RequestId& id);
// Fails with kUnavailable while `session` may be from before a forced recovery of this shard,
// and with kSessionExpired if its home shard is lost.
Status check_recovery_fence(LeaderContext& leader, SessionId session);
[[nodiscard]] AdoptionNumber load_adoption_counter(storage::View& view);
// Returns the record that `id` will have, without its reply.
[[nodiscard]] RequestRecord prepare_record(storage::View& view, const RequestId& id,
                                           AdoptionNumber adoption);
// Reads nothing.
void store_record(storage::View& view, const RequestId& id, RequestRecord record,
                  EncodedReply reply);
void record_reply(storage::View& view, const RequestId& id, AdoptionNumber adoption,
                  EncodedReply reply);

template <typename Response>
EncodedReply encode_reply(const Result<Response>& reply) {
  return reply.map([](const Response& response) { return Bytes(encode_value(response)); });
}

template <typename Response>
Result<Response> decode_reply(const EncodedReply& reply) {
  return reply.and_then([](const Bytes& response) { return decode_value<Response>(response); });
}

// Returns the recorded reply of `id`, or else runs `body`, a function Result<Result<T>>(View&), and
// records its inner result. No read follows the body.
template <typename Body, typename StepResult = std::invoke_result_t<const Body&, storage::View&>>
StepResult evaluate_once(LeaderContext& leader, storage::View& view, const RequestId& id,
                         const Body& body) {
  if (const auto recorded = load_request_history(leader, view, id).reply) {
    return StepResult(tl::in_place,
                      decode_reply<typename StepResult::value_type::value_type>(*recorded));
  }
  RETURN_IF_ERROR(check_recovery_fence(leader, id.session));
  RequestRecord record = prepare_record(view, id, load_adoption_counter(view));
  StepResult result = body(view);
  if (result.has_value()) store_record(view, id, std::move(record), encode_reply(*result));
  return result;
}

template <typename T>
bool has_transient_error(const Result<T>& result) {
  return !result.has_value() && is_transient(result.error().code);
}

}  // namespace reelfs::metadata
