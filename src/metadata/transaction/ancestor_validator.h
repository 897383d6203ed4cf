#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "metadata/transaction/rows.h"
#include "runtime/read_coalescer.h"
#include "topology/shard_router.h"

namespace reelfs::metadata {

// Sends the ValidateRequests of one lane. Concurrent moves have most of their ancestors in common,
// so their checks for one shard share a request that starts after they have all arrived.
class AncestorValidator {
 public:
  explicit AncestorValidator(ShardRouter& router);

  // `steps` must outlive the call.
  Task<Result<rpc::Empty>> validate_steps(const ParticipantPlan& steps, Age age);

 private:
  // Must take the queued checks before it first suspends, so that each caller awaits the request
  // that has its checks.
  Task<Result<rpc::Empty>> validate_batch(ShardId shard);

  ShardRouter& router_;
  absl::flat_hash_map<ShardId, std::vector<CheckParent>> queued_checks_;
  ReadCoalescer<ShardId, Result<rpc::Empty>> batches_;
};

}  // namespace reelfs::metadata
