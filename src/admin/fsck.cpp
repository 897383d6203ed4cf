#include "admin/fsck.h"

#include <array>

#include "admin/fsck/checks.h"

namespace reelfs::admin {

Task<FsckReport> run_fsck(ClusterConnection& connection, FsckOptions options) {
  using Check = Task<Status> (*)(fsck::Context&);
  // Intents come first, because waiting for them settles the tree of an idle cluster.
  constexpr std::array<std::pair<std::string_view, Check>, 4> kChecks = {
      {{"transactions", fsck::check_intents},
       {"tree", fsck::check_tree},
       {"replicas", fsck::check_replicas},
       {"file data", fsck::check_chunks}}};
  fsck::Context context(connection, std::move(options));
  for (const auto& [name, check] : kChecks) {
    Status status = co_await connection.refresh_map();
    if (status) status = co_await check(context);
    if (status) continue;
    context.add_finding(DamageKind::kUnchecked,
                        fmt::format("the check of the {} did not finish: {}", name,
                                    describe_error(status.error())));
  }
  co_return std::move(context.get_report());
}

std::string_view get_damage_name(DamageKind kind) {
  constexpr std::array kNames = {"malformed_row",
                                 "directory_loop",
                                 "orphan_inode",
                                 "dangling_entry",
                                 "wrong_entry_type",
                                 "wrong_link_count",
                                 "wrong_parent",
                                 "wrong_partition_ranges",
                                 "wrong_partition_counters",
                                 "wrong_partition_permissions",
                                 "misplaced_entry",
                                 "unresolved_intent",
                                 "divergent_replica",
                                 "unreadable_chunk",
                                 "unchecked"};
  static_assert(kNames.size() == static_cast<size_t>(DamageKind::kUnchecked) + 1);
  return kNames.at(static_cast<size_t>(kind));
}

std::string format_fsck_text(const FsckReport& report) {
  std::string text = report.is_clean()
                         ? "clean\n"
                         : fmt::format("not clean: {} findings\n",
                                       report.findings.size() + report.omitted_finding_count);
  for (const Finding& finding : report.findings)
    text += fmt::format("  {}: {}\n", get_damage_name(finding.kind), finding.description);
  if (report.omitted_finding_count > 0)
    text += fmt::format("  and {} more\n", report.omitted_finding_count);
  return text +
         fmt::format(
             "checked {} inodes ({} directories), {} entries, {} shard replicas and {} chunks\n",
             report.inode_count, report.directory_count, report.entry_count, report.replica_count,
             report.chunk_count);
}

}  // namespace reelfs::admin
