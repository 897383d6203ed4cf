// The attributes of inodes, which for a directory combine the counters of its partitions.
#pragma once

#include <optional>
#include <vector>

#include "metadata/leader_context.h"
#include "metadata/messages.h"
#include "runtime/read_coalescer.h"

namespace reelfs::metadata {

// Returns the attributes as far as this shard knows them, or nothing if the inode does not exist.
std::optional<Attributes> load_attributes(LeaderContext& leader, storage::View& view,
                                          InodeId inode);
// Appends the stored keys that load_attributes usually reads, for View::read_with_prefetch.
void append_attribute_keys(InodeId inode, bool may_be_directory, std::vector<std::string>& keys);

Task<Result<std::vector<std::optional<Attributes>>>> read_inodes(LeaderContext& leader,
                                                                 ReadInodesRequest request);
Task<Result<PartitionCounters>> read_counters(LeaderContext& leader, ReadCountersRequest request);

// Serves GetAttributesRequest. Concurrent reads of a split directory share one fan-out.
class DirectoryReader {
 public:
  explicit DirectoryReader(LeaderContext& leader);

  Task<Result<Attributes>> read_complete_attributes(InodeId inode);

 private:
  Task<Result<Attributes>> read_split_directory(InodeId directory);
  Task<Result<Attributes>> merge_partitions(InodeId directory);

  LeaderContext& leader_;
  ReadCoalescer<InodeId, Result<Attributes>> fan_outs_;
};

}  // namespace reelfs::metadata
