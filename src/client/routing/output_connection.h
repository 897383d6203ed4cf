#pragma once

#include <optional>

#include "client/routing/leader_locator.h"
#include "client/routing/node_pool.h"
#include "runtime/wait_list.h"

namespace reelfs::client {

// The one direct connection of a client that otherwise forwards. It goes to the leader of the
// unsplit directory in which the client writes new files, and saves a hop for each request of a
// publish. It is opened in the background. See journal/performance/publish-round-trips.md.
class OutputConnection {
 public:
  OutputConnection(NodePool& nodes, const LeaderLocator& locator)
      : nodes_(nodes), locator_(locator) {}

  void record_create(InodeId directory, InodeId file);
  void record_write(InodeId file);
  // A rename out of the directory of the last written file is a publish. That directory takes the
  // connection from one that is only written, such as that of a log, and keeps it against those.
  void record_rename(InodeId source_directory);
  // Returns true if the connection to the predicted leader of `shard` is open.
  bool try_use(ShardId shard);
  // Must follow each change of the predicted leaders.
  void follow_leader();
  // Returns true if an uncached lookup in `directory` should use the connection, and so request no
  // keys. Each create allows a few such lookups, so a directory that is only read gets cached.
  bool try_claim_lookup(InodeId directory);
  [[nodiscard]] bool is_output(InodeId inode) const {
    return inode == created_file_ || inode == directory_;
  }

 private:
  rpc::Channel& get_channel(ShardId shard, size_t node_index);
  // Has no effect before `next_time`, which it advances.
  void connect_to_leader(ShardId shard, TimePoint& next_time);
  // The next publish would otherwise wait while the leader's lane reads every ancestor.
  Task<> fill_export_cache(ShardId shard, size_t node_index);
  // Keeps the channel from becoming idle, and follows the leader of `shard`, until close_time_.
  Task<> maintain_connection(ShardId shard, uint64_t generation);

  NodePool& nodes_;
  const LeaderLocator& locator_;
  // The last new file that is on its directory's home shard, and that directory.
  InodeId created_file_;
  InodeId directory_;
  InodeId written_directory_;
  size_t remaining_lookup_count_ = 0;
  // Set while a maintain_connection task runs.
  std::optional<ShardId> shard_;
  // A publish has gone to shard_.
  bool has_published_ = false;
  // The node that has answered the last probe for shard_.
  std::optional<size_t> node_index_;
  // Of the only maintain_connection task that may continue.
  uint64_t generation_ = 0;
  TimePoint close_time_;
  TimePoint next_write_connect_time_ = TimePoint::min();
  TimePoint next_publish_connect_time_ = TimePoint::min();
  WaitList connection_losses_;
  TaskScope tasks_;
};

}  // namespace reelfs::client
