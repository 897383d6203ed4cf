#include "metadata/directory/split_plan.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

namespace reelfs::metadata {
namespace {

constexpr size_t kMinimumUniformSampleCount = 256;
// The Kolmogorov-Smirnov statistic that uniform samples exceed with a probability of 0.001.
constexpr double kCriticalDeviation = 1.95;

bool is_uniform(const std::vector<NameHash>& sorted_samples, NameHash start, NameHash end) {
  if (sorted_samples.size() < kMinimumUniformSampleCount) return false;
  const auto sample_count = static_cast<double>(sorted_samples.size());
  double deviation = 0;
  for (size_t index = 0; index < sorted_samples.size(); ++index) {
    const double position = static_cast<double>(sorted_samples[index].value - start.value) /
                            static_cast<double>(end.value - start.value);
    deviation =
        std::max(deviation, std::abs(position - (static_cast<double>(index) / sample_count)));
  }
  return deviation * std::sqrt(sample_count) < kCriticalDeviation;
}

}  // namespace

std::vector<NameHash> choose_split_points(std::vector<NameHash> samples, NameHash start,
                                          NameHash end, size_t count) {
  std::ranges::sort(samples);
  samples.erase(std::ranges::unique(samples).begin(), samples.end());
  std::vector<NameHash> points;
  // A few names that change often gain nothing from more partitions than there are names.
  const size_t part_count = std::min(count + 1, samples.size());
  // Quantiles of a few samples per part would give the busiest part twice the mean load.
  const bool divides_evenly = is_uniform(samples, start, end);
  for (size_t part = 1; part < part_count; ++part) {
    const NameHash point =
        divides_evenly ? NameHash(start.value + ((end.value - start.value) / part_count * part))
                       : samples[part * samples.size() / part_count];
    if (point > start) points.push_back(point);
  }
  return points;
}

std::vector<ShardId> choose_split_shards(const ShardRouter& router,
                                         const std::vector<ShardId>& used_shards, size_t count) {
  const ClusterMap& map = router.get_map();
  std::map<NodeId, size_t> node_loads;
  std::map<std::pair<NodeId, LaneIndex>, size_t> lane_loads;
  const auto add_load = [&](const ShardInfo& shard) {
    ++node_loads[shard.replicas.front()];
    ++lane_loads[{shard.replicas.front(), map.get_lane(shard.id)}];
  };
  // The random number spreads different directories over different shards.
  using Candidate = std::pair<const ShardInfo*, uint64_t>;
  std::vector<Candidate> candidates;
  for (const ShardInfo& shard : map.shards) {
    if (std::ranges::count(used_shards, shard.id) > 0) {
      add_load(shard);
    } else if (shard.accepts_directories && router.is_shard_reachable(shard.id)) {
      candidates.emplace_back(&shard, get_loop().generate_random());
    }
  }
  std::vector<ShardId> chosen_shards;
  while (chosen_shards.size() < count && !candidates.empty()) {
    const auto best = std::ranges::min_element(candidates, {}, [&](const Candidate& candidate) {
      const NodeId node = candidate.first->replicas.front();
      return std::tuple(node_loads[node], lane_loads[{node, map.get_lane(candidate.first->id)}],
                        candidate.second);
    });
    add_load(*best->first);
    chosen_shards.push_back(best->first->id);
    candidates.erase(best);
  }
  return chosen_shards;
}

}  // namespace reelfs::metadata
