#include "controller/health/node_status.h"

#include <algorithm>

namespace reelfs::controller {

chunk::ChunkUsage NodeStatus::sum_disk_usage() const {
  chunk::ChunkUsage sum = disk_usage;
  for (const DataDiskStatus& data_disk : data_disks) {
    sum.total_bytes += data_disk.usage.total_bytes;
    sum.available_bytes += data_disk.usage.available_bytes;
    sum.segment_bytes += data_disk.usage.segment_bytes;
    sum.live_bytes += data_disk.usage.live_bytes;
    sum.chunk_count += data_disk.usage.chunk_count;
  }
  return sum;
}

const DataDiskStatus* NodeStatus::find_data_disk(DiskId id) const {
  const auto data_disk = std::ranges::find(data_disks, id, &DataDiskStatus::id);
  return data_disk == data_disks.end() ? nullptr : &*data_disk;
}

bool has_settled_on_nodes(const raft::GroupStatus& status, std::vector<NodeId> nodes) {
  const raft::Configuration& configuration = status.configuration;
  std::vector<NodeId> voter_nodes;
  voter_nodes.reserve(configuration.voters.size());
  for (const raft::Member& voter : configuration.voters) voter_nodes.push_back(voter.node);
  std::ranges::sort(voter_nodes);
  std::ranges::sort(nodes);
  return status.configuration_index <= status.commit_index && configuration.learners.empty() &&
         !configuration.is_transitional() && configuration.target_nodes == nodes &&
         voter_nodes == nodes;
}

}  // namespace reelfs::controller
