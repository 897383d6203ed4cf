#include "chunk/inspection.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "chunk/peers.h"
#include "runtime/concurrency_limit.h"

namespace reelfs::chunk {
namespace {

// A node reads up to this many chunks for one request.
constexpr size_t kVerificationPageSize = 128;

struct NodeCheck {
  std::vector<ChunkGroupId> groups;
  bool is_reachable = false;
  std::set<ChunkGroupId> incomplete_groups;
};

Task<> probe_node(rpc::Channel& channel, Duration timeout, NodeCheck& check) {
  check.is_reachable =
      (co_await call_with_one_retry(channel, GetChunkUsageRequest(), timeout)).has_value();
}

Task<> check_node(rpc::Channel& channel, Duration timeout, std::vector<NodeId> unreachable_nodes,
                  NodeCheck& check) {
  const auto answer = co_await channel.call(
      FindIncompleteGroupsRequest{check.groups, std::move(unreachable_nodes)}, timeout);
  const std::vector<ChunkGroupId>& groups = answer ? *answer : check.groups;
  check.incomplete_groups.insert(groups.begin(), groups.end());
}

std::vector<DegradedGroup> list_degraded_groups(const ClusterMap& map,
                                                const std::map<NodeId, NodeCheck>& checks) {
  std::vector<DegradedGroup> degraded_groups;
  for (const ChunkGroupInfo& group : map.chunk_groups) {
    DegradedGroup entry{group.id};
    for (const NodeId node : group.members) {
      const NodeCheck& check = checks.at(node);
      if (!check.is_reachable) entry.unreachable_members.push_back(node);
      if (check.incomplete_groups.contains(group.id)) entry.incomplete_members.push_back(node);
    }
    if (!entry.unreachable_members.empty() || !entry.incomplete_members.empty()) {
      degraded_groups.push_back(std::move(entry));
    }
  }
  return degraded_groups;
}

struct CopyCheck {
  ChunkReference chunk;
  CopyReport* report = nullptr;
};

Task<> verify_copies_on_node(rpc::Channel& channel, Duration timeout,
                             std::span<const CopyCheck> checks) {
  while (!checks.empty()) {
    const auto page = checks.first(std::min(checks.size(), kVerificationPageSize));
    VerifyChunksRequest request;
    for (const CopyCheck& check : page) request.chunks.push_back(check.chunk);
    const auto states = co_await call_with_one_retry(channel, std::move(request), timeout);
    if (!states || states->size() != page.size()) co_return;
    for (size_t index = 0; index < page.size(); ++index)
      page[index].report->state = (*states)[index];
    checks = checks.subspan(page.size());
  }
}

}  // namespace

Task<std::vector<DegradedGroup>> find_degraded_groups(rpc::Endpoint& endpoint, ClusterMap map,
                                                      Duration timeout) {
  std::map<NodeId, NodeCheck> checks;
  for (const ChunkGroupInfo& group : map.chunk_groups) {
    for (const NodeId node : group.members) checks[node].groups.push_back(group.id);
    // The members compare themselves with a leaving member too, unless it is unreachable.
    for (const NodeId node : group.leaving_members) checks.try_emplace(node);
  }
  std::vector<Task<>> probes;
  probes.reserve(checks.size());
  for (auto& [node, check] : checks) {
    probes.push_back(probe_node(get_maintenance_channel(endpoint, map, node), timeout, check));
  }
  co_await wait_for_all_with_limit(std::move(probes), kNodeCallConcurrency);

  std::vector<NodeId> unreachable_nodes;
  for (const auto& [node, check] : checks) {
    if (!check.is_reachable) unreachable_nodes.push_back(node);
  }
  std::vector<Task<>> comparisons;
  for (auto& [node, check] : checks) {
    if (!check.is_reachable || check.groups.empty()) continue;
    comparisons.push_back(check_node(get_maintenance_channel(endpoint, map, node), timeout,
                                     unreachable_nodes, check));
  }
  co_await wait_for_all_with_limit(std::move(comparisons), kNodeCallConcurrency);
  co_return list_degraded_groups(map, checks);
}

Task<std::vector<std::vector<CopyReport>>> verify_chunk_copies(rpc::Endpoint& endpoint,
                                                               ClusterMap map,
                                                               std::vector<ChunkReference> chunks,
                                                               Duration timeout) {
  std::vector<std::vector<CopyReport>> reports(chunks.size());
  std::map<NodeId, std::vector<CopyCheck>> checks_by_node;
  for (size_t index = 0; index < chunks.size(); ++index) {
    for (const NodeId node : get_group_members(map, chunks[index].group)) {
      reports[index].push_back({node});
    }
    for (CopyReport& report : reports[index]) {
      checks_by_node[report.node].push_back({chunks[index], &report});
    }
  }
  std::vector<Task<>> calls;
  calls.reserve(checks_by_node.size());
  for (const auto& [node, checks] : checks_by_node) {
    calls.push_back(
        verify_copies_on_node(get_maintenance_channel(endpoint, map, node), timeout, checks));
  }
  co_await wait_for_all(std::move(calls));
  co_return reports;
}

}  // namespace reelfs::chunk
