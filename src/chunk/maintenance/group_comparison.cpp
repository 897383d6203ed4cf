#include "chunk/maintenance/group_comparison.h"

#include <algorithm>
#include <map>

#include "chunk/garbage_hints.h"
#include "runtime/test_hooks.h"

namespace reelfs::chunk {
namespace {

// With more differing buckets, a listing needs fewer requests.
constexpr size_t kMaximumSlicedBucketCount = 64;
constexpr size_t kMaximumCachedDifferenceCount = 4096;
constexpr size_t kMaximumCachedDifferenceSize = 16;

}  // namespace
std::vector<GroupPair> list_group_pairs(const ClusterMap& map, StorageTarget own_target,
                                        const std::vector<ChunkGroupId>& groups) {
  std::vector<GroupPair> pairs;
  for (const ChunkGroupId group : groups) {
    for (const ChunkGroupId peer_group : list_stored_groups(map, group)) {
      for (const StorageTarget peer : list_holder_targets(map, peer_group)) {
        if (peer != own_target || peer_group != group) pairs.push_back({group, peer, peer_group});
      }
    }
  }
  return pairs;
}

Task<std::set<ChunkGroupId>> GroupComparison::compare_groups(
    std::vector<ChunkGroupId> groups, std::vector<StorageTarget> ignored_targets) {
  std::ranges::sort(ignored_targets);
  // The key is whether the peer is faulty, which puts it last; its node; and the kind of its disk.
  std::map<std::tuple<bool, NodeId, bool>, std::vector<GroupPair>> batches;
  for (const GroupPair& pair :
       list_group_pairs(context_.peers.get_map(), context_.own_target, groups)) {
    if (std::ranges::binary_search(ignored_targets, pair.peer)) continue;
    const bool is_faulty = is_disk_faulty(context_.peers.get_disk_condition(pair.peer));
    batches[{is_faulty, pair.peer.node, pair.peer.disk == kMetadataDisk}].push_back(pair);
  }
  // One pair at a time, so that a chunk that several peers hold is handled once.
  std::set<ChunkGroupId> failed_groups;
  for (auto& [key, pairs] : batches)
    failed_groups.merge(co_await compare_batch(std::move(pairs), std::get<0>(key)));
  co_return failed_groups;
}

Task<std::set<ChunkGroupId>> GroupComparison::compare_batch(std::vector<GroupPair> pairs,
                                                            bool is_faulty) {
  // The time limit must not cut off the same pairs in every attempt.
  if (is_faulty) {
    const auto first_index = static_cast<ptrdiff_t>(get_loop().generate_random() % pairs.size());
    std::ranges::rotate(pairs, pairs.begin() + first_index);
  }
  Digests digests(pairs.size());
  if (!should_stop_()) digests = co_await fetch_digests(pairs);
  std::set<ChunkGroupId> failed_groups;
  // Of the comparisons that found no missing chunk, and failed or had a faulty peer.
  Duration unproductive_time{};
  for (size_t index = 0; index < pairs.size(); ++index) {
    const ChunkGroupId group = pairs[index].own_group;
    if (digests[index] == context_.store.get_group_digest(group)) continue;
    if (!digests[index] || unproductive_time >= context_.options.call_timeout || should_stop_()) {
      failed_groups.insert(group);
      continue;
    }
    const TimePoint start_time = get_loop().get_time();
    has_found_missing_chunks_ = false;
    const Status status = co_await compare_buckets(pairs[index]);
    if (!status) failed_groups.insert(group);
    if ((is_faulty || !status) && !has_found_missing_chunks_)
      unproductive_time += get_loop().get_time() - start_time;
  }
  co_return failed_groups;
}

Task<GroupComparison::Digests> GroupComparison::fetch_digests(const std::vector<GroupPair>& pairs) {
  const PeerPath path = context_.peers.get_maintenance_path(pairs.front().peer.node);
  const Duration timeout = context_.options.call_timeout;
  Digests digests;
  if (pairs.front().peer.disk == kMetadataDisk) {
    GetGroupDigestsRequest request;
    for (const GroupPair& pair : pairs) request.groups.push_back(pair.peer_group);
    const auto answer = co_await call_with_one_retry(path, std::move(request), timeout);
    if (answer) digests.assign(answer->begin(), answer->end());
  } else {
    GetDataDiskDigestsRequest request;
    for (const GroupPair& pair : pairs) request.groups.push_back({pair.peer.disk, pair.peer_group});
    auto answer = co_await call_with_one_retry(path, std::move(request), timeout);
    if (answer) digests = std::move(*answer);
  }
  if (digests.size() != pairs.size()) digests.assign(pairs.size(), std::nullopt);
  co_return digests;
}

Task<Status> GroupComparison::compare_buckets(GroupPair pair) {
  CO_ASSIGN_OR_RETURN(const BucketDigests peer_digests,
                      co_await context_.peers.get_maintenance_path(pair.peer.node)
                          .call(GetBucketDigestsRequest{pair.peer_group, pair.peer.disk},
                                context_.options.call_timeout));
  const BucketDigests own_digests = context_.store.get_bucket_digests(pair.own_group);
  const auto is_empty_at_peer = [&](size_t bucket) { return peer_digests[bucket] == 0; };
  const auto is_equal = [&](size_t bucket) { return peer_digests[bucket] == own_digests[bucket]; };

  std::map<BucketIndex, Digest> differences;
  for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
    if (!is_empty_at_peer(bucket) && !is_equal(bucket))
      differences[bucket] = peer_digests[bucket] ^ own_digests[bucket];
  }
  const bool has_common_buckets = std::ranges::any_of(
      differences, [&](const auto& difference) { return own_digests[difference.first] != 0; });
  if (has_common_buckets && differences.size() <= kMaximumSlicedBucketCount) {
    const Status status = co_await compare_slices(pair, differences);
    if (!has_error(status, ErrorCode::kOutOfRange)) co_return status;
  }

