// Records the links from before feature version 4. The scan lists each directory as a client does,
// so a split hides no entry from it. A rename can hide one, but records that link itself.
#include <algorithm>
#include <map>

#include "metadata/lane_resources.h"
#include "metadata/links/handlers.h"
#include "metadata/operations/planner.h"
#include "metadata/space_admission.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

constexpr uint32_t kBackfillPageSize = 64;
// A request starts no page after this time.
constexpr Duration kBackfillRequestDuration = 200ms;

// The row of Table::kLinkBackfill. The entries of lower directories, and those of `directory` up to
// `cookie`, are recorded.
struct BackfillCursor {
  InodeId directory;
  DirectoryCookie cookie;
  uint64_t recovery_nonce = 0;
  bool is_complete = false;
};

// Returns the lowest directory from `first_inode` on whose home is `shard`.
std::optional<InodeId> find_next_directory(storage::View& view, ShardId shard,
                                           InodeId first_inode) {
  const auto rows = view.scan_rows(
      make_partition_key(std::max(first_inode, make_shard_scoped_id<InodeId>(shard, 0))),
      make_partition_key(make_shard_scoped_id<InodeId>(shard.get_next(), 0)), 1);
  if (rows.empty()) return std::nullopt;
  return InodeId(Key::parse_integer(rows.front().key, 0));
}

// The inodes of `entries` are on `inode_shard`.
Task<Status> record_shard_links(ShardLeader& leader, InodeId directory, ShardId inode_shard,
                                std::vector<DirectoryEntry> entries) {
  FindUnrecordedLinksRequest query;
  for (const DirectoryEntry& entry : entries) query.inodes.push_back(entry.inode);
  CO_ASSIGN_OR_RETURN(const std::vector<InodeId> inodes,
                      co_await leader.get_router().call_leader(inode_shard, std::move(query)));
  if (inodes.empty()) co_return {};
  co_await leader.get_space().wait_for_credit();
  CO_RETURN_IF_ERROR(leader.get_space().admit_change(SpaceUse::kNewData, directory));
  LockHolder locks(leader.get_locks(), leader.make_age());
  Planner planner(leader, locks.get_age());
  for (const DirectoryEntry& entry : entries) {
    if (std::ranges::count(inodes, entry.inode) == 0) continue;
    CO_ASSIGN_OR_RETURN(const ObservedEntry observed,
                        co_await planner.read_entry(hash_entry(leader, {directory, entry.name})));
    if (const std::optional<EntryTarget>& target = observed.state.target) {
      planner.get_plan().add_effect(get_home_shard(target->inode),
                                    RecordLink{target->inode, target->link, directory});
    }
  }
  record_coverage("metadata.links_backfilled");
  co_return co_await leader.get_coordinator().commit_plan(planner.get_plan(), locks);
}

// Returns the cursor after the page.
Task<Result<BackfillCursor>> backfill_page(ShardLeader& leader, BackfillCursor cursor) {
  const BackfillCursor next_directory{cursor.directory.get_next()};
  const ListPartitionRequest listing{
      {{kRootUser}, cursor.directory, cursor.cookie, kBackfillPageSize}};
  Result<PartitionPage> page = co_await leader.get_lane().directory_router.call_partition(
      cursor.directory, get_hash_after(cursor.cookie), listing);
  if (has_error(page, ErrorCode::kStaleInode)) co_return next_directory;
  CO_RETURN_IF_ERROR(page);
  std::map<ShardId, std::vector<DirectoryEntry>> entries_by_shard;
  for (DirectoryEntry& entry : page->entries) {
    if (entry.type != FileType::kDirectory)
      entries_by_shard[get_home_shard(entry.inode)].push_back(std::move(entry));
  }
  for (auto& [shard, entries] : entries_by_shard) {
    CO_RETURN_IF_ERROR(
        co_await record_shard_links(leader, cursor.directory, shard, std::move(entries)));
  }
  record_coverage("metadata.link_page_scanned");
  cursor.cookie = page->next_cookie;
  co_return get_hash_after(cursor.cookie) == kNameHashEnd ? next_directory : cursor;
}

}  // namespace

Task<Result<bool>> backfill_links(ShardLeader& leader, BackfillLinksRequest request) {
  const Key cursor_key(Table::kLinkBackfill);
  const TimePoint end_time = get_loop().get_time() + kBackfillRequestDuration;
  std::optional<BackfillCursor> reached_cursor;
  // Stores reached_cursor, and returns the start of the next page.
  const auto advance_cursor = [&](storage::View& view) -> Result<std::optional<BackfillCursor>> {
    auto cursor = view.get_row<BackfillCursor>(cursor_key).value_or(BackfillCursor());
    if (cursor.recovery_nonce != request.recovery_nonce) cursor = {};
    if (cursor.is_complete) return std::nullopt;
    cursor = reached_cursor.value_or(cursor);
    const auto directory = find_next_directory(view, leader.get_shard_id(), cursor.directory);
    cursor.recovery_nonce = request.recovery_nonce;
    cursor.is_complete = !directory;
    if (reached_cursor || cursor.is_complete) view.put_row(cursor_key, cursor);
    if (!directory) return std::nullopt;
    return *directory == cursor.directory ? cursor : BackfillCursor{*directory};
  };
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<BackfillCursor> cursor,
                        co_await leader.get_leadership().execute_step(advance_cursor));
    if (!cursor || get_loop().get_time() >= end_time) co_return !cursor;
    CO_ASSIGN_OR_RETURN(reached_cursor, co_await backfill_page(leader, *cursor));
  }
}

}  // namespace reelfs::metadata
