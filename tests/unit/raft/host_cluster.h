#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "raft/host.h"
#include "raft/log/segmented_log.h"
#include "runtime/simulated/simulator.h"
#include "unit/raft/list_state_machine.h"

namespace reelfs::raft {

// One process with one lane.
struct HostProcess {
  HostProcess(Process& process, NodeId node, std::map<ShardId, GroupHistory>& histories);

  std::unique_ptr<SegmentedLog> log;
  ListFactory factory;
  rpc::Endpoint endpoint;
  std::unique_ptr<Host> host;
  TaskScope tasks;
};

// Simulated machines that run Raft hosts on the real log. Nodes are numbered from 0.
class HostCluster {
 public:
  explicit HostCluster(size_t node_count, uint64_t seed = 1);

  Simulator& get_simulator() { return simulator_; }
  SimulatedNetwork& get_network() { return simulator_.get_network(); }
  uint64_t get_coverage_count(std::string_view name) {
    return simulator_.get_hooks().get_coverage_count(name);
  }
  [[nodiscard]] size_t get_node_count() const { return machines_.size(); }
  SimulatedHost& get_machine(size_t node) { return *machines_[node]; }
  bool is_running(size_t node) { return get_machine(node).get_process() != nullptr; }
  Host& get_host(size_t node) { return *processes_[node]->host; }
  Member get_member(size_t node) { return {NodeId(node), processes_[node]->log->get_disk_id()}; }
  GroupHistory& get_history(ShardId shard) { return histories_[shard]; }
  // Returns nullptr if the node is down or has no replica.
  ListStateMachine* find_replica(size_t node, ShardId shard);
  GroupStatus get_status(size_t node, ShardId shard) {
    return get_host(node).find_group(shard)->get_status();
  }
  // Returns the node whose state machine leads the highest term.
  std::optional<size_t> find_leader(ShardId shard);
  // The total size of the node's segment files.
  uint64_t measure_log_bytes(size_t node);
  // The first violated safety property, or empty.
  [[nodiscard]] std::string get_violation() const;

  // Disarms the crash point, so that the start succeeds.
  void start_node(size_t node);
  // Calls `function` as if from the node's event loop.
  template <typename Function>
  decltype(auto) call_on_node(size_t node, Function function) {
    return get_machine(node).get_process()->get_main_loop().call_function(function);
  }
  // The first of `nodes` becomes the leader.
  void bootstrap_group(ShardId shard, const std::vector<size_t>& nodes);
  LogIndex propose_payload(size_t node, ShardId shard, const std::string& payload);
  Future<Status> start_read(size_t node, ShardId shard);
  Status set_target_nodes(size_t node, ShardId shard, const std::vector<size_t>& nodes);

  // Polls `condition` every millisecond.
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> condition, Duration timeout = 10s);
  // Proposes `payload` at each successive leader until one commits it.
  [[nodiscard]] bool commit_payload(ShardId shard, const std::string& payload,
                                    Duration timeout = 10s);
  // True if the target nodes are the only members, verified, and have applied the leader's log.
  bool has_converged(ShardId shard);

 private:
  std::map<ShardId, GroupHistory> histories_;
  Simulator simulator_;
  std::vector<SimulatedHost*> machines_;
  // Valid while the node is running.
  std::vector<HostProcess*> processes_;
};

}  // namespace reelfs::raft
