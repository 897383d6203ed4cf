#include "metadata/shard_leader.h"

#include "metadata/directory/directory_reader.h"
#include "metadata/directory/partition_manager.h"
#include "metadata/file/leader_state.h"
#include "metadata/nfs/leader_state.h"
#include "metadata/service.h"
#include "metadata/session/leader_state.h"
#include "metadata/transaction/coordinator.h"
#include "metadata/transaction/participant.h"

namespace reelfs::metadata {
namespace {

constexpr uint16_t kInitialRootMode = 0755;

}  // namespace

ShardLeader::ShardLeader(MetadataService& service, std::shared_ptr<storage::Leadership> leadership)
    : service_(service),
      router_(service.get_router()),
      leadership_(std::move(leadership)),
      shard_(leadership_->get_shard_id()),
      coordinator_(std::make_unique<Coordinator>(*this)),
      participant_(std::make_unique<Participant>(*this)),
      inode_allocator_(std::make_unique<InodeAllocator>(*this)),
      partitions_(std::make_unique<PartitionManager>(*this)),
      directory_reader_(std::make_unique<DirectoryReader>(*this)),
      files_(std::make_unique<file::LeaderState>(*this)),
      sessions_(std::make_unique<session::LeaderState>(*this)),
      nfs_(std::make_unique<nfs::LeaderState>(*this)) {}

ShardLeader::~ShardLeader() = default;

Task<Status> ShardLeader::recover_state() {
  CO_RETURN_IF_ERROR(co_await initialize_shard());
  CO_RETURN_IF_ERROR(co_await leases_.recover_state());
  CO_RETURN_IF_ERROR(co_await participant_->recover_state());
  CO_RETURN_IF_ERROR(co_await files_->recover_state());
  CO_RETURN_IF_ERROR(co_await sessions_->recover_state());
  CO_RETURN_IF_ERROR(co_await nfs_->recover_state());
  CO_RETURN_IF_ERROR(co_await coordinator_->recover_state());
  spawn_task(partitions_->monitor_idle_partitions());
  co_return {};
}

void ShardLeader::stop_tasks() {
  tasks_.cancel_tasks();
  participant_->release_intents();
  leases_.wake_waiters();
  partitions_->wake_waiters();
}

const Options& ShardLeader::get_options() const { return service_.get_options(); }

Task<Result<std::vector<storage::Row>>> ShardLeader::scan_table(Table table) {
  return leadership_->evaluate_step(
      [table](storage::View& view) -> Result<std::vector<storage::Row>> {
        return view.scan_rows(Key(table), Key(table).get_prefix_end(), kNoRowLimit);
      });
}

// The first leader of the root's shard creates the root directory.
Task<Status> ShardLeader::initialize_shard() {
  return leadership_->evaluate_step([this](storage::View& view) -> Status {
    if (shard_ != kRootShard || load_inode(view, kRootInode).has_value()) return {};
    const WallTime now = get_time();
    const InodeRow root{.type = FileType::kDirectory,
                        .permissions = {.mode = kInitialRootMode},
                        .access_time = now,
                        .modification_time = now,
                        .change_time = now,
                        .parent = kRootInode};
    return apply_effects(*this, view, {.shard = shard_, .effects = {CreateInode{kRootInode, root}}},
                         now);
  });
}

}  // namespace reelfs::metadata
