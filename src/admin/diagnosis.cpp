#include "admin/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "admin/display_text.h"
#include "controller/commands/node_merge.h"
#include "controller/placement/group_planner.h"
#include "controller/placement/voter_count.h"
#include "topology/erasure_policy.h"
#include "topology/repair_priority.h"

namespace reelfs::admin {
namespace {

constexpr Duration kHighDiskLatency = 100ms;
constexpr std::string_view kDrainPauseNote =
    "a drain pauses while no suitable rack and machine would keep 10% of a disk available, and "
    "the drained space takes no new data; if space runs low, add disks or run";
constexpr std::string_view kAbsentDataRemedy =
    "start the nodes that do not answer, and mount the disks that are unavailable; if they are "
    "lost for ever, remove them with --accept-data-loss, and delete the files that 'reelfs fsck' "
    "reports with an unreadable_chunk";

class Diagnosis {
 public:
  explicit Diagnosis(const ClusterStatus& status) : status_(status), map_(*status.map) {
    for (const ShardHealth& shard : status.shards) {
      if (!shard.leader) continue;
      for (const NodeId node : shard.disconnected_replicas) {
        disconnected_peers_[node].insert(*shard.leader);
        disconnected_peers_[*shard.leader].insert(node);
      }
    }
  }

  void examine_shard(const ShardHealth& shard) {
    if (!shard.leader) {
      diagnose_missing_leader(shard).shards.push_back(shard.shard);
      return;
    }
    const ShardInfo& info = *map_.find_shard(shard.shard);
    if (info.replicas.size() < voter_count_) {
      get_problem(Health::kDegraded,
                  fmt::format("shards have fewer than {} replicas", voter_count_),
                  "wait; the others are added on nodes that answer and have space")
          .shards.push_back(shard.shard);
    }
    if (!policy_.are_replicas_spread(info.replicas))
      diagnose_spread().shards.push_back(shard.shard);
    const bool is_moving = !info.leaving_replicas.empty();
    if (is_moving || shard.configuration.is_transitional())
      diagnose_move().shards.push_back(shard.shard);
    for (const NodeId node : info.replicas) {
      const bool is_receiving =
          is_moving && node == info.replicas.back() && status_.is_serving({node});
      if (std::ranges::count(shard.disconnected_replicas, node) > 0) {
        diagnose_broken_link(*shard.leader, node).shards.push_back(shard.shard);
      } else if (!is_receiving && std::ranges::count(shard.current_replicas, node) == 0) {
        diagnose_incomplete_member({node}).shards.push_back(shard.shard);
      }
    }
  }

  void examine_chunk_group(const ChunkGroupHealth& group) {
    const ChunkGroupInfo& info = map_.chunk_groups[group.group.value];
    const std::vector<StorageTarget> members = info.list_member_targets();
    const auto is_serving = [&](StorageTarget target) { return status_.is_serving(target); };
    const size_t readable_count = count_readable_members(info, group);
    if (readable_count == info.get_required_member_count() && readable_count < members.size()) {
      get_problem(Health::kDegraded, "some file data has no spare copy or fragment",
                  "start the nodes that do not answer, and stop no other node or disk")
          .chunk_groups.push_back(group.group);
    }
    if (readable_count < info.get_required_member_count()) {
      get_problem(Health::kUnavailable,
                  info.is_encoded() ? "some file data has too few fragments on disks that serve"
                                    : "some file data is on no node that answers",
                  std::string(kAbsentDataRemedy))
          .chunk_groups.push_back(group.group);
    } else if (group.complete_copies.size() == members.size() &&
               may_have_unlisted_chunks(map_, info, is_serving)) {
      get_problem(Health::kDegraded,
                  "the rebuilt copies may lack file data that only absent disks have",
                  fmt::format("wait for their comparison with the metadata; if this lasts, {}",
                              kAbsentDataRemedy))
          .chunk_groups.push_back(group.group);
    }
    if ((!info.is_closed || group.member_bytes > 0) && !policy_.is_group_spread(info))
      diagnose_group_spread(info).chunk_groups.push_back(group.group);
    if (!info.leaving_members.empty()) diagnose_move().chunk_groups.push_back(group.group);
    for (size_t index = 0; index < members.size(); ++index) {
      const bool is_receiving = info.is_member_receiving(index) && is_serving(members[index]);
      if (is_receiving || std::ranges::count(group.complete_copies, members[index]) > 0) continue;
      std::vector<ChunkGroupId>& groups = diagnose_incomplete_member(members[index]).chunk_groups;
      if (groups.empty() || groups.back() != group.group) groups.push_back(group.group);
    }
  }

