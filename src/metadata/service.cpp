#include "metadata/service.h"

#include "metadata/usage/leader_state.h"

namespace reelfs::metadata {

MetadataService::MetadataService(storage::ReplicaSet& replicas, ShardRouter& router,
                                 DirectoryRouter& directory_router,
                                 chunk::ChunkClient& chunk_client, Options options)
    : replicas_(replicas), lane_{router, directory_router, chunk_client, options} {
  replicas_.add_observer(
      {.on_gained = [this](const auto& leadership) { start_leader(leadership); },
       .on_lost = [this](const auto& leadership) { stop_leader(leadership->get_shard_id()); }});
}

std::map<ShardId, uint64_t> MetadataService::take_request_counts() {
  std::map<ShardId, uint64_t> counts;
  for (const auto& [shard, led] : led_shards_) counts[shard] = led.leader->take_request_count();
  return counts;
}

TrashSize MetadataService::get_trash_size(ShardId shard) const {
  const std::shared_ptr<ShardLeader> leader = find_recovered_leader(shard);
  return leader ? leader->get_trash_size() : TrashSize();
}

uint64_t MetadataService::get_tree_inode_count(ShardId shard) const {
  const std::shared_ptr<ShardLeader> leader = find_recovered_leader(shard);
  if (!leader || shard != get_home_shard(kRootInode)) return 0;
  // The total excludes the root itself.
  return std::max<int64_t>(leader->get_usage().tracker.get_root_usage().get_entry_count(), 0) + 1;
}

std::string MetadataService::describe_task_failure(ShardId shard) const {
  const std::shared_ptr<ShardLeader> leader = find_recovered_leader(shard);
  return leader ? leader->get_task_failure().get_recent_description() : std::string();
}

std::shared_ptr<ShardLeader> MetadataService::find_recovered_leader(ShardId shard) const {
  const auto iterator = led_shards_.find(shard);
  if (iterator == led_shards_.end() || !iterator->second.recovery.is_ready()) return nullptr;
  const std::shared_ptr<ShardLeader>& leader = iterator->second.leader;
  return leader->get_leadership().is_active() ? leader : nullptr;
}

Task<Result<std::shared_ptr<ShardLeader>>> MetadataService::wait_for_leader(ShardId shard) {
  if (shard == kControllerShard) co_return make_error(ErrorCode::kStaleInode);
  CO_RETURN_IF_ERROR(replicas_.get_leadership(shard));
  const auto iterator = led_shards_.find(shard);
  if (iterator == led_shards_.end()) co_return make_error(ErrorCode::kNotLeader);
  const LedShard led_shard = iterator->second;
  CO_RETURN_IF_ERROR(co_await led_shard.recovery.get_value());
  co_return led_shard.leader;
}

void MetadataService::start_leader(const std::shared_ptr<storage::Leadership>& leadership) {
  if (leadership->get_shard_id() == kControllerShard) return;
  const LedShard shard{std::make_shared<ShardLeader>(lane_, leadership)};
  led_shards_[leadership->get_shard_id()] = shard;
  recoveries_.spawn_task(recover_leader(shard));
}

void MetadataService::stop_leader(ShardId shard) {
  if (const auto node = led_shards_.extract(shard)) node.mapped().leader->stop_tasks();
}

Task<> MetadataService::recover_leader(LedShard shard) {
  const Status status = co_await shard.leader->recover_state();
  REELFS_CHECK(status.has_value() || !shard.leader->get_leadership().is_active(),
               "recovery of shard {} failed: {}", shard.leader->get_shard_id(),
               describe_error(status.error()));
  shard.recovery.set_value(status);
}

}  // namespace reelfs::metadata
