#include "server/row_summaries.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>
#include <tuple>

#include "metadata/content/content_rows.h"
#include "runtime/test_hooks.h"

namespace reelfs::server {
namespace {

using metadata::Key;
using metadata::Table;

// Bounds the duration of the comparison of one page of inodes.
constexpr size_t kMaximumBlockPageCount = 64;
// A page occupies the lane for well under a millisecond.
constexpr size_t kPageRowLimit = 1024;
constexpr size_t kPageByteLimit = size_t{2} << 20;
// A request reads no further page after it has reached one of these or kPageByteLimit.
constexpr size_t kRequestPageLimit = 32;
constexpr Duration kRequestDurationLimit = 100ms;

RowPage read_page(storage::View& view, const ScanRowsRequest& request, size_t row_limit) {
  RowPage page{view.scan_rows(request.begin, request.end, row_limit)};
  page.is_last = page.rows.size() < row_limit;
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

// Reads the pages of one request. One round trip to the followers confirms all of them.
class PageReader {
 public:
  explicit PageReader(storage::Leadership& leadership) : leadership_(leadership) {}

  Task<Result<RowPage>> read_range_page(ScanRowsRequest request, size_t row_limit = kPageRowLimit) {
    if (leadership_.get_shard_id() == kControllerShard) {
      co_return make_error(ErrorCode::kNotPermitted,
                           "the controller shard holds the cluster's keys");
    }
    // A step on cached rows does not return to the event loop.
    if (page_count_++ > 0) co_await sleep_for(Duration());
    storage::StepReceipt receipt;
    auto page = co_await leadership_.evaluate_step(
        [&](storage::View& view) -> Result<RowPage> { return read_page(view, request, row_limit); },
        &receipt);
    newest_receipt_.index = std::max(newest_receipt_.index, receipt.index);
    if (!page) co_return page;
    for (const storage::Row& row : page->rows) byte_count_ += row.value.size();
    co_return page;
  }

  Task<Result<RowPage>> read_table_page(Table table, const std::string& begin) {
    return read_range_page(
        {std::max(begin, std::string(Key(table))), std::string(Key(table).get_prefix_end())},
        should_force_path("fsck.small_summary_page") ? 2 : kPageRowLimit);
  }

  [[nodiscard]] bool has_reached_limit() const {
    return page_count_ >= kRequestPageLimit || byte_count_ > kPageByteLimit ||
           get_loop().get_time() >= deadline_;
  }

  Task<Status> confirm_pages() { return leadership_.confirm_step(newest_receipt_); }

 private:
  storage::Leadership& leadership_;
  TimePoint deadline_ = get_loop().get_time() + kRequestDurationLimit;
  size_t page_count_ = 0;
  size_t byte_count_ = 0;
  storage::StepReceipt newest_receipt_;
};

std::optional<std::string> get_next_key(const RowPage& page) {
  if (page.is_last) return std::nullopt;
  return storage::get_successor_key(page.rows.back().key);
}

template <typename Summary>
Task<Result<std::vector<Summary>>> summarize_pages(
    storage::Leadership& leadership, Table table, std::string begin,
    std::function<Summary(std::vector<storage::Row>)> summarize_rows) {
  PageReader reader(leadership);
  std::vector<Summary> summaries;
  for (std::optional next_key(std::move(begin)); next_key;) {
    CO_ASSIGN_OR_RETURN(RowPage page, co_await reader.read_table_page(table, *next_key));
    next_key = get_next_key(page);
    summaries.emplace_back(summarize_rows(std::move(page.rows))).next_key = next_key;
    if (reader.has_reached_limit()) break;
  }
  CO_RETURN_IF_ERROR(co_await reader.confirm_pages());
  co_return summaries;
}

InodeId parse_key_inode(std::string_view key) { return InodeId(Key::parse_integer(key, 0)); }

bool is_plain_inode(const metadata::InodeRow& row) {
  return row.type != FileType::kDirectory && row.link_count == 1 && row.link_row_count == 0 &&
         row.link_directory != InodeId();
}

InodeSummary summarize_inode_rows(ShardId shard, std::vector<storage::Row> rows) {
  InodeSummary summary;
  summary.plain_inodes.reserve(rows.size());
  InodeId previous_id;
  for (storage::Row& row : rows) {
    const auto inode = decode_well_formed_row<metadata::InodeRow>(row, 1);
    if (!inode || !is_plain_inode(*inode) || get_home_shard(parse_key_inode(row.key)) != shard) {
      summary.other_rows.push_back(std::move(row));
      continue;
    }
    const InodeId id = parse_key_inode(row.key);
    summary.plain_inodes.push_back({hash_link_directory(id, inode->link_directory),
                                    id.value - std::exchange(previous_id, id).value, inode->type});
  }
  return summary;
}

EntrySummary summarize_bucket_rows(const ClusterMap& map, std::vector<storage::Row> rows) {
  EntrySummary summary;
  // The directory, type, target and name hash.
  std::vector<std::tuple<InodeId, FileType, InodeId, NameHash>> plain_entries;
  plain_entries.reserve(rows.size());
  for (storage::Row& row : rows) {
    const auto bucket = decode_well_formed_row<metadata::BucketRow>(row, 2);
    if (!bucket || bucket->size() != 1 || bucket->front().target.type == FileType::kDirectory ||
        compute_name_hash(map, bucket->front().name) != metadata::parse_bucket_hash(row.key)) {
      summary.other_rows.push_back(std::move(row));
      continue;
    }
    plain_entries.emplace_back(parse_key_inode(row.key), bucket->front().target.type,
                               bucket->front().target.inode, metadata::parse_bucket_hash(row.key));
  }
  std::ranges::sort(plain_entries);
  PlainEntries* group = nullptr;
  InodeId previous_target;
  for (const auto& [directory, type, target, hash] : plain_entries) {
    if (group == nullptr || group->directory != directory || group->type != type) {
      group = &summary.plain_entries.emplace_back(PlainEntries{directory, hash, hash, {}, type});
      previous_target = InodeId();
    }
    group->first_hash = std::min(group->first_hash, hash);
    group->last_hash = std::max(group->last_hash, hash);
    group->target_increments.push_back(target.value - std::exchange(previous_target, target).value);
  }
  return summary;
}

Task<Result<BlockComparison>> compare_inode_page(PageReader& reader, InodeId first_inode) {
  CO_ASSIGN_OR_RETURN(
      const RowPage inodes,
      co_await reader.read_table_page(Table::kInode,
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
    CO_ASSIGN_OR_RETURN(const RowPage blocks, co_await reader.read_range_page({*begin, end}));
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

}  // namespace

void BlockSummary::add_block(std::string_view key) {
  ++block_count;
  end_index = Key::parse_integer(key, 1) + 1;
}

bool BlockSummary::matches_inode(const metadata::InodeRow& row) const {
  return block_count == row.block_count &&
         end_index <= metadata::file::get_covering_blocks({0, row.size}).end;
}

Task<Result<RowPage>> read_row_page(storage::Leadership& leadership, ScanRowsRequest request) {
  PageReader reader(leadership);
  CO_ASSIGN_OR_RETURN(RowPage page, co_await reader.read_range_page(std::move(request)));
  CO_RETURN_IF_ERROR(co_await reader.confirm_pages());
  co_return page;
}

Task<Result<std::vector<InodeSummary>>> summarize_inodes(storage::Leadership& leadership,
                                                         std::string begin) {
  return summarize_pages<InodeSummary>(
      leadership, Table::kInode, std::move(begin),
      std::bind_front(summarize_inode_rows, leadership.get_shard_id()));
}

Task<Result<std::vector<EntrySummary>>> summarize_entries(storage::Leadership& leadership,
                                                          std::string begin,
                                                          const ShardRouter& router) {
  return summarize_pages<EntrySummary>(
      leadership, Table::kBucket, std::move(begin), [&router](std::vector<storage::Row> rows) {
        return summarize_bucket_rows(router.get_map(), std::move(rows));
      });
}

Task<Result<std::vector<BlockComparison>>> compare_blocks(storage::Leadership& leadership,
                                                          InodeId first_inode) {
  PageReader reader(leadership);
  std::vector<BlockComparison> comparisons;
  for (std::optional next_inode(first_inode); next_inode;) {
    CO_ASSIGN_OR_RETURN(comparisons.emplace_back(),
                        co_await compare_inode_page(reader, *next_inode));
    next_inode = comparisons.back().next_inode;
    if (reader.has_reached_limit()) break;
  }
  CO_RETURN_IF_ERROR(co_await reader.confirm_pages());
  co_return comparisons;
}

}  // namespace reelfs::server
