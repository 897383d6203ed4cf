#include "chunk/deletion_check.h"

#include <map>
#include <set>

#include "chunk/messages.h"
#include "chunk/peers.h"
#include "runtime/wait_for_all.h"
#include "topology/repair_priority.h"

namespace reelfs::chunk {
namespace {

constexpr Duration kDeletionCheckTimeout = 2s;

struct DeletionAnswers {
  std::set<ChunkId> answered_chunks;
  std::set<ChunkId> undeleted_chunks;
};

Task<> check_deletions_on_disk(rpc::Channel& channel, DiskIndex disk, bool is_dead,
                               std::vector<ChunkReference> chunks, DeletionAnswers& answers) {
  const auto undeleted_chunks = co_await call_with_one_retry(
      channel, FindUndeletedChunksRequest{chunks, disk}, kDeletionCheckTimeout);
  if (!undeleted_chunks) {
    if (is_dead) co_return;
    for (const ChunkReference& chunk : chunks) answers.undeleted_chunks.insert(chunk.id);
    co_return;
  }
  for (const ChunkReference& chunk : *undeleted_chunks) answers.undeleted_chunks.insert(chunk.id);
  for (const ChunkReference& chunk : chunks) answers.answered_chunks.insert(chunk.id);
}

}  // namespace

Task<std::vector<bool>> check_chunk_deletions(ShardRouter& router,
                                              std::vector<ChunkReference> chunks) {
  const ClusterMap& map = router.get_map();
  DeletionAnswers answers;
  std::vector<Task<>> calls;
  for (auto& [member, member_chunks] : group_chunks_by_member(map, chunks)) {
    calls.push_back(check_deletions_on_disk(
        get_maintenance_channel(router.get_endpoint(), map, member.node), member.disk,
        get_target_state(map, member) >= NodeState::kDead, std::move(member_chunks), answers));
  }
  co_await wait_for_all(std::move(calls));
  std::vector<bool> is_deleted;
  is_deleted.reserve(chunks.size());
  for (const ChunkReference& chunk : chunks) {
    is_deleted.push_back(answers.answered_chunks.contains(chunk.id) &&
                         !answers.undeleted_chunks.contains(chunk.id));
  }
  co_return is_deleted;
}

}  // namespace reelfs::chunk
