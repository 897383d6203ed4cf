#include "admin/maintenance.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "admin/display_text.h"
#include "admin/map_change.h"
#include "chunk/handover_audit.h"
#include "chunk/peers.h"
#include "controller/health/disk_states.h"
#include "controller/requests.h"
#include "raft/quorum.h"
#include "server/requests.h"
#include "topology/repair_priority.h"

namespace reelfs::admin {
namespace {

// Covers an election and the new controller's wait for node reports.
constexpr Duration kControllerTimeout = 10s;
constexpr Duration kNewMapPollInterval = 20ms;

// Requests would wait for a copy on a disk that is faulty or out of space, so it does not count.
bool is_disk_working(const ClusterStatus& status, StorageTarget target) {
  if (!status.is_serving(target)) return false;
  // The index of a data disk is on the metadata disk.
  const controller::NodeStatus& node = *status.nodes[target.node.value];
  const controller::DataDiskStatus* disk = status.find_data_disk(target);
  return !is_disk_faulty(node.get_disk_condition()) && !node.is_out_of_space &&
         (disk == nullptr || !is_disk_faulty(disk->report.condition));
}

bool has_listed_all_chunks(const ClusterStatus& status, StorageTarget target) {
  if (!status.is_serving(target)) return false;
  const controller::DataDiskStatus* disk = status.find_data_disk(target);
  return !(disk == nullptr ? status.nodes[target.node.value]->disk_usage : disk->usage)
              .has_unread_range;
}

bool needs_nodes_for_majority(const ClusterStatus& status, const ShardHealth& shard,
                              const std::set<NodeId>& nodes) {
  if (std::ranges::find_first_of(shard.voters, nodes) == shard.voters.end()) return false;
  return !shard.leader || !raft::is_quorum(shard.configuration, [&](raft::Member voter) {
    return !nodes.contains(voter.node) &&
           std::ranges::count(shard.current_replicas, voter.node) > 0 &&
           is_disk_working(status, {voter.node});
  });
}

size_t count_under_replicated_groups(const ClusterStatus& status,
                                     const std::function<bool(StorageTarget)>& is_stopped) {
  return std::ranges::count_if(status.chunk_groups, [&](const ChunkGroupHealth& health) {
    const ChunkGroupInfo& group = status.map->chunk_groups[health.group.value];
    const size_t remaining_count =
        std::ranges::count_if(health.complete_copies, [&](StorageTarget member) {
          return !is_stopped(member) && is_disk_working(status, member);
        });
    // A drain makes a disk a leaving member long before its chunks are copied.
    const auto stops_serving = [&](StorageTarget target) {
      return is_stopped(target) && status.is_serving(target);
    };
    return (std::ranges::any_of(group.list_member_targets(), is_stopped) ||
            std::ranges::any_of(group.list_leaving_targets(), stops_serving)) &&
           remaining_count <=
               (group.is_encoded() ? group.data_fragment_count : group.members.size() / 2);
  });
}

// A member is complete if it has the chunks that the other disks list. That proves nothing about a
// chunk that only an absent, faulty or partly unreadable disk stores.
Task<Status> audit_remaining_members(ClusterConnection& connection, const ClusterStatus& status,
                                     std::function<bool(StorageTarget)> is_stopped) {
  const auto is_compared = [&](StorageTarget target) {
    return has_listed_all_chunks(status, target) && is_disk_working(status, target);
  };
  const auto is_stopped_and_uncompared = [&](StorageTarget target) {
    return is_stopped(target) && !is_compared(target);
  };
  std::set<ChunkGroupId> unproven_groups;
  std::set<Handover> members;
  for (const ChunkGroupInfo& group : status.map->chunk_groups) {
    if (std::ranges::none_of(chunk::list_holder_targets(*status.map, group.id),
                             is_stopped_and_uncompared) ||
        !may_have_unlisted_chunks(*status.map, group, is_compared)) {
      continue;
    }
    unproven_groups.insert(group.id);
    for (size_t index = 0; index < group.members.size(); ++index) {
      const StorageTarget member = group.get_member_target(index);
      if (!is_stopped(member) && is_disk_working(status, member))
        members.insert({group.id, index, member});
    }
  }
  if (unproven_groups.empty()) co_return Status();
  CO_RETURN_IF_ERROR(co_await chunk::fence_uploads(connection.get_router(), status.map));
  for (const Handover& member :
       co_await chunk::audit_handovers(connection.get_router(), status.map, std::move(members)))
    unproven_groups.erase(member.group);
  if (unproven_groups.empty()) co_return Status();
  co_return make_error(ErrorCode::kUnavailable,
                       "an absent, faulty or partly unreadable disk may have the last copies in {} "
                       "chunk groups; see 'reelfs fsck'",
                       unproven_groups.size());
}

std::string_view get_host_name(const NodeInfo& node) {
  return std::string_view(node.address).substr(0, node.address.rfind(':'));
}

// Any failure that can pass becomes kNotEmpty.
Task<Status> request_merge(ClusterConnection& connection, controller::MergeNodeRequest request) {
  const auto response = co_await send_command(connection, request, kControllerTimeout);
  if (!response && is_transient(response.error().code))
    co_return make_error({ErrorCode::kNotEmpty, describe_error(response.error())});
  CO_RETURN_IF_ERROR(response);
  co_return Status();
}

}  // namespace

Task<Result<NodeId>> add_node(ClusterConnection& connection, std::string address,
                              std::string failure_domain) {
  CO_ASSIGN_OR_RETURN(
      const NodeId node,
      co_await send_command(
          connection, controller::AddNodeRequest{std::move(address), std::move(failure_domain)},
          kControllerTimeout));
  const TimePoint deadline = get_loop().get_time() + kControllerTimeout;
  while (connection.get_map().find_node(node) == nullptr) {
    if (get_loop().get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout,
                           "node {} was added, but no node has the new map yet", node);
    }
    co_await sleep_for(kNewMapPollInterval);
    CO_RETURN_IF_ERROR(co_await connection.refresh_map());
  }
  co_return node;
}

