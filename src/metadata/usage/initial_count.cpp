#include "metadata/usage/initial_count.h"

#include "runtime/test_hooks.h"

namespace reelfs::metadata::usage {
namespace {

size_t choose_count_page_size() { return should_force_path("usage.small_count_page") ? 2 : 512; }

// Erases the next rows from `cursor` on. Returns the next cursor, or nullopt after the last row.
std::optional<std::string> erase_usage_page(storage::View& view, const std::string& cursor) {
  const size_t row_limit = choose_count_page_size();
  const std::vector<storage::Row> rows =
      view.scan_rows(cursor, Key(Table::kUsageBatch).get_prefix_end(), row_limit);
  for (const storage::Row& row : rows) view.erase_row(row.key);
  if (!rows.empty()) record_coverage("usage.old_generation_erased");
  if (rows.size() < row_limit) return std::nullopt;
  return storage::get_successor_key(rows.back().key);
}

// No other step writes a usage row while CountState::is_erasing is set.
Task<Status> begin_generation(LeaderContext& leader, uint64_t generation) {
  std::optional<std::string> cursor = std::string(Key(Table::kUsageDelta));
  while (cursor) {
    const auto erase_page = [&](storage::View& view) -> Result<std::optional<std::string>> {
      std::optional<std::string> next_cursor = erase_usage_page(view, *cursor);
      view.put_row(Key(Table::kUsageState), CountState{generation, next_cursor.has_value()});
      return next_cursor;
    };
    CO_ASSIGN_OR_RETURN(cursor, co_await evaluate_background_step(leader, erase_page));
  }
  co_return Status();
}

}  // namespace

PartialCount count_inode_page(storage::View& view, InodeId first_inode) {
  const size_t row_limit = choose_count_page_size();
  const std::vector<storage::Row> rows =
      view.scan_rows(make_inode_key(first_inode), Key(Table::kInode).get_prefix_end(), row_limit);
  PartialCount count{kEndOfInodes};
  for (const storage::Row& row : rows) {
    if (row.key.size() != 1 + sizeof(InodeId)) continue;
    const InodeId inode = parse_key_inode(row.key);
    const Charge charge = decode_charge(inode, row.value);
    count.usage[charge.directory] += charge.usage;
    if (rows.size() == row_limit) count.next_inode = inode.get_next();
  }
  return count;
}

Task<Status> continue_initial_count(LeaderContext& leader, const Tracker& tracker,
                                    uint64_t generation, TimePoint deadline) {
  const CountState& state = tracker.get_state();
  generation = std::max(generation, state.generation);
  if (generation == 0) co_return Status();
  if (state.generation < generation || state.is_erasing)
    CO_RETURN_IF_ERROR(co_await begin_generation(leader, generation));
  const auto count_page = [&](storage::View& view) -> Status {
    const PartialCount page = count_inode_page(view, state.next_inode);
    for (const auto& [directory, usage] : page.usage) tracker.stage_delta(view, directory, usage);
    view.put_row(Key(Table::kUsageState), CountState{generation, false, page.next_inode});
    return {};
  };
  while (state.next_inode != kEndOfInodes && get_loop().get_time() < deadline) {
    storage::StepReceipt receipt;
    CO_RETURN_IF_ERROR(co_await evaluate_background_step(leader, count_page, &receipt));
    CO_RETURN_IF_ERROR(co_await leader.get_leadership().confirm_step(receipt));
  }
  co_return Status();
}

}  // namespace reelfs::metadata::usage
