#include "metadata/nfs/reclaim_table.h"

#include <algorithm>
#include <vector>

#include "metadata/leader_context.h"

namespace reelfs::metadata::nfs {
namespace {

constexpr size_t kReclaimRowsPerErasureStep = 512;

Key make_reclaim_key(BootId boot, InodeId inode) {
  return {Table::kNfsReclaimableOpen, boot.value, inode.value};
}

}  // namespace

Task<Status> ReclaimTable::load_index() {
  return leader_.visit_table(Table::kNfsReclaimableOpen, [this](const storage::Row& row) {
    Boot& boot = boots_[BootId(Key::parse_integer(row.key, 0))];
    boot.end_time = std::max(boot.end_time, storage::decode_row<WallTime>(row.value));
    boot.inodes.emplace(Key::parse_integer(row.key, 1));
    ++row_count_;
  });
}

void ReclaimTable::add_inode(storage::View& view, BootId boot, InodeId inode) {
  const session::Options& options = leader_.get_options().sessions;
  if (row_count_ >= options.nfs_reclaim_limit_per_shard) return;
  Boot& entry = boots_[boot];
  if (entry.inodes.size() >= options.nfs_reclaim_limit_per_client) return;
  entry.end_time = leader_.get_time();
  if (entry.inodes.insert(inode).second) ++row_count_;
  view.put_row(make_reclaim_key(boot, inode), entry.end_time);
}

void ReclaimTable::erase_inode(storage::View& view, BootId boot, InodeId inode) {
  const auto position = boots_.find(boot);
  if (position == boots_.end() || position->second.inodes.erase(inode) == 0) return;
  if (position->second.inodes.empty()) boots_.erase(position);
  --row_count_;
  view.erase_row(make_reclaim_key(boot, inode));
}

bool ReclaimTable::contains_inode(storage::View& view, BootId boot, InodeId inode) {
  return view.get_value(make_reclaim_key(boot, inode)).has_value();
}

Task<Status> ReclaimTable::erase_boot(BootId boot) {
  const auto erase_page = [&](storage::View& view) -> Status {
    for (size_t count = 0; count < kReclaimRowsPerErasureStep && boots_.contains(boot); ++count)
      erase_inode(view, boot, *boots_.at(boot).inodes.begin());
    return {};
  };
  while (boots_.contains(boot)) {
    CO_RETURN_IF_ERROR(co_await leader_.get_leadership().execute_step(erase_page));
  }
  co_return Status();
}

Task<Status> ReclaimTable::erase_expired_boots() {
  if (boots_.empty()) co_return Status();
  const WallTime earliest_end_time =
      leader_.get_time() - leader_.get_options().sessions.nfs_reclaim_timeout;
  std::vector<BootId> expired;
  for (const auto& [id, boot] : boots_) {
    if (boot.end_time < earliest_end_time) expired.push_back(id);
  }
  for (const BootId id : expired) CO_RETURN_IF_ERROR(co_await erase_boot(id));
  co_return Status();
}

}  // namespace reelfs::metadata::nfs
