#include <map>

#include "admin/fsck/checks.h"
#include "metadata/content/content_rows.h"

namespace reelfs::admin::fsck {
namespace {

using metadata::InodeRow;
using metadata::Key;
using metadata::Table;
using server::BlockSummary;

using BlockSummaries = std::map<InodeId, BlockSummary>;

// Compares each page of a shard's inodes with the blocks in the same range of inode numbers.
class BlockCheck {
 public:
  BlockCheck(Context& context, ShardId shard) : context_(context), shard_(shard) {}

  Task<Status> check_inodes() {
    for (std::optional<InodeId> first_inode = InodeId(); first_inode;) {
      std::vector<server::BlockComparison> comparisons(1);
      if (context_.can_use_summaries()) {
        CO_ASSIGN_OR_RETURN(comparisons, co_await context_.call_shard(
                                             shard_, server::CompareBlocksRequest{*first_inode}));
      }
      InodeId page_begin = *first_inode;
      for (const server::BlockComparison& comparison : comparisons) {
        context_.count_rows(comparison.row_count);
        if (!comparison.is_consistent)
          CO_RETURN_IF_ERROR(co_await check_rows(page_begin, comparison.next_inode));
        first_inode = comparison.next_inode;
        page_begin = first_inode.value_or(InodeId());
      }
    }
    co_return Status();
  }

 private:
  Task<Status> check_rows(InodeId first_inode, std::optional<InodeId> next_inode) {
    next_block_key_ = server::make_range_begin(Table::kBlock, first_inode);
    CO_RETURN_IF_ERROR(co_await context_.scan_range_pages(
        shard_, std::string(server::make_range_begin(Table::kInode, first_inode)),
        std::string(server::make_range_end(Table::kInode, next_inode)),
        [this](std::vector<storage::Row> rows) { return check_page(std::move(rows)); }));
    CO_RETURN_IF_ERROR(status_);
    co_return co_await check_range({}, server::make_range_end(Table::kBlock, next_inode));
  }

  Task<> check_page(std::vector<storage::Row> rows) {
    std::map<InodeId, InodeRow> inodes;
    for (const storage::Row& row : rows) {
      if (auto inode = context_.decode_row<InodeRow>(shard_, row, 1)) {
        inodes.emplace(InodeId(Key::parse_integer(row.key, 0)), std::move(*inode));
      }
    }
    if (inodes.empty() || !status_.has_value()) co_return;
    const Key end = Key(Table::kBlock, inodes.rbegin()->first.value).get_prefix_end();
    status_ = co_await check_range(std::move(inodes), end);
  }

  Task<Status> check_range(std::map<InodeId, InodeRow> inodes, Key end) {
    CO_ASSIGN_OR_RETURN(BlockSummaries summaries,
                        co_await summarize_blocks(std::exchange(next_block_key_, end), end));
    for (const auto& [inode, summary] : summaries) inodes.try_emplace(inode);
    for (const auto& [inode, row] : inodes) {
      if (!summaries[inode].matches_inode(row)) CO_RETURN_IF_ERROR(co_await recheck_inode(inode));
    }
    co_return Status();
  }

  // Every step that adds or erases a block changes the inode's row, or is part of an erasure.
  Task<Status> recheck_inode(InodeId inode) {
    const Key inode_key = metadata::make_inode_key(inode);
    const Key block_prefix(Table::kBlock, inode.value);
    CO_ASSIGN_OR_RETURN(const auto row_before,
                        co_await context_.read_row<InodeRow>(shard_, inode_key, 1));
    CO_ASSIGN_OR_RETURN(const auto erasure,
                        co_await context_.read_row<metadata::file::BlockRange>(
                            shard_, metadata::file::make_erasure_key(inode), 1));
    if (erasure) co_return Status();
    CO_ASSIGN_OR_RETURN(BlockSummaries summaries,
                        co_await summarize_blocks(block_prefix, block_prefix.get_prefix_end()));
    const BlockSummary summary = summaries[inode];
    if (summary.matches_inode(row_before.value_or(InodeRow()))) co_return Status();
    CO_ASSIGN_OR_RETURN(const auto row, co_await context_.read_row<InodeRow>(shard_, inode_key, 1));
    if (encode_value(row) != encode_value(row_before)) co_return Status();
    context_.add_finding(
        DamageKind::kWrongBlocks,
        fmt::format("inode {} has {} blocks up to offset {}, but {}", inode, summary.block_count,
                    summary.end_index * metadata::file::kBlockSize,
                    row ? fmt::format("block count {} and size {}", row->block_count, row->size)
                        : "does not exist"));
    context_.get_repair_plan().blocks.emplace(shard_, RepairBlocksRequest{inode});
    co_return Status();
  }

  Task<Result<BlockSummaries>> summarize_blocks(Key begin, Key end) {
    BlockSummaries summaries;
    CO_RETURN_IF_ERROR(co_await context_.scan_range<metadata::file::ExtentList>(
        shard_, std::string(begin), std::string(end), 2,
        [&](std::string_view key, const auto& /*extents*/) {
          summaries[InodeId(Key::parse_integer(key, 0))].add_block(key);
        }));
    co_return summaries;
  }

  Context& context_;
  ShardId shard_;
  Key next_block_key_{Table::kBlock};
  Status status_;
};

Task<Status> check_shard_blocks(Context& context, ShardId shard) {
  BlockCheck check(context, shard);
  co_return co_await check.check_inodes();
}

}  // namespace

Task<Status> check_blocks(Context& context) {
  context.begin_phase("checking the blocks of files");
  return context.visit_shards(context.get_connection().get_map().shards.size(),
                              [&](ShardId shard) { return check_shard_blocks(context, shard); });
}

}  // namespace reelfs::admin::fsck
