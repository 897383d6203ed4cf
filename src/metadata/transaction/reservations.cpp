#include "metadata/transaction/reservations.h"

#include <algorithm>

#include "metadata/transaction/coordinator.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::metadata {
namespace {

// Limits both the wait for a reservation and its lifetime afterwards, and so the delay that a
// failed coordinator causes.
constexpr Duration kReservationTimeout = 500ms;

}  // namespace

Task<Result<rpc::Empty>> ReservationTable::reserve_locks(ReserveLocksRequest request) {
  if (const auto previous = reservations_.extract(request.age)) previous.mapped()->release_locks();
  if (request.claims.empty()) co_return rpc::Empty();
  const auto locks = std::make_shared<LockHolder>(leader_.get_locks(), request.age);
  reservations_[request.age] = locks;
  const Status status = co_await locks->reserve_locks(
      {request.claims.begin(), request.claims.end()}, kReservationTimeout);
  leader_.spawn_task(expire_reservation(request.age, locks));
  CO_RETURN_IF_ERROR(status);
  co_return rpc::Empty();
}

Task<> ReservationTable::expire_reservation(Age age, std::weak_ptr<LockHolder> locks) {
  co_await sleep_for(kReservationTimeout);
  // The holder has expired if a later request has replaced it.
  if (locks.expired()) co_return;
  record_coverage("metadata.reservation_expired");
  reservations_.erase(age);
}

Task<> ReservationSet::reserve_plan(const Plan& plan) {
  const std::vector<const ParticipantPlan*> locked_steps = plan.list_locked_steps();
  if (std::ranges::any_of(locked_steps, [this](const ParticipantPlan* steps) {
        return !leader_.get_router().is_shard_reachable(steps->shard);
      })) {
    release_reservations();
    co_return;
  }
  record_coverage("metadata.locks_reserved");
  std::vector<ShardId> previous_shards = std::exchange(shards_, {});
  std::vector<Task<Result<rpc::Empty>>> calls;
  for (const ParticipantPlan* steps : locked_steps) {
    const LockClaims claims = list_claims(*steps);
    shards_.push_back(steps->shard);
    std::erase(previous_shards, steps->shard);
    calls.push_back(leader_.get_router().call_leader(
        steps->shard, ReserveLocksRequest{age_, {claims.begin(), claims.end()}},
        kReservationTimeout));
  }
  for (const ShardId shard : previous_shards) release_reservation(shard);
  for (const Result<rpc::Empty>& result : co_await wait_for_all(std::move(calls))) {
    if (!result.has_value()) release_reservations();
  }
}

void ReservationSet::release_reservations() {
  for (const ShardId shard : std::exchange(shards_, {})) release_reservation(shard);
}

void ReservationSet::release_reservation(ShardId shard) {
  leader_.spawn_task(
      leader_.get_router().call_leader(shard, ReserveLocksRequest{age_}, kReservationTimeout));
}

}  // namespace reelfs::metadata
