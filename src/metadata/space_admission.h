#pragma once

#include <cstdint>

#include "base/ids.h"
#include "base/result.h"
#include "metadata/snapshot/history.h"
#include "runtime/task.h"
#include "storage/leadership.h"
#include "topology/shard_router.h"

namespace reelfs::metadata {

// What a change does to the stored size, once compaction has freed the rows that it replaces.
enum class SpaceUse : uint8_t {
  // Removes a name or empties a file. The rows that a snapshot has move to its history.
  kRelease,
  // Replaces rows by ones of about their size, or smaller. A snapshot keeps a copy of its rows.
  kRewrite,
  // Enlarges rows, but adds no entry or data.
  kGrowth,
  // Adds entries or data.
  kNewData,
};

// Decides which changes of a shard the space admits, and how fast. Every step is charged with the
// size of its log entry, against the rate of the node's WriteLimit.
class SpaceAdmission {
 public:
  SpaceAdmission(ShardRouter& router, const storage::Leadership& leadership,
                 const snapshot::SnapshotState& snapshot_state)
      : router_(router), leadership_(leadership), snapshot_state_(snapshot_state) {}

  // Decides on a change of `inode`, or of an entry for it. `byte_count` is the size of kNewData.
  // Fails with kNoSpace only if the cluster is full, and with kUnavailable if space is about to
  // return or the leadership to move.
  Status admit_change(SpaceUse use, InodeId inode, uint64_t byte_count = 1);

  // False while nothing is restricted, so that wait_for_admission would return at once.
  [[nodiscard]] bool is_restricted() const;
  // Precedes a request that may call admit_change. Waits for the rate, and for measurements from
  // after this call if they decide on kNoSpace. Fails with kUnavailable if that takes too long.
  Task<Status> wait_for_admission(SpaceUse largest_use);
  // Precedes a step of a background task. Waits until the rate covers all earlier steps.
  Task<> wait_for_credit();

 private:
  [[nodiscard]] Status check_available_bytes(uint64_t byte_count = 1) const;
  [[nodiscard]] bool has_shortage() const;
  Task<> confirm_shortage();
  [[nodiscard]] bool may_snapshot_have(InodeId inode) const;
  // Returns this shard's bytes per second. Requires a limit.
  uint64_t update_rate();
  // Returns how long the rate needs to cover the first `proposed_bytes` of the leadership.
  Duration compute_credit_delay(uint64_t proposed_bytes);
  // Like wait_for_credit. Returns false at `deadline`.
  Task<bool> wait_for_credit_until(TimePoint deadline);

  ShardRouter& router_;
  const storage::Leadership& leadership_;
  const snapshot::SnapshotState& snapshot_state_;
  // The value of Leadership::get_proposed_bytes that the rate covered at credit_time_.
  double credited_bytes_ = 0;
  TimePoint credit_time_ = TimePoint::min();
  // The proposed bytes at the last update_rate, when they last differed, and since when they have
  // differed without a pause.
  uint64_t observed_bytes_ = 0;
  TimePoint change_time_ = TimePoint::min();
  TimePoint activity_start_time_;
  TimePoint next_uncredited_release_time_ = TimePoint::min();
  TimePoint next_uncredited_refusal_time_ = TimePoint::min();
};

}  // namespace reelfs::metadata
