#include "server/row_summaries.h"

#include <absl/container/flat_hash_map.h>

#include "metadata/content/content_rows.h"

namespace reelfs::server {
namespace {

using metadata::Key;
using metadata::Table;

// Bounds the duration of a CompareBlocksRequest.
constexpr size_t kMaximumBlockPageCount = 64;
// A page occupies the lane for well under a millisecond.
constexpr size_t kPageRowLimit = 1024;
constexpr size_t kPageByteLimit = size_t{2} << 20;

RowPage read_page(storage::View& view, const ScanRowsRequest& request) {
  RowPage page{view.scan_rows(request.begin, request.end, kPageRowLimit)};
  page.is_last = page.rows.size() < kPageRowLimit;
  size_t byte_count = 0;
  for (size_t index = 0; index < page.rows.size(); ++index) {
    if (byte_count > kPageByteLimit) {
      page.rows.resize(index);
      page.is_last = false;
      break;
    }
    byte_count += page.rows[index].value.size();
  }
  return page;
}

Task<Result<RowPage>> read_table_page(storage::Leadership& leadership, Table table,
                                      const std::string& begin) {
  return read_row_page(leadership, {std::max(begin, std::string(Key(table))),
                                    std::string(Key(table).get_prefix_end())});
}

std::optional<std::string> get_next_key(const RowPage& page) {
  if (page.is_last) return std::nullopt;
  return storage::get_successor_key(page.rows.back().key);
}

InodeId parse_key_inode(std::string_view key) { return InodeId(Key::parse_integer(key, 0)); }

bool is_plain_inode(const metadata::InodeRow& row) {
  return row.type != FileType::kDirectory && row.link_count == 1 && row.link_row_count == 0 &&
         row.link_directory != InodeId();
}

}  // namespace

void BlockSummary::add_block(std::string_view key) {
  ++block_count;
  end_index = Key::parse_integer(key, 1) + 1;
}

bool BlockSummary::matches_inode(const metadata::InodeRow& row) const {
  return block_count == row.block_count &&
         end_index <= metadata::file::get_covering_blocks({0, row.size}).end;
}

uint16_t hash_link_directory(InodeId inode, InodeId directory) {
  const Key bytes(Table::kLink, inode.value, directory.value);
  return static_cast<uint16_t>(compute_keyed_hash({}, bytes) | 1U);
}

Task<Result<RowPage>> read_row_page(storage::Leadership& leadership, ScanRowsRequest request) {
  if (leadership.get_shard_id() == kControllerShard) {
    co_return make_error(ErrorCode::kNotPermitted, "the controller shard holds the cluster's keys");
  }
  co_return co_await leadership.execute_step(
      [&](storage::View& view) -> Result<RowPage> { return read_page(view, request); });
}

Task<Result<InodeSummary>> summarize_inodes(storage::Leadership& leadership, std::string begin) {
  CO_ASSIGN_OR_RETURN(RowPage page, co_await read_table_page(leadership, Table::kInode, begin));
  InodeSummary summary{.next_key = get_next_key(page)};
  InodeId previous_id;
  for (storage::Row& row : page.rows) {
    const auto inode = decode_well_formed_row<metadata::InodeRow>(row, 1);
    if (!inode || !is_plain_inode(*inode) ||
        get_home_shard(parse_key_inode(row.key)) != leadership.get_shard_id()) {
      summary.other_rows.push_back(std::move(row));
      continue;
    }
    const InodeId id = parse_key_inode(row.key);
    summary.plain_inodes.push_back({id.value - std::exchange(previous_id, id).value, inode->type,
                                    hash_link_directory(id, inode->link_directory)});
  }
  co_return summary;
}

Task<Result<EntrySummary>> summarize_entries(storage::Leadership& leadership, std::string begin,
                                             const ShardRouter& router) {
  CO_ASSIGN_OR_RETURN(RowPage page, co_await read_table_page(leadership, Table::kBucket, begin));
  EntrySummary summary{.next_key = get_next_key(page)};
  for (storage::Row& row : page.rows) {
    const auto bucket = decode_well_formed_row<metadata::BucketRow>(row, 2);
    if (!bucket || bucket->size() != 1 || bucket->front().target.type == FileType::kDirectory ||
        compute_name_hash(router.get_map(), bucket->front().name) !=
            metadata::parse_bucket_hash(row.key)) {
      summary.other_rows.push_back(std::move(row));
      continue;
    }
    const InodeId directory = parse_key_inode(row.key);
    const NameHash hash = metadata::parse_bucket_hash(row.key);
    if (summary.plain_entries.empty() || summary.plain_entries.back().directory != directory)
      summary.plain_entries.push_back({directory, hash});
    PlainEntries& entries = summary.plain_entries.back();
    entries.last_hash = hash;
    entries.targets.push_back({bucket->front().target.inode, bucket->front().target.type});
  }
  co_return summary;
}

Task<Result<BlockComparison>> compare_blocks(storage::Leadership& leadership, InodeId first_inode) {
  CO_ASSIGN_OR_RETURN(
      const RowPage inodes,
      co_await read_table_page(leadership, Table::kInode,
                               std::string(make_range_begin(Table::kInode, first_inode))));
  BlockComparison comparison{.row_count = inodes.rows.size()};
  if (!inodes.is_last) {
    if (!decode_well_formed_row<metadata::InodeRow>(inodes.rows.back(), 1)) co_return comparison;
    comparison.next_inode = parse_key_inode(inodes.rows.back().key).get_next();
  }
  absl::flat_hash_map<InodeId, BlockSummary> summaries;
  std::optional<std::string> begin(make_range_begin(Table::kBlock, first_inode));
  const std::string end(make_range_end(Table::kBlock, comparison.next_inode));
  for (size_t page_count = 0; begin; ++page_count) {
    if (page_count == kMaximumBlockPageCount) co_return comparison;
    CO_ASSIGN_OR_RETURN(const RowPage blocks,
                        co_await read_row_page(leadership, ScanRowsRequest{*begin, end}));
    for (const storage::Row& row : blocks.rows) {
      if (!decode_well_formed_row<metadata::file::ExtentList>(row, 2)) co_return comparison;
      summaries[parse_key_inode(row.key)].add_block(row.key);
    }
    begin = get_next_key(blocks);
  }
  for (const storage::Row& row : inodes.rows) {
    const auto inode = decode_well_formed_row<metadata::InodeRow>(row, 1);
    if (!inode) co_return comparison;
    const auto summary = summaries.extract(parse_key_inode(row.key));
    if (!(summary ? summary.mapped() : BlockSummary()).matches_inode(*inode)) co_return comparison;
  }
  comparison.is_consistent = summaries.empty();
  co_return comparison;
}

}  // namespace reelfs::server
