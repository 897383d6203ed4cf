#include "metadata/inode_allocator.h"

#include <algorithm>

#include "metadata/leader_context.h"
#include "metadata/messages.h"
#include "raft/status.h"

namespace reelfs::metadata {
namespace {

// Counter 1 of the root's shard is the root.
constexpr uint64_t kFirstInodeCounter = 2;
constexpr uint64_t kInodeCounterEnd = uint64_t{1} << kInodeCounterBits;
// From this counter on, a recovery skips a fraction of the remaining numbers instead of a fixed
// count, and leaders therefore limit by how many numbers a replica lags.
constexpr uint64_t kFirstLimitedCounter = kInodeCounterEnd / 2;
constexpr uint64_t kMaximumLagDivisor =
    (kInodeCounterEnd - kFirstLimitedCounter) / kMaximumDiscardedIdentifierCount;

// The samples of the counter trail it by some ranges, even if every replica is current.
constexpr uint64_t kMinimumLagLimit = 4 * ReserveInodesRequest::kCount;

// No counter exceeds the result while a replica has only `counter`. Never decreases with `counter`.
uint64_t compute_counter_limit(uint64_t counter) {
  const uint64_t remaining_count =
      kInodeCounterEnd - std::clamp(counter, kFirstLimitedCounter, kInodeCounterEnd);
  return counter + (remaining_count / kMaximumLagDivisor);
}

}  // namespace

uint64_t load_inode_counter(storage::View& view) {
  return view.get_row<uint64_t>(Key(Table::kInodeCounter)).value_or(kFirstInodeCounter);
}

void skip_discarded_inode_numbers(storage::View& view, uint64_t missed_epoch_count) {
  uint64_t counter = load_inode_counter(view);
  for (; missed_epoch_count > 0; --missed_epoch_count)
    counter += 2 * (compute_counter_limit(counter) - counter);
  const uint64_t limit = compute_counter_limit(counter);
  // The discarded entries can include such a skip. The random part makes this one differ.
  const uint64_t next = limit + (get_loop().generate_random() % (limit - counter + 1));
  view.put_row(Key(Table::kInodeCounter), next);
  // The survivor is the only voter.
  if (next > kFirstLimitedCounter)
    view.put_row(Key(Table::kInodeLimit), compute_counter_limit(next));
}

Task<Result<InodeId>> InodeAllocator::allocate_inode(ShardId shard) {
  const bool is_local = shard == leader_.get_shard_id();
  const auto get_range = [&]() -> InodeRange& {
    return is_local ? local_range_ : remote_ranges_[shard];
  };
  if (get_range().next == get_range().end) {
    Task<Result<InodeId>> reservation =
        is_local ? leader_.get_leadership().evaluate_step(
                       [this](storage::View& view) { return advance_counter(view); })
                 : leader_.get_router().call_leader(shard, ReserveInodesRequest(), kPrepareTimeout);
    const Result<InodeId> first = co_await reservation;
    if (!first) co_return is_local ? first : make_error(ErrorCode::kConflict);
    get_range() = {*first, InodeId(first->value + ReserveInodesRequest::kCount)};
  }
  InodeRange& range = get_range();
  co_return std::exchange(range.next, range.next.get_next());
}

Task<Result<InodeId>> InodeAllocator::reserve_range() {
  return leader_.get_leadership().execute_step(
      [this](storage::View& view) { return advance_counter(view); });
}

InodeId InodeAllocator::skip_reserved_numbers(storage::View& view) {
  local_range_ = {};
  return make_shard_scoped_id<InodeId>(leader_.get_shard_id(), load_inode_counter(view));
}

Result<InodeId> InodeAllocator::advance_counter(storage::View& view) {
  const uint64_t first = load_inode_counter(view);
  const uint64_t end = first + ReserveInodesRequest::kCount;
  if (compute_counter_limit(first) - first < kMinimumLagLimit ||
      leader_.get_shard_id().value >> kInodeShardBits != 0) {
    return make_error(ErrorCode::kNoSpace, "shard {} has no inode numbers left",
                      leader_.get_shard_id());
  }
  if (end > compute_counter_limit(kFirstLimitedCounter))
    RETURN_IF_ERROR(check_replica_lag(view, first, end));
  view.put_row(Key(Table::kInodeCounter), end);
  return make_shard_scoped_id<InodeId>(leader_.get_shard_id(), first);
}

Status InodeAllocator::check_replica_lag(storage::View& view, uint64_t counter, uint64_t end) {
  uint64_t limit = view.get_row<uint64_t>(Key(Table::kInodeLimit)).value_or(0);
  const raft::GroupStatus group = leader_.get_leadership().get_group_status();
  const auto has_sample = [this](const raft::FollowerStatus& follower) {
    return follower.match_index >= sample_.index;
  };
  if (std::ranges::all_of(group.followers, has_sample)) {
    replicated_counter_ = std::exchange(sample_, {counter, group.last_position.index}).counter;
  }
  limit = std::max(limit, compute_counter_limit(replicated_counter_));
  if (end > limit) {
    return make_error(
        ErrorCode::kUnavailable,
        "shard {} issues no inode counter above {} until all of its replicas have caught up",
        leader_.get_shard_id(), limit);
  }
  view.put_row(Key(Table::kInodeLimit), limit);
  return {};
}

}  // namespace reelfs::metadata
