#include "metadata/directory/incremental_split.h"

#include <algorithm>

#include "metadata/damage.h"
#include "metadata/directory/split_plan.h"
#include "metadata/messages.h"
#include "runtime/backoff.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

// The split ends if one slice has conflicts for this long.
constexpr Duration kSliceTimeout = 10s;
constexpr Duration kMaximumSliceRetryDelay = 200ms;

}  // namespace

Task<Status> IncrementalSplit::split_partition(std::vector<NameHash> hot_hashes,
                                               size_t receiver_count) {
  CO_RETURN_IF_ERROR(
      co_await leader_.get_leadership().evaluate_step([this](storage::View& view) -> Status {
        ASSIGN_OR_RETURN(const PartitionState state, load_partition_state(view, directory_, 0));
        entry_counts_[state.row.start] = static_cast<int64_t>(state.counters.entry_count);
        end_ = state.row.end;
        return {};
      }));
  CO_RETURN_IF_ERROR(co_await divide_last_slice());
  const NameHash start = entry_counts_.begin()->first;
  std::vector<NameHash> samples = std::move(hot_hashes);
  if (samples.empty()) {
    for (const auto& [slice_start, entry_count] : entry_counts_) samples.push_back(slice_start);
  }
  std::erase_if(samples, [&](NameHash hash) { return hash < start || hash >= end_; });
  std::vector<NameHash> points =
      choose_split_points(std::move(samples), start, end_, receiver_count);
  if (points.empty()) co_return make_error(ErrorCode::kNoSpace);
  for (; !points.empty(); points.pop_back()) CO_RETURN_IF_ERROR(co_await move_range(points.back()));
  co_return {};
}

void IncrementalSplit::record_change(NameHash hash, int entry_increment) {
  // The partition may itself receive slices, which are below the first one here.
  if (const auto next = entry_counts_.upper_bound(hash); next != entry_counts_.begin())
    std::prev(next)->second += entry_increment;
}

Task<Status> IncrementalSplit::divide_last_slice() {
  const size_t page_size = std::max<size_t>(leader_.get_options().splits.entry_threshold / 4, 1);
  const auto divide_page = [&](storage::View& view) -> Result<bool> {
    ASSIGN_OR_RETURN(PartitionState page, load_last_slice(view, page_size + 1));
    if (page.buckets.size() <= page_size) return false;
    const NameHash next_start = page.buckets.back().first;
    page.buckets.pop_back();
    const auto page_count = static_cast<int64_t>(page.count_scanned_entries());
    const int64_t old_count = std::exchange(entry_counts_.rbegin()->second, page_count);
    entry_counts_[next_start] = old_count - page_count;
    return true;
  };
  while (true) {
    CO_ASSIGN_OR_RETURN(const bool has_next_page,
                        co_await leader_.get_leadership().evaluate_step(divide_page));
    if (!has_next_page) co_return {};
    // A step on cached rows does not return to the event loop.
    co_await sleep_for(Duration());
  }
}

Result<PartitionState> IncrementalSplit::load_last_slice(storage::View& view,
                                                         size_t bucket_limit) const {
  const auto [start, entry_count] = *entry_counts_.rbegin();
  ASSIGN_OR_RETURN(PartitionState state,
                   load_partition_state(view, directory_, bucket_limit, start));
  if (state.row.is_idle || state.row.end != end_ || leader_.get_space().is_restricted() ||
      leader_.get_router().get_map().awaits_link_repair) {
    return make_error(ErrorCode::kUnavailable,
                      "the partition has become idle, was or will be repaired, or space is short");
  }
  if (state.buckets.size() < bucket_limit &&
      std::cmp_not_equal(state.count_scanned_entries(), entry_count)) {
    return report_damage(
        fmt::format("directory {} has {} entries from hash {} on shard {}, expected {}", directory_,
                    state.count_scanned_entries(), start, leader_.get_shard_id(), entry_count));
  }
  return state;
}

