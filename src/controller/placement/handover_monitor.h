#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "chunk/inspection.h"
#include "runtime/wait_list.h"

namespace reelfs::controller {

// Finds the handovers whose predecessors the map may forget, because the successor is known to have
// every chunk that they could have.
class HandoverMonitor {
 public:
  explicit HandoverMonitor(ShardRouter& router) : router_(router) {}

  // Asks the successors in `map` once.
  Task<> poll_successors(std::shared_ptr<const ClusterMap> map, UnhealthyDisks unhealthy_disks);
  // Audits the handovers that poll_successors cannot prove.
  Task<> run_audits_forever();
  // Omits the handovers that have changed in `map`.
  [[nodiscard]] std::vector<Handover> list_finished_handovers(const ClusterMap& map) const;

 private:
  struct AuditResult {
    bool has_passed = false;
    TimePoint retry_time;
  };

  // Fences while the successors are still copying.
  Task<> run_fences_forever();

  ShardRouter& router_;
  // The map and the result of the last poll.
  std::shared_ptr<const ClusterMap> map_;
  chunk::CopiedHandovers copied_;
  WaitList poll_finished_;
  std::map<Handover, AuditResult> audit_results_;
  // Those that began before a successful chunk::fence_uploads.
  std::set<Handover> fenced_handovers_;
};

}  // namespace reelfs::controller
