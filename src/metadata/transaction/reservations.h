// Priority between the attempts of an operation. A plan reads without locks, so younger operations
// could invalidate it for ever. An operation that has failed therefore reserves the locks of its
// last plan before it reads again. A reservation blocks only younger operations, so it cannot
// deadlock. It is volatile and expires, which is safe because the plan's checks still decide.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "metadata/leader_context.h"
#include "metadata/transaction/rows.h"

namespace reelfs::metadata {

class Plan;

// The reservations at one shard leader.
class ReservationTable {
 public:
  explicit ReservationTable(LeaderContext& leader) : leader_(leader) {}

  Task<Result<rpc::Empty>> reserve_locks(ReserveLocksRequest request);

 private:
  Task<> expire_reservation(Age age, std::weak_ptr<LockHolder> locks);

  LeaderContext& leader_;
  std::map<Age, std::shared_ptr<LockHolder>> reservations_;
};

// The reservations of one operation, at its coordinator.
class ReservationSet {
 public:
  ReservationSet(LeaderContext& leader, Age age) : leader_(leader), age_(age) {}

  // Replaces the reservations by those for `plan`. After a failure there are none, so that an
  // operation which waits for an unavailable shard lets the others proceed.
  Task<> reserve_plan(const Plan& plan);
  // Does not wait for the shards.
  void release_reservations();

 private:
  void release_reservation(ShardId shard);

  LeaderContext& leader_;
  Age age_;
  std::vector<ShardId> shards_;
};

}  // namespace reelfs::metadata
