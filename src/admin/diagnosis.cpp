#include "admin/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "controller/voter_count.h"

namespace reelfs::admin {
namespace {

constexpr Duration kHighDiskLatency = 100ms;

class Diagnosis {
 public:
  explicit Diagnosis(const ClusterStatus& status) : status_(status), map_(*status.map) {}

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
    for (Problem* problem :
         diagnose_members(info.replicas, shard.current_replicas, !info.leaving_replicas.empty())) {
      problem->shards.push_back(shard.shard);
    }
  }

  void examine_chunk_group(const ChunkGroupHealth& group) {
    const ChunkGroupInfo& info = map_.chunk_groups[group.group.value];
    if (std::ranges::none_of(info.members, [&](NodeId node) { return has_answered(node); })) {
      get_problem(Health::kUnavailable, "some file data is on no node that answers",
                  "start the nodes that do not answer")
          .chunk_groups.push_back(group.group);
    }
    for (Problem* problem :
         diagnose_members(info.members, group.complete_copies, !info.leaving_members.empty())) {
      problem->chunk_groups.push_back(group.group);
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
      get_problem(is_full ? Health::kDegraded : Health::kHealthy,
                  fmt::format("the disk of {} is {}", describe_node(node.id),
                              is_full ? "full" : "nearly full"),
                  "remove other programs' files from the disk, delete files, or add nodes with "
                  "'reelfs node add'");
    }
    if (const std::chrono::duration<double> error = answer->clock_error; error != 0s) {
      get_problem(Health::kHealthy,
                  fmt::format("the clock of {} is {:.1f} s {} the median of the nodes",
                              describe_node(node.id), std::chrono::abs(error).count(),
                              error > 0s ? "ahead of" : "behind"),
                  "check the machine's time synchronization; file times do not use this clock");
    }
    if (node.state == NodeState::kDraining) {
      get_problem(Health::kHealthy, fmt::format("{} is being drained", describe_node(node.id)),
                  fmt::format("when it is empty, run 'reelfs node remove --node {}'", node.id));
    }
  }

  void examine_capacity() {
    const controller::ClusterCapacity& capacity = status_.capacity;
    if (capacity.available_bytes >= capacity.total_bytes / controller::kNearlyFullDivisor) return;
    const bool is_full = capacity.available_bytes == 0;
    std::string remedy = "delete files, or add nodes with 'reelfs node add'";
    if (!capacity.limiting_domains.empty()) {
      remedy += fmt::format("; these failure domains need disks: {}",
                            fmt::join(capacity.limiting_domains, ", "));
    }
    get_problem(
        is_full ? Health::kDegraded : Health::kHealthy,
        is_full ? "the cluster is full, and refuses new data" : "the cluster is nearly full",
        std::move(remedy));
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
  [[nodiscard]] bool has_answered(NodeId node) const {
    return status_.nodes[node.value].has_value();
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
    if (shard.dispensable_node_count > 0) {
      nodes = fmt::format("any {} of {}", shard.awaited_nodes.size() - shard.dispensable_node_count,
                          nodes);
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

  std::vector<Problem*> diagnose_members(const std::vector<NodeId>& members,
                                         const std::vector<NodeId>& current_members,
                                         bool is_moving) {
    std::vector<Problem*> problems;
    if (is_moving)
      problems.push_back(
          &get_problem(Health::kDegraded, "copies are moving to other nodes", "wait"));
    for (const NodeId node : members) {
      if (std::ranges::find(current_members, node) != current_members.end()) continue;
      if (!has_answered(node)) {
        problems.push_back(&diagnose_silent_node(node, Health::kDegraded));
      } else if (!is_moving || node != members.back()) {
        problems.push_back(&get_problem(Health::kDegraded,
                                        fmt::format("{} is catching up", describe_node(node)),
                                        "wait; if this lasts, check its disk and its network"));
      }
    }
    return problems;
  }

  const ClusterStatus& status_;
  const ClusterMap& map_;
  size_t voter_count_ = controller::choose_voter_count(map_);
  // By cause.
  std::map<std::string, Problem> problems_;
};

}  // namespace

std::vector<Problem> diagnose_problems(const ClusterStatus& status) {
  Diagnosis diagnosis(status);
  diagnosis.examine_capacity();
  for (const ShardHealth& shard : status.shards) diagnosis.examine_shard(shard);
  for (const ChunkGroupHealth& group : status.chunk_groups) diagnosis.examine_chunk_group(group);
  for (const NodeInfo& node : status.map->nodes) diagnosis.examine_node(node);
  for (const auto& replica : status.divergent_replicas)
    diagnosis.examine_divergent_replica(replica);
  diagnosis.examine_feature_version();
  diagnosis.examine_disk_latencies();
  return diagnosis.take_problems();
}

}  // namespace reelfs::admin
