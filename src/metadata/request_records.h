// Exactly-once execution. A shard stores the last reply of each slot with the effects of its
// request, until the session ends.
#pragma once

#include <optional>
#include <type_traits>

#include "metadata/directory_rows.h"

namespace reelfs::metadata {

class LeaderContext;

// A response in encoded form, or the request's error.
using EncodedReply = Result<Bytes>;

struct RequestRecord {
  SequenceNumber sequence;
  // The shard's adoption counter when the request ran.
  AdoptionNumber adoption;
  EncodedReply reply;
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
[[nodiscard]] AdoptionNumber load_adoption_counter(storage::View& view);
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
  const AdoptionNumber adoption = load_adoption_counter(view);
  StepResult result = body(view);
  if (result.has_value()) record_reply(view, id, adoption, encode_reply(*result));
  return result;
}

template <typename T>
bool has_transient_error(const Result<T>& result) {
  return !result.has_value() && is_transient(result.error().code);
}

}  // namespace reelfs::metadata
