#pragma once

#include <functional>

#include "raft/host/peer_table.h"
#include "raft/log/shared_log.h"
#include "raft/state_machine.h"

namespace reelfs::raft {

// What the replicas of one lane share.
struct ReplicaContext {
  Member self;
  size_t restored_disk_limit = 0;
  SharedLog& log;
  StateMachineFactory& factory;
  PeerTable& peers;
  // Makes the host call Replica::flush_output for a shard before the loop waits.
  std::function<void(ShardId)> schedule_flush;
  size_t snapshot_transfer_count = 0;
  ReadRoundTimes read_round_times;
};

}  // namespace reelfs::raft
