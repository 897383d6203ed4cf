// Confirms the suspects of a tree scan while clients change the tree, and plans their repair.
//
// The suspects' witness rows are read first. A round then reads the intents, scans the tree again,
// and reads the intents and the witnesses. If a witness is unchanged and no intent names its inode,
// no operation on it overlapped the scan. Only a split moves entries without changing a witness, so
// rounds follow until each directory has had one without a split. A suspect that all of them found
// is real, and together they have found every entry of its inode.
#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "admin/fsck/activity.h"
#include "admin/fsck/checks.h"
#include "admin/fsck/moved_entries.h"
#include "runtime/test_hooks.h"
#include "server/requests.h"

namespace reelfs::admin::fsck {
namespace {

// One entry takes part in only a few splits, so a suspect that survives this many rounds is
// reported. It is not repaired.
constexpr int kMaximumRoundCount = 8;

using RowHashes = std::map<RowAddress, std::optional<uint64_t>>;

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

// Keeps the suspects that are confirmed. Returns the directories whose split overlapped the round.
Task<Result<std::set<InodeId>>> confirm_suspects(Context& context, const RowHashes& hashes_before,
                                                 TreeScan& first_scan, EntriesByInode& entries) {
  std::vector<Suspect>& suspects = first_scan.suspects;
  CO_ASSIGN_OR_RETURN(ObservedScan observed, co_await scan_tree_with_activity(context, entries));
  const TreeScan& scan = observed.scan;
  for (const InodeId inode : scan.inodes_with_surplus_names) {
    if (first_scan.inodes_with_surplus_names.contains(inode)) context.record_surplus_name();
  }
  std::set<std::string_view> descriptions;
  for (const Suspect& suspect : scan.suspects) descriptions.insert(suspect.finding.description);
  std::erase_if(suspects, [&](const Suspect& suspect) {
    return !descriptions.contains(suspect.finding.description);
  });
  CO_ASSIGN_OR_RETURN(const RowHashes hashes_after, co_await hash_witnesses(context, suspects));
  std::erase_if(suspects, [&](const Suspect& suspect) {
    return std::ranges::any_of(suspect.witnesses, [&](const RowAddress& witness) {
      return hashes_before.at(witness) != hashes_after.at(witness) ||
             observed.busy_inodes.contains(witness.inode);
    });
  });
  co_return std::move(observed.split_directories);
}

// True if the first witness of `suspect` is an inode for RepairLinksRequest.
bool concerns_links(const Suspect& suspect) {
  using enum DamageKind;
  constexpr std::array kKinds = {kDirectoryLoop,  kOrphanInode, kDanglingEntry,
                                 kWrongLinkCount, kWrongParent, kWrongLinkDirectory,
                                 kMisplacedEntry};
  return std::ranges::count(kKinds, suspect.finding.kind) > 0;
}

void plan_repairs(const std::vector<Suspect>& suspects, const RowHashes& hashes,
                  EntriesByInode& entries, RepairPlan& plan) {
  std::set<RowAddress> inodes;
  std::set<InodeId> loop_members;
  std::set<std::pair<ShardId, InodeId>> partitions;
  for (const Suspect& suspect : suspects) {
    if (concerns_links(suspect)) inodes.insert(suspect.witnesses.front());
    if (suspect.finding.kind == DamageKind::kDirectoryLoop) {
      loop_members.insert(suspect.witnesses.front().inode);
    }
    for (const RowAddress& row : suspect.witnesses) {
      if (row.table != metadata::Table::kInode) partitions.emplace(row.shard, row.inode);
    }
  }
  for (const RowAddress& row : inodes) {
    plan.links.emplace(
        row.shard, RepairLinksRequest{row.inode, hashes.at(row), std::move(entries.at(row.inode)),
                                      loop_members.contains(row.inode)});
  }
  for (const auto& [shard, directory] : partitions) {
    plan.partitions.emplace(shard, RepairPartitionRequest{directory});
  }
}

}  // namespace

Task<Status> check_tree(Context& context) {
  context.begin_phase("checking the tree");
  EntriesByInode entries;
  CO_ASSIGN_OR_RETURN(TreeScan scan, co_await scan_tree(context, entries));
  FsckReport& report = context.get_report();
  report.inode_count = scan.inode_count;
  report.directory_count = scan.directory_count;
  report.entry_count = scan.entry_count;

  std::set<InodeId> directories_with_wrong_ranges;
  for (const Suspect& suspect : scan.suspects) {
    if (concerns_links(suspect)) entries.try_emplace(suspect.witnesses.front().inode);
    if (suspect.finding.kind == DamageKind::kWrongPartitionRanges)
      directories_with_wrong_ranges.insert(suspect.witnesses.front().inode);
  }
  RowHashes hashes;
  // The directories that have split in every round.
  std::set<InodeId> unstable_directories;
  bool is_conclusive = false;
  for (int round = 0; round < kMaximumRoundCount && !is_conclusive && !scan.suspects.empty();
       ++round) {
    record_coverage("fsck.recheck_tree");
    context.begin_phase(fmt::format("rechecking {} suspects", scan.suspects.size()));
    co_await sleep_for(context.get_options().recheck_delay);
    if (round == 0) {
      CO_ASSIGN_OR_RETURN(hashes, co_await hash_witnesses(context, scan.suspects));
    }
    CO_ASSIGN_OR_RETURN(const std::set<InodeId> split_directories,
                        co_await confirm_suspects(context, hashes, scan, entries));
    if (round == 0) unstable_directories = split_directories;
    std::erase_if(unstable_directories,
                  [&](InodeId directory) { return !split_directories.contains(directory); });
    is_conclusive = unstable_directories.empty();
  }
  if (is_conclusive) plan_repairs(scan.suspects, hashes, entries, context.get_repair_plan());
  for (Suspect& suspect : scan.suspects)
    context.add_finding(suspect.finding.kind, std::move(suspect.finding.description));
  if (!context.get_repair_plan().is_empty()) {
    CO_RETURN_IF_ERROR(co_await plan_name_restoration(context, directories_with_wrong_ranges,
                                                      scan.inodes_with_missing_names));
  }
  context.get_repair_plan().omits_suspects = scan.is_truncated;
  context.get_repair_plan().omits_new_targets =
      scan.has_omitted_new_targets && context.has_finding(DamageKind::kDanglingEntry);
  co_return Status();
}

}  // namespace reelfs::admin::fsck
