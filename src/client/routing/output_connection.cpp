#include "client/routing/output_connection.h"

#include "protocol/inode_operations.h"
#include "runtime/backoff.h"
#include "runtime/test_hooks.h"

namespace reelfs::client {
namespace {

// After the last write of a new file. It exceeds the render time of most frames.
constexpr Duration kOutputConnectionLifetime = 30min;
// Bounds the connections that a client with many output directories leaves behind.
constexpr Duration kOutputConnectInterval = 1min;
// After a publish, only another publish moves the connection for this long.
constexpr Duration kPublishPriorityPeriod = 10min;
// A channel closes after one to two minutes without a request.
constexpr Duration kOutputProbeInterval = 50s;
constexpr Duration kOutputConnectTimeout = 1s;
// After a failure. It doubles up to kOutputProbeInterval.
constexpr Duration kFirstOutputRetryDelay = 1s;
// The first request registers the lane's broker, the second gets the export's key, and the third
// stores the directory.
constexpr int kExportCacheFillRequestCount = 3;
constexpr Duration kExportCacheFillInterval = 250ms;
// A publish has up to three lookups, and rsync a few more per file.
constexpr size_t kDirectLookupsPerCreate = 8;

}  // namespace

void OutputConnection::record_create(InodeId directory, InodeId file) {
  if (get_home_shard(file) != get_home_shard(directory)) {
    if (directory == directory_) remaining_lookup_count_ = 0;
    return;
  }
  created_file_ = file;
  directory_ = directory;
  remaining_lookup_count_ = kDirectLookupsPerCreate;
}

void OutputConnection::record_write(InodeId file) {
  if (file != created_file_ || nodes_.uses_all_lanes()) return;
  written_directory_ = directory_;
  close_time_ = get_loop().get_time() + kOutputConnectionLifetime;
  connect_to_leader(get_home_shard(file), next_write_connect_time_);
}

void OutputConnection::record_rename(InodeId source_directory) {
  if (source_directory != written_directory_ || nodes_.uses_all_lanes()) return;
  const ShardId shard = get_home_shard(source_directory);
  const TimePoint now = get_loop().get_time();
  close_time_ = now + kOutputConnectionLifetime;
  connect_to_leader(shard, next_publish_connect_time_);
  if (shard != shard_) return;
  next_write_connect_time_ = now + kPublishPriorityPeriod;
  if (!std::exchange(has_published_, true))
    next_publish_connect_time_ = now + kOutputConnectInterval;
}

void OutputConnection::connect_to_leader(ShardId shard, TimePoint& next_time) {
  const TimePoint now = get_loop().get_time();
  if (shard == shard_ || now < next_time || !locator_.find_leader(shard)) return;
  next_time = now + kOutputConnectInterval;
  has_published_ = false;
  shard_ = shard;
  node_index_.reset();
  tasks_.spawn_task(maintain_connection(shard, ++generation_));
}

bool OutputConnection::try_use(ShardId shard) {
  if (!node_index_ || shard_ != shard) return false;
  if (locator_.find_leader(shard) != node_index_ ||
      !nodes_.get_selector().is_usable(*node_index_) ||
      get_channel(shard, *node_index_).has_failed()) {
    node_index_.reset();
    connection_losses_.notify_all();
    return false;
  }
  return true;
}

void OutputConnection::follow_leader() {
  if (shard_) try_use(*shard_);
}

bool OutputConnection::try_claim_lookup(InodeId directory) {
  if (directory != directory_ || remaining_lookup_count_ == 0 ||
      !try_use(get_home_shard(directory)))
    return false;
  --remaining_lookup_count_;
  return true;
}

rpc::Channel& OutputConnection::get_channel(ShardId shard, size_t node_index) {
  return nodes_.get_channel(node_index, Route(), {.shard = shard});
}

Task<> OutputConnection::fill_export_cache(ShardId shard, size_t node_index) {
  // The gateway authorizes this request's directory, and it needs no permission.
  ListExtendedAttributesRequest request{.inode = directory_};
  // Only a client below an export has capabilities.
  if (nodes_.get_capabilities().find_inode(directory_) == Capability()) co_return;
  nodes_.get_capabilities().attach_capabilities(request);
  for (int count = 0; count < kExportCacheFillRequestCount && node_index_ == node_index; ++count) {
    static_cast<void>(co_await get_channel(shard, node_index).call(request, kOutputConnectTimeout));
    co_await sleep_for(kExportCacheFillInterval);
  }
}

Task<> OutputConnection::maintain_connection(ShardId shard, uint64_t generation) {
  record_coverage("client.output_connection_opened");
  Backoff backoff(kFirstOutputRetryDelay, kOutputProbeInterval);
  while (get_loop().get_time() < close_time_ && !nodes_.uses_all_lanes()) {
    std::optional<size_t> leader = locator_.find_leader(shard);
    if (leader && !nodes_.get_selector().is_usable(*leader)) leader.reset();
    if (leader) {
      rpc::Channel& channel = get_channel(shard, *leader);
      if (!co_await channel.call(GetClusterFeaturesRequest(), kOutputConnectTimeout))
        leader.reset();
    }
    if (generation != generation_) co_return;
    if (std::exchange(node_index_, leader) != leader && leader)
      tasks_.spawn_task(fill_export_cache(shard, *leader));
    if (leader && !co_await connection_losses_.wait_for(kOutputProbeInterval)) {
      backoff.reset_delay();
    } else {
      co_await sleep_for(backoff.take_jittered_delay());
    }
    if (generation != generation_) co_return;
  }
  shard_.reset();
  node_index_.reset();
}

}  // namespace reelfs::client
