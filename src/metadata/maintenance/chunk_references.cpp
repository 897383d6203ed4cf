#include "metadata/maintenance/chunk_references.h"

#include <algorithm>

#include "metadata/content/content_rows.h"
#include "metadata/snapshot/history.h"

namespace reelfs::metadata::file {
namespace {

constexpr size_t kReferencePageRowCount = 1024;

// The history follows the blocks, so a scan finds the rows that enter it meanwhile.
Result<chunk::ChunkReferencePage> scan_chunk_references(
    storage::View& view, const chunk::ListChunkReferencesRequest& request) {
  const Key history(Table::kHistory, Table::kBlock);
  const bool is_history = request.cursor >= std::string_view(history);
  const Key table = is_history ? history : Key(Table::kBlock);
  const std::vector<storage::Row> rows =
      view.scan_rows(std::max<std::string_view>(request.cursor, table), table.get_prefix_end(),
                     kReferencePageRowCount);
  chunk::ChunkReferencePage page;
  for (const storage::Row& row : rows) {
    const std::optional<Bytes> value =
        is_history ? snapshot::HistoryRow::parse_row(row).value : row.value;
    if (!value) continue;
    std::ranges::copy_if(list_chunks(storage::decode_row<ExtentList>(*value)),
                         std::back_inserter(page.chunks), [&](const chunk::ChunkReference& chunk) {
                           return std::ranges::binary_search(request.groups, chunk.group);
                         });
  }
  if (rows.size() == kReferencePageRowCount) {
    page.next_cursor = storage::get_successor_key(rows.back().key);
  } else if (!is_history) {
    page.next_cursor.emplace(history);
  }
  return page;
}

}  // namespace

Task<Result<chunk::ChunkReferencePage>> list_chunk_references(
    ShardLeader& leader, chunk::ListChunkReferencesRequest request) {
  co_return co_await leader.get_leadership().execute_step(
      [&](storage::View& view) { return scan_chunk_references(view, request); });
}

}  // namespace reelfs::metadata::file
