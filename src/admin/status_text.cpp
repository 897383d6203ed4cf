#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <span>

#include "admin/display_text.h"
#include "admin/status.h"
#include "controller/placement/voter_count.h"
#include "topology/repair_priority.h"

namespace reelfs::admin {
namespace {

constexpr size_t kListedIdCount = 12;

template <typename Id, typename Format>
std::string format_id_line(std::string_view label, const std::vector<Id>& ids, Format format_id) {
  if (ids.empty()) return "";
  std::vector<std::string> names;
  for (size_t index = 0; index < std::min(ids.size(), kListedIdCount); ++index)
    names.push_back(format_id(ids[index]));
  if (ids.size() > kListedIdCount)
    names.push_back(fmt::format("and {} more", ids.size() - kListedIdCount));
  return fmt::format("      {}: {}\n", label, fmt::join(names, ", "));
}

std::string format_problem(const Problem& problem) {
  return fmt::format("  - {}\n{}{}      remedy: {}\n", problem.cause,
                     format_id_line("shards", problem.shards, format_shard_name),
                     format_id_line("chunk groups", problem.chunk_groups,
                                    [](ChunkGroupId id) { return fmt::to_string(id); }),
                     problem.remedy);
}

// Returns an empty string if the cluster has no data disk.
std::string format_disk_summary(const ClusterStatus& status) {
  size_t disk_count = 0;
  size_t serving_count = 0;
  for (const NodeInfo& node : status.map->nodes) {
    for (size_t index = 1; index <= node.data_disks.size(); ++index) {
      const StorageTarget target{node.id, DiskIndex(index)};
      if (get_target_state(*status.map, target) == NodeState::kRemoved) continue;
      ++disk_count;
      if (status.is_serving(target)) ++serving_count;
    }
  }
  return disk_count == 0 ? ""
                         : fmt::format("data disks:   {} of {} serve; see 'reelfs disk list'\n",
                                       serving_count, disk_count);
}

std::string format_group_summary(const ClusterStatus& status) {
  // The complete groups and all groups, by their counts of data fragments and of members.
  std::map<std::pair<size_t, size_t>, std::pair<size_t, size_t>> counts_by_layout;
  for (const ChunkGroupInfo& group : status.map->chunk_groups) {
    auto& counts = counts_by_layout[{group.data_fragment_count, group.members.size()}];
    if (status.chunk_groups[group.id.value].complete_copies.size() == group.members.size())
      ++counts.first;
    ++counts.second;
  }
  std::vector<std::string> parts;
  for (const auto& [layout, counts] : counts_by_layout) {
    const auto [data_count, member_count] = layout;
    parts.push_back(fmt::format("{} of {} have {}", counts.first, counts.second,
                                data_count == 0 ? fmt::format("{} complete copies", member_count)
                                                : fmt::format("all {}+{} fragments", data_count,
                                                              member_count - data_count)));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string format_scrub_summary(const ClusterStatus& status) {
  const chunk::ScrubStatus scrub = status.find_oldest_scrub();
  const double day_count =
      std::chrono::duration<double, std::chrono::days::period>(scrub.age).count();
  return scrub.has_complete_pass
             ? fmt::format("file data was verified or written in the last {:.1f} days", day_count)
             : "the first pass has not finished";
}

std::string format_capacity_summary(const ClusterStatus& status) {
  if (!status.is_capacity_known()) return "unknown, because too few nodes answer";
  return fmt::format("{} of {} available", format_byte_count(status.capacity.available_bytes),
                     format_byte_count(status.capacity.total_bytes));
}

std::string format_trash_summary(const ClusterStatus& status) {
  const Duration retention = status.map->trash_retention;
  if (retention == Duration()) return "off";
  const TrashStatus& trash = status.trash;
  return fmt::format(
      "{} in {} files, kept for {}{}", format_byte_count(trash.stored_bytes), trash.file_count,
      format_coarse_duration(retention),
      trash.is_under_pressure ? "; the oldest expire early, because space is short" : "");
}

std::string format_summary(const ClusterStatus& status) {
  const ClusterMap& map = *status.map;
  const auto answering_count =
      std::ranges::count_if(status.nodes, [](const auto& node) { return node.has_value(); });
  const auto shards = std::span(status.shards).first(status.shards.size() - 1);
  const size_t voter_count = controller::choose_voter_count(map);
  const std::optional<NodeId> controller = status.shards.back().leader;
  return fmt::format(
      "nodes:        {} of {} answer\n{}"
      "shards:       {} of {} have a leader, {} have {} current replicas\n"
      "chunk groups: {}\n"
      "scrub:        {}\n"
      "controller:   {}, map version {}\n"
      "capacity:     {}\n"
      "trash:        {}\n",
      answering_count,
      map.nodes.size() - std::ranges::count(map.nodes, NodeState::kRemoved, &NodeInfo::state),
      format_disk_summary(status),
      std::ranges::count_if(shards,
                            [](const ShardHealth& shard) { return shard.leader.has_value(); }),
      shards.size(),
      std::ranges::count_if(
          shards,
          [&](const ShardHealth& shard) { return shard.current_replicas.size() >= voter_count; }),
      voter_count, format_group_summary(status), format_scrub_summary(status),
      controller ? fmt::format("node {}", *controller) : "no leader", map.version,
      format_capacity_summary(status), format_trash_summary(status));
}

std::string format_node_table(const ClusterStatus& status) {
  constexpr std::string_view kRowFormat =
      "{:>4}  {:<21}  {:<16}  {:<8}  {:>7}  {:>8}  {:>10}  {:>10}  {:>12}\n";
  std::string text = fmt::format(kRowFormat, "node", "address", "domain", "state", "leaders",
                                 "replicas", "file data", "available", "requests");
  for (const NodeInfo& node : status.map->nodes) {
    if (node.state == NodeState::kRemoved) continue;
    const std::string_view domain =
        node.failure_domain.empty() ? std::string_view("-") : node.failure_domain;
    const Result<controller::NodeStatus>& answer = status.nodes[node.id.value];
    if (!answer) {
      text +=
          fmt::format(kRowFormat, node.id, node.address, domain,
                      node.state == NodeState::kActive ? "down" : get_node_state_name(node.state),
                      "-", "-", "-", "-", "-");
      continue;
    }
    text += fmt::format(
        kRowFormat, node.id, node.address, domain, get_node_state_name(node.state),
        std::ranges::count(answer->replicas, true, &controller::ReplicaStatus::is_serving),
        answer->replicas.size(), format_byte_count(answer->sum_disk_usage().live_bytes),
        format_byte_count(answer->sum_disk_usage().available_bytes), answer->request_count);
  }
  return text;
}

std::string format_floating_addresses(const ClusterStatus& status) {
  std::string text;
  for (const Result<controller::NodeStatus>& node : status.nodes) {
    if (!node || node->floating_addresses.empty()) continue;
    text += fmt::format("{:>4}  {}\n", node->node, fmt::join(node->floating_addresses, " "));
  }
  return text.empty() ? text : "\nnode  floating addresses\n" + text;
}

}  // namespace

std::string_view get_health_name(Health health) {
  constexpr std::array kNames = {"healthy", "degraded", "unavailable"};
  return kNames.at(static_cast<size_t>(health));
}

std::string_view get_disk_state_name(std::optional<NodeState> state) {
  return state ? get_node_state_name(*state) : "new";
}

std::string_view get_data_disk_condition_name(const controller::DataDiskStatus& disk) {
  if (disk.phase == controller::DataDiskPhase::kServing)
    return get_condition_name(disk.report.condition);
  return disk.phase == controller::DataDiskPhase::kLoading ? "loading" : "unavailable";
}

std::string format_disk_table(const ClusterStatus& status) {
  constexpr std::string_view kRowFormat = "{:>4}  {:>4}  {:<8}  {:<11}  {:>10}  {:>10}  {}\n";
  std::string text = fmt::format(kRowFormat, "node", "disk", "state", "condition", "file data",
                                 "available", "path");
  for (const NodeInfo& node : status.map->nodes) {
    const Result<controller::NodeStatus>& answer = status.nodes[node.id.value];
    if (answer) {
      for (const controller::DataDiskStatus& disk : answer->data_disks) {
        text += fmt::format(kRowFormat, node.id, format_disk_index(disk.index),
                            get_disk_state_name(status.get_disk_state(node.id, disk.id)),
                            get_data_disk_condition_name(disk),
                            format_byte_count(disk.usage.live_bytes),
                            format_byte_count(disk.usage.available_bytes),
                            disk.path.empty() ? "-" : escape_control_characters(disk.path));
      }
      continue;
    }
    for (size_t index = 0; index < node.data_disks.size(); ++index) {
      const NodeState state = std::max(node.state, node.data_disks[index].state);
      if (state != NodeState::kRemoved)
        text += fmt::format(kRowFormat, node.id, index + 1, get_node_state_name(state), "node down",
                            "-", "-", "-");
    }
  }
  return text;
}

std::string format_status_text(const ClusterStatus& status) {
  std::string text = fmt::format("health: {}\n", get_health_name(status.health));
  for (const Problem& problem : status.problems) text += format_problem(problem);
  return fmt::format("{}\n{}\n{}", text, format_summary(status),
                     format_node_table(status) + format_floating_addresses(status));
}

}  // namespace reelfs::admin
