#include "controller/placement/handover_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "chunk/handover_audit.h"
#include "runtime/task_scope.h"

namespace reelfs::controller {
namespace {

// A failed audit is repeated after this multiple of its duration, within the limits below.
constexpr int kAuditRetryFactor = 2;
constexpr Duration kMinimumAuditRetryDelay = 2s;
constexpr Duration kMaximumAuditRetryDelay = 30min;

bool has_handover(const ClusterMap& map, const Handover& handover) {
  return std::ranges::count(map.chunk_groups[handover.group.value].list_handovers(), handover) > 0;
}

}  // namespace

Task<> HandoverMonitor::poll_successors(std::shared_ptr<const ClusterMap> map,
                                        UnhealthyDisks unhealthy_disks) {
  std::erase_if(audit_results_,
                [&](const auto& entry) { return !has_handover(*map, entry.first); });
  std::erase_if(fenced_handovers_,
                [&](const Handover& handover) { return !has_handover(*map, handover); });
  copied_ = co_await chunk::find_copied_handovers(router_, map, std::move(unhealthy_disks));
  map_ = std::move(map);
  poll_finished_.notify_all();
}

// A fence makes slow writers send their data again, so one serves all present handovers.
Task<> HandoverMonitor::run_fences_forever() {
  while (true) {
    co_await poll_finished_.wait();
    if (std::ranges::includes(fenced_handovers_, copied_.awaiting_audit)) continue;
    const std::shared_ptr<const ClusterMap> map = map_;
    if (const Status status = co_await chunk::fence_uploads(router_, map); !status) {
      spdlog::warn("the audit of handovers is delayed: {}", describe_error(status.error()));
      continue;
    }
    for (const ChunkGroupInfo& group : map->chunk_groups) {
      for (Handover& handover : group.list_handovers())
        fenced_handovers_.insert(std::move(handover));
    }
  }
}

Task<> HandoverMonitor::run_audits_forever() {
  TaskScope tasks;
  tasks.spawn_task(run_fences_forever());
  while (true) {
    co_await poll_finished_.wait();
    const TimePoint start_time = get_loop().get_time();
    std::set<Handover> handovers;
    std::ranges::set_intersection(copied_.unproven, fenced_handovers_,
                                  std::inserter(handovers, handovers.end()));
    for (const auto& [handover, result] : audit_results_) {
      if (result.has_passed || start_time < result.retry_time) handovers.erase(handover);
    }
    if (handovers.empty()) continue;
    const std::set<Handover> passed = co_await chunk::audit_handovers(router_, map_, handovers);
    const TimePoint now = get_loop().get_time();
    const Duration retry_delay = std::clamp(kAuditRetryFactor * (now - start_time),
                                            kMinimumAuditRetryDelay, kMaximumAuditRetryDelay);
    for (const Handover& handover : handovers)
      audit_results_[handover] = {passed.contains(handover), now + retry_delay};
  }
}

std::vector<Handover> HandoverMonitor::list_finished_handovers(const ClusterMap& map) const {
  std::vector<Handover> handovers(copied_.finished.begin(), copied_.finished.end());
  for (const auto& [handover, result] : audit_results_) {
    if (result.has_passed && copied_.unproven.contains(handover)) handovers.push_back(handover);
  }
  std::erase_if(handovers, [&](const Handover& handover) { return !has_handover(map, handover); });
  return handovers;
}

}  // namespace reelfs::controller
