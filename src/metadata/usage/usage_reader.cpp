#include "metadata/usage/usage_reader.h"

#include <map>

#include "metadata/usage/messages.h"
#include "runtime/wait_for_all.h"

namespace reelfs::metadata::usage {
namespace {

// Assigns results[index] for each of `indexes`, whose directories have the home `shard`.
Task<> read_shard_usage(ShardRouter& router, ShardId shard, const std::vector<Quota>& quotas,
                        std::vector<size_t> indexes, Duration timeout,
                        std::vector<Result<TreeUsage>>& results) {
  ReadUsageRequest request;
  for (const size_t index : indexes) request.directories.push_back(quotas[index].directory);
  const auto totals = co_await router.call_leader(shard, std::move(request), timeout);
  for (size_t position = 0; position < indexes.size(); ++position) {
    Result<TreeUsage>& result = results[indexes[position]];
    if (!totals.has_value()) {
      result = make_error(totals.error());
    } else if (const std::optional<TreeUsage>& total = totals->at(position)) {
      result = *total;
    } else {
      result = make_error(ErrorCode::kStaleInode, "the directory was removed");
    }
  }
}

}  // namespace

Task<Result<TreeUsage>> read_tree_usage(ShardRouter& router, InodeId directory, Duration timeout) {
  std::vector<Quota> quotas(1);
  quotas.front().directory = directory;
  co_return (co_await read_quota_usage(router, std::move(quotas), timeout)).front();
}

Task<std::vector<Result<TreeUsage>>> read_quota_usage(ShardRouter& router,
                                                      std::vector<Quota> quotas, Duration timeout) {
  std::map<ShardId, std::vector<size_t>> indexes_by_shard;
  for (size_t index = 0; index < quotas.size(); ++index)
    indexes_by_shard[get_home_shard(quotas[index].directory)].push_back(index);
  std::vector<Result<TreeUsage>> results(quotas.size());
  std::vector<Task<>> reads;
  reads.reserve(indexes_by_shard.size());
  for (auto& [shard, indexes] : indexes_by_shard)
    reads.push_back(read_shard_usage(router, shard, quotas, std::move(indexes), timeout, results));
  co_await wait_for_all(std::move(reads));
  co_return results;
}

}  // namespace reelfs::metadata::usage
