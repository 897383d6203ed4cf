#include "metadata/maintenance/chunk_recovery.h"

#include "metadata/leader_context.h"
#include "metadata/lease/changed_leases.h"
#include "metadata/maintenance/encoding_rows.h"
#include "metadata/maintenance/rebinding.h"
#include "runtime/backoff.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::file {
namespace {

constexpr size_t kRecoveryPageRowCount = 1024;
constexpr Duration kRecoveryPagePause = 5ms;
constexpr Duration kLeaseRecallDelay = 20ms;
constexpr Duration kFirstRecoveryRetryDelay = 1s;
constexpr Duration kMaximumRecoveryRetryDelay = 15s;

BlockId parse_block_key(std::string_view key) {
  return {InodeId(Key::parse_integer(key, 0)), Key::parse_integer(key, 1)};
}

chunk::FileWindow get_window(BlockId block) {
  return {block.inode, block.index / kBlocksPerWindow};
}

}  // namespace

void begin_chunk_recovery(storage::View& view, WriteEpoch next_write_epoch) {
  const Key key(Table::kChunkRecovery);
  ChunkRecoveryRow recovery = view.get_row<ChunkRecoveryRow>(key).value_or(ChunkRecoveryRow());
  recovery.survivors.push_back(
      {next_write_epoch, view.get_row<chunk::RewriteStamp>(Key(Table::kLastRewrite))
                             .value_or(chunk::RewriteStamp())});
  recovery.next_block = BlockId();
  view.put_row(key, recovery);
}

Task<> ChunkRecovery::run_recovery() {
  Backoff backoff(kFirstRecoveryRetryDelay, kMaximumRecoveryRetryDelay);
  while (true) {
    const Result<bool> is_finished = co_await run_pass();
    if (is_finished.value_or(false)) co_return;
    co_await sleep_for(backoff.take_delay());
  }
}

Task<Result<bool>> ChunkRecovery::run_pass() {
  storage::Leadership& leadership = leader_.get_leadership();
  CO_ASSIGN_OR_RETURN(const auto rewrite_rows, co_await leader_.scan_table(Table::kRewrite));
  RewritesByInode rewrites;
  std::vector<std::string> rewrite_keys;
  for (const storage::Row& row : rewrite_rows) {
    auto rewrite = storage::decode_row<RewriteRow>(row.value);
    if (rewrite.stamp.term == leadership.get_term()) continue;
    rewrites[InodeId(Key::parse_integer(row.key, 0))].push_back(std::move(rewrite));
    rewrite_keys.push_back(row.key);
  }
  const auto load_recovery = [](storage::View& view) -> Result<std::optional<ChunkRecoveryRow>> {
    return view.get_row<ChunkRecoveryRow>(Key(Table::kChunkRecovery));
  };
  CO_ASSIGN_OR_RETURN(auto recovery, co_await leadership.evaluate_step(load_recovery));
  if (recovery) {
    CO_RETURN_IF_ERROR(co_await scan_blocks(*recovery, rewrites));
    CO_RETURN_IF_ERROR(co_await retry_incomplete_blocks(*recovery, rewrites));
  }
  const auto erase_rows = [&](storage::View& view) -> Result<bool> {
    if (recovery) {
      const Key table(Table::kIncompleteBlock);
      if (!view.scan_rows(table, table.get_prefix_end(), 1).empty()) return false;
      view.erase_row(Key(Table::kChunkRecovery));
    }
    for (const std::string& key : rewrite_keys) view.erase_row(key);
    return true;
  };
  co_return co_await leadership.evaluate_step(erase_rows);
}

