#include "metadata/file/release_auditor.h"

#include "chunk/inspection.h"
#include "metadata/file/leader_state.h"
#include "metadata/service.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::file {
namespace {

constexpr size_t kAuditPageRowCount = 1024;
constexpr size_t kMaximumFinishedRowCount = 64 * kAuditPageRowCount;
constexpr Duration kAuditCallTimeout = 2s;

// A member that returns with a copy is hinted by the others, when they compare their chunks.
bool is_deleted(const std::vector<chunk::CopyReport>& copies) {
  const auto count_copies = [&](chunk::CopyState state) {
    return std::ranges::count(copies, state, &chunk::CopyReport::state);
  };
  const auto missing_count = count_copies(chunk::CopyState::kMissing);
  return missing_count > 0 &&
         missing_count + count_copies(chunk::CopyState::kUnreachable) == std::ssize(copies);
}

}  // namespace

// A row outlives the deletion by one period, in which the chunk servers make that durable.
Task<Status> ReleaseAuditor::run_audits() {
  while (true) {
    co_await sleep_for(leader_.get_options().files.release_audit_period);
    CO_RETURN_IF_ERROR(co_await erase_finished_rows());
    if (std::exchange(is_audit_due_, false)) CO_RETURN_IF_ERROR(co_await audit_rows());
  }
}

Task<Status> ReleaseAuditor::audit_rows() {
  const Key table(Table::kReleasedChunk);
  std::string begin(table);
  const auto scan_page = [&](storage::View& view) -> Result<std::vector<storage::Row>> {
    return view.scan_rows(begin, table.get_prefix_end(), kAuditPageRowCount);
  };
  while (finished_keys_.size() < kMaximumFinishedRowCount) {
    CO_ASSIGN_OR_RETURN(const auto rows,
                        co_await leader_.get_leadership().evaluate_step(scan_page));
    if (rows.empty()) break;
    is_audit_due_ = true;
    CO_RETURN_IF_ERROR(co_await audit_page(rows));
    if (rows.size() < kAuditPageRowCount) break;
    begin = storage::get_successor_key(rows.back().key);
  }
  co_return Status();
}

Task<Status> ReleaseAuditor::audit_page(const std::vector<storage::Row>& rows) {
  std::vector<chunk::ChunkReference> chunks;
  chunks.reserve(rows.size());
  for (const storage::Row& row : rows) {
    chunks.push_back(storage::decode_row<chunk::ChunkReference>(row.value));
  }
  ShardRouter& router = leader_.get_router();
  const auto copies = co_await chunk::verify_chunk_copies(router.get_endpoint(), router.get_map(),
                                                          chunks, kAuditCallTimeout);
  std::vector<size_t> stored_indexes;
  chunk::FindUnreferencedChunksRequest query;
  for (size_t index = 0; index < rows.size(); ++index) {
    if (is_deleted(copies[index])) {
      finished_keys_.emplace_back(rows[index].key);
    } else {
      stored_indexes.push_back(index);
      query.chunks.push_back(chunks[index].id);
    }
  }
  // The adjacent block may still use the chunk, and adds its own row when it releases it.
  CO_ASSIGN_OR_RETURN(const auto verdicts,
                      co_await leader_.get_files().get_classifier().classify_chunks(query));
  std::vector<chunk::ChunkReference> garbage;
  for (size_t position = 0; position < verdicts.size(); ++position) {
    const size_t index = stored_indexes[position];
    if (verdicts[position] == chunk::ChunkVerdict::kReferenced) {
      finished_keys_.emplace_back(rows[index].key);
    } else {
      record_coverage("file.garbage_hint_repeated");
      garbage.push_back(chunks[index]);
    }
  }
  leader_.get_service().get_chunk_client().send_garbage_hints(garbage);
  co_return Status();
}

Task<Status> ReleaseAuditor::erase_finished_rows() {
  const std::vector<std::string> keys = std::exchange(finished_keys_, {});
  for (std::span remaining(keys); !remaining.empty();) {
    const auto page = remaining.first(std::min(remaining.size(), kAuditPageRowCount));
    CO_RETURN_IF_ERROR(co_await leader_.get_leadership().execute_step([&](storage::View& view) {
      for (const std::string& key : page) view.erase_row(key);
      return Status();
    }));
    remaining = remaining.subspan(page.size());
  }
  co_return Status();
}

}  // namespace reelfs::metadata::file
