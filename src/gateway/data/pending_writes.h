#pragma once

#include <boost/intrusive/list.hpp>

#include "chunk/chunk_client.h"
#include "gateway/data/epoch_cache.h"
#include "protocol/pending_write.h"

namespace reelfs::gateway {

// The data of one lane that waits for the chunk store. A write starts with a recent epoch, however
// long it has waited, unless its client has abandoned it. Serves UpdatePendingWriteRequest.
class PendingWrites {
 public:
  PendingWrites(rpc::Endpoint& endpoint, chunk::ChunkClient& chunk_client, EpochCache& epochs);

  // See ChunkClient::write_data.
  Task<Result<std::vector<chunk::ChunkReference>>> write_data(std::optional<PendingWriteKey> key,
                                                              InodeId inode,
                                                              std::optional<uint64_t> file_offset,
                                                              Bytes data);

 private:
  // Lives in the frame of write_data.
  struct Write : boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    std::optional<PendingWriteKey> key;
    WriteEpoch epoch;
    bool is_abandoned = false;
  };

  Task<> refresh_epoch_forever(ShardId shard, Write& write);
  Task<Result<bool>> update_write(UpdatePendingWriteRequest request);

  chunk::ChunkClient& chunk_client_;
  EpochCache& epochs_;
  boost::intrusive::list<Write, boost::intrusive::constant_time_size<false>> writes_;
};

}  // namespace reelfs::gateway
