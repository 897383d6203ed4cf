#pragma once

#include <functional>
#include <map>

#include "chunk/messages.h"
#include "chunk/peers.h"
#include "runtime/adaptive_timeout.h"

namespace reelfs::chunk {

// Sends a chunk to one disk, and waits for as long as the link or that disk makes progress.
class MemberWriter {
 public:
  // Returns the request again after a full queue has refused it, or nothing if nobody waits for it.
  using RequestSource = std::function<std::optional<WriteChunkRequest>()>;

  MemberWriter(const Peers& peers, Duration stall_timeout)
      : peers_(peers), stall_timeout_(stall_timeout) {}

  // Returns the disk's available bytes.
  Task<Result<uint64_t>> write_chunk(StoredChunk destination, RequestSource get_request);

 private:
  struct Transfer;
  struct TargetState {
    AdaptiveTimeout stall_timeout;
    // Both of the write that was answered last.
    uint64_t answered_sequence = 0;
    TimePoint answer_time = TimePoint::min();
  };

  static Task<> send_until_queued(Transfer& transfer, const RequestSource& get_request);
  Task<> fail_without_progress(Transfer& transfer);
  static Task<bool> poll_progress(Transfer& transfer, Duration timeout);

  const Peers& peers_;
  const Duration stall_timeout_;
  uint64_t last_sequence_ = 0;
  std::map<StorageTarget, TargetState> states_;
};

}  // namespace reelfs::chunk
