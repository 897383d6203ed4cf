// How values are shown to administrators.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "topology/cluster_map.h"

namespace reelfs::admin {

inline std::string format_shard_name(ShardId shard) {
  return shard == kControllerShard ? "controller" : std::to_string(shard.value);
}

inline std::string format_byte_count(uint64_t byte_count) {
  constexpr std::array<std::string_view, 6> kUnits = {"B", "KiB", "MiB", "GiB", "TiB", "PiB"};
  constexpr double kUnitRatio = 1024;
  auto value = static_cast<double>(byte_count);
  size_t unit_index = 0;
  for (; value >= kUnitRatio && unit_index + 1 < kUnits.size(); ++unit_index) value /= kUnitRatio;
  return fmt::format("{:.{}f} {}", value, unit_index == 0 ? 0 : 1, kUnits[unit_index]);
}

inline std::string_view get_node_state_name(NodeState state) {
  constexpr std::array<std::string_view, 4> kNames = {"active", "draining", "dead", "removed"};
  const auto index = static_cast<size_t>(state);
  return index < kNames.size() ? kNames[index] : "unknown";
}

}  // namespace reelfs::admin
