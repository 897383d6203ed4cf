#include "controller/placement/handover_monitor.h"

#include <algorithm>

#include "chunk/handover_audit.h"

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
  copied_ = co_await chunk::find_copied_handovers(router_, map, std::move(unhealthy_disks));
  map_ = std::move(map);
  poll_finished_.notify_all();
}

Task<> HandoverMonitor::run_audits_forever() {
  while (true) {
    co_await poll_finished_.wait();
    const TimePoint start_time = get_loop().get_time();
    std::set<Handover> handovers = copied_.unproven;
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