  void examine_node(const NodeInfo& node) {
    if (node.state == NodeState::kRemoved) return;
    const Result<controller::NodeStatus>& answer = status_.nodes[node.id.value];
    if (!answer) {
      diagnose_silent_node(node.id, Health::kHealthy);
      return;
    }
    if (is_disk_faulty(answer->get_disk_condition())) diagnose_faulty_disk(*answer);
    if (controller::is_nearly_full(*answer)) {
      const bool is_full = controller::get_writable_bytes(*answer) == 0;
      get_problem(
          is_full ? Health::kDegraded : Health::kHealthy,
          fmt::format("the disk of {} is {}", describe_node(node.id),
                      is_full ? "full" : "nearly full"),
          describe_space_remedy(
              "remove other programs' files from the disk, add nodes with 'reelfs node add'"));
    }
    if (answer->health.is_demoted) {
      get_problem(Health::kHealthy,
                  fmt::format("{} is demoted, because {}", describe_node(node.id),
                              describe_demotion_cause(answer->health.cause)),
                  "check the machine's CPU load, swapping, network and log; its leaderships and "
                  "mounts return by themselves");
    }
    if (const std::chrono::duration<double> error = answer->clock_error; error != 0s) {
      get_problem(Health::kHealthy,
                  fmt::format("the clock of {} is {:.1f} s {} the median of the nodes",
                              describe_node(node.id), std::chrono::abs(error).count(),
                              error > 0s ? "ahead of" : "behind"),
                  "check the machine's time synchronization; file times do not use this clock");
    }
    for (const controller::ReplicaStatus& replica : answer->replicas) {
      if (!replica.task_failure.empty()) diagnose_task_failure(replica);
    }
    for (const controller::DataDiskStatus& disk : answer->data_disks)
      examine_data_disk(node.id, disk);
    if (node.is_being_drained() && answer->disk_usage.has_unread_range)
      diagnose_unread_range(fmt::format("the disk of {}", describe_node(node.id)));
    if (node.merge_target) {
      get_problem(Health::kHealthy,
                  fmt::format("nodes are being merged into node {}", *node.merge_target),
                  fmt::format("let 'reelfs node merge --node {}' finish", *node.merge_target));
    }
    if (node.is_being_drained()) {
      get_problem(Health::kHealthy, fmt::format("{} is being drained", describe_node(node.id)),
                  fmt::format("when it is empty, run 'reelfs node remove --node {0}'; {1} "
                              "'reelfs node resume --node {0}'",
                              node.id, kDrainPauseNote));
    }
  }

  void examine_capacity() {
    const controller::ClusterCapacity& capacity = status_.capacity;
    if (capacity.available_bytes >= capacity.total_bytes / controller::kNearlyFullDivisor) return;
    const bool is_full = capacity.available_bytes == 0;
    std::string remedy = describe_space_remedy("add nodes with 'reelfs node add'");
    if (!capacity.limiting_domains.empty()) {
      remedy += fmt::format("; these failure domains need disks: {}",
                            fmt::join(capacity.limiting_domains, ", "));
    }
    get_problem(
        is_full ? Health::kDegraded : Health::kHealthy,
        is_full ? "the cluster is full, and refuses new data" : "the cluster is nearly full",
        std::move(remedy));
  }

