#pragma once

#include <map>
#include <memory>

#include "chunk/client/group_selector.h"
#include "chunk/messages.h"
#include "runtime/semaphore.h"
#include "runtime/task_scope.h"

namespace reelfs::chunk {

// Implements ChunkClient::write_chunk.
class ReplicaWriter {
 public:
  ReplicaWriter(const Peers& peers, const ClientOptions& options)
      : peers_(peers),
        options_(options),
        selector_(peers),
        outstanding_bytes_(options.outstanding_write_bytes) {}

  Task<Result<ChunkReference>> write_chunk(InodeId inode, WriteEpoch epoch, Bytes data);

 private:
  struct Attempt;

  Task<Result<ChunkReference>> write_to_any_group(ChunkId id, Bytes data, TimePoint deadline);
  // Sends the chunk to the members of its group, and waits while further answers are worth it.
  Task<std::shared_ptr<Attempt>> write_to_group(ChunkReference chunk, Bytes data,
                                                WriteExclusions& exclusions);
  Task<> wait_for_members(Attempt& attempt);
  Task<> call_member(std::shared_ptr<Attempt> attempt, size_t member_index,
                     WriteChunkRequest request);
  // Stops waiting for the outstanding calls, and records the members that lack the chunk.
  void finish_attempt(Attempt& attempt, WriteExclusions& exclusions);
  void accept_majority(Attempt& attempt);
  // Tells `node`, as soon as it is reachable, that it has missed writes.
  void request_repair(NodeId node);
  Task<> deliver_repair_requests(NodeId node);

  const Peers& peers_;
  const ClientOptions options_;
  GroupSelector selector_;
  Semaphore outstanding_bytes_;
  // Has an entry while deliver_repair_requests runs for the node. True if it must send again.
  std::map<NodeId, bool> has_undelivered_repair_request_;
  TaskScope background_calls_;
};

}  // namespace reelfs::chunk
