#pragma once

#include <memory>
#include <type_traits>
#include <utility>

#include "metadata/lease/broker_registry.h"
#include "metadata/lease/lease_table.h"
#include "metadata/options.h"
#include "metadata/request_records.h"
#include "metadata/transaction/reservations.h"
#include "runtime/task_scope.h"
#include "storage/leadership.h"
#include "topology/shard_router.h"

namespace reelfs::metadata {

class Coordinator;
class DirectoryReader;
class InodeAllocator;
class MetadataService;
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

// How long an operation that holds no lock waits for locks before its sender has to resend it.
inline constexpr Duration kLockTimeout = 2s;

// The volatile state of a metadata shard during one term of leadership.
class ShardLeader {
 public:
  ShardLeader(MetadataService& service, std::shared_ptr<storage::Leadership> leadership);
  ~ShardLeader();

  // Loads what earlier leaders left. Requests are served after it has succeeded.
  Task<Status> recover_state();
  // Cancels the background tasks after a step-down. Requests in progress then fail by themselves.
  void stop_tasks();

  // Runs `body`, a function Result<T>(View&), as a linearizable read of `inode`.
  template <typename Body>
  Task<std::invoke_result_t<Body&, storage::View&>> read_inode(InodeId inode, Body body) {
    const LockClaim claim = make_inode_claim(inode);
    if (locks_.has_intent(claim)) CO_RETURN_IF_ERROR(co_await locks_.wait_for_intents({claim}));
    co_return co_await leadership_->execute_step(std::move(body));
  }

  // Runs `body`, a function Result<Response>(View&), exactly once for `id`, while no transaction
  // uses `inode`. An error discards the body's writes, and is recorded unless it is transient. No
  // read follows the body, so its side effects come after its own last read, as in any step.
  template <typename Body, typename Reply = std::invoke_result_t<Body&, storage::View&>>
  Task<Reply> mutate_inode(RequestId id, InodeId inode, Body body) {
    LockHolder lock(locks_, make_age());
    CO_RETURN_IF_ERROR(co_await lock.acquire_locks({make_inode_claim(inode, LockMode::kExclusive)},
                                                   WaitPolicy::kWaitForAny, kLockTimeout));
    storage::StepReceipt receipt;
    bool is_leased = false;
    const auto step = [&](storage::View& view) -> Result<Reply> {
      if (const auto recorded = load_request_history(*this, view, id).reply) {
        return Result<Reply>(tl::in_place, decode_reply<typename Reply::value_type>(*recorded));
      }
      is_leased = !leases_.admit_change(list_changed_leases(view, inode));
      if (is_leased) return make_error(ErrorCode::kConflict);
      const AdoptionNumber adoption = load_adoption_counter(view);
      Reply new_reply = body(view);
      if (has_transient_error(new_reply)) return make_error(std::move(new_reply.error()));
      if (!new_reply.has_value()) view.discard_writes();
      record_reply(view, id, adoption, encode_reply(new_reply));
      return Result<Reply>(tl::in_place, std::move(new_reply));
    };
    Result<Reply> reply = co_await leadership_->evaluate_step(step, &receipt);
    while (std::exchange(is_leased, false) && co_await leases_.wait_for_recall()) {
      reply = co_await leadership_->evaluate_step(step, &receipt);
    }
    lock.release_locks();
    if (!reply.has_value()) co_return make_error(std::move(reply.error()));
    CO_RETURN_IF_ERROR(co_await leadership_->confirm_step(receipt));
    co_return std::move(*reply);
  }

  // Returns every row of `table`, which is small by construction, without confirmation.
  Task<Result<std::vector<storage::Row>>> scan_table(Table table);

  // Runs `task` until it ends or the replica steps down.
  template <typename T>
  void spawn_task(Task<T> task) {
    if (leadership_->is_active()) tasks_.spawn_task(std::move(task));
  }

  void count_request() { ++request_count_; }
  uint64_t take_request_count() { return std::exchange(request_count_, 0); }

  // See rpc::ClusterClock.
  [[nodiscard]] WallTime get_time() const { return router_.get_endpoint().get_clock().get_time(); }
  [[nodiscard]] ChangeContext make_change_context() const {
    return {get_time(), router_.get_map().feature_version};
  }
  [[nodiscard]] Age make_age() const { return {get_time(), get_loop().generate_random()}; }
  TermScopedId issue_id() { return {shard_, leadership_->get_term(), ++last_issued_counter_}; }

  [[nodiscard]] ShardId get_shard_id() const { return shard_; }
  [[nodiscard]] storage::Leadership& get_leadership() const { return *leadership_; }
  [[nodiscard]] MetadataService& get_service() const { return service_; }
  [[nodiscard]] ShardRouter& get_router() const { return router_; }
  [[nodiscard]] const Options& get_options() const;
  [[nodiscard]] LockTable& get_locks() { return locks_; }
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

 private:
  Task<Status> initialize_shard();

  MetadataService& service_;
  ShardRouter& router_;
  std::shared_ptr<storage::Leadership> leadership_;
  ShardId shard_;
  uint64_t last_issued_counter_ = 0;
  uint64_t request_count_ = 0;
  LockTable locks_;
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
  TaskScope tasks_;
};

}  // namespace reelfs::metadata
