#include "controller/health/slow_nodes.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace reelfs::controller {
namespace {

// A node is slow above this percentage of the median latency. The load that its neighbors take over
// raises theirs to about 200%.
constexpr int kSlowLatencyPercent = 250;
// A smaller excess over the median is not worth the uneven load.
constexpr Duration kMinimumLatencyExcess = 3ms;
// At most one in this many nodes counts as slow, because the others take over its load.
constexpr size_t kNodesPerSlowNode = 6;

}  // namespace

SlowNodeDetector::Holds SlowNodeDetector::list_holds(TimePoint now) const {
  Holds holds;
  for (const auto& [node, end_time] : hold_end_times_) {
    holds[node] = std::chrono::floor<std::chrono::minutes>(std::max(end_time, now) - now);
  }
  return holds;
}

void SlowNodeDetector::restore_holds(const Holds& holds, TimePoint now) {
  for (const auto& [node, remaining_time] : holds) hold_end_times_[node] = now + remaining_time;
}

void SlowNodeDetector::record_latency(NodeId node, Duration latency) {
  Duration& lowest_latency = latencies_.try_emplace(node, latency).first->second;
  lowest_latency = std::min(lowest_latency, latency);
}

void SlowNodeDetector::update_nodes(size_t node_count, TimePoint now) {
  std::erase_if(hold_end_times_, [&](const auto& entry) { return entry.second <= now; });
  std::vector<std::pair<Duration, NodeId>> ranking;
  for (const auto& [node, latency] : std::exchange(latencies_, {})) {
    ranking.emplace_back(latency, node);
  }
  // The median of a few busy nodes says nothing about the others.
  if (2 * ranking.size() <= node_count) return;
  std::ranges::sort(ranking, std::greater());
  const Duration median = ranking[ranking.size() / 2].first;
  const Duration limit =
      std::max(median * kSlowLatencyPercent / 100, median + kMinimumLatencyExcess);
  for (const auto& [latency, node] : ranking) {
    if (latency <= limit || hold_end_times_.size() >= node_count / kNodesPerSlowNode) break;
    if (!hold_end_times_.try_emplace(node, now + kHoldTime).second) continue;
    spdlog::warn("node {} is slow and leads no shard for {} minutes: latency_us={} median_us={}",
                 node.value, kHoldTime / 1min, latency / 1us, median / 1us);
  }
}

std::set<NodeId> SlowNodeDetector::list_slow_nodes() const {
  std::set<NodeId> nodes;
  for (const auto& [node, end_time] : hold_end_times_) nodes.insert(node);
  return nodes;
}

}  // namespace reelfs::controller
