#include "unit/raft/host_cluster.h"

#include <algorithm>

namespace reelfs::raft {
namespace {

std::string get_test_address(NodeId node) { return fmt::format("node{}:7000", node); }

std::unique_ptr<SegmentedLog> open_test_log(Process& process) {
  auto log = SegmentedLog::open_log(process, {.segment_bytes = uint64_t{16} << 10,
                                              .retained_segment_count = 3,
                                              .copy_limit_bytes = size_t{128} << 10,
                                              .overdue_margin_bytes = uint64_t{512} << 10,
                                              .reserve_bytes = uint64_t{64} << 10});
  REELFS_CHECK(log.has_value(), "{}", describe_error(log.error()));
  (*log)->start_maintenance();
  return std::move(*log);
}

}  // namespace

HostProcess::HostProcess(Process& process, NodeId node, std::map<ShardId, GroupHistory>& histories)
    : log(open_test_log(process)),
      factory(process.get_data_disk(), histories),
      endpoint(process.get_network(),
               {.lane = LaneIndex(0), .own_address = get_test_address(node)}),
      host(Host::create_host({.node = node,
                              .resolve_address = get_test_address,
                              .own_address = get_test_address(node),
                              .disk_monitor = &process.get_data_disk().get_monitor()},
                             endpoint, *log, factory)) {
  tasks.spawn_task(run_disk_monitor(process.get_data_disk().get_monitor()));
  const Status status = process.get_network().listen_on(get_test_address(node));
  REELFS_CHECK(status.has_value(), "{}", describe_error(status.error()));
}

HostCluster::HostCluster(size_t node_count, uint64_t seed)
    : simulator_(seed), processes_(node_count) {
  for (size_t node = 0; node < node_count; ++node) {
    machines_.push_back(&simulator_.create_host(fmt::format("node{}", node)));
    start_node(node);
  }
}

void HostCluster::start_node(size_t node) {
  simulator_.get_hooks().disarm_crash_point();
  SimulatedProcess& process = get_machine(node).start_process();
  processes_[node] = &process.create_object<HostProcess>(process, NodeId(node), histories_);
}

ListStateMachine* HostCluster::find_replica(size_t node, ShardId shard) {
  return is_running(node) ? processes_[node]->factory.find_state_machine(shard) : nullptr;
}

std::optional<size_t> HostCluster::find_leader(ShardId shard) {
  std::optional<size_t> leader;
  for (size_t node = 0; node < machines_.size(); ++node) {
    ListStateMachine* replica = find_replica(node, shard);
    if (replica == nullptr || !replica->get_group().is_leader()) continue;
    if (!leader || get_status(node, shard).term > get_status(*leader, shard).term) leader = node;
  }
  return leader;
}

uint64_t HostCluster::measure_log_bytes(size_t node) {
  SimulatedDisk& disk = get_machine(node).get_data_disk();
  uint64_t byte_count = 0;
  for (const std::string& path : disk.list_file_paths()) {
    if (path.starts_with("raft/segment-"))
      byte_count += disk.open_file(path, OpenMode::kExisting).value()->get_size().value();
  }
  return byte_count;
}

std::string HostCluster::get_violation() const {
  for (const auto& [shard, history] : histories_) {
    if (!history.violation.empty()) return fmt::format("shard_id={}: {}", shard, history.violation);
  }
  return "";
}

void HostCluster::bootstrap_group(ShardId shard, const std::vector<size_t>& nodes) {
  std::vector<Member> voters;
  voters.reserve(nodes.size());
  for (const size_t node : nodes) voters.push_back(get_member(node));
  const Status status =
      call_on_node(nodes[0], [&] { return get_host(nodes[0]).bootstrap_group(shard, voters); });
  REELFS_CHECK(status && run_until([&] { return has_converged(shard); }),
               "shard_id={} did not start", shard);
}

LogIndex HostCluster::propose_payload(size_t node, ShardId shard, const std::string& payload) {
  return call_on_node(node, [&] { return find_replica(node, shard)->propose_payload(payload); });
}

Future<Status> HostCluster::start_read(size_t node, ShardId shard) {
  return start_on_loop(get_machine(node).get_process()->get_main_loop(),
                       find_replica(node, shard)->check_read());
}

Status HostCluster::set_target_nodes(size_t node, ShardId shard, const std::vector<size_t>& nodes) {
  return call_on_node(node, [&] {
    return get_host(node).find_group(shard)->set_target_nodes(
        std::vector<NodeId>(nodes.begin(), nodes.end()));
  });
}

bool HostCluster::run_until(absl::FunctionRef<bool()> condition, Duration timeout) {
  const Duration deadline = simulator_.get_time() + timeout;
  while (!condition()) {
    if (simulator_.get_time() >= deadline) return false;
    simulator_.run_for(1ms);
  }
  return true;
}

bool HostCluster::commit_payload(ShardId shard, const std::string& payload, Duration timeout) {
  const auto& acknowledged = get_history(shard).acknowledged_payloads;
  Term term;
  LogIndex index;
  return run_until(
      [&] {
        if (acknowledged.contains(index) && acknowledged.at(index) == payload) return true;
        const std::optional<size_t> leader = find_leader(shard);
        if (leader && get_status(*leader, shard).term != term) {
          term = get_status(*leader, shard).term;
          index = propose_payload(*leader, shard, payload);
        }
        return false;
      },
      timeout);
}

bool HostCluster::has_converged(ShardId shard) {
  const std::optional<size_t> leader = find_leader(shard);
  if (!leader) return false;
  const GroupStatus expected = get_status(*leader, shard);
  const Configuration& configuration = expected.configuration;
  return configuration.learners.empty() &&
         configuration.voters.size() == configuration.target_nodes.size() &&
         std::ranges::all_of(configuration.target_nodes, [&](NodeId node) {
           const ListStateMachine* replica = find_replica(node.value, shard);
           if (replica == nullptr) return false;
           const GroupStatus status = get_status(node.value, shard);
           return configuration.has_voter(status.self) && status.is_verified &&
                  status.applied_index == expected.last_position.index &&
                  replica->get_payloads() == get_history(shard).applied_payloads;
         });
}

}  // namespace reelfs::raft
