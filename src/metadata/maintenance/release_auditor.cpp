#include "metadata/maintenance/release_auditor.h"

#include "chunk/deletion_check.h"
#include "metadata/leader_context.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::file {
namespace {

constexpr size_t kAuditPageRowCount = 1024;
// The first audit of a term comes after this fraction of the period, so that short terms have one.
constexpr int kFirstAuditDivisor = 10;

}  // namespace

Task<Status> ReleaseAuditor::run_audits() {
  const Duration period = leader_.get_options().files.release_audit_period;
  is_audit_due_ = true;
  co_await sleep_for(period / kFirstAuditDivisor);
  while (true) {
    if (std::exchange(is_audit_due_, false)) CO_RETURN_IF_ERROR(co_await audit_rows());
    co_await sleep_for(period);
  }
}

Task<Status> ReleaseAuditor::audit_rows() {
  const Key table(Table::kReleasedChunk);
  std::string begin(table);
  const auto scan_page = [&](storage::View& view) -> Result<std::vector<storage::Row>> {
    return view.scan_rows(begin, table.get_prefix_end(), kAuditPageRowCount);
  };
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto rows,
                        co_await leader_.get_leadership().evaluate_step(scan_page));
    if (!rows.empty()) CO_RETURN_IF_ERROR(co_await audit_page(rows));
    if (rows.size() < kAuditPageRowCount) co_return Status();
    begin = storage::get_successor_key(rows.back().key);
  }
}

Task<Status> ReleaseAuditor::audit_page(const std::vector<storage::Row>& rows) {
  std::vector<chunk::ChunkReference> chunks;
  chunks.reserve(rows.size());
  for (const storage::Row& row : rows) {
    chunks.push_back(storage::decode_row<chunk::ChunkReference>(row.value));
  }
  std::vector<bool> is_finished =
      co_await chunk::check_chunk_deletions(leader_.get_router(), chunks);
  std::vector<size_t> stored_indexes;
  chunk::FindUnreferencedChunksRequest query;
  for (size_t index = 0; index < rows.size(); ++index) {
    if (is_bug_planted("file.drop_unconfirmed_deletion")) is_finished[index] = true;
    if (is_finished[index]) continue;
    stored_indexes.push_back(index);
    query.chunks.push_back(chunks[index].id);
  }
  // The adjacent block, a snapshot or Table::kReplacedChunk may still have the chunk, and adds a
  // row when it releases it.
  const Semaphore::Permit permit = co_await verdict_mutex_.acquire();
  const uint64_t snapshot_version = leader_.get_snapshot_state_version();
  CO_ASSIGN_OR_RETURN(const auto verdicts, co_await classifier_.classify_chunks(query));
  for (size_t position = 0; position < verdicts.size(); ++position) {
    if (verdicts[position] == chunk::ChunkVerdict::kReferenced) {
      is_finished[stored_indexes[position]] = true;
    } else {
      record_coverage("file.garbage_hint_repeated");
      is_audit_due_ = true;
    }
  }
  co_return co_await leader_.get_leadership().execute_step([&](storage::View& view) {
    if (leader_.get_snapshot_state_version() != snapshot_version) {
      is_audit_due_ = true;
      return Status();
    }
    for (size_t index = 0; index < rows.size(); ++index) {
      if (is_finished[index]) view.erase_row(rows[index].key);
    }
    return Status();
  });
}

}  // namespace reelfs::metadata::file
