#include "chunk/inspection.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "chunk/peers.h"
#include "runtime/concurrency_limit.h"

namespace reelfs::chunk {
namespace {

// A target reads up to this many chunks for one request.
constexpr size_t kVerificationPageSize = 128;

struct TargetCheck {
  std::vector<ChunkGroupId> groups;
  bool is_reachable = false;
  std::set<ChunkGroupId> incomplete_groups;
};

Task<> probe_target(rpc::Channel& channel, DiskIndex disk, Duration timeout, TargetCheck& check) {
  check.is_reachable =
      (co_await call_with_one_retry(channel, GetChunkUsageRequest{disk}, timeout)).has_value();
}

Task<> check_target(rpc::Channel& channel, DiskIndex disk, Duration timeout,
                    std::vector<StorageTarget> unreachable_targets, TargetCheck& check) {
  FindIncompleteGroupsRequest request{.groups = check.groups, .disk = disk};
  for (const StorageTarget peer : unreachable_targets) {
    if (peer.disk == kMetadataDisk) {
      request.unreachable_nodes.push_back(peer.node);
    } else {
      request.unreachable_data_disks.push_back(peer);
    }
  }
  const auto answer = co_await channel.call(std::move(request), timeout);
  const std::vector<ChunkGroupId>& groups = answer ? *answer : check.groups;
  check.incomplete_groups.insert(groups.begin(), groups.end());
}

std::vector<DegradedGroup> list_degraded_groups(
    const ClusterMap& map, const std::map<StorageTarget, TargetCheck>& checks) {
  std::vector<DegradedGroup> degraded_groups;
  for (const ChunkGroupInfo& group : map.chunk_groups) {
    DegradedGroup entry{group.id};
    for (const StorageTarget target : group.list_member_targets()) {
      const TargetCheck& check = checks.at(target);
      if (!check.is_reachable) entry.unreachable_members.push_back(target);
      if (check.incomplete_groups.contains(group.id)) entry.incomplete_members.push_back(target);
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

Task<> verify_copies_on_target(rpc::Channel& channel, DiskIndex disk, Duration timeout,
                               std::span<const CopyCheck> checks) {
  while (!checks.empty()) {
    const auto page = checks.first(std::min(checks.size(), kVerificationPageSize));
    VerifyChunksRequest request{.disk = disk};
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
  std::map<StorageTarget, TargetCheck> checks;
  for (const ChunkGroupInfo& group : map.chunk_groups) {
    for (const StorageTarget target : group.list_member_targets())
      checks[target].groups.push_back(group.id);
    // The members compare themselves with a leaving member too, unless it is unreachable.
    for (const StorageTarget target : group.list_leaving_targets()) checks.try_emplace(target);
  }
  std::vector<Task<>> probes;
  probes.reserve(checks.size());
  for (auto& [target, check] : checks) {
    probes.push_back(probe_target(get_maintenance_channel(endpoint, map, target.node), target.disk,
                                  timeout, check));
  }
  co_await wait_for_all_with_limit(std::move(probes), kNodeCallConcurrency);

  std::vector<StorageTarget> unreachable_targets;
  for (const auto& [target, check] : checks) {
    if (!check.is_reachable) unreachable_targets.push_back(target);
  }
  std::vector<Task<>> comparisons;
  for (auto& [target, check] : checks) {
    if (!check.is_reachable || check.groups.empty()) continue;
    comparisons.push_back(check_target(get_maintenance_channel(endpoint, map, target.node),
                                       target.disk, timeout, unreachable_targets, check));
  }
  co_await wait_for_all_with_limit(std::move(comparisons), kNodeCallConcurrency);
  co_return list_degraded_groups(map, checks);
}

Task<std::vector<std::vector<CopyReport>>> verify_chunk_copies(rpc::Endpoint& endpoint,
                                                               ClusterMap map,
                                                               std::vector<ChunkReference> chunks,
                                                               Duration timeout) {
  std::vector<std::vector<CopyReport>> reports(chunks.size());
  std::map<StorageTarget, std::vector<CopyCheck>> checks_by_target;
  for (size_t index = 0; index < chunks.size(); ++index) {
    const std::vector<StoredChunk> parts = list_stored_chunks(map, chunks[index]);
    reports[index].reserve(parts.size());
    for (const auto& [chunk, target] : parts) {
      checks_by_target[target].push_back({chunk, &reports[index].emplace_back(CopyReport{target})});
    }
  }
  std::vector<Task<>> calls;
  calls.reserve(checks_by_target.size());
  for (const auto& [target, checks] : checks_by_target) {
    calls.push_back(verify_copies_on_target(get_maintenance_channel(endpoint, map, target.node),
                                            target.disk, timeout, checks));
  }
  co_await wait_for_all(std::move(calls));
  co_return reports;
}

}  // namespace reelfs::chunk
