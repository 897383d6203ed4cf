// Confirms the suspects of a tree scan while clients change the tree.
//
// A round reads the suspects' witness rows, then the intents, scans the tree again, and reads the
// intents and the witnesses once more. If a witness is unchanged and no intent names its inode, no
// operation on it overlapped the scan, so a suspect that the scan found again is real.
#include <algorithm>
#include <map>
#include <set>

#include "admin/fsck/checks.h"
#include "admin/fsck/tree_scan.h"
#include "metadata/transaction/rows.h"
#include "runtime/test_hooks.h"
#include "server/requests.h"

namespace reelfs::admin::fsck {
namespace {

// A split moves entries without changing their inodes, so a round that overlaps one is repeated.
// One entry takes part in only a few splits, so a suspect that survives this many rounds is real.
constexpr int kMaximumRoundCount = 8;

using RowHashes = std::map<RowAddress, std::optional<uint64_t>>;

struct Activity {
  // The inodes that some intent names.
  std::set<InodeId> busy_inodes;
  // The number of partitions that splits have ever created.
  uint64_t layout_entry_count = 0;
  bool has_pending_split = false;
};

template <typename Step>
void record_step(const Step& step, Activity& activity) {
  if constexpr (requires { step.inode; }) activity.busy_inodes.insert(step.inode);
  if constexpr (requires { step.directory; }) activity.busy_inodes.insert(step.directory);
  if constexpr (requires { step.target; }) {
    if (step.target) activity.busy_inodes.insert(step.target->inode);
  }
  if constexpr (requires { step.expected.target; }) {
    if (step.expected.target) activity.busy_inodes.insert(step.expected.target->inode);
  }
  using metadata::AdoptPartition;
  using metadata::ExtendLayout;
  using metadata::ShrinkPartition;
  activity.has_pending_split |= std::is_same_v<Step, AdoptPartition> ||
                                std::is_same_v<Step, ExtendLayout> ||
                                std::is_same_v<Step, ShrinkPartition>;
}

Task<Status> read_shard_activity(Context& context, ShardId shard, Activity& activity) {
  const auto record = [&](const auto& step) { record_step(step, activity); };
  CO_RETURN_IF_ERROR(co_await context.scan_table<metadata::IntentRow>(
      shard, metadata::Table::kIntent, 2,
      [&](std::string_view /*key*/, const metadata::IntentRow& intent) {
        for (const metadata::Check& check : intent.steps.checks) std::visit(record, check);
        for (const metadata::Effect& effect : intent.steps.effects) std::visit(record, effect);
      }));
  co_return co_await context.scan_table<metadata::LayoutRow>(
      shard, metadata::Table::kLayout, 1,
      [&](std::string_view /*key*/, const metadata::LayoutRow& layout) {
        activity.layout_entry_count += layout.size();
      });
}

Task<Result<Activity>> read_activity(Context& context) {
  CO_RETURN_IF_ERROR(co_await context.get_connection().refresh_map());
  Activity activity;
  CO_RETURN_IF_ERROR(co_await context.visit_shards(
      context.get_connection().get_map().shards.size(),
      [&](ShardId shard) { return read_shard_activity(context, shard, activity); }));
  co_return activity;
}

Task<Status> hash_shard_rows(Context& context, ShardId shard, RowHashes& hashes) {
  auto next = hashes.lower_bound({shard, metadata::Table(), InodeId()});
  const auto end = hashes.lower_bound({shard.get_next(), metadata::Table(), InodeId()});
  while (next != end) {
    server::HashRowsRequest request;
    for (auto row = next; row != end && request.keys.size() < server::kMaximumReadKeyCount; ++row) {
      request.keys.emplace_back(metadata::Key(row->first.table, row->first.inode.value));
    }
    CO_ASSIGN_OR_RETURN(const auto values,
                        co_await context.get_connection().get_router().call_leader(
                            shard, std::move(request), kShardCallTimeout));
    for (const std::optional<uint64_t>& value : values) (next++)->second = value;
  }
  co_return Status();
}

// A row of a shard that does not exist is absent.
Task<Result<RowHashes>> hash_witnesses(Context& context, const std::vector<Suspect>& suspects) {
  CO_RETURN_IF_ERROR(co_await context.get_connection().refresh_map());
  RowHashes hashes;
  for (const Suspect& suspect : suspects) {
    for (const RowAddress& witness : suspect.witnesses) hashes.try_emplace(witness);
  }
  CO_RETURN_IF_ERROR(co_await context.visit_shards(
      context.get_connection().get_map().shards.size(),
      [&](ShardId shard) { return hash_shard_rows(context, shard, hashes); }));
  co_return hashes;
}

// Keeps the suspects that are confirmed. Returns false if a split overlapped the round.
Task<Result<bool>> confirm_suspects(Context& context, std::vector<Suspect>& suspects) {
  CO_ASSIGN_OR_RETURN(const RowHashes hashes_before, co_await hash_witnesses(context, suspects));
  CO_ASSIGN_OR_RETURN(const Activity before, co_await read_activity(context));
  CO_ASSIGN_OR_RETURN(const TreeScan scan, co_await scan_tree(context));
  std::set<std::string_view> descriptions;
  for (const Suspect& suspect : scan.suspects) descriptions.insert(suspect.finding.description);
  std::erase_if(suspects, [&](const Suspect& suspect) {
    return !descriptions.contains(suspect.finding.description);
  });
  CO_ASSIGN_OR_RETURN(const Activity after, co_await read_activity(context));
  CO_ASSIGN_OR_RETURN(const RowHashes hashes_after, co_await hash_witnesses(context, suspects));
  std::erase_if(suspects, [&](const Suspect& suspect) {
    return std::ranges::any_of(suspect.witnesses, [&](const RowAddress& witness) {
      return hashes_before.at(witness) != hashes_after.at(witness) ||
             before.busy_inodes.contains(witness.inode) ||
             after.busy_inodes.contains(witness.inode);
    });
  });
  co_return !before.has_pending_split && !after.has_pending_split &&
      before.layout_entry_count == after.layout_entry_count;
}

}  // namespace

Task<Status> check_tree(Context& context) {
  context.begin_phase("checking the tree");
  CO_ASSIGN_OR_RETURN(TreeScan scan, co_await scan_tree(context));
  FsckReport& report = context.get_report();
  report.inode_count = scan.inode_count;
  report.directory_count = scan.directory_count;
  report.entry_count = scan.entry_count;

  bool is_conclusive = false;
  for (int round = 0; round < kMaximumRoundCount && !is_conclusive && !scan.suspects.empty();
       ++round) {
    record_coverage("fsck.recheck_tree");
    context.begin_phase(fmt::format("rechecking {} suspects", scan.suspects.size()));
    co_await sleep_for(context.get_options().recheck_delay);
    CO_ASSIGN_OR_RETURN(is_conclusive, co_await confirm_suspects(context, scan.suspects));
  }
  for (Suspect& suspect : scan.suspects)
    context.add_finding(suspect.finding.kind, std::move(suspect.finding.description));
  if (scan.is_truncated) {
    co_return make_error(ErrorCode::kOutOfRange,
                         "too many rows are inconsistent or changed during the check");
  }
  co_return Status();
}

}  // namespace reelfs::admin::fsck
