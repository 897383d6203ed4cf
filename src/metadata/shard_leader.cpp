#include "metadata/shard_leader.h"

#include "metadata/directory/directory_reader.h"
#include "metadata/directory/partition_manager.h"
#include "metadata/file/leader_state.h"
#include "metadata/lane_resources.h"
#include "metadata/nfs/leader_state.h"
#include "metadata/recovery_epoch.h"
#include "metadata/session/leader_state.h"
#include "metadata/snapshot/snapshot_manager.h"
#include "metadata/transaction/coordinator.h"
#include "metadata/transaction/participant.h"
#include "metadata/trash/expiry.h"
#include "metadata/usage/leader_state.h"

namespace reelfs::metadata {
namespace {

constexpr uint16_t kInitialRootMode = 0755;

}  // namespace

ShardLeader::ShardLeader(LaneResources& lane, std::shared_ptr<storage::Leadership> leadership)
    : LeaderContext(lane.router, lane.options, std::move(leadership), tasks_),
      lane_(lane),
      coordinator_(std::make_unique<Coordinator>(*this, leases_, lane.ancestor_validator, *this)),
      participant_(std::make_unique<Participant>(*this, leases_, *this)),
      inode_allocator_(std::make_unique<InodeAllocator>(*this, lane.remote_inode_ranges)),
      partitions_(std::make_unique<PartitionManager>(*this, *coordinator_)),
      directory_reader_(std::make_unique<DirectoryReader>(*this)),
      files_(std::make_unique<file::LeaderState>(*this, leases_, lane.chunk_client)),
      sessions_(std::make_unique<session::LeaderState>(*this, *files_)),
      nfs_(std::make_unique<nfs::LeaderState>(*this, lane.directory_router,
                                              sessions_->get_registry())),
      snapshots_(std::make_unique<snapshot::SnapshotManager>(
          *this, *participant_, *inode_allocator_, files_->get_maintenance())),
      usage_(std::make_unique<usage::LeaderState>(*this)) {}

ShardLeader::~ShardLeader() = default;

Task<Status> ShardLeader::recover_state() {
  CO_RETURN_IF_ERROR(co_await skip_discarded_identifiers(*this));
  CO_RETURN_IF_ERROR(co_await usage_->tracker.recover_state());
  CO_RETURN_IF_ERROR(co_await snapshots_->recover_state());
  CO_RETURN_IF_ERROR(co_await initialize_shard());
  CO_RETURN_IF_ERROR(co_await leases_.recover_state());
  CO_RETURN_IF_ERROR(co_await participant_->recover_state());
  CO_RETURN_IF_ERROR(co_await files_->recover_state());
  CO_RETURN_IF_ERROR(co_await sessions_->recover_state());
  CO_RETURN_IF_ERROR(co_await nfs_->recover_state());
  CO_RETURN_IF_ERROR(co_await coordinator_->recover_state());
  sessions_->start_expiry();
  spawn_task(partitions_->monitor_idle_partitions());
  spawn_restarting_task("usage report", [this] { return usage_->reporter.run_rounds(); });
  spawn_task(trash::run_expiry(*this, *this, lane_.map_lease));
  co_return {};
}

void ShardLeader::stop_tasks() {
  tasks_.cancel_tasks();
  set_suspension(Suspension::kNone);
  participant_->release_intents();
  leases_.wake_waiters();
  partitions_->wake_waiters();
}

void ShardLeader::record_entry_change(const EntryChange& change) {
  partitions_->record_change(change);
}

void ShardLeader::record_orphan() { sessions_->get_reclaimer().notify_orphan_added(); }

// The first leader of the root's shard creates the root directory.
Task<Status> ShardLeader::initialize_shard() {
  return get_leadership().evaluate_step([this](storage::View& view) -> Status {
    if (get_shard_id() != kRootShard || load_inode(view, kRootInode).has_value()) return {};
    const WallTime now = get_time();
    const InodeRow root{.type = FileType::kDirectory,
                        .permissions = {.mode = kInitialRootMode},
                        .access_time = now,
                        .modification_time = now,
                        .change_time = now,
                        .parent = kRootInode};
    return apply_effects(*this, *this, view,
                         {.shard = kRootShard, .effects = {CreateInode{kRootInode, root}}}, now);
  });
}

}  // namespace reelfs::metadata
