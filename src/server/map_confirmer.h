#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "runtime/read_coalescer.h"
#include "topology/shard_router.h"

namespace reelfs::server {

// Answers ConfirmMapRequest on lane 0, without depending on the controller.
//
// A command that takes rights away succeeds only when a majority of every shard, and of every
// FormerReplicaSet, has the new map. A node therefore has that map after it has asked a majority of
// any one shard of its own map. tests/models/map_confirmation.py models this.
class MapConfirmer {
 public:
  // Returns when every lane has the node's newest map, or the given one if that is newer.
  using MapInstaller = std::function<Task<>(std::optional<ClusterMap>)>;

  MapConfirmer(ShardRouter& router, MapInstaller install_map);

 private:
  // The polls of one confirmation, which can outlast it.
  struct PollRound {
    std::set<NodeId> polled_nodes;
    std::set<NodeId> answering_nodes;
    size_t pending_count = 0;
    WaitList poll_ended;
  };

  Task<Result<Duration>> confirm_unless_recent(Duration maximum_age);
  // Without `awaits_all_polls`, it returns at the first majority.
  Task<Status> confirm_map(bool awaits_all_polls);
  // Skips the polled nodes of `round`. True if a majority of one shard has answered.
  Task<bool> poll_shards(std::shared_ptr<PollRound> round, bool awaits_all_polls,
                         bool polls_failed_nodes);
  Task<> poll_node(NodeId node, std::shared_ptr<PollRound> round);
  // The report to the controller fetches that map, also through a relay.
  Task<Status> wait_for_version(MapVersion version);

  ShardRouter& router_;
  MapInstaller install_map_;
  // The start of the last successful confirmation.
  std::optional<TimePoint> confirmation_time_;
  // The key is `awaits_all_polls`.
  ReadCoalescer<bool, Status> confirmations_;
  TaskScope polls_;
};

}  // namespace reelfs::server
