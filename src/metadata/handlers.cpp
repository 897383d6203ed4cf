#include "metadata/handlers.h"

#include "metadata/directory/directory_reader.h"
#include "metadata/directory/entry_reads.h"
#include "metadata/file/handlers.h"
#include "metadata/links/handlers.h"
#include "metadata/nfs/handlers.h"
#include "metadata/operations/operations.h"
#include "metadata/operations/peek_handlers.h"
#include "metadata/operations/record_refusal.h"
#include "metadata/operations/rename_source.h"
#include "metadata/repair/handlers.h"
#include "metadata/service.h"
#include "metadata/session/handlers.h"
#include "metadata/snapshot/snapshot_manager.h"
#include "metadata/transaction/coordinator.h"
#include "metadata/transaction/participant.h"
#include "metadata/trash/handlers.h"
#include "metadata/usage/handlers.h"
#include "protocol/snapshot_operations.h"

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
  service.register_handler(record_refusal);
}

void register_lease_handlers(MetadataService& service) {
  service.register_handler<ConfirmBrokerRequest>(
      [](ShardLeader& leader, ConfirmBrokerRequest request) {
        return leader.get_brokers().confirm_broker(std::move(request));
      });
  service.register_handler<ReleaseHolderRequest>(
      [](ShardLeader& leader, ReleaseHolderRequest request) {
        return leader.get_brokers().release_holder(request);
      });
  service.register_handler<FenceBrokerRequest>([](ShardLeader& leader, FenceBrokerRequest request) {
    return leader.get_brokers().fence_broker(request);
  });
  service.register_handler(lease_inode);
  service.register_handler(lease_subtree);
}

void register_snapshot_handlers(MetadataService& service) {
  service.register_handler<GetSnapshotEpochRequest>(
      [](ShardLeader& leader, GetSnapshotEpochRequest request) {
        return leader.get_snapshots().find_epoch(request.tag);
      });
  service.register_handler<snapshot::EnterBarrierRequest>(
      [](ShardLeader& leader, snapshot::EnterBarrierRequest request) {
        return leader.get_snapshots().enter_barrier(request);
      });
  service.register_handler<snapshot::LeaveBarrierRequest>(
      [](ShardLeader& leader, snapshot::LeaveBarrierRequest request) {
        return leader.get_snapshots().leave_barrier(request);
      });
}

void register_namespace_handlers(MetadataService& service) {
  service.register_handler<GetAttributesRequest>(
      [](ShardLeader& leader, GetAttributesRequest request) {
        return leader.get_directory_reader().read_complete_attributes(request.inode);
      });
  service.register_handler<ReadCountersRequest>(
      [](ShardLeader& leader, ReadCountersRequest request) {
        return read_counters(leader, request);
      });
  service.register_handler<ReadInodesRequest>([](ShardLeader& leader, ReadInodesRequest request) {
    return read_inodes(leader, std::move(request));
  });
  service.register_handler(read_entry);
  service.register_handler(list_partition);
  service.register_handler(create_entry);
  service.register_handler(link_entry);
  service.register_handler(remove_entry);
  service.register_handler(rename_entry);
  service.register_handler(remove_expected_directory);
  service.register_handler(replace_expected_directory);
  service.register_handler(replace_expected_file);
  service.register_handler(set_attributes);
  service.register_handler(read_link_directory);
  service.register_handler(read_links);
  service.register_handler(find_unrecorded_links);
  service.register_handler(backfill_links);
}

}  // namespace

void register_handlers(MetadataService& service) {
  register_transaction_handlers(service);
  register_namespace_handlers(service);
  register_lease_handlers(service);
  register_snapshot_handlers(service);
  file::register_handlers(service);
  session::register_handlers(service);
  nfs::register_handlers(service);
  repair::register_handlers(service);
  usage::register_handlers(service);
  trash::register_handlers(service);
}

}  // namespace reelfs::metadata