Task<Status> IncrementalSplit::move_range(NameHash start) {
  std::optional<ShardId> receiver;
  while (end_ > start) {
    const Age age = leader_.make_age();
    const TimePoint start_time = get_loop().get_time();
    Backoff backoff(kSplitConflictDelay, kMaximumSliceRetryDelay);
    Status status = co_await move_slice(start, receiver, age);
    // Leaves at least half of the time to the changes of the partition.
    const Duration pause = std::min(get_loop().get_time() - start_time, kMaximumSliceRetryDelay);
    while (has_error(status, ErrorCode::kConflict) &&
           get_loop().get_time() < start_time + kSliceTimeout) {
      co_await sleep_for(backoff.take_delay());
      status = co_await move_slice(start, receiver, age);
    }
    CO_RETURN_IF_ERROR(status);
    co_await sleep_for(pause);
  }
  co_return {};
}

Task<Status> IncrementalSplit::move_slice(NameHash range_start, std::optional<ShardId>& receiver,
                                          Age age) {
  const ShardId own_shard = leader_.get_shard_id();
  // New entries may have enlarged the slice.
  CO_RETURN_IF_ERROR(co_await divide_last_slice());
  Plan plan(own_shard, kSplitPrepareTimeout);
  Result<ShardId> shard = receiver.value_or(ShardId());
  if (!receiver) shard = co_await choose_receiver(plan);
  CO_RETURN_IF_ERROR(shard);

  LockHolder locks(leader_.get_locks(), age);
  CO_RETURN_IF_ERROR(co_await locks.acquire_locks(list_split_claims(own_shard, directory_),
                                                  WaitPolicy::kWaitForAny, kLockTimeout));
  const size_t bucket_limit = get_scan_limit(leader_.get_options().splits);
  CO_ASSIGN_OR_RETURN(PartitionState state,
                      co_await leader_.get_leadership().evaluate_step([&](storage::View& view) {
                        return load_last_slice(view, bucket_limit);
                      }));
  if (state.buckets.size() >= bucket_limit) co_return make_error(ErrorCode::kConflict);
  const NameHash slice_start = entry_counts_.rbegin()->first;
  const NameHash start = std::max(slice_start, range_start);
  std::erase_if(state.buckets, [start](const auto& bucket) { return bucket.first < start; });
  const auto moved_count = static_cast<int64_t>(state.count_scanned_entries());
  const std::vector<MovedEntriesRow> moved_rows =
      add_split_steps(plan, own_shard, directory_, std::move(state), {start}, {*shard});
  const auto store_moved_rows = [&](storage::View& view) {
    auto partition = view.get_row<PartitionRow>(make_partition_key(directory_)).value();
    for (const MovedEntriesRow& row : moved_rows)
      view.put_row(make_moved_slice_key(directory_, partition.moved_slice_count++), row);
    view.put_row(make_partition_key(directory_), partition);
    return Status();
  };
  CO_RETURN_IF_ERROR(co_await coordinator_.commit_plan(plan, locks, store_moved_rows));
  record_coverage(receiver ? "metadata.partition_extended" : "metadata.partition_split");
  receiver = *shard;
  end_ = start;
  entry_counts_.at(slice_start) -= moved_count;
  if (start == slice_start) entry_counts_.erase(slice_start);
  co_return {};
}

Task<Result<ShardId>> IncrementalSplit::choose_receiver(Plan& plan) {
  const ShardId home_shard = get_home_shard(directory_);
  CO_ASSIGN_OR_RETURN(const InodeSnapshot inode, co_await leader_.get_router().call_leader(
                                                     home_shard, PeekInodeRequest{directory_}));
  const std::vector<ShardId> shards =
      choose_split_shards(leader_.get_router(), inode.partition_shards,
                          inode.partition_shards.size() < partition_limit_ ? 1 : 0);
  if (shards.empty()) co_return make_error(ErrorCode::kNoSpace);
  plan.add_check(home_shard, CheckInode{directory_, make_inode_state(inode.row)});
  co_return shards.front();
}

}  // namespace reelfs::metadata
