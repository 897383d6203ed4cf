// A scan for surplus names can miss an entry that is renamed meanwhile. While a forced recovery
// awaits its repair, each shard therefore counts the changes of the entries of its older inodes.
// From feature version 5.
#pragma once

#include "storage/view.h"
#include "topology/cluster_map.h"

namespace reelfs::metadata::repair {

// Written with the first change after a recovery. Later inodes have no surplus name.
struct LinkChangeLimit {
  uint64_t recovery_nonce = 0;
  InodeId first_later_inode;
};

// The key in Table::kLinkChangeCount. Inodes share the rows, which therefore need no erasure.
constexpr uint64_t get_link_change_slot(InodeId inode) {
  constexpr uint64_t kSlotCount = uint64_t{1} << 16;
  return inode.value % kSlotCount;
}

// In the step of the home shard of `inode` that adds, removes or moves one of its entries.
void count_link_change(storage::View& view, const ClusterMap& map, InodeId inode);

}  // namespace reelfs::metadata::repair
