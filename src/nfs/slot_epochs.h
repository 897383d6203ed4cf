#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "metadata/nfs/messages.h"
#include "nfs/send_time_bound.h"
#include "nfs/sequence_users.h"

namespace reelfs::nfs {

// Passes connection epochs between the connections of one session on one node. A client sends the
// requests of a slot in order, so each was sent in the epoch of its predecessor or in a later one.
// Thread-safe.
class SlotEpochs {
 public:
  using Epoch = metadata::nfs::ConnectionEpoch;

  // Returns Epoch() if no predecessor of the request is recorded.
  [[nodiscard]] Epoch get_epoch(uint32_t slot, uint32_t sequence) const;
  // Applies to the requests of `slot` that follow `sequence`.
  void raise_epoch(uint32_t slot, uint32_t sequence, Epoch epoch);
  ReplyTimes& get_reply_times() { return reply_times_; }
  SequenceUsers& get_sequence_users() { return sequence_users_; }

 private:
  struct Entry {
    uint32_t sequence = 0;
    Epoch epoch;
  };

  mutable std::mutex mutex_;
  std::map<uint32_t, Entry> entries_;
  ReplyTimes reply_times_;
  SequenceUsers sequence_users_;
};

// Thread-safe.
class SlotEpochDirectory {
 public:
  // Returns the same object for as long as any caller keeps it.
  std::shared_ptr<SlotEpochs> get_slot_epochs(const NfsSessionId& session);

 private:
  using SessionMap = std::map<NfsSessionId, std::weak_ptr<SlotEpochs>>;

  std::mutex mutex_;
  SessionMap sessions_;
  // The position of the incremental removal of unused entries.
  SessionMap::iterator next_visited_ = sessions_.end();
};

}  // namespace reelfs::nfs