Task<Status> ChunkRecovery::scan_blocks(ChunkRecoveryRow& recovery,
                                        const RewritesByInode& rewrites) {
  const auto store_progress = [&](storage::View& view) {
    view.put_row(Key(Table::kChunkRecovery), recovery);
    return Status();
  };
  while (recovery.next_block) {
    const Key begin = make_block_key(recovery.next_block->inode, recovery.next_block->index);
    const auto scan_page = [&](storage::View& view) -> Result<std::vector<storage::Row>> {
      return view.scan_rows(begin, Key(Table::kBlock).get_prefix_end(), kRecoveryPageRowCount + 1);
    };
    CO_ASSIGN_OR_RETURN(auto rows, co_await leader_.get_leadership().evaluate_step(scan_page));
    recovery.next_block.reset();
    if (rows.size() > kRecoveryPageRowCount ||
        (rows.size() > 1 && should_force_path("file.shorten_recovery_page"))) {
      recovery.next_block = parse_block_key(rows.back().key);
      rows.pop_back();
    }
    Blocks blocks;
    for (const storage::Row& row : rows)
      blocks[parse_block_key(row.key)] = storage::decode_row<ExtentList>(row.value);
    CO_RETURN_IF_ERROR(
        co_await check_blocks(recovery, rewrites, std::move(blocks), /*is_retry=*/false));
    CO_RETURN_IF_ERROR(co_await leader_.get_leadership().execute_step(store_progress));
  }
  co_return Status();
}

Task<Status> ChunkRecovery::retry_incomplete_blocks(const ChunkRecoveryRow& recovery,
                                                    const RewritesByInode& rewrites) {
  const Key table(Table::kIncompleteBlock);
  std::string cursor(table);
  const auto scan_page = [&](storage::View& view) -> Result<std::vector<storage::Row>> {
    return view.scan_rows(cursor, table.get_prefix_end(), kRecoveryPageRowCount);
  };
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto rows,
                        co_await leader_.get_leadership().evaluate_step(scan_page));
    if (rows.empty()) co_return Status();
    cursor = storage::get_successor_key(rows.back().key);
    Blocks blocks;
    for (const storage::Row& row : rows) {
      const BlockId block = parse_block_key(row.key);
      const auto load_extents = [&](storage::View& view) -> Result<ExtentList> {
        return view.get_row<ExtentList>(make_block_key(block.inode, block.index))
            .value_or(ExtentList());
      };
      CO_ASSIGN_OR_RETURN(blocks[block],
                          co_await leader_.get_leadership().evaluate_step(load_extents));
    }
    CO_RETURN_IF_ERROR(
        co_await check_blocks(recovery, rewrites, std::move(blocks), /*is_retry=*/true));
  }
}

Task<Status> ChunkRecovery::check_blocks(const ChunkRecoveryRow& recovery, RewritesByInode rewrites,
                                         Blocks blocks, bool is_retry) {
  const chunk::Peers& peers = chunk_client_.get_peers();
  Search search{std::move(rewrites)};
  std::set<chunk::ChunkReference> chunks;
  for (const auto& [block, extents] : blocks) {
    for (const Extent& extent : extents) chunks.insert(extent.chunk);
  }
  for (const auto& [inode, inode_rewrites] : search.rewrites) {
    for (const RewriteRow& rewrite : inode_rewrites) {
      for (const ReboundExtent& rebound : rewrite.rebound_extents)
        chunks.insert(rebound.original.chunk);
    }
  }
  search.presences = co_await chunk::find_chunk_presences(peers, std::move(chunks));
  const auto is_damaged = [&](const Extent& extent) {
    return search.presences.at(extent.chunk).is_damaged();
  };
  std::erase_if(blocks, [&](const auto& entry) {
    return !is_retry && std::ranges::none_of(entry.second, is_damaged);
  });
  if (blocks.empty()) co_return Status();

  std::vector<chunk::FileWindow> windows;
  for (const auto& [block, extents] : blocks) {
    if (windows.empty() || windows.back() != get_window(block))
      windows.push_back(get_window(block));
  }
  search.labels = co_await chunk::find_labelled_chunks(peers, windows);
  co_await rewrite_moved_tails(search);
  std::set<chunk::ChunkReference> candidates;
  for (const chunk::FileWindow& window : windows) {
    for (const chunk::LabelledChunk& found : search.labels.chunks[window])
      candidates.insert(found.chunk);
    for (const RewriteRow& rewrite : search.rewrites[window.inode]) {
      for (const Extent& extent : rewrite.source) candidates.insert(extent.chunk);
    }
  }
  search.presences.merge(co_await chunk::find_chunk_presences(peers, std::move(candidates)));
  for (const auto& [chunk, presence] : search.presences)
    search.labels.is_complete &= !presence.has_silent_holder;

  for (const auto& entry : blocks) {
    co_await leader_.get_space().wait_for_credit();
    EditOutcome outcome;
    LoggedRewrite rewrite(leader_, entry.first.inode);
    const auto rebind = [&](storage::View& view) {
      outcome = {};
      return rebind_block(view, recovery, entry.first, search, rewrite, outcome);
    };
    Status status = co_await leader_.get_leadership().execute_step(rebind);
    while (has_error(status, ErrorCode::kConflict)) {
      co_await sleep_for(kLeaseRecallDelay);
      status = co_await leader_.get_leadership().execute_step(rebind);
    }
    CO_RETURN_IF_ERROR(status);
    maintenance_.handle_outcome(outcome);
    co_await rewrite.erase_row();
  }
  co_await sleep_for(kRecoveryPagePause);
  co_return Status();
}

