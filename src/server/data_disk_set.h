#pragma once

#include <list>

#include "server/data_disk.h"

namespace reelfs::server {

// The data disks of a node. It keeps NodeContext::chunk_stores current. A disk is identified by its
// label and not by its path, so mount points may be exchanged. Used on lane 0.
class DataDiskSet {
 public:
  explicit DataDiskSet(NodeContext& context);

  // Waits until each disk serves or has failed, but not for one that hangs or is being indexed.
  Task<> wait_for_disks() const;
  Task<> wait_for_label_checks();
  void set_paths(const std::vector<std::string>& paths);
  // Called after a change of NodeContext::map.
  void apply_map();
  void set_peer_latencies(DiskLatencies latencies);
  [[nodiscard]] std::vector<controller::DataDiskStatus> get_statuses() const;

 private:
  [[nodiscard]] std::vector<DataDiskInfo> get_registered_disks() const;
  void add_disk(const std::string& path);
  void publish_stores();
  Task<> erase_index(DiskId disk);

  NodeContext& context_;
  // A path that is no longer configured keeps its element.
  std::list<DataDisk> disks_;
  std::set<DiskId> removed_disks_;
  WorkerPool& erasure_pool_ = context_.process.create_worker_pool("index-erase", 1);
  TaskScope tasks_;
};

}  // namespace reelfs::server
