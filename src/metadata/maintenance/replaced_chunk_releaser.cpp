#include "metadata/maintenance/replaced_chunk_releaser.h"

#include "metadata/content/content_rows.h"
#include "metadata/leader_context.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::file {
namespace {

constexpr size_t kReplacedPageRowCount = 1024;
constexpr Duration kReplacedScanPause = 1s;
constexpr Duration kRetainedInodePause = 5ms;
// Writes need compactions, so those continue while a voter is absent. Their old chunks are kept
// only while this part of the cluster is available.
constexpr uint64_t kRetentionReserveDivisor = 20;
// A file retains this multiple of its allocated bytes, plus one compaction. A compaction of all its
// data replaces more than those bytes, because chunks overlap.
constexpr uint64_t kRetentionLimitFactor = 2;

InodeId parse_row_inode(const storage::Row& row) { return InodeId(Key::parse_integer(row.key, 0)); }

}  // namespace

void ReplacedChunkReleaser::add_chunks(const std::vector<chunk::ChunkReference>& chunks) {
  for (const chunk::ChunkReference& chunk : chunks) retained_bytes_[chunk.id.inode] += chunk.size;
  is_scan_due_ = true;
  scan_waiter_.notify_all();
}

bool ReplacedChunkReleaser::can_retain_chunks(InodeId inode, uint64_t allocated_bytes) const {
  const auto entry = retained_bytes_.find(inode);
  return entry == retained_bytes_.end() || entry->second / kRetentionLimitFactor < allocated_bytes;
}

Task<Status> ReplacedChunkReleaser::run_scans() {
  retained_bytes_.clear();
  is_scan_due_ = true;
  CO_RETURN_IF_ERROR(co_await load_retained_bytes());
  while (true) {
    while (!std::exchange(is_scan_due_, false)) co_await scan_waiter_.wait();
    CO_RETURN_IF_ERROR(co_await scan_rows());
    if (!is_scan_due_) retained_bytes_.clear();
    co_await sleep_for(kReplacedScanPause);
  }
}

Task<Result<std::vector<storage::Row>>> ReplacedChunkReleaser::scan_page(std::string cursor) {
  const auto list_rows = [&](storage::View& view) -> Result<std::vector<storage::Row>> {
    return view.scan_rows(cursor, Key(Table::kReplacedChunk).get_prefix_end(),
                          kReplacedPageRowCount);
  };
  co_return co_await leader_.get_leadership().evaluate_step(list_rows);
}

Task<Status> ReplacedChunkReleaser::load_retained_bytes() {
  std::string cursor{Key(Table::kReplacedChunk)};
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto rows, co_await scan_page(cursor));
    for (const storage::Row& row : rows) {
      retained_bytes_[parse_row_inode(row)] +=
          storage::decode_row<chunk::ChunkReference>(row.value).size;
    }
    if (rows.size() < kReplacedPageRowCount) co_return Status();
    cursor = storage::get_successor_key(rows.back().key);
    // A step on cached rows does not return to the event loop.
    co_await sleep_for(Duration());
  }
}

Task<Status> ReplacedChunkReleaser::scan_rows() {
  std::string cursor{Key(Table::kReplacedChunk)};
  bool has_lagging_voter = false;
  while (true) {
    CO_ASSIGN_OR_RETURN(auto rows, co_await scan_page(cursor));
    if (rows.empty()) co_return Status();
    if (!has_lagging_voter && !co_await leader_.get_leadership().wait_for_all_voters())
      has_lagging_voter = true;
    if (has_lagging_voter && !is_cluster_almost_full()) {
      const InodeId inode = parse_row_inode(rows.front());
      CO_ASSIGN_OR_RETURN(const bool is_retained, co_await has_blocks(inode));
      if (is_retained) {
        is_scan_due_ = true;
        cursor = Key(Table::kReplacedChunk, inode.value).get_prefix_end();
        co_await sleep_for(kRetainedInodePause);
        continue;
      }
      std::erase_if(rows, [&](const storage::Row& row) { return parse_row_inode(row) != inode; });
    }
    cursor = storage::get_successor_key(rows.back().key);
    CO_RETURN_IF_ERROR(co_await release_chunks(rows));
  }
}

bool ReplacedChunkReleaser::is_cluster_almost_full() const {
  const ShardRouter& router = leader_.get_router();
  const std::optional<uint64_t> available_bytes = router.get_available_bytes();
  return available_bytes ? *available_bytes <= router.get_total_bytes() / kRetentionReserveDivisor
                         : leader_.get_leadership().is_low_on_space();
}

Task<Result<bool>> ReplacedChunkReleaser::has_blocks(InodeId inode) {
  return leader_.get_leadership().evaluate_step([inode](storage::View& view) -> Result<bool> {
    const auto row = view.get_row<InodeRow>(make_inode_key(inode));
    return row && row->block_count > 0;
  });
}

Task<Status> ReplacedChunkReleaser::release_chunks(const std::vector<storage::Row>& rows) {
  std::vector<chunk::ChunkReference> chunks;
  const auto move_rows = [&](storage::View& view) -> Status {
    chunks.clear();
    for (const storage::Row& row : rows) {
      chunks.push_back(storage::decode_row<chunk::ChunkReference>(row.value));
      view.erase_row(row.key);
      view.put_row(
          Key(Table::kReleasedChunk, parse_row_inode(row).value, Key::parse_integer(row.key, 1)),
          chunks.back());
    }
    return {};
  };
  const Semaphore::Permit permit = co_await auditor_.get_verdict_mutex().acquire();
  CO_RETURN_IF_ERROR(co_await leader_.get_leadership().execute_step(move_rows));
  record_coverage("file.replaced_chunks_released");
  for (const chunk::ChunkReference& chunk : chunks) {
    uint64_t& byte_count = retained_bytes_[chunk.id.inode];
    byte_count -= std::min<uint64_t>(byte_count, chunk.size);
    if (byte_count == 0) retained_bytes_.erase(chunk.id.inode);
  }
  chunk_client_.send_garbage_hints(chunks);
  auditor_.schedule_audit();
  co_return Status();
}

}  // namespace reelfs::metadata::file
