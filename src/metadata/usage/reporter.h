#pragma once

#include <map>
#include <set>
#include <vector>

#include "metadata/usage/count_propagation.h"
#include "metadata/usage/messages.h"
#include "metadata/usage/tracker.h"
#include "runtime/wait_list.h"

namespace reelfs::metadata::usage {

inline constexpr Duration kReportInterval = 1s;

// Sends a shard's changed local usage and totals to the shards that store them as contributions.
// It has at most one batch in progress per receiver, so an acknowledgement is always for the latest
// report of its sources.
class Reporter {
 public:
  Reporter(LeaderContext& leader, Tracker& tracker) : leader_(leader), tracker_(tracker) {
    tracker.set_move_handler([this](InodeId directory) { mark_total_urgent(directory); });
  }

  // Also runs the initial count. Ends with the leadership.
  Task<Status> run_rounds();
  void request_generation(uint64_t generation) {
    requested_generation_ = std::max(requested_generation_, generation);
  }
  [[nodiscard]] bool has_finished_count(uint64_t generation) const {
    return propagation_.is_finished(generation);
  }
  // Stores the contributions of another shard's batch.
  Task<Result<rpc::Empty>> accept_batch(ReportUsageRequest request);

 private:
  struct Report {
    Source source;
    Contribution contribution;
    // CountPropagation::get_sequence when the value was read.
    uint64_t flag_sequence = 0;
    bool is_urgent = false;
  };
  using Batches = std::map<ShardId, std::vector<Report>>;

  // Until a move has reached the common ancestor from both sides, the totals count the moved tree
  // twice or not at all. So while there are quotas, such totals do not wait for the next round.
  void mark_total_urgent(InodeId directory);
  void request_urgent_reports();
  Task<Status> send_urgent_reports_until(TimePoint deadline);
  Task<Status> send_reports(std::vector<Source> sources);
  // Adds Table::kUsageDelta to the local usage.
  Task<Status> fold_deltas();
  Task<Status> apply_acknowledgements();
  void apply_acknowledgement(storage::View& view, const Report& report) const;
  // Returns reports whose values and destinations are committed.
  Task<Result<Batches>> prepare_batches(std::vector<Source> sources);
  // Returns nullopt, and erases the mark of `source`, if no shard has or needs its value.
  std::optional<Report> prepare_report(storage::View& view, Source source) const;
  Task<> send_batch(ShardId receiver, std::vector<Report> reports);

  LeaderContext& leader_;
  const Tracker& tracker_;
  CountPropagation propagation_;
  uint64_t requested_generation_ = 0;
  uint64_t batch_count_ = 0;
  // The receivers of a batch that is in progress, or in acknowledged_batches_.
  std::set<ShardId> busy_receivers_;
  // With the generation of each.
  std::map<ShardId, std::pair<uint64_t, std::vector<Report>>> acknowledged_batches_;
  std::set<Source> urgent_sources_;
  // Set when a source has become urgent, or a receiver that it may need is no longer busy.
  bool are_urgent_reports_due_ = false;
  WaitList urgent_report_waiter_;
};

}  // namespace reelfs::metadata::usage
