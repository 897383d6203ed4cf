#include "simulation/usage_check.h"

#include "admin/row_scan.h"
#include "metadata/inode_row.h"
#include "metadata/usage/usage_reader.h"

namespace reelfs::simulation {
namespace {

Task<Status> compare_usage_with_inodes(admin::ClusterConnection& connection) {
  CO_RETURN_IF_ERROR(co_await connection.refresh_map());
  const std::shared_ptr<const ClusterMap> map = connection.share_map();
  if (!map->has_complete_usage())
    co_return make_error(ErrorCode::kUnavailable, "the count of the usage has not finished");
  std::map<InodeId, metadata::InodeRow> inodes;
  const auto add_inode = [&](const storage::Row& row) {
    auto inode = storage::decode_row<metadata::InodeRow>(row.value);
    if (inode.link_count > 0) inodes[InodeId(metadata::Key::parse_integer(row.key, 0))] = inode;
    return true;
  };
  for (const ShardInfo& shard : map->shards) {
    if (shard.is_abandoned) continue;
    CO_RETURN_IF_ERROR(co_await admin::visit_rows(
        connection, shard.id, metadata::Key(metadata::Table::kInode), 10s, add_inode));
  }
  std::map<InodeId, TreeUsage> expected;
  for (const auto& [inode, row] : inodes) {
    const bool is_directory = row.type == FileType::kDirectory;
    if (is_directory) expected.try_emplace(inode);
    if (inode == kRootInode) continue;
    const Attributes attributes = metadata::make_attributes(inode, row);
    const TreeUsage usage{
        static_cast<int64_t>(std::min(attributes.size, attributes.allocated_bytes)),
        is_directory ? 0 : 1, is_directory ? 1 : 0};
    InodeId directory = is_directory ? row.parent : row.link_directory;
    for (size_t depth = 0; depth < inodes.size() && inodes.contains(directory); ++depth) {
      expected[directory] += usage;
      if (directory == kRootInode) break;
      directory = inodes.at(directory).parent;
    }
  }
  for (const auto& [directory, usage] : expected) {
    CO_ASSIGN_OR_RETURN(const TreeUsage actual, co_await metadata::usage::read_tree_usage(
                                                    connection.get_router(), directory));
    if (actual != usage) {
      co_return make_error(ErrorCode::kCorruptData, "directory {} reports {}, but has {}",
                           directory, describe_usage(actual), describe_usage(usage));
    }
  }
  co_return Status();
}

}  // namespace

Status wait_for_correct_usage(SimulatedCluster& cluster, Duration timeout) {
  Simulator& simulator = cluster.get_simulator();
  const Duration deadline = simulator.get_time() + timeout;
  while (true) {
    Status status = simulator.run_task(compare_usage_with_inodes(cluster.get_admin_connection()));
    if (status || simulator.get_time() >= deadline) return status;
    simulator.run_for(2s);
  }
}

}  // namespace reelfs::simulation