Task<Status> set_node_state(ClusterConnection& connection, NodeId node, NodeState state,
                            bool accepts_data_loss) {
  CO_RETURN_IF_ERROR(co_await send_command(
      connection, controller::SetNodeStateRequest{node, state, {}, accepts_data_loss},
      kControllerTimeout));
  co_return Status();
}

Task<Status> set_disk_state(ClusterConnection& connection, StorageTarget target, NodeState state,
                            bool accepts_data_loss) {
  CO_RETURN_IF_ERROR(co_await send_command(
      connection, controller::SetDiskStateRequest{target, state, {}, accepts_data_loss},
      kControllerTimeout));
  co_return Status();
}

Task<Status> advance_merge(ClusterConnection& connection, NodeId target) {
  const ClusterStatus status = co_await collect_status(connection);
  const NodeInfo* target_info = status.map->find_node(target);
  if (target_info == nullptr || target_info->state == NodeState::kRemoved)
    co_return make_error(ErrorCode::kNotFound, "node {} does not exist", target);
  const Result<controller::NodeStatus>& answer = status.nodes[target.value];
  if (!answer) co_return make_error(ErrorCode::kNotEmpty, "node {} does not answer", target);
  if (std::ranges::none_of(answer->data_disks,
                           [](const auto& disk) { return disk.former_node.has_value(); })) {
    co_return make_error(
        ErrorCode::kInvalidArgument,
        "data_disks of node {} has no data directory of a node; see 'reelfs disk list'", target);
  }
  // The chunks of a node are unavailable while its index is copied.
  const size_t endangered_count = count_under_replicated_groups(status, [&](StorageTarget member) {
    return member.node != target &&
           std::ranges::count(answer->data_disks, member.node,
                              &controller::DataDiskStatus::former_node) > 0;
  });
  Status progress;
  for (const controller::DataDiskStatus& disk : answer->data_disks) {
    const std::optional<NodeState> state = status.get_disk_state(target, disk.id);
    if (!disk.former_node || (state && (disk.phase == controller::DataDiskPhase::kServing ||
                                        state == NodeState::kRemoved)))
      continue;
    const NodeId node = *disk.former_node;
    progress = {};
    if (node != target && disk.id == DiskId()) {
      progress = co_await request_merge(connection, {node, target});
      if (progress && endangered_count > 0) {
        progress = make_error(ErrorCode::kNotEmpty,
                              "{} chunk groups cannot do without the machine; see 'reelfs status'",
                              endangered_count);
      }
      if (progress)
        progress = co_await request_merge(connection, {node, target, /*should_finish=*/true});
      if (!progress && !has_error(progress, ErrorCode::kNotEmpty)) co_return progress;
    }
    if (progress)
      progress = make_error(ErrorCode::kNotEmpty, "{} does not serve yet: {}", disk.path,
                            disk.report.cause);
  }
  co_return progress;
}

