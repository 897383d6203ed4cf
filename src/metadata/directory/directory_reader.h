// The attributes of inodes, which for a directory combine the counters of its partitions.
#pragma once

#include <optional>
#include <vector>

#include "metadata/messages.h"
#include "runtime/read_coalescer.h"

namespace reelfs::metadata {

// Returns the attributes as far as this shard knows them, or nothing if the inode does not exist.
std::optional<Attributes> load_attributes(ShardLeader& leader, storage::View& view, InodeId inode);

Task<Result<std::vector<std::optional<Attributes>>>> read_inodes(ShardLeader& leader,
                                                                 ReadInodesRequest request);
Task<Result<LeasedAttributes>> lease_inode(ShardLeader& leader, LeaseInodeRequest request);
Task<Result<PartitionCounters>> read_counters(ShardLeader& leader, ReadCountersRequest request);

// Serves GetAttributesRequest. Concurrent reads of a split directory share one fan-out.
class DirectoryReader {
 public:
  explicit DirectoryReader(ShardLeader& leader);

  Task<Result<Attributes>> read_complete_attributes(InodeId inode);

 private:
  Task<Result<Attributes>> merge_partitions(InodeId directory);

  ShardLeader& leader_;
  ReadCoalescer<InodeId, Result<Attributes>> fan_outs_;
};

}  // namespace reelfs::metadata
