#pragma once

#include <optional>

#include "client/routing/leader_locator.h"
#include "client/routing/node_pool.h"

namespace reelfs::client {

// The one direct connection of a client that otherwise forwards. It goes to the leader of the
// unsplit directory in which the client writes new files, and saves a hop for each of the three
// commits of a publish. It is opened in the background. See journal/performance/publish.md.
class OutputConnection {
 public:
  OutputConnection(NodePool& nodes, const LeaderLocator& locator)
      : nodes_(nodes), locator_(locator) {}

  void record_create(InodeId directory, InodeId file);
  void record_write(InodeId file);
  // Returns true if the connection to the predicted leader of `shard` is open.
  bool try_use(ShardId shard);

 private:
  struct Target {
    ShardId shard;
    size_t node_index = 0;
  };

  rpc::Channel& get_channel(Target target);
  Task<> open_connection(Target target);

  NodePool& nodes_;
  const LeaderLocator& locator_;
  // The last new file that is on its directory's home shard.
  InodeId created_file_;
  std::optional<Target> target_;
  TimePoint use_time_;
  TimePoint next_connect_time_ = TimePoint::min();
  TaskScope tasks_;
};

}  // namespace reelfs::client