  // Adds the deletions that free space to `alternatives`.
  [[nodiscard]] std::string describe_space_remedy(std::string_view alternatives) const {
    const std::vector<SnapshotInfo>& snapshots = map_.snapshot_catalog.snapshots;
    if (snapshots.empty()) return fmt::format("{}, or delete files", alternatives);
    return fmt::format(
        "{}, or delete snapshots and then files; a deleted file frees no space while a snapshot "
        "has "
        "it, so begin with the oldest: 'reelfs snapshot delete --name {}'",
        alternatives, snapshots.front().name);
  }

  void examine_evacuation() {
    std::vector<const controller::NodeStatus*> answers;
    answers.reserve(status_.nodes.size());
    for (const auto& node : status_.nodes) answers.push_back(node ? &*node : nullptr);
    if (controller::can_finish_evacuation(map_, {map_, answers})) return;
    get_problem(
        Health::kDegraded, "the remaining disks lack the space for a rebuild or a drain",
        describe_space_remedy(
            "add disks, cancel the drain with 'reelfs disk resume' or 'reelfs node resume'"));
  }

  // A disk is slow only in comparison with the others, so none is if most have a high latency.
  void examine_disk_latencies() {
    const auto slow_count = std::ranges::count_if(status_.nodes, [](const auto& node) {
      return node && std::max(node->disk_report.latencies.read, node->disk_report.latencies.write) >
                         kHighDiskLatency;
    });
    if (2 * slow_count <=
        std::ranges::count_if(status_.nodes, [](const auto& node) { return node.has_value(); }))
      return;
    get_problem(Health::kHealthy,
                fmt::format("most disks take over {} ms per operation", kHighDiskLatency / 1ms),
                "reduce the load on the disks, or add nodes with 'reelfs node add'");
  }

  void examine_divergent_replica(const server::DivergentReplica& replica) {
    get_problem(
        Health::kDegraded,
        fmt::format("the metadata on node {} differs from the other replicas", replica.node),
        "if this is the only such node, start it on an empty data directory; then run 'reelfs "
        "fsck'")
        .shards.push_back(replica.shard);
  }

  void examine_feature_version() {
    if (map_.feature_version >= kNewestFeatureVersion) return;
    get_problem(Health::kHealthy,
                fmt::format("the upgrade is unfinished: the cluster has feature version {} of {}",
                            map_.feature_version, kNewestFeatureVersion),
                "restart every node with this release, and remove the nodes that will not return");
  }

  void examine_recovery() {
    if (!map_.awaits_link_repair) return;
    get_problem(Health::kHealthy,
                "a forced recovery is unfinished, so removed files keep their space",
                "repeat 'reelfs recover', or run 'reelfs fsck --repair'");
  }

  void examine_quotas() {
    constexpr size_t kMaximumNamedQuotaCount = 5;
    size_t count = 0;
    for (const Quota& quota : map_.quotas) {
      if (quota.level == QuotaLevel::kWithinLimits || ++count > kMaximumNamedQuotaCount) continue;
      get_problem(
          Health::kHealthy,
          fmt::format("the quota of {:?} {}", quota.path, describe_quota_level(quota.level)),
          "remove files, or raise the limit; 'reelfs quota list' shows every quota");
    }
    if (map_.feature_version < kFeatureVersion5 || map_.has_complete_usage()) return;
    if (map_.awaits_link_repair) return;
    get_problem(Health::kHealthy,
                "the cluster is counting its files, so 'reelfs du' and quotas do not work yet",
                "wait; every shard needs a leader");
  }

  void examine_merges() {
    if (!controller::is_merge_unfinished(map_)) return;
    get_problem(Health::kHealthy,
                "some machines still have several nodes, so file data is not rebalanced",
                "merge the nodes of each machine with 'reelfs node merge'");
  }

