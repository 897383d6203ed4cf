#include "metadata/nfs/ended_boot_table.h"

#include "metadata/leader_context.h"

namespace reelfs::metadata::nfs {
namespace {

constexpr size_t kMaximumLockedInodeCount = 64;
constexpr size_t kMaximumEndedClientCount = 16;

Key make_boot_key(BootId boot) { return {Table::kNfsEndedBoot, boot.value}; }

}  // namespace

Task<Status> EndedBootTable::load_rows() {
  return leader_.visit_table(Table::kNfsEndedBoot, [this](const storage::Row& row) {
    const BootId boot(Key::parse_integer(row.key, 0));
    rows_[boot] = storage::decode_row<EndedBootRow>(row.value);
    boots_by_end_time_.emplace(rows_[boot].end_time, boot);
    for (const SessionId client : rows_[boot].clients) boots_by_client_[client] = boot;
  });
}

bool EndedBootTable::is_full() const {
  return rows_.size() >= leader_.get_options().sessions.nfs_ended_boot_limit;
}

void EndedBootTable::record_open(storage::View& view, BootId boot, SessionId client, InodeId inode,
                                 bool was_locked) {
  if (!rows_.contains(boot) && is_full()) {
    const BootId oldest = boots_by_end_time_.extract(boots_by_end_time_.begin()).value().second;
    for (const SessionId forgotten : rows_.at(oldest).clients) boots_by_client_.erase(forgotten);
    rows_.erase(oldest);
    view.erase_row(make_boot_key(oldest));
  }
  EndedBootRow& row = rows_[boot];
  boots_by_end_time_.erase({std::exchange(row.end_time, leader_.get_time()), boot});
  boots_by_end_time_.emplace(row.end_time, boot);
  if (was_locked && std::ranges::count(row.locked_inodes, inode) == 0) {
    row.has_overflowed = row.locked_inodes.size() == kMaximumLockedInodeCount;
    if (!row.has_overflowed) row.locked_inodes.push_back(inode);
  }
  if (boots_by_client_.emplace(client, boot).second) row.clients.push_back(client);
  if (row.clients.size() > kMaximumEndedClientCount) {
    boots_by_client_.erase(row.clients.front());
    row.clients.erase(row.clients.begin());
  }
  view.put_row(make_boot_key(boot), row);
}

bool EndedBootTable::is_inode_held_for(SessionId client, InodeId inode) const {
  const auto boot = boots_by_client_.find(client);
  return boot != boots_by_client_.end() && reclaims_.has_hold(boot->second, inode);
}

bool EndedBootTable::may_contain_boot(BootId boot) const {
  return rows_.contains(boot) || is_full() || reclaims_.has_unlocked_inodes(boot);
}

bool EndedBootTable::may_have_lost_lock(storage::View& view, BootId boot, InodeId inode) const {
  if (ReclaimTable::contains_inode(view, boot, inode)) return false;
  if (ReclaimTable::has_lost_lock(view, boot, inode)) return true;
  const auto row = rows_.find(boot);
  // Feature version 4 recorded only the unlocked inodes.
  if (row == rows_.end()) return may_contain_boot(boot);
  return row->second.has_overflowed || std::ranges::count(row->second.locked_inodes, inode) > 0;
}

}  // namespace reelfs::metadata::nfs
