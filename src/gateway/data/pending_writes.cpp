#include "gateway/data/pending_writes.h"

#include "runtime/task_scope.h"
#include "runtime/test_hooks.h"

namespace reelfs::gateway {
namespace {

constexpr Duration kEpochRefreshInterval = 1s;

}  // namespace

PendingWrites::PendingWrites(rpc::Endpoint& endpoint, chunk::ChunkClient& chunk_client,
                             EpochCache& epochs)
    : chunk_client_(chunk_client), epochs_(epochs) {
  endpoint.register_handler<UpdatePendingWriteRequest>(
      PeerRole::kClient, [this](UpdatePendingWriteRequest request, rpc::CallContext) {
        return update_write(request);
      });
}

Task<Result<std::vector<chunk::ChunkReference>>> PendingWrites::write_data(
    std::optional<PendingWriteKey> key, InodeId inode, std::optional<uint64_t> file_offset,
    Bytes data) {
  Write write;
  write.key = key;
  writes_.push_back(write);
  CO_ASSIGN_OR_RETURN(write.epoch, co_await epochs_.get_epoch(get_home_shard(inode)));
  // Fetching the epoch at the head of the queue would let one shard delay the writes of all.
  TaskScope tasks;
  tasks.spawn_task(refresh_epoch_forever(get_home_shard(inode), write));
  const auto get_epoch = [&write]() -> Result<WriteEpoch> {
    if (!write.is_abandoned) return write.epoch;
    record_coverage("gateway.abandoned_write_dropped");
    return make_error(ErrorCode::kUnavailable, "the client has abandoned the write");
  };
  co_return co_await chunk_client_.write_data(inode, get_epoch, file_offset, std::move(data));
}

Task<> PendingWrites::refresh_epoch_forever(ShardId shard, Write& write) {
  while (true) {
    co_await sleep_for(kEpochRefreshInterval);
    write.epoch = (co_await epochs_.get_epoch(shard)).value_or(write.epoch);
  }
}

Task<Result<bool>> PendingWrites::update_write(UpdatePendingWriteRequest request) {
  bool is_pending = false;
  for (Write& write : writes_) {
    if (write.key != request.key) continue;
    write.is_abandoned |= request.is_abandoned;
    is_pending = true;
  }
  co_return is_pending;
}

}  // namespace reelfs::gateway
