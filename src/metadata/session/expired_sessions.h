#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "metadata/session/interval_set.h"
#include "storage/view.h"

namespace reelfs::metadata::session {

// The expired sessions that one shard knows of.
class ExpiredSessions {
 public:
  // Costs one binary search for a live session.
  bool contains_session(storage::View& view, SessionId session);
  // Returns those of `sessions` that are new.
  IntervalSet add_sessions(storage::View& view, ShardId home_shard, const IntervalSet& sessions);
  // The home shards whose sessions may still rely on locks that a forced recovery has discarded.
  std::set<ShardId>& get_unfenced_home_shards() { return unfenced_home_shards_; }

 private:
  std::set<ShardId> unfenced_home_shards_;
  // The decoded kExpiredSessions rows. A step that writes one removes it from here.
  absl::flat_hash_map<ShardId, IntervalSet> expired_by_home_;
};

}  // namespace reelfs::metadata::session
