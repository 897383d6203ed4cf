#include "nfs/sequence_users.h"

#include <utility>

namespace reelfs::nfs {
namespace {

constexpr size_t kMaximumRequestsPerSequence = 16;

}  // namespace

bool SequenceUsers::admit_request(uint32_t slot, uint32_t sequence, Request request,
                                  bool has_connection_carried_slot) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_.try_emplace(slot, Entry{sequence}).first->second;
  if (static_cast<int32_t>(sequence - entry.sequence) < 0) return true;
  if (std::exchange(entry.sequence, sequence) != sequence) entry.requests.clear();
  bool equals_other_call = false;
  for (const Request& earlier : entry.requests) {
    if (earlier.digest != request.digest) continue;
    if (earlier.transaction_id == request.transaction_id) return true;
    equals_other_call |= !earlier.connection.expired();
  }
  // A request that is not recorded could not be told from its own resend.
  if (entry.requests.size() == kMaximumRequestsPerSequence) return true;
  if (equals_other_call && has_connection_carried_slot) return false;
  entry.requests.push_back(std::move(request));
  return true;
}

}  // namespace reelfs::nfs
