// How values are shown to administrators.
#pragma once

#include <absl/strings/escaping.h>

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

#include "topology/cluster_map.h"

namespace reelfs::admin {

// Clients choose names and paths, which must not control the administrator's terminal.
inline std::string escape_control_characters(const std::string& text) {
  // UTF-8 encodes the C1 controls as 0xc2 0x80 to 0xc2 0x9f.
  const bool has_c1_control = std::ranges::adjacent_find(text, [](uint8_t first, uint8_t second) {
                                return first == 0xc2 && second <= 0x9f;
                              }) != text.end();
  return has_c1_control ? absl::CHexEscape(text) : absl::Utf8SafeCHexEscape(text);
}

inline std::string format_shard_name(ShardId shard) {
  return shard == kControllerShard ? "controller" : std::to_string(shard.value);
}

// For DataDiskStatus::index.
inline std::string format_disk_index(DiskIndex index) {
  return index == kMetadataDisk ? "new" : std::to_string(index.value);
}

inline std::string format_byte_count(uint64_t byte_count) {
  constexpr std::array<std::string_view, 6> kUnits = {"B", "KiB", "MiB", "GiB", "TiB", "PiB"};
  constexpr double kUnitRatio = 1024;
  auto value = static_cast<double>(byte_count);
  size_t unit_index = 0;
  for (; value >= kUnitRatio && unit_index + 1 < kUnits.size(); ++unit_index) value /= kUnitRatio;
  return fmt::format("{:.{}f} {}", value, unit_index == 0 ? 0 : 1, kUnits[unit_index]);
}

// The largest first.
inline constexpr std::array<std::pair<std::string_view, Duration>, 4> kDurationUnits = {
    {{"d", std::chrono::days(1)}, {"h", std::chrono::hours(1)}, {"m", 1min}, {"s", 1s}}};

// Rounds down to the largest unit of which `duration` has at least two.
inline std::string format_coarse_duration(Duration duration) {
  for (const auto& [name, unit] : kDurationUnits) {
    if (duration >= 2 * unit) return fmt::format("{}{}", duration / unit, name);
  }
  return fmt::format("{}s", duration / 1s);
}

inline std::string_view get_node_state_name(NodeState state) {
  constexpr std::array<std::string_view, 4> kNames = {"active", "draining", "dead", "removed"};
  const auto index = static_cast<size_t>(state);
  return index < kNames.size() ? kNames[index] : "unknown";
}

}  // namespace reelfs::admin
