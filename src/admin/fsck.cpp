#include "admin/fsck.h"

#include <algorithm>
#include <array>

#include "admin/fsck/checks.h"
#include "admin/fsck/repair.h"
#include "admin/snapshot_completeness.h"

namespace reelfs::admin {
namespace {

// One repair can uncover the next: the entries of a partition become misplaced with its removal.
constexpr int kMaximumRepairRoundCount = 8;
// Further rounds, each of which repairs FsckOptions::maximum_suspect_count rows at most.
constexpr int kMaximumPartialRoundCount = 512;

Task<> run_check(fsck::Context& context, std::string_view name,
                 Task<Status> (*check)(fsck::Context&)) {
  Status status = co_await context.get_connection().refresh_map();
  if (status) status = co_await check(context);
  if (status) co_return;
  context.add_finding(DamageKind::kUnchecked, fmt::format("the check of the {} did not finish: {}",
                                                          name, describe_error(status.error())));
}

Task<Status> check_snapshots(fsck::Context& context) {
  CO_ASSIGN_OR_RETURN(const auto snapshots,
                      co_await find_incomplete_snapshots(context.get_connection()));
  for (const auto& [epoch, description] : snapshots)
    context.add_finding(DamageKind::kIncompleteSnapshot, description);
  co_return Status();
}

Task<> check_metadata(fsck::Context& context) {
  // Intents come first, because waiting for them settles the tree of an idle cluster.
  co_await run_check(context, "transactions", fsck::check_intents);
  co_await run_check(context, "tree", fsck::check_tree);
  co_await run_check(context, "blocks", fsck::check_blocks);
  co_await run_check(context, "usage", fsck::check_usage);
  co_await run_check(context, "sessions", fsck::check_sessions);
  co_await run_check(context, "snapshots", check_snapshots);
  co_await run_check(context, "replicas", fsck::check_replicas);
}

std::string choose_remedy(fsck::Context& context) {
  if (context.get_repair_plan().is_empty()) return "";
  const Status status = fsck::check_can_repair(context);
  return fmt::format("{}run 'reelfs fsck --repair'",
                     status ? "" : describe_error(status.error()) + ", then ");
}

}  // namespace

Task<FsckReport> run_fsck(ClusterConnection& connection, FsckOptions options) {
  // For the feature version. A failure recurs in the first check, which reports it.
  std::ignore = co_await connection.refresh_map();
  std::vector<std::string> repairs;
  int round_limit = kMaximumRepairRoundCount;
  for (int round = 0;; ++round) {
    fsck::Context context(connection, options);
    co_await check_metadata(context);
    if (options.repairs_damage && round < round_limit && !context.get_repair_plan().is_empty() &&
        fsck::check_can_repair(context)) {
      const size_t previous_repair_count = repairs.size();
      std::ranges::move(co_await fsck::apply_repairs(context), std::back_inserter(repairs));
      const fsck::RepairPlan& plan = context.get_repair_plan();
      // Half, so that the creates of a busy cluster alone do not truncate a scan.
      if (plan.omits_new_targets)
        options.maximum_new_target_count = options.maximum_suspect_count / 2;
      if ((plan.omits_suspects || plan.omits_new_targets) && round < kMaximumPartialRoundCount)
        ++round_limit;
      if (repairs.size() > previous_repair_count) continue;
    }
    context.get_report().remedy = choose_remedy(context);
    if (context.get_repair_plan().omits_suspects) {
      context.add_finding(DamageKind::kUnchecked,
                          fmt::format("the check of the tree did not finish: over {} rows are "
                                      "inconsistent or changed during the check",
                                      options.maximum_suspect_count));
    }
    context.get_report().repairs = std::move(repairs);
    co_await run_check(context, "recovery", fsck::check_link_repair);
    if (options.checks_redundancy) co_await run_check(context, "file data", fsck::check_chunks);
    if (context.has_finding(DamageKind::kPartlyCorruptChunk) && context.get_report().remedy.empty())
      context.get_report().remedy =
          "run 'reelfs fsck --repair', and delete the snapshots that a partly_corrupt_chunk names";
    co_return std::move(context.get_report());
  }
}

std::string_view get_damage_name(DamageKind kind) {
  constexpr std::array kNames = {"malformed_row",
                                 "directory_loop",
                                 "orphan_inode",
                                 "dangling_entry",
                                 "wrong_entry_type",
                                 "wrong_link_count",
                                 "wrong_parent",
                                 "wrong_link_directory",
                                 "wrong_partition_ranges",
                                 "wrong_partition_counters",
                                 "wrong_partition_permissions",
                                 "misplaced_entry",
                                 "wrong_blocks",
                                 "wrong_usage",
                                 "unpurged_session",
                                 "unresolved_intent",
                                 "divergent_replica",
                                 "unreadable_chunk",
                                 "degraded_chunk",
                                 "partly_corrupt_chunk",
                                 "mixed_content",
                                 "unfinished_recovery",
                                 "incomplete_snapshot",
                                 "unchecked"};
  static_assert(kNames.size() == static_cast<size_t>(DamageKind::kUnchecked) + 1);
  return kNames.at(static_cast<size_t>(kind));
}

std::string format_findings(const FsckReport& report) {
  std::string text;
  for (const Finding& finding : report.findings)
    text += fmt::format("  {}: {}\n", get_damage_name(finding.kind), finding.description);
  if (report.omitted_finding_count > 0)
    text += fmt::format("  and {} more\n", report.omitted_finding_count);
  return text;
}

std::string format_fsck_text(const FsckReport& report) {
  std::string text = report.is_clean()
                         ? "clean\n"
                         : fmt::format("not clean: {} findings\n",
                                       report.findings.size() + report.omitted_finding_count);
  text += format_findings(report);
  if (!report.remedy.empty()) text += fmt::format("remedy: {}\n", report.remedy);
  if (report.trash_finding_count > 0) {
    text += fmt::format("{} findings concern only deleted files in the trash, and need no action\n",
                        report.trash_finding_count);
  }
  if (!report.repairs.empty()) text += fmt::format("made {} repairs\n", report.repairs.size());
  if (report.maximum_scrub_age.count() > 0) {
    text += fmt::format("did not read file data that was scrubbed or written in the last {} days\n",
                        report.maximum_scrub_age.count());
  }
  return text +
         fmt::format(
             "checked {} inodes ({} directories), {} entries, {} shard replicas and {} chunks\n",
             report.inode_count, report.directory_count, report.entry_count, report.replica_count,
             report.chunk_count);
}

}  // namespace reelfs::admin
