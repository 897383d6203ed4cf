// Each shard compares its local usage with its inodes. This file compares every contribution with
// its source, and every total with its contributions, so the totals follow by induction.
#include <absl/container/btree_map.h>

#include "admin/fsck/checks.h"
#include "metadata/usage/messages.h"

namespace reelfs::admin::fsck {
namespace {

using metadata::Table;
namespace usage = metadata::usage;

constexpr Duration kUsagePollInterval = 500ms;
// Several report intervals.
constexpr Duration kMinimumUsageSettleTimeout = 10s;

// A directory and a contributor. With InodeId() as the latter, it stands for the directory's total.
using UsageId = std::pair<InodeId, InodeId>;
// The expected value minus the stored one. Equal values have no element.
using UsageDifferences = absl::btree_map<UsageId, TreeUsage>;

void add_difference(UsageDifferences& differences, UsageId id, const TreeUsage& difference) {
  if (id.first == InodeId()) return;
  const auto sum = differences.try_emplace(id).first;
  sum->second += difference;
  if (sum->second.is_zero()) differences.erase(sum);
}

Task<Status> audit_shard(Context& context, ShardId shard) {
  const usage::AuditUsageRequest request{get_loop().generate_random()};
  usage::AuditUsageRequest::Response findings;
  while (!findings) {
    CO_ASSIGN_OR_RETURN(findings, co_await context.call_shard(shard, request));
  }
  for (std::string& finding : *findings)
    context.add_finding(DamageKind::kWrongUsage, std::move(finding));
  co_return Status();
}

Task<Status> scan_usage_rows(Context& context, ShardId shard, UsageDifferences& differences) {
  CO_RETURN_IF_ERROR(co_await context.scan_table<TreeUsage>(
      shard, Table::kLocalUsage, 1, [&](std::string_view key, const TreeUsage& value) {
        add_difference(differences,
                       {usage::parse_key_inode(key), usage::make_shard_contributor(shard)}, value);
      }));
  CO_RETURN_IF_ERROR(co_await context.scan_table<usage::TotalRow>(
      shard, Table::kUsageTotal, 1, [&](std::string_view key, const usage::TotalRow& total) {
        const InodeId directory = usage::parse_key_inode(key);
        add_difference(differences, {total.reported_parent, directory}, total.usage);
        add_difference(differences, {directory, InodeId()}, -total.usage);
      }));
  co_return co_await context.scan_table<TreeUsage>(
      shard, Table::kUsageContribution, 2, [&](std::string_view key, const TreeUsage& value) {
        const InodeId directory = usage::parse_key_inode(key);
        add_difference(differences, {directory, InodeId(metadata::Key::parse_integer(key, 1))},
                       -value);
        add_difference(differences, {directory, InodeId()}, value);
      });
}

Task<Result<TreeUsage>> read_usage_row(Context& context, ShardId shard, metadata::Key key,
                                       size_t integer_count) {
  CO_ASSIGN_OR_RETURN(const auto row,
                      co_await context.read_row<TreeUsage>(shard, key, integer_count));
  co_return row.value_or(TreeUsage());
}

Task<Result<usage::TotalRow>> read_total_row(Context& context, InodeId directory) {
  CO_ASSIGN_OR_RETURN(const auto row,
                      co_await context.read_row<usage::TotalRow>(
                          get_home_shard(directory), usage::make_total_key(directory), 1));
  co_return row.value_or(usage::TotalRow());
}

// Reads the rows of `id` again. Returns an empty string if they agree.
Task<Result<std::string>> describe_usage_difference(Context& context, UsageId id) {
  const auto [directory, contributor] = id;
  const ShardId shard = get_home_shard(directory);
  TreeUsage stored;
  TreeUsage expected;
  std::string source = "its contributions";
  if (contributor == InodeId()) {
    CO_ASSIGN_OR_RETURN(const usage::TotalRow total, co_await read_total_row(context, directory));
    stored = total.usage;
    const metadata::Key prefix(Table::kUsageContribution, directory.value);
    CO_RETURN_IF_ERROR(co_await context.scan_range<TreeUsage>(
        shard, std::string(prefix), std::string(prefix.get_prefix_end()), 2,
        [&](std::string_view /*key*/, const TreeUsage& value) { expected += value; }));
  } else {
    const ShardId sender = get_home_shard(contributor);
    CO_ASSIGN_OR_RETURN(
        stored, co_await read_usage_row(context, shard,
                                        usage::make_contribution_key(directory, contributor), 2));
    if (contributor == usage::make_shard_contributor(sender)) {
      source = fmt::format("shard {}", sender);
      CO_ASSIGN_OR_RETURN(
          expected,
          co_await read_usage_row(context, sender, usage::make_local_usage_key(directory), 1));
    } else {
      source = fmt::format("directory {}", contributor);
      CO_ASSIGN_OR_RETURN(const usage::TotalRow total,
                          co_await read_total_row(context, contributor));
      if (total.reported_parent == directory) expected = total.usage;
    }
  }
  if (stored == expected) co_return std::string();
  co_return fmt::format("directory {} counts {} for {}, instead of {}", directory,
                        describe_usage(stored), source, describe_usage(expected));
}

// Reports the differences whose rows do not change, since the others are reports in progress.
Task<Status> recheck_usage_differences(Context& context, const UsageDifferences& differences) {
  std::map<UsageId, std::string> suspects;
  for (const auto& [id, difference] : differences) {
    CO_ASSIGN_OR_RETURN(std::string description, co_await describe_usage_difference(context, id));
    if (!description.empty()) suspects[id] = std::move(description);
    if (suspects.size() >= context.get_options().maximum_finding_count) break;
  }
  const TimePoint deadline = get_loop().get_time() + std::max(context.get_options().settle_timeout,
                                                              kMinimumUsageSettleTimeout);
  while (!suspects.empty() && get_loop().get_time() < deadline) {
    co_await sleep_for(kUsagePollInterval);
    for (auto& [id, description] : std::exchange(suspects, {})) {
      CO_ASSIGN_OR_RETURN(const std::string current,
                          co_await describe_usage_difference(context, id));
      if (current == description) suspects[id] = std::move(description);
    }
  }
  for (auto& [id, description] : suspects)
    context.add_finding(DamageKind::kWrongUsage, std::move(description));
  co_return Status();
}

}  // namespace

Task<Status> check_usage(Context& context) {
  const std::shared_ptr<const ClusterMap> map = context.get_connection().share_map();
  if (!map->has_complete_usage()) co_return Status();
  context.begin_phase("checking usage");
  UsageDifferences differences;
  CO_RETURN_IF_ERROR(co_await context.visit_shards(
      map->shards.size(), [&](ShardId shard) { return audit_shard(context, shard); }));
  CO_RETURN_IF_ERROR(co_await context.visit_shards(map->shards.size(), [&](ShardId shard) {
    return scan_usage_rows(context, shard, differences);
  }));
  CO_RETURN_IF_ERROR(co_await recheck_usage_differences(context, differences));
  if (context.has_finding(DamageKind::kWrongUsage))
    context.get_repair_plan().wrong_usage_generation = map->usage_generation;
  co_return Status();
}

}  // namespace reelfs::admin::fsck
