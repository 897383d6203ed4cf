// A scan counts the entries of an inode correctly only if none of them changes or is moved by a
// split meanwhile. Scans are repeated until each inode has had such a scan, without a surplus name.
#include "admin/fsck/activity.h"
#include "admin/fsck/checks.h"
#include "admin/fsck/moved_entries.h"
#include "metadata/repair/link_changes.h"

namespace reelfs::admin::fsck {
namespace {

constexpr int kMaximumSurplusScanCount = 8;

// A shard, and a result of get_link_change_slot.
using LinkChangeSlot = std::pair<ShardId, uint64_t>;
using LinkChangeCounts = std::map<LinkChangeSlot, uint64_t>;

struct UnverifiedInodes {
  [[nodiscard]] bool is_empty() const { return slots.empty() && inodes.empty(); }
  [[nodiscard]] bool contains_inode(InodeId inode) const {
    return inodes.contains(inode) ||
           slots.contains({get_home_shard(inode), metadata::repair::get_link_change_slot(inode)});
  }
  void intersect_with(UnverifiedInodes other) {
    std::set<InodeId> common_inodes;
    for (const std::set<InodeId>* candidates : {&inodes, &other.inodes}) {
      for (const InodeId inode : *candidates) {
        if (contains_inode(inode) && other.contains_inode(inode)) common_inodes.insert(inode);
      }
    }
    inodes = std::move(common_inodes);
    std::erase_if(slots, [&](const LinkChangeSlot& slot) { return !other.slots.contains(slot); });
  }

  // Each stands for all of its inodes.
  std::set<LinkChangeSlot> slots;
  std::set<InodeId> inodes;
};

Task<Result<LinkChangeCounts>> read_link_change_counts(Context& context) {
  LinkChangeCounts counts;
  CO_RETURN_IF_ERROR(co_await context.get_connection().refresh_map());
  CO_RETURN_IF_ERROR(co_await context.visit_shards(
      context.get_connection().get_map().shards.size(), [&](ShardId shard) {
        return context.scan_table<uint64_t>(
            shard, metadata::Table::kLinkChangeCount, 1,
            [&counts, shard](std::string_view key, uint64_t count) {
              counts[{shard, metadata::Key::parse_integer(key, 0)}] = count;
            });
      }));
  co_return counts;
}

Task<Result<UnverifiedInodes>> scan_for_surplus_names(Context& context) {
  CO_ASSIGN_OR_RETURN(LinkChangeCounts counts_before, co_await read_link_change_counts(context));
  EntriesByInode entries;
  CO_ASSIGN_OR_RETURN(ObservedScan observed, co_await scan_tree_with_activity(context, entries));
  CO_ASSIGN_OR_RETURN(const auto counts_after, co_await read_link_change_counts(context));
  if (observed.scan.is_truncated)
    co_return make_error(ErrorCode::kOutOfRange, "too many rows changed during the check");
  UnverifiedInodes unverified{.inodes = std::move(observed.relinked_inodes)};
  unverified.inodes.merge(observed.scan.inodes_with_surplus_names);
  for (const auto& [slot, count] : counts_after) {
    if (counts_before[slot] != count) unverified.slots.insert(slot);
  }
  for (const InodeId directory : observed.split_directories) {
    CO_ASSIGN_OR_RETURN(const auto buckets, co_await read_moved_buckets(context, directory));
    for (const auto& [hash, bucket] : buckets) {
      for (const metadata::BucketEntry& entry : bucket)
        unverified.inodes.insert(entry.target.inode);
    }
  }
  co_return unverified;
}

}  // namespace

Task<Result<bool>> exclude_surplus_names(Context& context) {
  context.begin_phase("searching for surplus names");
  CO_ASSIGN_OR_RETURN(UnverifiedInodes unverified, co_await scan_for_surplus_names(context));
  for (int count = 1; count < kMaximumSurplusScanCount && !unverified.is_empty(); ++count) {
    co_await sleep_for(context.get_options().recheck_delay);
    CO_ASSIGN_OR_RETURN(UnverifiedInodes next, co_await scan_for_surplus_names(context));
    unverified.intersect_with(std::move(next));
  }
  co_return unverified.is_empty();
}

}  // namespace reelfs::admin::fsck
