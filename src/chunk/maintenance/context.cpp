#include "chunk/maintenance/context.h"

#include <map>

#include "runtime/wait_for_all.h"

namespace reelfs::chunk {
namespace {

struct ShardQuery {
  FindUnreferencedChunksRequest request;
  // Where the verdict of each chunk of the request belongs.
  std::vector<std::optional<ChunkVerdict>*> destinations;
};

Task<> run_shard_query(ShardRouter& router, ShardId shard, const ShardQuery& query) {
  const auto verdicts = co_await router.call_leader(shard, query.request);
  if (!verdicts || verdicts->size() != query.destinations.size()) co_return;
  for (size_t index = 0; index < verdicts->size(); ++index) {
    *query.destinations[index] = (*verdicts)[index];
  }
}

}  // namespace

Task<std::vector<std::optional<ChunkVerdict>>> MaintenanceContext::query_verdicts(
    std::span<const ChunkReference> chunks, bool fences_writers) const {
  std::vector<std::optional<ChunkVerdict>> verdicts(chunks.size());
  std::map<ShardId, ShardQuery> queries;
  for (size_t index = 0; index < chunks.size(); ++index) {
    ShardQuery& query = queries[get_home_shard(chunks[index].id.inode)];
    query.request.chunks.push_back(chunks[index].id);
    query.request.fences_writers = fences_writers;
    query.destinations.push_back(&verdicts[index]);
  }
  std::vector<Task<>> calls;
  calls.reserve(queries.size());
  for (const auto& [shard, query] : queries) calls.push_back(run_shard_query(router, shard, query));
  co_await wait_for_all(std::move(calls));
  co_return verdicts;
}

Task<Status> MaintenanceContext::visit_chunks(
    StorageTarget target, ChunkRange range,
    std::function<Task<Status>(ChunkList)> visit_page) const {
  const auto limit = static_cast<uint32_t>(options.page_chunk_count);
  while (true) {
    CO_ASSIGN_OR_RETURN(ChunkList page, co_await peers.get_maintenance_path(target.node)
                                            .call(ListChunksRequest{range, limit, target.disk},
                                                  options.call_timeout));
    if (page.empty()) co_return Status();
    const bool is_last = page.size() < limit;
    range.cursor = page.back().id;
    CO_RETURN_IF_ERROR(co_await visit_page(std::move(page)));
    if (is_last) co_return Status();
  }
}

}  // namespace reelfs::chunk
