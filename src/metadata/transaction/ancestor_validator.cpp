#include "metadata/transaction/ancestor_validator.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::metadata {

AncestorValidator::AncestorValidator(ShardRouter& router)
    : router_(router), batches_([this](ShardId shard) { return validate_batch(shard); }) {}

Task<Result<rpc::Empty>> AncestorValidator::validate_steps(const ParticipantPlan& steps, Age age) {
  std::vector<CheckParent>& queue = queued_checks_[steps.shard];
  for (const Check& check : steps.checks) queue.push_back(std::get<CheckParent>(check));
  Result<rpc::Empty> result = co_await batches_.read_value(steps.shard);
  if (!has_error(result, ErrorCode::kConflict)) co_return result;
  // The conflict may be that of another transaction, or with one that this one may wait for.
  record_coverage("metadata.ancestors_validated_alone");
  co_return co_await router_.call_leader(steps.shard, ValidateRequest{age, steps}, kPrepareTimeout);
}

Task<Result<rpc::Empty>> AncestorValidator::validate_batch(ShardId shard) {
  std::vector<CheckParent>& queue = queued_checks_[shard];
  std::ranges::sort(queue);
  // The youngest possible age makes the batch fail rather than wait for a lock.
  ValidateRequest request{
      {WallTime::max()},
      {.shard = shard, .checks = {queue.begin(), std::ranges::unique(queue).begin()}}};
  queue.clear();
  return router_.call_leader(shard, std::move(request), kPrepareTimeout);
}

}  // namespace reelfs::metadata