Task<> ChunkRecovery::rewrite_moved_tails(Search& search) {
  const auto load_epoch = [](storage::View& view) -> Result<WriteEpoch> {
    return load_write_epochs(view).current;
  };
  for (auto& [inode, rewrites] : search.rewrites) {
    for (RewriteRow& rewrite : rewrites) {
      if (rewrite.moved_tail.data.empty()) continue;
      const auto presence = search.presences.find(rewrite.new_chunks.front());
      if (presence == search.presences.end() || presence->second.is_readable()) continue;
      // The write can fail, and its epoch can end before the chunk is used.
      search.labels.is_complete = false;
      const Result<WriteEpoch> epoch = co_await leader_.get_leadership().evaluate_step(load_epoch);
      if (!epoch) co_return;
      const auto chunk = co_await chunk_client_.write_chunk(inode, *epoch, rewrite.moved_tail.data);
      if (chunk) rewrite.source = {Extent{rewrite.moved_tail.offset, chunk->size, 0, *chunk}};
    }
  }
}

Status ChunkRecovery::rebind_block(storage::View& view, const ChunkRecoveryRow& recovery,
                                   BlockId block, Search& search, LoggedRewrite& rewrite,
                                   EditOutcome& outcome) {
  InodeRow row = load_inode(view, block.inode).value_or(InodeRow());
  const ExtentList extents = ContentReader(view, block.inode, row).load_block(block.index);
  const Rebinding rebinding = rebind_extents(
      row, extents,
      {recovery.survivors, search.rewrites[block.inode], search.labels.chunks[get_window(block)],
       search.presences, load_write_epochs(view).minimum});
  const Key incomplete_key = make_incomplete_block_key(block);
  const bool was_incomplete = view.get_value(incomplete_key).has_value();
  const bool is_incomplete = rebinding.has_unreadable_extent && !search.labels.is_complete;
  if (is_incomplete && !was_incomplete) view.put_row(incomplete_key, rpc::Empty());
  if (!is_incomplete && was_incomplete) view.erase_row(incomplete_key);
  if (rebinding.extents == extents) return {};

  if (rebinding.has_later_content) {
    RETURN_IF_ERROR(leases_.admit_change(list_changed_leases(view, block.inode)));
    record_inode_change(row, leader_.make_change_context());
    view.put_row(Key(Table::kMixedFile, block.inode.value), rpc::Empty());
  }
  ContentEditor(view, block.inode, row, leader_.get_options().files, outcome)
      .replace_block(block.index, rebinding.extents);
  view.put_row(make_inode_key(block.inode), row);
  rewrite.log_rebinding(view, rebinding.rebound_extents);
  record_coverage("file.block_rebound");
  return {};
}

}  // namespace reelfs::metadata::file