Task<Status> revoke_credential(ClusterConnection& connection, Revocation revocation) {
  CO_RETURN_IF_ERROR(co_await send_command(
      connection, controller::RevokeCredentialRequest{std::move(revocation)}, kControllerTimeout));
  CO_ASSIGN_OR_RETURN(const MapVersion version, co_await read_confirmed_version(connection));
  co_return co_await wait_for_map_enforcement(connection, version);
}

Status check_safe_to_stop(const ClusterStatus& status, const std::set<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    if (status.map->find_node(node) == nullptr)
      return make_error(ErrorCode::kNotFound, "node {} does not exist", node);
  }
  const auto shard_count = std::ranges::count_if(status.shards, [&](const ShardHealth& shard) {
    return needs_nodes_for_majority(status, shard, nodes);
  });
  const size_t group_count = count_under_replicated_groups(
      status, [&](StorageTarget member) { return nodes.contains(member.node); });
  if (shard_count == 0 && group_count == 0) return {};
  return make_error(
      ErrorCode::kUnavailable,
      "without node {}, {} shards and {} chunk groups would lack a majority of current "
      "copies, or a spare fragment, on working disks; see 'reelfs status'",
      fmt::join(nodes, " and node "), shard_count, group_count);
}

Status check_safe_to_stop(const ClusterStatus& status, StorageTarget disk) {
  RETURN_IF_ERROR(controller::check_data_disk_exists(*status.map, disk));
  const auto lists_all_chunks = std::bind_front(has_listed_all_chunks, std::cref(status));
  for (const ChunkGroupInfo& group : status.map->chunk_groups) {
    if (!lists_all_chunks(disk) && std::ranges::count(group.list_leaving_targets(), disk) > 0 &&
        may_have_unlisted_chunks(*status.map, group, lists_all_chunks)) {
      return make_error(
          ErrorCode::kUnavailable,
          "disk {} of node {} may have the last copies in chunk group {}; see 'reelfs status'",
          disk.disk, disk.node, group.id);
    }
  }
  const size_t group_count =
      count_under_replicated_groups(status, [&](StorageTarget member) { return member == disk; });
  if (group_count == 0) return {};
  return make_error(ErrorCode::kUnavailable,
                    "without disk {} of node {}, {} chunk groups would lack a majority of current "
                    "copies, or a spare fragment, on working disks; see 'reelfs status'",
                    disk.disk, disk.node, group_count);
}

Task<Status> audit_safe_to_stop(ClusterConnection& connection, std::set<NodeId> nodes) {
  const ClusterStatus status = co_await collect_status(connection);
  CO_RETURN_IF_ERROR(check_safe_to_stop(status, nodes));
  co_return co_await audit_remaining_members(
      connection, status, [&nodes](StorageTarget target) { return nodes.contains(target.node); });
}

Task<Status> audit_safe_to_stop(ClusterConnection& connection, StorageTarget disk) {
  const ClusterStatus status = co_await collect_status(connection);
  CO_RETURN_IF_ERROR(check_safe_to_stop(status, disk));
  co_return co_await audit_remaining_members(
      connection, status, [disk](StorageTarget target) { return target == disk; });
}

std::set<NodeId> add_colocated_nodes(const ClusterMap& map, std::set<NodeId> nodes) {
  std::map<std::string_view, std::vector<NodeId>> nodes_by_host;
  for (const NodeInfo& node : map.nodes) {
    if (node.state != NodeState::kRemoved) nodes_by_host[get_host_name(node)].push_back(node.id);
  }
  if (nodes_by_host.size() == 1) return nodes;
  for (const auto& [host, host_nodes] : nodes_by_host) {
    if (std::ranges::find_first_of(host_nodes, nodes) != host_nodes.end())
      nodes.insert(host_nodes.begin(), host_nodes.end());
  }
  return nodes;
}

}  // namespace reelfs::admin
