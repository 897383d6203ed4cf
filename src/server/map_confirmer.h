#pragma once

#include <functional>
#include <optional>
#include <set>

#include "runtime/read_coalescer.h"
#include "topology/shard_router.h"

namespace reelfs::server {

// Answers ConfirmMapRequest on lane 0, without depending on the controller.
//
// A command that changes the exports succeeds only when a majority of every shard has the new map.
// A node therefore has that map after it has asked a majority of any one shard.
class MapConfirmer {
 public:
  // Returns when every lane has the node's newest map, or the given one if that is newer.
  using MapInstaller = std::function<Task<>(std::optional<ClusterMap>)>;

  MapConfirmer(ShardRouter& router, MapInstaller install_map);

 private:
  Task<Result<Duration>> confirm_unless_recent(Duration maximum_age);
  Task<Status> confirm_map();
  // Skips and extends `polled_nodes`. True if `answering_nodes` then has a majority of one shard.
  Task<bool> poll_shards(std::set<NodeId>& polled_nodes, std::set<NodeId>& answering_nodes,
                         bool polls_failed_nodes);
  Task<> poll_node(NodeId node, std::set<NodeId>& answering_nodes);

  ShardRouter& router_;
  MapInstaller install_map_;
  // The start of the last successful confirmation.
  std::optional<TimePoint> confirmation_time_;
  ReadCoalescer<std::monostate, Status> confirmations_;
};

}  // namespace reelfs::server
