#include "controller/health/silent_nodes.h"

namespace reelfs::controller {
namespace {

constexpr int kSilentReportIntervals = 2;
// A single observer may itself be the node that receives nothing.
constexpr size_t kRequiredObserverCount = 2;
// If more than this fraction of the nodes is silent, the fault is probably the controller's.
constexpr size_t kSilentNodeDivisor = 3;

}  // namespace

void SilentNodeDetector::record_silence(NodeId node, NodeId observer, TimePoint now) {
  Record& record = nodes_.try_emplace(node, now).first->second;
  record.observation_times[observer] = now;
  std::erase_if(record.observation_times,
                [&](const auto& entry) { return now - entry.second > report_interval_; });
  record.is_silence_confirmed |= record.observation_times.size() >= kRequiredObserverCount;
}

std::vector<NodeId> SilentNodeDetector::list_silent_nodes(const ClusterMap& map, TimePoint now) {
  std::vector<NodeId> silent_nodes;
  for (const NodeInfo& node : map.nodes) {
    if (node.state == NodeState::kRemoved) continue;
    const Record& record = nodes_.try_emplace(node.id, now).first->second;
    if (record.is_silence_confirmed ||
        now - record.report_time > kSilentReportIntervals * report_interval_) {
      silent_nodes.push_back(node.id);
    }
  }
  if (silent_nodes.size() > map.nodes.size() / kSilentNodeDivisor) silent_nodes.clear();
  return silent_nodes;
}

}  // namespace reelfs::controller