  for (size_t first = 0; first < kBucketCount; ++first) {
    if (is_empty_at_peer(first) || is_equal(first)) continue;
    size_t last = first;
    while (last + 1 < kBucketCount && (is_empty_at_peer(last + 1) || !is_equal(last + 1))) ++last;
    const ChunkRange range{pair.peer_group, static_cast<BucketIndex>(first),
                           static_cast<BucketIndex>(last)};
    CO_RETURN_IF_ERROR(co_await context_.visit_chunks(
        pair.peer, range, std::bind_front(&GroupComparison::compare_page, this, pair)));
    first = last;
  }
  co_return Status();
}

Task<Status> GroupComparison::compare_slices(GroupPair pair,
                                             const std::map<BucketIndex, Digest>& differences) {
  ChunkList chunks;
  for (const auto& [bucket, difference] : differences) {
    CO_ASSIGN_OR_RETURN(const ChunkList bucket_chunks,
                        co_await find_bucket_difference(pair, bucket, difference));
    std::ranges::copy(bucket_chunks, std::back_inserter(chunks));
  }
  for (std::span remaining(chunks); !remaining.empty();) {
    const auto page =
        remaining.first(std::min(remaining.size(), context_.options.page_chunk_count));
    CO_RETURN_IF_ERROR(co_await compare_page(pair, ChunkList(page.begin(), page.end())));
    remaining = remaining.subspan(page.size());
  }
  co_return Status();
}

Task<Result<ChunkList>> GroupComparison::find_bucket_difference(GroupPair pair, BucketIndex bucket,
                                                                Digest difference) {
  std::map<Digest, ChunkList>& cache = context_.bucket_differences;
  if (const auto entry = cache.find(difference); entry != cache.end()) co_return entry->second;
  record_coverage("chunk.slices_compared");
  CO_ASSIGN_OR_RETURN(ChunkList own_chunks,
                      co_await context_.store.list_bucket(pair.own_group, bucket));
  const CompareBucketRequest request{pair.peer_group, bucket, compute_slice_digests(own_chunks),
                                     pair.peer.disk};
  CO_ASSIGN_OR_RETURN(BucketComparison peer,
                      co_await context_.peers.get_maintenance_path(pair.peer.node)
                          .call(request, context_.options.call_timeout));
  erase_chunks_of_equal_slices(own_chunks, request.digests, peer.digests);
  std::ranges::sort(own_chunks);
  std::ranges::sort(peer.chunks);
  ChunkList chunks;
  std::ranges::set_symmetric_difference(own_chunks, peer.chunks, std::back_inserter(chunks), {},
                                        &ChunkReference::id, &ChunkReference::id);
  // Either bucket may have changed since `difference` was computed.
  difference = 0;
  for (const ChunkReference& chunk : chunks) difference ^= compute_chunk_digest(chunk);
  if (cache.size() == kMaximumCachedDifferenceCount) cache.clear();
  if (chunks.size() <= kMaximumCachedDifferenceSize) cache[difference] = chunks;
  co_return chunks;
}

bool GroupComparison::requires_uncommitted_chunks(const GroupPair& pair) const {
  const auto peers = compared_peers_.find(pair.own_group);
  return peers == compared_peers_.end() || !peers->second.contains(pair.peer) ||
         !is_group_member(context_.peers.get_map(), pair.peer_group, pair.peer);
}

Task<Status> GroupComparison::compare_page(GroupPair pair, ChunkList peer_chunks) {
  for (ChunkReference& chunk : peer_chunks) chunk.group = pair.own_group;
  CO_ASSIGN_OR_RETURN(const ChunkList missing_chunks,
                      co_await context_.store.find_missing_chunks(std::move(peer_chunks)));
  const auto verdicts = co_await context_.query_verdicts(missing_chunks, false);
  ChunkList garbage;
  ChunkList required_chunks;
  for (size_t index = 0; index < missing_chunks.size(); ++index) {
    if (verdicts[index] == ChunkVerdict::kUnreferenced) {
      record_coverage("chunk.repair_skipped_garbage");
      garbage.emplace_back(missing_chunks[index]).group = pair.peer_group;
    } else if (verdicts[index] != ChunkVerdict::kUndecided || requires_uncommitted_chunks(pair)) {
      required_chunks.push_back(missing_chunks[index]);
    }
  }
  if (!is_bug_planted("chunk.comparison_omits_hints"))
    send_garbage_hints_to_target(context_.peers, pair.peer, garbage);
  if (required_chunks.empty()) co_return Status();

  // A write that was in progress during the first lookup may have been committed since.
  CO_ASSIGN_OR_RETURN(required_chunks,
                      co_await context_.store.find_missing_chunks(std::move(required_chunks)));
  if (required_chunks.empty()) co_return Status();
  has_found_missing_chunks_ = true;
  co_return co_await handle_missing_chunks_(std::move(required_chunks));
}

}  // namespace reelfs::chunk
