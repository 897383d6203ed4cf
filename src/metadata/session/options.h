#pragma once

#include <cstddef>

#include "base/time.h"
#include "protocol/types.h"

namespace reelfs::metadata::session {

// See journal/design/sessions.md for the reasons behind the defaults.
struct Options {
  Duration keep_alive_interval = 3s;
  // Measured from the last keep-alive, in time during which the home shard could serve one. It
  // exceeds the promised 60 s by the keep-alive interval and by the delay of a keep-alive in a
  // failover.
  Duration expiry_timeout = 70s;
  // The same for an NFS client, which is silent for up to 20 s while it is idle, and waits for up
  // to 30 s between attempts to reconnect.
  Duration nfs_expiry_timeout = 120s;
  // The longest silence of a live client, including the search for a new leader. The idle time of a
  // session is logged from then on, and a new leader waits this long before it expires one,
  // unless it is overdue by twice as much.
  Duration contact_timeout = 10s;
  Duration nfs_contact_timeout = 35s;
  // The resolution of expiry, and the shortest time between two broadcasts of expired sessions.
  Duration tick_interval = 1s;
  // The most shards that a home shard tells of expired sessions in one tick, and the most that poll
  // it for held inodes. In a cluster with more shards, both take several ticks.
  size_t shard_calls_per_tick = 512;
  // With at least this many shards, a FenceRelay combines the broadcasts of all home shards, and
  // calls this many shards per tick on average.
  size_t relayed_fences_per_tick = 96;
  // A reclamation cycle of one shard polls every home shard. Cycles are spaced so that the cluster
  // begins about this many report rounds per tick.
  size_t report_rounds_per_tick = 128;
  size_t session_limit_per_shard = 1'000'000;
  size_t held_inode_limit = kMaximumHeldInodeCount;
  // What the sessions of one credential name with the role kClient may have on one home shard.
  size_t session_limit_per_name = 16384;
  size_t held_inode_limit_per_name = size_t{1} << 24;
  // How long the machine of an ended NFS client may reclaim its opens for writing, and on how many
  // inodes. Both limits are positive.
  Duration nfs_reclaim_timeout = std::chrono::days(7);
  size_t nfs_reclaim_limit_per_client = size_t{1} << 16;
  size_t nfs_reclaim_limit_per_shard = size_t{1} << 19;
  // How many such machines a home shard remembers without a timeout. It is positive.
  size_t nfs_ended_boot_limit = size_t{1} << 15;
  // The number of orphans that share one report round.
  size_t orphan_batch_size = 1 << 20;
};

}  // namespace reelfs::metadata::session
