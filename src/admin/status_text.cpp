#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <span>

#include "admin/display_text.h"
#include "admin/status.h"
#include "controller/voter_count.h"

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

std::string format_summary(const ClusterStatus& status) {
  const ClusterMap& map = *status.map;
  const auto answering_count =
      std::ranges::count_if(status.nodes, [](const auto& node) { return node.has_value(); });
  const auto shards = std::span(status.shards).first(status.shards.size() - 1);
  const size_t voter_count = controller::choose_voter_count(map);
  const std::optional<NodeId> controller = status.shards.back().leader;
  return fmt::format(
      "nodes:        {} of {} answer\n"
      "shards:       {} of {} have a leader, {} have {} current replicas\n"
      "chunk groups: {} of {} have {} complete copies\n"
      "controller:   {}, map version {}\n"
      "capacity:     {} of {} available\n",
      answering_count,
      map.nodes.size() - std::ranges::count(map.nodes, NodeState::kRemoved, &NodeInfo::state),
      std::ranges::count_if(shards,
                            [](const ShardHealth& shard) { return shard.leader.has_value(); }),
      shards.size(),
      std::ranges::count_if(
          shards,
          [&](const ShardHealth& shard) { return shard.current_replicas.size() >= voter_count; }),
      voter_count,
      std::ranges::count_if(status.chunk_groups,
                            [&](const ChunkGroupHealth& group) {
                              return group.complete_copies.size() >= map.replica_count;
                            }),
      status.chunk_groups.size(), map.replica_count,
      controller ? fmt::format("node {}", *controller) : "no leader", map.version,
      format_byte_count(status.capacity.available_bytes),
      format_byte_count(status.capacity.total_bytes));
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
        answer->replicas.size(), format_byte_count(answer->disk_usage.live_bytes),
        format_byte_count(answer->disk_usage.available_bytes), answer->request_count);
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

std::string format_status_text(const ClusterStatus& status) {
  std::string text = fmt::format("health: {}\n", get_health_name(status.health));
  for (const Problem& problem : status.problems) text += format_problem(problem);
  return fmt::format("{}\n{}\n{}", text, format_summary(status),
                     format_node_table(status) + format_floating_addresses(status));
}

}  // namespace reelfs::admin
