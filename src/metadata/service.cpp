#include "metadata/service.h"

#include "metadata/directory/directory_reader.h"
#include "metadata/directory/entry_reads.h"
#include "metadata/file/handlers.h"
#include "metadata/nfs/leader_state.h"
#include "metadata/operations/operations.h"
#include "metadata/operations/peek_handlers.h"
#include "metadata/operations/rename_source.h"
#include "metadata/repair/handlers.h"
#include "metadata/session/handlers.h"
#include "metadata/transaction/coordinator.h"
#include "metadata/transaction/participant.h"

namespace reelfs::metadata {
namespace {

void register_transaction_handlers(MetadataService& service) {
  service.register_handler<PrepareRequest>([](ShardLeader& leader, PrepareRequest request) {
    return leader.get_participant().prepare_intent(std::move(request));
  });
  service.register_handler<ValidateRequest>([](ShardLeader& leader, ValidateRequest request) {
    return leader.get_participant().validate_steps(std::move(request));
  });
  service.register_handler<ReserveLocksRequest>(
      [](ShardLeader& leader, ReserveLocksRequest request) {
        return leader.get_reservations().reserve_locks(std::move(request));
      });
  service.register_handler<ResolveRequest>([](ShardLeader& leader, ResolveRequest request) {
    return leader.get_participant().resolve_intent(request);
  });
  service.register_handler<GetOutcomeRequest>([](ShardLeader& leader, GetOutcomeRequest request) {
    return leader.get_coordinator().get_outcome(request);
  });
  service.register_handler<ReserveInodesRequest>([](ShardLeader& leader, ReserveInodesRequest) {
    return leader.get_inode_allocator().reserve_range();
  });
  service.register_handler(prepare_rename_source);
  service.register_handler(probe_shard);
  service.register_handler(peek_entry);
  service.register_handler(peek_inode);
  service.register_handler(read_directory_layout);
  service.register_handler(read_parent);
  service.register_handler(find_reply);
}

void register_lease_handlers(MetadataService& service) {
  service.register_handler<ConfirmBrokerRequest>(
      [](ShardLeader& leader, ConfirmBrokerRequest request) {
        return leader.get_brokers().confirm_broker(request.broker);
      });
  service.register_handler<FenceBrokerRequest>([](ShardLeader& leader, FenceBrokerRequest request) {
    return leader.get_brokers().fence_broker(request);
  });
  service.register_handler(lease_inode);
}

void register_namespace_handlers(MetadataService& service) {
  service.register_handler<GetAttributesRequest>(
      [](ShardLeader& leader, GetAttributesRequest request) {
        return leader.get_directory_reader().read_complete_attributes(request.inode);
      });
  service.register_handler(read_counters);
  service.register_handler(read_entry);
  service.register_handler(read_inodes);
  service.register_handler(list_partition);
  service.register_handler(create_entry);
  service.register_handler(link_entry);
  service.register_handler(remove_entry);
  service.register_handler(rename_entry);
  service.register_handler(remove_expected_directory);
  service.register_handler(replace_expected_directory);
  service.register_handler(set_attributes);
}

}  // namespace

MetadataService::MetadataService(storage::ReplicaSet& replicas, ShardRouter& router,
                                 DirectoryRouter& directory_router,
                                 chunk::ChunkClient& chunk_client, Options options)
    : replicas_(replicas),
      router_(router),
      directory_router_(directory_router),
      chunk_client_(chunk_client),
      options_(options) {
  register_transaction_handlers(*this);
  register_namespace_handlers(*this);
  register_lease_handlers(*this);
  file::register_handlers(*this);
  session::register_handlers(*this);
  nfs::register_handlers(*this);
  repair::register_handlers(*this);
  replicas_.add_observer(
      {.on_gained = [this](const auto& leadership) { start_leader(leadership); },
       .on_lost = [this](const auto& leadership) { stop_leader(leadership->get_shard_id()); }});
}

std::map<ShardId, uint64_t> MetadataService::take_request_counts() {
  std::map<ShardId, uint64_t> counts;
  for (const auto& [shard, led] : led_shards_) counts[shard] = led.leader->take_request_count();
  return counts;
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
  const LedShard shard{std::make_shared<ShardLeader>(*this, leadership)};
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
