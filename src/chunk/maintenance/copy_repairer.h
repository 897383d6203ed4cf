#pragma once

#include <map>

#include "chunk/maintenance/context.h"
#include "chunk/maintenance/transfer_window.h"

namespace reelfs::chunk {

// Replaces missing and damaged local copies with copies from the other members.
class CopyRepairer {
 public:
  explicit CopyRepairer(const MaintenanceContext& context);

  // Skips chunks of which no member has an intact copy. Fails once `should_stop` returns true.
  Task<Status> restore_chunks(std::span<const ChunkReference> chunks,
                              std::function<bool()> should_stop);

  // Queues a copy to be verified, and restored if necessary.
  void add_suspect(const ChunkReference& chunk);
  // Processes the suspects and the chunks that the store could not read. Never returns.
  Task<> repair_suspects_forever();
  // True if the repair of a damaged copy in `group` has failed and will be retried.
  [[nodiscard]] bool has_unrepaired_copy(ChunkGroupId group) const;

 private:
  bool has_recent_client_writes();
  Task<Status> restore_chunk(ChunkReference chunk);
  Task<Status> restore_if_available(const std::function<bool()>& should_stop, ChunkReference chunk);
  Task<Status> examine_suspect(ChunkReference chunk);
  // Returns false if the copy is still damaged.
  Task<bool> repair_suspect(ChunkReference chunk);
  // Returns false, and marks the disk as failing, while unreadable_replacement_ is unreadable.
  Task<bool> verify_replacement();

  const MaintenanceContext& context_;
  Throttle throttle_;
  TransferWindow window_{context_.own_target.disk, throttle_};
  uint64_t client_write_count_ = 0;
  TimePoint quiet_time_ = TimePoint::min();
  // The time of the next attempt; none before the first.
  std::map<ChunkReference, std::optional<TimePoint>> suspects_;
  // A copy that was damaged right after its repair. Further repairs would fail too, so they wait.
  std::optional<ChunkReference> unreadable_replacement_;
};

}  // namespace reelfs::chunk
