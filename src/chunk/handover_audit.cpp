#include "chunk/handover_audit.h"

#include <algorithm>

#include "chunk/garbage_query.h"
#include "chunk/messages.h"
#include "chunk/peers.h"
#include "chunk/reference_query.h"
#include "runtime/concurrency_limit.h"
#include "runtime/test_hooks.h"

namespace reelfs::chunk {
namespace {

// Covers a change of a shard's leader.
constexpr Duration kAuditCallTimeout = 10s;
constexpr Duration kAuditPagePause = 20ms;
constexpr Duration kFencePollInterval = 500ms;
// Several grace periods, because each new leader of a shard restarts its own.
constexpr Duration kFenceTimeout = 1min;

std::vector<ShardId> list_shards_with_files(const ClusterMap& map) {
  std::vector<ShardId> shards;
  for (const ShardInfo& shard : map.shards) {
    const bool is_unopened = !shard.accepts_directories && !shard.initial_disks.empty();
    if (!shard.is_abandoned && !is_unopened) shards.push_back(shard.id);
  }
  return shards;
}

Task<Status> fence_shard_uploads(ShardRouter& router, ShardId shard) {
  const TimePoint deadline = get_loop().get_time() + kFenceTimeout;
  for (FenceUploadsRequest request; get_loop().get_time() < deadline;) {
    CO_ASSIGN_OR_RETURN(const UploadFence fence,
                        co_await router.call_leader(shard, request, kAuditCallTimeout));
    if (fence.is_enforced) co_return Status();
    request.epoch = fence.epoch;
    co_await sleep_for(kFencePollInterval);
  }
  co_return make_error(ErrorCode::kTimeout, "shard {} did not fence earlier uploads within {} s",
                       shard, kFenceTimeout / 1s);
}

class HandoverAudit {
 public:
  HandoverAudit(ShardRouter& router, std::shared_ptr<const ClusterMap> map,
                std::set<Handover> handovers)
      : router_(router), map_holder_(std::move(map)), handovers_(std::move(handovers)) {}

  Task<std::set<Handover>> audit_shards() {
    std::vector<Task<>> scans;
    for (const ShardId shard : list_shards_with_files(peers_.get_map()))
      scans.push_back(audit_shard(shard));
    co_await wait_for_all_with_limit(std::move(scans), kNodeCallConcurrency);
    co_return handovers_;
  }

 private:
  Task<> audit_shard(ShardId shard) {
    std::optional<std::string> cursor = "";
    while (cursor && !handovers_.empty()) {
      ListChunkReferencesRequest request{.cursor = std::move(*cursor)};
      for (const Handover& handover : handovers_) request.groups.push_back(handover.group);
      auto page = co_await router_.call_leader(shard, std::move(request), kAuditCallTimeout);
      if (!page) {
        handovers_.clear();
        co_return;
      }
      co_await check_page(shard, page->chunks);
      cursor = std::move(page->next_cursor);
      if (cursor) co_await sleep_for(kAuditPagePause);
    }
  }

  Task<> check_page(ShardId shard, const std::vector<ChunkReference>& chunks) {
    std::vector<Task<>> checks;
    for (const Handover& handover : handovers_) {
      std::vector<ChunkReference> parts;
      for (const ChunkReference& chunk : chunks) {
        if (chunk.group != handover.group) continue;
        if (parts.size() == kMaximumListLength)
          checks.push_back(check_successor(shard, handover, std::exchange(parts, {})));
        parts.push_back(list_stored_chunks(peers_.get_map(), chunk)[handover.member_index].chunk);
      }
      if (!parts.empty()) checks.push_back(check_successor(shard, handover, std::move(parts)));
    }
    co_await wait_for_all(std::move(checks));
  }

  Task<> check_successor(ShardId shard, Handover handover, std::vector<ChunkReference> parts) {
    const bool is_complete =
        co_await has_referenced_parts(shard, handover.successor, std::move(parts));
    if (is_complete) co_return;
    record_coverage("chunk.audit_failed");
    handovers_.erase(handover);
  }

  // True if each of `parts` is on `target`, or is garbage.
  Task<bool> has_referenced_parts(ShardId shard, StorageTarget target,
                                  std::vector<ChunkReference> parts) {
    const PeerPath path = peers_.get_maintenance_path(target.node);
    const auto missing_parts = co_await call_with_one_retry(
        path, FindMissingChunksRequest{std::move(parts), target.disk}, kAuditCallTimeout);
    if (!missing_parts || missing_parts->empty()) co_return missing_parts.has_value();
    FindUnreferencedChunksRequest query;
    for (const ChunkReference& part : *missing_parts) query.chunks.push_back(part.id);
    const auto verdicts = co_await router_.call_leader(shard, std::move(query), kAuditCallTimeout);
    if (!verdicts) co_return false;
    co_return std::ranges::count(*verdicts, ChunkVerdict::kUnreferenced) ==
        std::ssize(*missing_parts);
  }

  ShardRouter& router_;
  ClusterMapHolder map_holder_;
  Peers peers_{router_.get_endpoint(), map_holder_, router_.get_own_node(), LaneIndex()};
  // Those that have passed so far.
  std::set<Handover> handovers_;
};

}  // namespace

Task<Status> fence_uploads(ShardRouter& router, std::shared_ptr<const ClusterMap> map) {
  if (map->feature_version < kFeatureVersion5 || is_bug_planted("chunk.audit_omits_fence"))
    co_return Status();
  record_coverage("chunk.uploads_fenced");
  std::vector<Task<Status>> fences;
  for (const ShardId shard : list_shards_with_files(*map))
    fences.push_back(fence_shard_uploads(router, shard));
  for (const Status& status : co_await wait_for_all(std::move(fences))) CO_RETURN_IF_ERROR(status);
  co_return Status();
}

Task<std::set<Handover>> audit_handovers(ShardRouter& router, std::shared_ptr<const ClusterMap> map,
                                         std::set<Handover> handovers) {
  record_coverage("chunk.handover_audit");
  HandoverAudit audit(router, std::move(map), std::move(handovers));
  co_return co_await audit.audit_shards();
}

}  // namespace reelfs::chunk
