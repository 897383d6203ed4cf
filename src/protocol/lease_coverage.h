// Which inodes a cache may keep under a content lease.
#pragma once

#include <algorithm>

#include "protocol/lease_operations.h"

namespace reelfs {

inline InodeId get_covering_directory(const Attributes& attributes) {
  return get_lease_directory(attributes.inode, attributes.type, attributes.parent);
}

// `grant` is that of the covering directory. An inode without links is reclaimed without a recall.
inline bool covers_inode(const LeaseGrant& grant, const Attributes& attributes) {
  return attributes.link_count > 0 &&
         std::ranges::count(grant.epochs, get_home_shard(attributes.inode), &LeaseEpoch::shard) > 0;
}

}  // namespace reelfs