  std::vector<Problem> take_problems() {
    std::vector<Problem> problems;
    for (const Health severity : {Health::kUnavailable, Health::kDegraded, Health::kHealthy}) {
      for (auto& [cause, problem] : problems_) {
        if (problem.severity == severity) problems.push_back(std::move(problem));
      }
    }
    return problems;
  }

 private:
  // A successor that has nothing to compare itself with is complete, although it is empty.
  [[nodiscard]] size_t count_readable_members(const ChunkGroupInfo& info,
                                              const ChunkGroupHealth& group) const {
    size_t count =
        count_source_members(info, std::bind_front(&ClusterStatus::is_serving, &status_));
    for (const Handover& handover : info.list_handovers()) {
      if (!status_.is_serving(handover.predecessors.front()) && group.member_bytes > 0)
        count += std::ranges::count(group.complete_copies, handover.successor) > 0 ? 1 : 0;
    }
    return count;
  }

  [[nodiscard]] std::string describe_data_disk(NodeId node,
                                               const controller::DataDiskStatus& disk) const {
    const std::string path = escape_control_characters(disk.path);
    if (disk.index == kMetadataDisk)
      return fmt::format("the disk {} of {}", path, describe_node(node));
    return fmt::format("disk {}{} of {}", disk.index, path.empty() ? "" : " (" + path + ")",
                       describe_node(node));
  }
  [[nodiscard]] std::string describe_node(NodeId node) const {
    return fmt::format("node {} ({})", node, map_.nodes[node.value].address);
  }

  Problem& get_problem(Health severity, const std::string& cause, std::string remedy) {
    Problem& problem =
        problems_.try_emplace(cause, Problem{severity, cause, std::move(remedy)}).first->second;
    problem.severity = std::max(problem.severity, severity);
    return problem;
  }

  Problem& diagnose_missing_leader(const ShardHealth& shard) {
    // Requests depend neither on the controller nor on a shard that has not been opened yet.
    const bool is_controller = shard.shard == kControllerShard;
    const ShardInfo& info = *map_.find_shard(shard.shard);
    if (!is_controller && !info.accepts_directories && !info.initial_disks.empty()) {
      return get_problem(Health::kDegraded, "new, empty shards have no leader yet",
                         "wait; they are replaced if one of their nodes or disks is lost");
    }
    const Health severity = is_controller ? Health::kDegraded : Health::kUnavailable;
    const std::string_view subject = is_controller ? "the controller has" : "shards have";
    if (shard.awaited_nodes.empty()) {
      return get_problem(severity, fmt::format("{} no leader yet", subject),
                         "wait for the election, which takes 30 s if a node is absent after a "
                         "power cut; if this lasts, check the network between the nodes");
    }
    std::string nodes = fmt::format("node {}", fmt::join(shard.awaited_nodes, " and node "));
    const size_t required_count = shard.awaited_nodes.size() - shard.dispensable_node_count;
    if (shard.missing_verified_count > 0 && shard.missing_verified_count < required_count) {
      nodes = fmt::format("any {} of {}, or {} if their machines have rebooted",
                          shard.missing_verified_count, nodes, required_count);
    } else if (shard.dispensable_node_count > 0) {
      nodes = fmt::format("any {} of {}", required_count, nodes);
    }
    return get_problem(
        severity, fmt::format("{} no leader, waiting for {}", subject, nodes),
        "start or reconnect those nodes with their disks; if their disks are lost for ever, run "
        "'reelfs recover', which can lose acknowledged changes");
  }

  void diagnose_faulty_disk(const controller::NodeStatus& node) {
    const std::string& cause = node.disk_report.cause;
    get_problem(Health::kDegraded,
                fmt::format("the disk of {} is {}{}{}", describe_node(node.node),
                            get_condition_name(node.get_disk_condition()),
                            cause.empty() ? "" : ": ", cause),
                "check the disk; to replace it, wait for 'reelfs node safe-to-stop' and start the "
                "node on an empty data directory");
  }

