#include "chunk/maintenance/group_comparison.h"

#include <algorithm>
#include <map>

#include "chunk/garbage_hints.h"
#include "runtime/test_hooks.h"

namespace reelfs::chunk {

Task<std::set<ChunkGroupId>> GroupComparison::compare_groups(
    std::vector<ChunkGroupId> groups, std::vector<StorageTarget> ignored_targets) {
  ignored_targets.push_back(context_.own_target);
  // The key puts the peers with a faulty disk last.
  std::map<std::pair<bool, StorageTarget>, std::vector<ChunkGroupId>> groups_by_peer;
  for (const ChunkGroupId group : groups) {
    for (const StorageTarget holder : list_holder_targets(context_.peers.get_map(), group)) {
      if (std::ranges::count(ignored_targets, holder) > 0) continue;
      groups_by_peer[{is_disk_faulty(context_.peers.get_disk_condition(holder)), holder}].push_back(
          group);
    }
  }
  // One peer at a time, so that a chunk that several peers hold is handled once.
  std::set<ChunkGroupId> failed_groups;
  for (auto& [key, shared_groups] : groups_by_peer) {
    const auto peer_failures = co_await compare_with_peer(key.second, std::move(shared_groups));
    failed_groups.insert(peer_failures.begin(), peer_failures.end());
  }
  co_return failed_groups;
}

Task<std::vector<ChunkGroupId>> GroupComparison::compare_with_peer(
    StorageTarget peer, std::vector<ChunkGroupId> groups) {
  const auto digests = co_await call_with_one_retry(
      context_.peers.get_maintenance_channel(peer.node), GetGroupDigestsRequest{groups, peer.disk},
      context_.options.call_timeout);
  if (!digests || digests->size() != groups.size()) co_return groups;

  std::vector<ChunkGroupId> failed_groups;
  for (size_t index = 0; index < groups.size(); ++index) {
    if ((*digests)[index] == context_.store.get_group_digest(groups[index])) continue;
    const Status status = co_await compare_buckets(peer, groups[index]);
    if (!status) failed_groups.push_back(groups[index]);
  }
  co_return failed_groups;
}

Task<Status> GroupComparison::compare_buckets(StorageTarget peer, ChunkGroupId group) {
  CO_ASSIGN_OR_RETURN(
      const BucketDigests peer_digests,
      co_await context_.peers.get_maintenance_channel(peer.node).call(
          GetBucketDigestsRequest{group, peer.disk}, context_.options.call_timeout));
  const BucketDigests own_digests = context_.store.get_bucket_digests(group);
  const auto is_empty_at_peer = [&](size_t bucket) { return peer_digests[bucket] == 0; };
  const auto is_equal = [&](size_t bucket) { return peer_digests[bucket] == own_digests[bucket]; };

  for (size_t first = 0; first < kBucketCount; ++first) {
    if (is_empty_at_peer(first) || is_equal(first)) continue;
    size_t last = first;
    while (last + 1 < kBucketCount && (is_empty_at_peer(last + 1) || !is_equal(last + 1))) ++last;
    const ChunkRange range{group, static_cast<BucketIndex>(first), static_cast<BucketIndex>(last)};
    CO_RETURN_IF_ERROR(co_await context_.visit_chunks(
        peer, range, std::bind_front(&GroupComparison::compare_page, this, peer)));
    first = last;
  }
  co_return Status();
}

Task<Status> GroupComparison::compare_page(StorageTarget peer, ChunkList peer_chunks) {
  CO_ASSIGN_OR_RETURN(const ChunkList missing_chunks,
                      co_await context_.store.find_missing_chunks(std::move(peer_chunks)));
  const auto verdicts = co_await context_.query_verdicts(missing_chunks, false);
  ChunkList garbage;
  ChunkList required_chunks;
  for (size_t index = 0; index < missing_chunks.size(); ++index) {
    if (verdicts[index] == ChunkVerdict::kUnreferenced) {
      record_coverage("chunk.repair_skipped_garbage");
      garbage.push_back(missing_chunks[index]);
    } else if (verdicts[index] != ChunkVerdict::kUndecided) {
      required_chunks.push_back(missing_chunks[index]);
    }
  }
  send_garbage_hints_to_target(context_.peers, peer, garbage);
  if (required_chunks.empty()) co_return Status();

  // A write that was in progress during the first lookup may have been committed since.
  CO_ASSIGN_OR_RETURN(required_chunks,
                      co_await context_.store.find_missing_chunks(std::move(required_chunks)));
  if (required_chunks.empty()) co_return Status();
  co_return co_await handle_missing_chunks_(std::move(required_chunks));
}

}  // namespace reelfs::chunk
