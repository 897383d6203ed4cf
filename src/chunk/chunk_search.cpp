#include "chunk/chunk_search.h"

#include "chunk/erasure/stripe.h"
#include "chunk/messages.h"
#include "runtime/concurrency_limit.h"
#include "runtime/task_scope.h"
#include "runtime/wait_list.h"
#include "topology/repair_priority.h"
#include "topology/shard_router.h"

namespace reelfs::chunk {
namespace {

constexpr Duration kIndexLookupTimeout = 20s;
constexpr Duration kLabelHedgeDelay = 50ms;

struct LabelFetch {
  Result<std::optional<ChunkLabel>> label = make_error(ErrorCode::kUnavailable);
  size_t outstanding_count = 0;
  WaitList progress;
};

Task<> request_label(const Peers& peers, StoredChunk source, LabelFetch& fetch) {
  auto label =
      co_await peers.get_repair_path(source.target)
          .call(GetChunkLabelRequest{source.chunk, source.target.disk}, kIndexLookupTimeout);
  if (label && !fetch.label) fetch.label = std::move(label);
  --fetch.outstanding_count;
  fetch.progress.notify_all();
}

// Includes those of leaving members, and omits those of removed disks.
std::vector<StoredChunk> list_held_parts(const ClusterMap& map, const ChunkReference& chunk) {
  std::vector<StoredChunk> parts;
  ChunkReference part = is_stripe(chunk) ? get_fragment(chunk, 0) : chunk;
  for (const ChunkGroupId group : list_stored_groups(map, chunk.group)) {
    part.group = group;
    for (const StorageTarget target : list_holder_targets(map, group)) {
      if (get_target_state(map, target) != NodeState::kRemoved) parts.push_back({part, target});
    }
  }
  return parts;
}

Task<> search_disk_labels(const Peers& peers, StorageTarget target,
                          const std::vector<FileWindow>& windows, LabelSearch& search) {
  const PeerPath path = peers.get_maintenance_path(target.node);
  auto chunks = co_await call_with_one_retry(path, FindLabelledChunksRequest{windows, target.disk},
                                             kIndexLookupTimeout);
  search.is_complete &= chunks.has_value();
  if (!chunks) co_return;
  for (LabelledChunk& found : *chunks) {
    if (std::ranges::count(list_holder_targets(peers.get_map(), found.stored_group), target) == 0)
      search.is_complete = false;
    auto& known_chunks = search.chunks[{found.chunk.id.inode, get_window_index(found.label)}];
    if (std::ranges::count(known_chunks, found.chunk, &LabelledChunk::chunk) == 0)
      known_chunks.push_back(std::move(found));
  }
}

struct PresenceSearch {
  ChunkPresences presences;
  // The stored group of each part that was found.
  std::map<ChunkReference, std::vector<ChunkGroupId>> found_parts;
};

// `chunks_by_part` maps what `target` stores to the chunk that extents name.
Task<> search_disk_parts(const Peers& peers, StorageTarget target,
                         std::map<ChunkReference, ChunkReference> chunks_by_part,
                         PresenceSearch& search) {
  const PeerPath path = peers.get_maintenance_path(target.node);
  for (auto next = chunks_by_part.begin(); next != chunks_by_part.end();) {
    FindMissingChunksRequest request{.disk = target.disk};
    for (; next != chunks_by_part.end() && request.chunks.size() < kMaximumListLength; ++next)
      request.chunks.push_back(next->first);
    auto missing_parts = co_await call_with_one_retry(path, request, kIndexLookupTimeout);
    if (missing_parts) std::ranges::sort(*missing_parts);
    for (const ChunkReference& part : request.chunks) {
      const ChunkReference& chunk = chunks_by_part.at(part);
      if (!missing_parts) {
        search.presences[chunk].has_silent_holder = true;
      } else if (std::ranges::binary_search(*missing_parts, part)) {
        search.presences[chunk].has_missing_part = true;
      } else {
        search.found_parts[chunk].push_back(part.group);
      }
    }
  }
}

}  // namespace

Task<Result<std::optional<ChunkLabel>>> fetch_label(const Peers& peers, ChunkReference chunk) {
  std::vector<StoredChunk> sources = list_held_parts(peers.get_map(), chunk);
  std::ranges::partition(sources, [&](const StoredChunk& source) {
    return peers.get_repair_channel(source.target).is_healthy() &&
           !is_disk_faulty(peers.get_disk_condition(source.target));
  });
  LabelFetch fetch;
  TaskScope calls;
  for (const StoredChunk& source : sources) {
    if (fetch.label) break;
    ++fetch.outstanding_count;
    calls.spawn_task(request_label(peers, source, fetch));
    if (!fetch.label && fetch.outstanding_count > 0)
      co_await fetch.progress.wait_for(kLabelHedgeDelay);
  }
  while (!fetch.label && fetch.outstanding_count > 0) co_await fetch.progress.wait();
  co_return std::move(fetch.label);
}

Task<LabelSearch> find_labelled_chunks(const Peers& peers, std::vector<FileWindow> windows) {
  LabelSearch search;
  std::vector<Task<>> calls;
  for (const NodeInfo& node : peers.get_map().nodes) {
    for (DiskIndex disk; disk.value <= node.data_disks.size(); disk = disk.get_next()) {
      if (get_target_state(peers.get_map(), {node.id, disk}) != NodeState::kRemoved)
        calls.push_back(search_disk_labels(peers, {node.id, disk}, windows, search));
    }
  }
  co_await wait_for_all_with_limit(std::move(calls), kNodeCallConcurrency);
  co_return search;
}

Task<ChunkPresences> find_chunk_presences(const Peers& peers, std::set<ChunkReference> chunks) {
  std::map<StorageTarget, std::map<ChunkReference, ChunkReference>> parts_by_target;
  for (const ChunkReference& chunk : chunks) {
    for (const auto& [part, target] : list_held_parts(peers.get_map(), chunk))
      parts_by_target[target][part] = chunk;
  }
  PresenceSearch search;
  std::vector<Task<>> calls;
  calls.reserve(parts_by_target.size());
  for (auto& [target, parts] : parts_by_target)
    calls.push_back(search_disk_parts(peers, target, std::move(parts), search));
  co_await wait_for_all_with_limit(std::move(calls), kNodeCallConcurrency);
  for (const ChunkReference& chunk : chunks) {
    const std::vector<ChunkGroupId>& parts = search.found_parts[chunk];
    search.presences[chunk].spare_part_count =
        static_cast<int>(is_stripe(chunk) ? std::ssize(std::set(parts.begin(), parts.end())) -
                                                chunk.data_fragment_count
                                          : std::ssize(parts) - 1);
  }
  co_return std::move(search.presences);
}

}  // namespace reelfs::chunk