  Problem& diagnose_silent_node(NodeId node, Health severity) {
    if (has_error(status_.nodes[node.value], ErrorCode::kAccessDenied)) {
      return get_problem(
          severity, fmt::format("the certificate of {} is revoked", describe_node(node)),
          fmt::format("restart it with a certificate from 'reelfs renew-credentials'; if its name "
                      "is revoked, run 'reelfs node remove --node {}'",
                      node));
    }
    const bool is_active = map_.nodes[node.value].state == NodeState::kActive;
    return get_problem(
        severity,
        fmt::format("{} does not answer: {}", describe_node(node),
                    describe_error(status_.nodes[node.value].error())),
        is_active ? "start it; otherwise its copies are rebuilt on spare nodes after "
                    "dead_node_timeout_seconds"
                  : fmt::format(
                        "start it, or run 'reelfs node remove --node {}' when its copies have been "
                        "rebuilt, which needs {} active nodes",
                        node, map_.replica_count));
  }

  // Names the end that has more broken links.
  Problem& diagnose_broken_link(NodeId leader, NodeId follower) {
    const NodeId node = std::ranges::max(
        follower, leader, {}, [this](NodeId end) { return disconnected_peers_.at(end).size(); });
    return get_problem(Health::kDegraded,
                       fmt::format("{} has no working connection with node {}", describe_node(node),
                                   fmt::join(disconnected_peers_.at(node), " and node ")),
                       "check the network and the firewalls between those nodes");
  }

  Problem& diagnose_spread() {
    return get_problem(Health::kDegraded, "copies or fragments are in too few racks or machines",
                       "start or replace the nodes that do not answer, and add space to full "
                       "racks; then wait for the moves");
  }

  Problem& diagnose_group_spread(const ChunkGroupInfo& group) {
    if (!group.is_encoded() || policy_.is_spread_possible(group, map_.replica_count - 1U))
      return diagnose_spread();
    // An upgrade waits for a healthy status after each node, and cannot change this.
    return get_problem(
        map_.feature_version < kNewestFeatureVersion ? Health::kHealthy : Health::kDegraded,
        "older stripes have a code that the present racks and machines cannot spread",
        "wait until their files are rewritten, which needs 20% of the capacity, and delete the "
        "snapshots from before that; or add machines to the small racks");
  }

  void diagnose_task_failure(const controller::ReplicaStatus& replica) {
    get_problem(Health::kHealthy,
                fmt::format("a background task fails repeatedly: {}",
                            escape_control_characters(replica.task_failure)),
                "see the log of the shard's leader, which restarts the task at least once a minute")
        .shards.push_back(replica.group.shard);
  }

  void diagnose_unread_range(std::string_view disk_name) {
    get_problem(Health::kHealthy,
                fmt::format("{} has an unreadable range, which may hold file data", disk_name),
                "if its drain does not finish, run 'reelfs fsck' and restore or delete the files "
                "that it reports with an unreadable_chunk");
  }

  Problem& diagnose_move() {
    return get_problem(Health::kDegraded, "copies are moving to other nodes", "wait");
  }

  Problem& diagnose_incomplete_member(StorageTarget member) {
    if (!status_.is_serving({member.node}))
      return diagnose_silent_node(member.node, Health::kDegraded);
    const controller::DataDiskStatus* disk = status_.find_data_disk(member);
    if (disk != nullptr && !status_.is_serving(member))
      return diagnose_closed_disk(member.node, *disk, Health::kDegraded);
    return get_problem(
        Health::kDegraded,
        fmt::format("{} is catching up", disk == nullptr ? describe_node(member.node)
                                                         : describe_data_disk(member.node, *disk)),
        "wait; if this lasts, check its disk and its network");
  }

  static std::string format_disk_command(std::string_view action, NodeId node, DiskIndex disk) {
    return fmt::format("'reelfs disk {} --node {} --disk {}'", action, node, disk);
  }

