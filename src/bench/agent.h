#pragma once

#include <map>

#include "bench/checked_session.h"

namespace reelfs::bench {

using ExpectedListings = std::map<InodeId, ListingDigest>;

// The behavior of one session, and the record of what was acknowledged to it.
class Agent {
 public:
  virtual ~Agent() = default;

  // Called before the run starts. A failure that the session records ends the benchmark.
  virtual Task<> prepare_run() { co_return; }
  // Returns whether the operation completed with the expected answers.
  virtual Task<bool> run_operation(TimePoint due_time) = 0;
  // Called after each completed operation, and not timed with it. See Options::retention.
  virtual Task<> delete_expired_files() { co_return; }
  // How long a closed loop waits, untimed, after a completed operation.
  [[nodiscard]] virtual Duration get_pause() const { return {}; }
  // Called after all operations have finished. Most agents read back the content that they wrote.
  virtual Task<> run_untimed_work() { co_return; }
  // Adds the entries that this agent has created or moved.
  virtual void add_expected_entries(ExpectedListings& /*listings*/) const {}
};

}  // namespace reelfs::bench
