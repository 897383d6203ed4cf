#include "metadata/session/reclamation_cycle_log.h"

#include <algorithm>
#include <span>

#include "metadata/leader_context.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::session {
namespace {

constexpr size_t kOrphansPerStoredPage = 1024;

struct ReclamationCycleRow {
  // Later pages are left from a longer list.
  uint64_t page_count = 0;
  std::vector<AwaitedReports> awaited_reports;
};

uint64_t count_orphan_pages(size_t orphan_count) {
  return (orphan_count + kOrphansPerStoredPage - 1) / kOrphansPerStoredPage;
}

}  // namespace

Task<Result<ReclamationCycle>> ReclamationCycleLog::load_cycle() {
  ReclamationCycle cycle;
  CO_ASSIGN_OR_RETURN(const auto pages, co_await leader_.scan_table(Table::kOrphanPage));
  page_count_ = pages.size();
  stored_orphan_count_ = 0;
  if (pages.empty()) co_return cycle;
  CO_ASSIGN_OR_RETURN(const auto rows, co_await leader_.scan_table(Table::kReclamationCycle));
  if (rows.empty()) co_return cycle;
  auto row = storage::decode_row<ReclamationCycleRow>(rows.front().value);
  record_coverage("session.reclamation_cycle_inherited");
  for (const storage::Row& page : std::span(pages).first(row.page_count)) {
    const auto orphans = storage::decode_row<std::vector<InodeId>>(page.value);
    cycle.orphans.insert(cycle.orphans.end(), orphans.begin(), orphans.end());
  }
  // An interrupted store_orphans leaves inodes on two pages, which would count as two cycles.
  std::ranges::sort(cycle.orphans);
  cycle.orphans.erase(std::ranges::unique(cycle.orphans).begin(), cycle.orphans.end());
  cycle.awaited_reports = std::move(row.awaited_reports);
  co_return cycle;
}

Task<Status> ReclamationCycleLog::store_cycle(const ReclamationCycle& cycle) {
  // The pages come first: no session may leave the row while they list an inode that it holds.
  if (cycle.orphans.size() != stored_orphan_count_) {
    CO_RETURN_IF_ERROR(co_await store_orphans(cycle.orphans));
  }
  const ReclamationCycleRow row{count_orphan_pages(cycle.orphans.size()), cycle.awaited_reports};
  co_return co_await leader_.get_leadership().evaluate_step([&](storage::View& view) {
    view.put_row(Key(Table::kReclamationCycle), row);
    return Status();
  });
}

// If the term ends meanwhile, the pages are a subset of the previous list, which is safe to reclaim
// under the previous row.
Task<Status> ReclamationCycleLog::store_orphans(const std::vector<InodeId>& orphans) {
  std::span remaining(orphans);
  for (uint64_t index = 0; !remaining.empty(); ++index) {
    const auto page = remaining.first(std::min(remaining.size(), kOrphansPerStoredPage));
    CO_RETURN_IF_ERROR(co_await leader_.get_leadership().evaluate_step([&](storage::View& view) {
      view.put_row(Key(Table::kOrphanPage, index), std::vector(page.begin(), page.end()));
      return Status();
    }));
    remaining = remaining.subspan(page.size());
  }
  page_count_ = std::max(page_count_, count_orphan_pages(orphans.size()));
  stored_orphan_count_ = orphans.size();
  co_return Status();
}

Task<Status> ReclamationCycleLog::erase_cycle() {
  return leader_.get_leadership().evaluate_step([this](storage::View& view) {
    if (page_count_ > 0) view.erase_row(Key(Table::kReclamationCycle));
    while (page_count_ > 0) view.erase_row(Key(Table::kOrphanPage, --page_count_));
    stored_orphan_count_ = 0;
    return Status();
  });
}

}  // namespace reelfs::metadata::session