  Problem& diagnose_closed_disk(NodeId node, const controller::DataDiskStatus& disk,
                                Health severity) {
    const std::optional<NodeState> state = status_.get_disk_state(node, disk.id);
    std::string remedy =
        "mount it, or mount an empty disk and run 'reelfs disk format' on its machine";
    if (disk.phase == controller::DataDiskPhase::kLoading) {
      remedy = "wait";
    } else if (disk.former_node && !state) {
      remedy = fmt::format("run 'reelfs node merge --node {}'", node);
    } else if (state == NodeState::kRemoved) {
      remedy = "replace it, or delete its path from data_disks and reload the server";
    } else if (state == NodeState::kActive) {
      remedy += "; otherwise its chunks are rebuilt on other disks after dead_node_timeout_seconds";
    } else if (state) {
      remedy = fmt::format("if it will not return, run {}",
                           format_disk_command("remove", node, disk.index));
    }
    return get_problem(
        severity,
        fmt::format("{} is unavailable: {}", describe_data_disk(node, disk), disk.report.cause),
        std::move(remedy));
  }

  void examine_data_disk(NodeId node, const controller::DataDiskStatus& disk) {
    const std::optional<NodeState> state = status_.get_disk_state(node, disk.id);
    if (disk.phase != controller::DataDiskPhase::kServing) {
      const bool is_expected =
          state == NodeState::kActive || disk.phase == controller::DataDiskPhase::kLoading;
      diagnose_closed_disk(node, disk, is_expected ? Health::kDegraded : Health::kHealthy);
      return;
    }
    const std::string name = describe_data_disk(node, disk);
    if (!state) get_problem(Health::kDegraded, "new data disks are being added", "wait");
    if (const auto& [condition, latencies, cause] = disk.report; is_disk_faulty(condition)) {
      get_problem(Health::kDegraded,
                  fmt::format("{} is {}{}{}", name, get_condition_name(condition),
                              cause.empty() ? "" : ": ", cause),
                  fmt::format("check the disk; to replace it, run {}",
                              format_disk_command("drain", node, disk.index)));
    }
    // Chunks move off a full disk while others have space, and examine_capacity covers the rest.
    if (controller::get_writable_bytes(disk.usage) == 0) {
      get_problem(Health::kHealthy, fmt::format("{} is full", name),
                  describe_space_remedy("remove other programs' files from the disk, add disks"));
    }
    if ((state == NodeState::kDraining || map_.nodes[node.value].is_being_drained()) &&
        disk.usage.has_unread_range)
      diagnose_unread_range(name);
    if (state == NodeState::kDraining) {
      get_problem(Health::kHealthy, fmt::format("{} is being drained", name),
                  fmt::format("when it is empty, run {}; {} {}",
                              format_disk_command("remove", node, disk.index), kDrainPauseNote,
                              format_disk_command("resume", node, disk.index)));
    }
  }

  const ClusterStatus& status_;
  const ClusterMap& map_;
  ErasurePolicy policy_{map_};
  size_t voter_count_ = controller::choose_voter_count(map_);
  std::map<NodeId, std::set<NodeId>> disconnected_peers_;
  // By cause.
  std::map<std::string, Problem> problems_;
};

}  // namespace

std::vector<Problem> diagnose_problems(const ClusterStatus& status) {
  Diagnosis diagnosis(status);
  diagnosis.examine_capacity();
  diagnosis.examine_evacuation();
  for (const ShardHealth& shard : status.shards) diagnosis.examine_shard(shard);
  for (const ChunkGroupHealth& group : status.chunk_groups) diagnosis.examine_chunk_group(group);
  for (const NodeInfo& node : status.map->nodes) diagnosis.examine_node(node);
  for (const auto& replica : status.divergent_replicas)
    diagnosis.examine_divergent_replica(replica);
  diagnosis.examine_feature_version();
  diagnosis.examine_recovery();
  diagnosis.examine_quotas();
  diagnosis.examine_merges();
  diagnosis.examine_disk_latencies();
  return diagnosis.take_problems();
}

}  // namespace reelfs::admin
