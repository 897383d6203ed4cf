// Linux gives the sequence of a killed call that it considers unsent to the next call. If that has
// the same user and arguments, it would get the recorded reply of the killed one, and not run.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "protocol/types.h"

namespace reelfs::nfs {

// The requests that have used the latest sequence of each slot of one session on one node.
// Thread-safe.
class SequenceUsers {
 public:
  struct Request {
    RequestDigest digest;
    uint32_t transaction_id = 0;
    // Expires when the request's connection is closed.
    std::weak_ptr<const void> connection;
  };

  // Returns false if `request` is known to be a new call that equals an earlier one. Linux resends
  // with the same transaction id, unless an administrator has removed the call's connection.
  // Only a request on a connection that has carried its slot before cannot have run elsewhere.
  [[nodiscard]] bool admit_request(uint32_t slot, uint32_t sequence, Request request,
                                   bool has_connection_carried_slot);

 private:
  struct Entry {
    uint32_t sequence = 0;
    std::vector<Request> requests;
  };

  std::mutex mutex_;
  std::map<uint32_t, Entry> entries_;
};

}  // namespace reelfs::nfs
