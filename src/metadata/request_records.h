// Exactly-once execution. A shard stores the last reply of each slot with the effects of its
// request, until the session ends.
#pragma once

#include <optional>

#include "metadata/directory_rows.h"

namespace reelfs::metadata {

class ShardLeader;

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

[[nodiscard]] RequestHistory load_request_history(ShardLeader& leader, storage::View& view,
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

template <typename T>
bool has_transient_error(const Result<T>& result) {
  return !result.has_value() && is_transient(result.error().code);
}

}  // namespace reelfs::metadata
