#pragma once

#include <memory>
#include <type_traits>
#include <utility>

#include "metadata/leader_context.h"
#include "metadata/lease/broker_registry.h"
#include "metadata/lease/lease_table.h"
#include "metadata/request_records.h"
#include "metadata/transaction/effects.h"
#include "metadata/transaction/reservations.h"

namespace reelfs::metadata {

class Coordinator;
class DirectoryReader;
class InodeAllocator;
struct LaneResources;
class Participant;
class PartitionManager;
namespace file {
class LeaderState;
}
namespace nfs {
class LeaderState;
}
namespace session {
class LeaderState;
}
namespace snapshot {
class SnapshotManager;
}
namespace usage {
struct LeaderState;
}

// The components of a metadata shard during one term of leadership. Only request handlers use it.
class ShardLeader final : public LeaderContext, public EffectObserver {
 public:
  ShardLeader(LaneResources& lane, std::shared_ptr<storage::Leadership> leadership);
  ~ShardLeader() override;

  // Loads what earlier leaders left. Requests are served after it has succeeded.
  Task<Status> recover_state();
  // Cancels the background tasks after a step-down. Requests in progress then fail by themselves.
  void stop_tasks();

  // Runs `body`, a function Result<Response>(View&), exactly once for `id`, while no transaction
  // uses `inode`. An error discards the body's writes, and is recorded unless it is transient. No
  // read follows the body, so its side effects come after its own last read, as in any step.
  // `changes_leased_values` may be false only if the body changes nothing that clients cache.
  template <typename Body, typename Reply = std::invoke_result_t<Body&, storage::View&>>
  Task<Reply> mutate_inode(RequestId id, InodeId inode, Body body,
                           bool changes_leased_values = true) {
    LockHolder lock(get_locks(), make_age());
    CO_RETURN_IF_ERROR(co_await lock.acquire_locks({make_inode_claim(inode, LockMode::kExclusive)},
                                                   WaitPolicy::kWaitForAny, kLockTimeout));
    storage::StepReceipt receipt;
    bool is_leased = false;
    bool was_suspended = false;
    const auto run_body = [&](storage::View& view) -> Result<Reply> {
      was_suspended = are_changes_suspended();
      if (was_suspended) return make_error(ErrorCode::kConflict);
      is_leased = changes_leased_values && !leases_.admit_change(list_changed_leases(view, inode));
      if (is_leased) return make_error(ErrorCode::kConflict);
      Reply new_reply = body(view);
      if (has_transient_error(new_reply)) return make_error(std::move(new_reply.error()));
      if (!new_reply.has_value()) view.discard_writes();
      return Result<Reply>(tl::in_place, std::move(new_reply));
    };
    const auto step = [&](storage::View& view) { return evaluate_once(*this, view, id, run_body); };
    Result<Reply> reply = co_await get_leadership().evaluate_step(step, &receipt);
    while (std::exchange(was_suspended, false) ||
           (std::exchange(is_leased, false) && co_await leases_.wait_for_recall())) {
      co_await wait_for_resumption();
      reply = co_await get_leadership().evaluate_step(step, &receipt);
    }
    lock.release_locks();
    if (!reply.has_value()) co_return make_error(std::move(reply.error()));
    CO_RETURN_IF_ERROR(co_await get_leadership().confirm_step(receipt));
    co_return std::move(*reply);
  }

  void count_request() { ++request_count_; }
  uint64_t take_request_count() { return std::exchange(request_count_, 0); }

  [[nodiscard]] LaneResources& get_lane() const { return lane_; }
  [[nodiscard]] ReservationTable& get_reservations() { return reservations_; }
  [[nodiscard]] LeaseTable& get_leases() { return leases_; }
  [[nodiscard]] BrokerRegistry& get_brokers() { return brokers_; }
  [[nodiscard]] Coordinator& get_coordinator() const { return *coordinator_; }
  [[nodiscard]] Participant& get_participant() const { return *participant_; }
  [[nodiscard]] InodeAllocator& get_inode_allocator() const { return *inode_allocator_; }
  [[nodiscard]] PartitionManager& get_partitions() const { return *partitions_; }
  [[nodiscard]] DirectoryReader& get_directory_reader() const { return *directory_reader_; }
  [[nodiscard]] file::LeaderState& get_files() const { return *files_; }
  [[nodiscard]] session::LeaderState& get_sessions() const { return *sessions_; }
  [[nodiscard]] nfs::LeaderState& get_nfs() const { return *nfs_; }
  [[nodiscard]] snapshot::SnapshotManager& get_snapshots() const { return *snapshots_; }
  [[nodiscard]] usage::LeaderState& get_usage() const { return *usage_; }

 private:
  Task<Status> initialize_shard();
  void record_entry_change(const EntryChange& change) override;
  void record_orphan() override;

  LaneResources& lane_;
  uint64_t request_count_ = 0;
  ReservationTable reservations_{*this};
  LeaseTable leases_{*this};
  BrokerRegistry brokers_{*this};
  std::unique_ptr<Coordinator> coordinator_;
  std::unique_ptr<Participant> participant_;
  std::unique_ptr<InodeAllocator> inode_allocator_;
  std::unique_ptr<PartitionManager> partitions_;
  std::unique_ptr<DirectoryReader> directory_reader_;
  std::unique_ptr<file::LeaderState> files_;
  std::unique_ptr<session::LeaderState> sessions_;
  std::unique_ptr<nfs::LeaderState> nfs_;
  std::unique_ptr<snapshot::SnapshotManager> snapshots_;
  std::unique_ptr<usage::LeaderState> usage_;
  TaskScope tasks_;
};

}  // namespace reelfs::metadata
