#pragma once

#include <functional>
#include <map>

#include "raft/host/peer_table.h"
#include "raft/log/shared_log.h"
#include "raft/state_machine.h"

namespace reelfs::raft {

struct SnapshotTransfer {
  NodeId recipient;
  // True while a chunk is being resent.
  bool is_stalled = false;
};

// What the replicas of one lane share.
struct ReplicaContext {
  Member self;
  size_t restored_disk_limit = 0;
  Duration tick_interval{};
  SharedLog& log;
  StateMachineFactory& factory;
  PeerTable& peers;
  // Makes the host call Replica::flush_output for a shard before the loop waits.
  std::function<void(ShardId)> schedule_flush;
  // HostOptions::is_partly_connected has been true for kCallFailureTicks.
  bool is_partly_connected = false;
  // See HostOptions::is_demoted.
  bool is_demoted = false;
  std::map<ShardId, SnapshotTransfer> snapshot_transfers;
  ReadRoundTimes read_round_times;
};

}  // namespace reelfs::raft
