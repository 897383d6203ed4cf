#include "metadata/usage/auditor.h"

#include "metadata/usage/initial_count.h"

namespace reelfs::metadata::usage {
namespace {

constexpr Duration kAuditRequestDuration = 200ms;
constexpr Duration kAuditIdleTimeout = 15s;
constexpr size_t kAuditPageSize = 64;
constexpr size_t kMaximumAuditFindingCount = 100;

struct DirectoryPage {
  std::vector<storage::Row> rows;
  // The page has the rows of every directory below this one.
  InodeId end;
};

DirectoryPage scan_directory_page(storage::View& view, Table table, InodeId first_directory) {
  DirectoryPage page{view.scan_rows(Key(table, first_directory.value), Key(table).get_prefix_end(),
                                    kAuditPageSize)};
  page.end = page.rows.size() < kAuditPageSize ? kEndOfInodes
                                               : parse_key_inode(page.rows.back().key).get_next();
  return page;
}

}  // namespace

Task<Result<AuditUsageRequest::Response>> Auditor::continue_audit(uint64_t id) {
  const CountState& state = tracker_.get_state();
  const TimePoint end_time = get_loop().get_time() + kAuditRequestDuration;
  const bool is_new = !audits_.contains(id);
  if (is_new) audits_[id] = std::make_shared<Audit>(Audit{state.generation});
  const std::shared_ptr<Audit> audit = audits_[id];
  audit->expiry_time = end_time + kAuditIdleTimeout;
  if (is_new) {
    tracker_.maintain_count(std::shared_ptr<PartialCount>(audit, &audit->count));
    leader_.spawn_task(expire_audit(id));
  }
  while (audit->next_total != kEndOfInodes) {
    if (get_loop().get_time() >= end_time) co_return std::nullopt;
    co_await sleep_for(Duration());
    CO_RETURN_IF_ERROR(
        co_await leader_.get_leadership().evaluate_step([&](storage::View& view) -> Status {
          if (state.generation != audit->generation || state.next_inode != kEndOfInodes) {
            return make_error(ErrorCode::kConflict, "shard {} is counting its inodes",
                              leader_.get_shard_id());
          }
          audit_page(view, *audit);
          return {};
        }));
  }
  // The tracker no longer updates it.
  audit->count = {};
  co_return audit->findings;
}

Task<> Auditor::expire_audit(uint64_t id) {
  while (get_loop().get_time() < audits_.at(id)->expiry_time) co_await sleep_for(kAuditIdleTimeout);
  audits_.erase(id);
}

// `audit` changes only after the last read.
void Auditor::audit_page(storage::View& view, Audit& audit) const {
  if (audit.next_total == kEndOfInodes) return;
  if (audit.count.next_inode != kEndOfInodes) {
    const PartialCount page = count_inode_page(view, audit.count.next_inode);
    for (const auto& [directory, usage] : page.usage) audit.count.usage[directory] += usage;
    audit.count.next_inode = page.next_inode;
  } else if (audit.next_local_usage != kEndOfInodes) {
    compare_local_usage(view, audit);
  } else {
    compare_parents(view, audit);
  }
  if (audit.findings.size() > kMaximumAuditFindingCount)
    audit.findings.resize(kMaximumAuditFindingCount);
}

void Auditor::compare_local_usage(storage::View& view, Audit& audit) const {
  const InodeId begin = std::max(audit.next_local_usage, kRootInode);
  const DirectoryPage page = scan_directory_page(view, Table::kLocalUsage, begin);
  struct Comparison {
    TreeUsage stored;
    TreeUsage expected;
  };
  std::map<InodeId, Comparison> comparisons;
  const auto add_range = [&](const UsageByDirectory& usage, TreeUsage Comparison::* field) {
    for (auto next = usage.lower_bound(begin); next != usage.lower_bound(page.end); ++next)
      comparisons[next->first].*field += next->second;
  };
  for (const storage::Row& row : page.rows)
    comparisons[parse_key_inode(row.key)].stored = storage::decode_row<TreeUsage>(row.value);
  add_range(tracker_.get_deltas(), &Comparison::stored);
  add_range(audit.count.usage, &Comparison::expected);
  for (const auto& [directory, comparison] : comparisons) {
    if (comparison.stored == comparison.expected) continue;
    audit.findings.push_back(
        fmt::format("directory {} has {} on shard {}, but its inodes there have {}", directory,
                    describe_usage(comparison.stored), leader_.get_shard_id(),
                    describe_usage(comparison.expected)));
  }
  audit.next_local_usage = page.end;
}

void Auditor::compare_parents(storage::View& view, Audit& audit) const {
  const DirectoryPage page = scan_directory_page(view, Table::kUsageTotal, audit.next_total);
  std::vector<std::string> findings;
  const auto compare_rows = [&] {
    for (const storage::Row& row : page.rows) {
      const InodeId directory = parse_key_inode(row.key);
      if (tracker_.get_unreported_sources().contains({directory, SourceKind::kTotal})) continue;
      const InodeId reported_parent = storage::decode_row<TotalRow>(row.value).reported_parent;
      const InodeId parent = load_parent(view, directory);
      if (reported_parent == parent) continue;
      findings.push_back(
          fmt::format("directory {} is counted in directory {}, but its parent is {}", directory,
                      reported_parent, parent));
    }
  };
  view.read_with_prefetch(compare_rows, [&] {
    std::vector<std::string> keys;
    keys.reserve(page.rows.size());
    for (const storage::Row& row : page.rows)
      keys.emplace_back(make_inode_key(parse_key_inode(row.key)));
    return keys;
  });
  audit.findings.insert(audit.findings.end(), findings.begin(), findings.end());
  audit.next_total = page.end;
}

}  // namespace reelfs::metadata::usage
