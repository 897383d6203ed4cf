#include "client/routing/output_connection.h"

#include "runtime/test_hooks.h"

namespace reelfs::client {
namespace {

// A channel stays open for at least this long after its last use. The interval between two
// handshakes is the same, which bounds the connections that a client leaves behind.
constexpr Duration kOutputConnectionLifetime = 1min;
constexpr Duration kOutputConnectTimeout = 1s;

}  // namespace

void OutputConnection::record_create(InodeId directory, InodeId file) {
  if (get_home_shard(file) == get_home_shard(directory)) created_file_ = file;
}

void OutputConnection::record_write(InodeId file) {
  const ShardId shard = get_home_shard(file);
  const TimePoint now = get_loop().get_time();
  if (file != created_file_ || now < next_connect_time_ || nodes_.uses_all_lanes() ||
      try_use(shard))
    return;
  const std::optional<size_t> leader = locator_.find_leader(shard);
  if (!leader || nodes_.get_selector().is_suspected(*leader)) return;
  next_connect_time_ = now + kOutputConnectionLifetime;
  tasks_.spawn_task(open_connection({shard, *leader}));
}

bool OutputConnection::try_use(ShardId shard) {
  if (!target_ || target_->shard != shard) return false;
  const TimePoint now = get_loop().get_time();
  if (now - std::exchange(use_time_, now) >= kOutputConnectionLifetime ||
      locator_.find_leader(shard) != target_->node_index ||
      nodes_.get_selector().is_suspected(target_->node_index) ||
      get_channel(*target_).has_failed()) {
    target_.reset();
    return false;
  }
  record_coverage("client.output_connection_used");
  return true;
}

rpc::Channel& OutputConnection::get_channel(Target target) {
  return nodes_.get_channel(target.node_index, Route(), {.shard = target.shard});
}

Task<> OutputConnection::open_connection(Target target) {
  record_coverage("client.output_connection_opened");
  if (!co_await get_channel(target).call(GetClusterFeaturesRequest(), kOutputConnectTimeout))
    co_return;
  target_ = target;
  use_time_ = get_loop().get_time();
}

}  // namespace reelfs::client
