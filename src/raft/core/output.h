#pragma once

#include <vector>

#include "raft/core/messages.h"

namespace reelfs::raft {

struct OutgoingMessage {
  Member recipient;
  Message message;
};

// Asks the driver to read entries from the disk and to pass them to Leader::send_fetched_entries.
struct FetchRequest {
  Member follower;
  LogIndex first;
  LogIndex last;
};

// The work that the core leaves to its driver, which consumes and clears it.
struct Output {
  std::vector<OutgoingMessage> messages;
  std::vector<FetchRequest> fetches;
};

}  // namespace reelfs::raft
