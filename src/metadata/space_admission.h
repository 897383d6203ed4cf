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
  // Replaces a few small rows by ones of about their size. A snapshot keeps a copy of its rows.
  kRewrite,
  // The same for a row that may be large, such as inline data or extended attributes.
  kLargeRewrite,
  // Enlarges rows, but adds no entry or data.
  kGrowth,
  // Adds entries or data.
  kNewData,
};

// Decides which changes of a shard the space admits, and how fast. A step is charged with the size
// of its log entry, against the rate of the node's WriteLimit. Steps that change leases,
// sessions and NFS state never wait, so they are not charged: their debt would have no bound. The
// space that they use lowers the rate.
class SpaceAdmission {
 public:
  SpaceAdmission(ShardRouter& router, storage::Leadership& leadership,
                 const snapshot::SnapshotState& snapshot_state);

  // Decides on a change of `inode`, or of an entry for it. `byte_count` is the size of kNewData,
  // or of the large row that another change replaces.
  // Fails with kNoSpace only if the cluster is full, and with kUnavailable if space is about to
  // return or the leadership to move.
  Status admit_change(SpaceUse use, InodeId inode, uint64_t byte_count = 1);
  // Like admit_change, for an inode of any shard. Only that shard knows which of its inodes are
  // newer than the snapshots, so it is asked before a refusal.
  Task<Status> admit_entry_change(SpaceUse use, InodeId inode);
  // True for every inode of another shard while there is a snapshot.
  [[nodiscard]] bool may_snapshot_have(InodeId inode) const;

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
  Status check_limit(SpaceUse use, bool may_copy_rows);
  // Fails unless a row and its copy for a snapshot fit this shard's part of the space, because all
  // shards may take such a step at once. After kMarginExhaustionDelay of that, with kNoSpace.
  Status check_copy_size(uint64_t row_bytes);
  // Fails until the rate covers one such step of the previous leader, whose credit is unknown.
  // Nearly full disks pass their leaderships on several times per second.
  [[nodiscard]] Status check_leadership_age(uint64_t row_bytes) const;
  [[nodiscard]] bool is_copy_shortage_lasting() const;
  // True if a kRewrite may run now, although the rate does not cover the earlier steps.
  bool try_take_rewrite_share();
  // Returns this shard's bytes per second. Requires a limit.
  uint64_t update_rate();
  // Returns how long the rate needs to cover the first `proposed_bytes` of the leadership.
  Duration compute_credit_delay(uint64_t proposed_bytes);
  // Like wait_for_credit. Returns false at `deadline`.
  Task<bool> wait_for_credit_until(TimePoint deadline);

  ShardRouter& router_;
  const storage::Leadership& leadership_;
  const snapshot::SnapshotState& snapshot_state_;
  const TimePoint start_time_ = get_loop().get_time();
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
  // The first and the last of the consecutive failures of check_copy_size.
  TimePoint first_copy_refusal_time_;
  TimePoint last_copy_refusal_time_ = TimePoint::min();
  // The last success of try_take_rewrite_share, and the proposed bytes at that time.
  TimePoint rewrite_share_time_ = TimePoint::min();
  uint64_t rewrite_share_bytes_ = 0;
};

}  // namespace reelfs::metadata
