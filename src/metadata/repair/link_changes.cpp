#include "metadata/repair/link_changes.h"

#include "metadata/inode_allocator.h"
#include "metadata/keys.h"

namespace reelfs::metadata::repair {

void count_link_change(storage::View& view, const ClusterMap& map, InodeId inode) {
  if (!map.awaits_link_repair || map.feature_version < kFeatureVersion5) return;
  const Key limit_key(Table::kLinkChangeLimit);
  auto limit = view.get_row<LinkChangeLimit>(limit_key);
  if (!limit || limit->recovery_nonce != map.recovery_nonce) {
    limit = {map.recovery_nonce,
             make_shard_scoped_id<InodeId>(get_home_shard(inode), load_inode_counter(view))};
    view.put_row(limit_key, *limit);
  }
  if (inode >= limit->first_later_inode) return;
  const Key key(Table::kLinkChangeCount, get_link_change_slot(inode));
  view.put_row(key, view.get_row<uint64_t>(key).value_or(0) + 1);
}

}  // namespace reelfs::metadata::repair
