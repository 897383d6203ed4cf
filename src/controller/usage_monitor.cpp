#include "controller/usage_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/usage/messages.h"
#include "metadata/usage/usage_reader.h"
#include "runtime/wait_for_all.h"

namespace reelfs::controller {
namespace {

constexpr Duration kUsagePollInterval = 1s;

Status check_limit(std::string_view name, const std::optional<int64_t>& limit) {
  if (!limit || (*limit > 0 && *limit <= kMaximumQuotaLimit)) return {};
  return make_error(ErrorCode::kInvalidArgument, "the {} limit is {}, but must be from 1 to {}",
                    name, *limit, kMaximumQuotaLimit);
}

bool is_limit_raised(const std::optional<int64_t>& previous, const std::optional<int64_t>& next) {
  return previous && (!next || *next > *previous);
}

}  // namespace

Status change_quotas(ClusterMap& map, const ChangeQuotasRequest& request) {
  if (map.feature_version < kFeatureVersion5)
    return make_error(ErrorCode::kNotSupported, "quotas need feature version 5");
  std::vector<Quota>& quotas = map.quotas;
  for (const InodeId directory : request.removed_directories)
    std::erase_if(quotas, [&](const Quota& quota) { return quota.directory == directory; });
  if (!request.added) return {};
  Quota added = *request.added;
  RETURN_IF_ERROR(check_limit("size", added.byte_limit));
  RETURN_IF_ERROR(check_limit("entry", added.entry_limit));
  if (!added.byte_limit && !added.entry_limit)
    return make_error(ErrorCode::kInvalidArgument, "a quota needs a size limit or an entry limit");
  const auto position = std::ranges::lower_bound(quotas, added.directory, {}, &Quota::directory);
  if (position != quotas.end() && position->directory == added.directory) {
    // A raised limit takes effect before the command returns.
    const bool is_raised = is_limit_raised(position->byte_limit, added.byte_limit) ||
                           is_limit_raised(position->entry_limit, added.entry_limit);
    added.level = is_raised ? QuotaLevel::kWithinLimits : position->level;
    *position = std::move(added);
    return {};
  }
  if (quotas.size() >= kMaximumQuotaCount) {
    return make_error(ErrorCode::kInvalidArgument, "the cluster has the maximum of {} quotas",
                      kMaximumQuotaCount);
  }
  added.level = QuotaLevel::kWithinLimits;
  quotas.insert(position, std::move(added));
  return {};
}

Task<> UsageMonitor::watch_counts() {
  for (;; co_await sleep_for(kUsagePollInterval)) {
    // A file whose directory is unknown would not be counted.
    if (!get_map_().has_link_directories || get_map_().feature_version < kFeatureVersion5) continue;
    const uint64_t generation = get_map_().usage_generation;
    if (generation != 0 && get_map_().counted_usage_generation == generation) continue;
    if (generation != 0 && !co_await request_counts(generation)) continue;
    static_cast<void>(co_await change_map_([generation](ClusterMap& map) {
      if (map.usage_generation == generation) map.counted_usage_generation = generation;
      map.usage_generation = std::max<uint64_t>(map.usage_generation, 1);
      return Status();
    }));
  }
}

Task<bool> UsageMonitor::request_counts(uint64_t generation) {
  std::vector<Task<Result<bool>>> calls;
  for (const ShardInfo& shard : get_map_().shards) {
    if (shard.is_abandoned) continue;
    calls.push_back(router_.call_leader(shard.id, metadata::usage::CountUsageRequest{generation},
                                        metadata::usage::kCountTimeout));
  }
  const std::vector<Result<bool>> replies = co_await wait_for_all(std::move(calls));
  co_return std::ranges::all_of(replies, [](const auto& reply) { return reply.value_or(false); });
}

Task<> UsageMonitor::watch_quotas() {
  for (;; co_await sleep_for(kUsagePollInterval)) co_await update_levels();
}

Task<> UsageMonitor::update_levels() {
  const std::vector<Quota> quotas = get_map_().quotas;
  const std::vector<Result<TreeUsage>> totals =
      co_await metadata::usage::read_quota_usage(router_, quotas);
  const TimePoint now = get_loop().get_time();
  std::map<InodeId, ExcessTimes> previous_times = std::exchange(excess_times_, {});
  std::map<InodeId, QuotaLevel> previous_levels = std::exchange(justified_levels_, {});
  // Each quota as it was read, and its new level.
  std::vector<std::pair<Quota, QuotaLevel>> changes;
  for (size_t index = 0; index < quotas.size(); ++index) {
    const Quota& quota = quotas[index];
    ExcessTimes& times = excess_times_[quota.directory] = previous_times[quota.directory];
    if (!totals[index].has_value() && !has_error(totals[index], ErrorCode::kStaleInode)) continue;
    const QuotaLevel justified_level = quota.compute_level(totals[index].value_or(TreeUsage()));
    // One low total may lack a tree that is being moved.
    const QuotaLevel previous_level =
        previous_levels.contains(quota.directory) ? previous_levels[quota.directory] : quota.level;
    justified_levels_[quota.directory] = justified_level;
    QuotaLevel new_level = std::min(quota.level, std::max(justified_level, previous_level));
    for (const QuotaLevel level : {QuotaLevel::kRefusesCreates, QuotaLevel::kRefusesGrowth}) {
      if (level > justified_level) {
        times.erase(level);
      } else if (now - times.try_emplace(level, now).first->second >= kQuotaConfirmationTime) {
        new_level = std::max(new_level, level);
      }
    }
    if (new_level != quota.level) changes.emplace_back(quota, new_level);
  }
  if (changes.empty()) co_return;
  static_cast<void>(co_await change_map_([&changes](ClusterMap& map) {
    for (const auto& [quota, level] : changes) {
      // An administrator may have changed the limits meanwhile.
      const auto current = std::ranges::find(map.quotas, quota);
      if (current == map.quotas.end()) continue;
      spdlog::info("the quota of directory {} {}", quota.directory, describe_quota_level(level));
      current->level = level;
    }
    return Status();
  }));
}

}  // namespace reelfs::controller
