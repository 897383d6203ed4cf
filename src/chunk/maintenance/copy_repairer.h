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
  // Finds the damaged chunks of the scrub log's unverified segments. Never returns.
  Task<> verify_segments_forever();
  // Takes the chunks that the store could not read.
  void collect_damaged_chunks();
  // True if a copy in `group` is known to be damaged, or a segment is unverified.
  [[nodiscard]] bool has_unrepaired_copy(ChunkGroupId group) const;

 private:
  struct Suspect {
    // False for a mere hint.
    bool is_damaged = false;
    TimePoint attempt_time = TimePoint::min();
  };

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
  std::map<ChunkReference, Suspect> suspects_;
  // Set if suspects_ had no room for a damaged chunk, which must then be found again.
  bool has_dropped_damage_ = false;
  bool is_verifying_segment_ = false;
  // A copy that was damaged right after its repair. Further repairs would fail too, so they wait.
  std::optional<ChunkReference> unreadable_replacement_;
};

}  // namespace reelfs::chunk
