#pragma once

#include <memory>
#include <span>
#include <vector>

#include "bench/workload.h"

namespace reelfs::bench {

struct RunContext {
  const Options& options;
  const Workload& workload;
  const ContentPattern& pattern;
  Dataset& dataset;
  uint64_t run_id = 0;
  // Of all processes, as is the index of a loop.
  size_t loop_count = 1;
};

using ExpectedListing = std::pair<InodeId, ListingDigest>;

// The sessions and agents of one event loop. Each method is one phase of the run, and returns false
// if the later phases cannot run; the cause is then in the measurements.
class LoopRunner {
 public:
  LoopRunner(const RunContext& context, size_t loop_index, std::unique_ptr<Connector> connector);

  Task<bool> open_sessions();
  // Has an effect only on the first loop.
  Task<bool> create_dataset();
  // Has an effect only on the first loop of each other process.
  Task<bool> look_up_dataset();
  Task<bool> create_agents();
  // Returns when the operations that were started before `end` have finished.
  Task<bool> run_loads(TimePoint start, TimePoint end);
  // Verifies the agents' content and this loop's share of `listings`.
  Task<bool> verify_results(std::span<const ExpectedListing> listings);
  Task<bool> close_sessions();

  // May be called from another loop between phases.
  void add_expected_entries(ExpectedListings& listings) const;
  // Appends the index of the mount of each session.
  void add_mount_indexes(std::vector<size_t>& indexes) const;
  Measurements& get_measurements() { return recorder_.get_measurements(); }

 private:
  // The Poisson arrivals of one load on this loop, or of one session. Idle agents take the next one
  // in turn.
  struct Schedule {
    double rate = 0;
    TimePoint next_due_time;
    // See Options::surge_duration. The interval is empty without a surge.
    TimePoint surge_start;
    TimePoint surge_end;
  };
  struct Assignment {
    size_t load_index = 0;
    size_t agent_index = 0;
    size_t schedule_index = 0;
    size_t mount_index = 0;
  };

  Task<> open_remaining_sessions(size_t& next_index);
  Task<bool> run_setup(Task<> task);
  Task<> run_agent(size_t index, TimePoint start, TimePoint end);
  TimePoint take_due_time(Schedule& schedule);
  // Cancels `task` if no call finishes for `timeout` after `grace_end`.
  Task<bool> run_while_progressing(std::string_view phase, Task<> task, Duration timeout,
                                   TimePoint grace_end = {});

  RunContext context_;
  size_t loop_index_;
  Random random_;
  Recorder recorder_{context_.options};
  std::unique_ptr<Connector> connector_;
  std::vector<Schedule> schedules_;
  // These three have the same indexes.
  std::vector<Assignment> assignments_;
  std::vector<std::unique_ptr<CheckedSession>> sessions_;
  std::vector<std::unique_ptr<Agent>> agents_;
};

}  // namespace reelfs::bench
