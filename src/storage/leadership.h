#pragma once

#include <type_traits>

#include "base/ids.h"
#include "base/result.h"
#include "runtime/task.h"
#include "storage/view.h"

namespace reelfs::storage {

// What must be confirmed before the result of a step may be revealed.
struct StepReceipt {
  // The entry that holds the step's writes, or else the newest uncommitted entry that it read.
  LogIndex index;
  bool has_writes = false;
};

// The right to read and write one shard during one term. It is created when the replica has become
// leader and applied all entries of earlier terms, and is held through std::shared_ptr. The leader
// evaluates each operation and replicates the resulting row writes; followers only store them.
//
// A `body` is a function Result<T>(View&). It may be restarted at any read, so its other side
// effects come after its last read. If it returns an error, its writes are discarded. Otherwise
// they are proposed as one atomic unit, with no suspension in between.
class Leadership {
 public:
  [[nodiscard]] ShardId get_shard_id() const;
  [[nodiscard]] Term get_term() const;
  // False for ever after the replica has stepped down. Pending and later calls get kNotLeader.
  [[nodiscard]] bool is_active() const;
  // True while the disk is so full that operations which add data must return kNoSpace.
  [[nodiscard]] bool is_low_on_space() const;

  // Runs `body` without waiting for replication, so the result is a hint until confirm_step.
  template <typename Body>
  Task<std::invoke_result_t<Body&, View&>> evaluate_step(Body body, StepReceipt* receipt = nullptr);

  // Waits until receipt.index is committed in this term and, for a step without writes, until a
  // ReadIndex round that starts after this call has confirmed the leadership. After kNotLeader the
  // writes may or may not commit.
  Task<Status> confirm_step(StepReceipt receipt);

  // evaluate_step followed by confirm_step: a linearizable operation. A transient error of `body`
  // is returned without confirmation; any other error is confirmed like a value.
  template <typename Body>
  Task<std::invoke_result_t<Body&, View&>> execute_step(Body body);
};

}  // namespace reelfs::storage
