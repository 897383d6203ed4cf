#include "metadata/directory/partition_manager.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "metadata/damage.h"
#include "metadata/directory/incremental_split.h"
#include "metadata/directory/split_plan.h"
#include "metadata/leader_context.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

constexpr Duration kSplitFailureDelay = 500ms;
constexpr Duration kSplitDamageDelay = 10s;
// Larger copies of the moved entries get a step of their own, because the commit can also copy them
// to the history of a snapshot, and its size is limited.
constexpr size_t kMaximumMovedBytesPerCommit = size_t{2} << 20;

// The partitions of a directory reach a threshold together, and their splits then conflict at the
// home shard. So one split creates all the partitions that its cause can use. Size uses half of the
// limit, and leaves the rest for ranges that become hot later.
size_t choose_partition_count(const SplitOptions& options, size_t used_count, bool is_hot) {
  if (!is_hot) return std::max<size_t>(options.partition_limit / 2, 2);
  return used_count == 1 ? options.partition_limit
                         : std::min<size_t>(options.partition_limit, used_count + 1);
}

Duration choose_retry_delay(ErrorCode code) {
  if (code == ErrorCode::kConflict) return kSplitConflictDelay;
  return code == ErrorCode::kCorruptData ? kSplitDamageDelay : kSplitFailureDelay;
}

}  // namespace

void PartitionManager::record_change(const EntryChange& change) {
  const auto& [entry, entry_count, entry_increment] = change;
  const SplitOptions& options = leader_.get_options().splits;
  if (splitting_directories_.contains(entry.directory)) {
    const auto split = incremental_splits_.find(entry.directory);
    if (split != incremental_splits_.end())
      split->second->record_change(entry.hash, entry_increment);
    return;
  }
  // Until the repair, other shards can have the partitions and entries of a discarded split.
  if (options.partition_limit <= 1 || leader_.get_router().get_map().awaits_link_repair ||
      (entry_count > get_scan_limit(options) &&
       leader_.get_router().get_map().feature_version < kFeatureVersion5)) {
    return;
  }
  if (const TimePoint now = get_loop().get_time(); now >= window_end_) start_window(now);
  auto& [hashes, is_congested] = changes_in_window_[entry.directory];
  is_congested |= count_concurrent_changes(entry.directory) >= options.concurrency_threshold;
  hashes.push_back(entry.hash);
  const bool is_hot = hashes.size() >= options.change_threshold;
  if (!is_hot &&
      (entry_count < options.entry_threshold || delayed_size_splits_.contains(entry.directory))) {
    return;
  }
  record_coverage("metadata.split_started");
  splitting_directories_.insert(entry.directory);
  std::vector<NameHash> hot_hashes;
  if (is_hot) hot_hashes.swap(hashes);
  leader_.spawn_task(run_split(entry.directory, std::move(hot_hashes)));
}

Task<Status> PartitionManager::confirm_change(InodeId directory, storage::StepReceipt receipt) {
  ++unconfirmed_change_counts_[directory];
  const absl::Cleanup decrement_count = [&] {
    const auto count = unconfirmed_change_counts_.find(directory);
    if (--count->second == 0) unconfirmed_change_counts_.erase(count);
  };
  co_return co_await leader_.get_leadership().confirm_step(receipt);
}

size_t PartitionManager::count_concurrent_changes(InodeId directory) const {
  const auto count = unconfirmed_change_counts_.find(directory);
  return (count == unconfirmed_change_counts_.end() ? 0 : count->second) +
         leader_.get_locks().count_shared_holders({LockScope::kPartition, directory});
}

void PartitionManager::start_window(TimePoint now) {
  absl::erase_if(changes_in_window_,
                 [](const auto& changes) { return !changes.second.is_congested; });
  for (auto& [directory, changes] : changes_in_window_) changes.is_congested = false;
  window_end_ = now + leader_.get_options().splits.rate_window;
}

Task<> PartitionManager::wait_for_split(InodeId directory) {
  const auto split = running_splits_.find(directory);
  if (split != running_splits_.end()) co_await split->second.wait_for(kLockTimeout);
}

void PartitionManager::wake_waiters() {
  for (auto& [directory, waiters] : std::exchange(running_splits_, {})) waiters.notify_all();
}

Task<> PartitionManager::run_split(InodeId directory, std::vector<NameHash> hot_hashes) {
  // Leaves the step that called record_change.
  co_await sleep_for(Duration());
  const TimePoint start_time = get_loop().get_time();
  const Status status = co_await split_partition(directory, hot_hashes);
  const Duration duration = get_loop().get_time() - start_time;
  if (auto split = running_splits_.extract(directory)) split.mapped().notify_all();
  if (!has_error(status, ErrorCode::kNoSpace)) {
    spdlog::info("split of directory {} on shard {} took {} ms: {}", directory,
                 leader_.get_shard_id(), duration / 1ms,
                 status ? "done" : describe_error(status.error()));
  }
  // A directory that has all the partitions that its size can use may still split for load.
  const bool delays_only_size = hot_hashes.empty() && has_error(status, ErrorCode::kNoSpace);
  auto& delayed_directories = delays_only_size ? delayed_size_splits_ : splitting_directories_;
  splitting_directories_.erase(directory);
  if (status.has_value()) co_return;
  if (has_error(status, ErrorCode::kConflict)) record_coverage("metadata.split_conflict");
  delayed_directories.insert(directory);
  co_await sleep_for(choose_retry_delay(status.error().code));
  delayed_directories.erase(directory);
}

Task<Status> PartitionManager::split_partition(InodeId directory,
                                               const std::vector<NameHash>& hot_hashes) {
  const SplitOptions& options = leader_.get_options().splits;
  const ShardId home_shard = get_home_shard(directory);
  // One busy name cannot be divided, and must not block its partition for a scan.
  if (!hot_hashes.empty() && std::ranges::min(hot_hashes) == std::ranges::max(hot_hashes)) {
    co_return make_error(ErrorCode::kNoSpace);
  }
  CO_ASSIGN_OR_RETURN(const InodeSnapshot inode, co_await leader_.get_router().call_leader(
                                                     home_shard, PeekInodeRequest{directory}));
  const size_t used_count = inode.partition_shards.size();
  const size_t target_count = choose_partition_count(options, used_count, !hot_hashes.empty());
  const std::vector<ShardId> shards =
      choose_split_shards(leader_.get_router(), inode.partition_shards,
                          target_count - std::min(target_count, used_count));
  if (shards.empty()) co_return make_error(ErrorCode::kNoSpace);

  CO_ASSIGN_OR_RETURN(const PartitionState state, co_await read_partition(directory, 0));
  if (leader_.get_router().get_map().feature_version < kFeatureVersion5 ||
      (state.counters.entry_count <= get_scan_limit(options) &&
       !should_force_path("metadata.split_incrementally"))) {
    co_return co_await split_in_one_transaction(directory, inode, hot_hashes, shards);
  }
  IncrementalSplit split(leader_, coordinator_, directory,
                         choose_partition_count(options, 1, !hot_hashes.empty()));
  incremental_splits_[directory] = &split;
  const absl::Cleanup unregister_split = [&] { incremental_splits_.erase(directory); };
  // Other partitions compete for the free shards meanwhile.
  co_return co_await split.split_partition(hot_hashes, used_count == 1 ? shards.size() : 1);
}

Task<Status> PartitionManager::split_in_one_transaction(InodeId directory,
                                                        const InodeSnapshot& inode,
                                                        const std::vector<NameHash>& hot_hashes,
                                                        const std::vector<ShardId>& shards) {
  const ShardId own_shard = leader_.get_shard_id();
  // The oldest possible age puts the split ahead of the changes that are queued for the partition.
  LockHolder locks(leader_.get_locks(), {WallTime(), get_loop().generate_random()});
  CO_RETURN_IF_ERROR(co_await locks.acquire_locks(list_split_claims(own_shard, directory),
                                                  WaitPolicy::kWaitForAny, kLockTimeout));
  running_splits_.try_emplace(directory);
  const size_t bucket_limit = get_scan_limit(leader_.get_options().splits);
  CO_ASSIGN_OR_RETURN(PartitionState state, co_await read_partition(directory, bucket_limit));
  if (state.counters.entry_count > bucket_limit) co_return make_error(ErrorCode::kConflict);
  const uint64_t scanned_entry_count = state.count_scanned_entries();
  if (scanned_entry_count != state.counters.entry_count) {
    co_return report_damage(
        fmt::format("directory {} has {} entries in its range on shard {}, but entry_count {}",
                    directory, scanned_entry_count, own_shard, state.counters.entry_count));
  }

  std::vector<NameHash> samples = hot_hashes;
  std::erase_if(samples, [&](NameHash hash) { return !state.row.contains_hash(hash); });
  if (hot_hashes.empty()) {
    for (const auto& [hash, bucket] : state.buckets) samples.push_back(hash);
  }
  const std::vector<NameHash> points =
      choose_split_points(std::move(samples), state.row.start, state.row.end, shards.size());
  if (points.empty()) co_return make_error(ErrorCode::kNoSpace);

  Plan plan(own_shard, kSplitPrepareTimeout);
  plan.add_check(get_home_shard(directory), CheckInode{directory, make_inode_state(inode.row)});
  std::vector<storage::Row> moved_rows;
  for (const MovedEntriesRow& row :
       add_split_steps(plan, own_shard, directory, std::move(state), points, shards)) {
    moved_rows.push_back({std::string(Key(Table::kMovedEntries, directory.value, row.start.value)),
                          Bytes(encode_value(row))});
  }
  if (leader_.get_router().get_map().feature_version < kFeatureVersion5) moved_rows.clear();
  const auto store_moved_rows = [&](storage::View& view) {
    for (const storage::Row& row : moved_rows) view.put_value(row.key, row.value);
    return Status();
  };
  size_t moved_bytes = 0;
  for (const storage::Row& row : moved_rows) moved_bytes += row.value.size();
  if (moved_bytes > kMaximumMovedBytesPerCommit) {
    CO_RETURN_IF_ERROR(co_await leader_.get_leadership().evaluate_step(store_moved_rows));
    moved_rows.clear();
  }
  CO_RETURN_IF_ERROR(co_await coordinator_.commit_plan(plan, locks, store_moved_rows));
  record_coverage(inode.partition_shards.size() == 1 ? "metadata.directory_split"
                                                     : "metadata.partition_split");
  co_return {};
}

Task<> PartitionManager::monitor_idle_partitions() {
  std::map<InodeId, uint64_t> previous_counters;
  while (true) {
    co_await sleep_for(leader_.get_options().splits.idle_timeout);
    const auto rows = co_await leader_.scan_table(Table::kActivePartition);
    if (!rows.has_value()) co_return;
    std::map<InodeId, uint64_t> counters;
    for (const storage::Row& row : *rows) {
      const InodeId directory(Key::parse_integer(row.key, 0));
      const Result<PartitionState> state = co_await read_partition(directory, 0);
      if (!state.has_value()) continue;
      counters[directory] = state->counters.change_counter;
      const auto previous = previous_counters.find(directory);
      if (previous != previous_counters.end() && previous->second == counters[directory] &&
          co_await mark_partition_idle(directory, *state)) {
        record_coverage("metadata.partition_idle");
      }
    }
    previous_counters = std::move(counters);
  }
}

Task<Status> PartitionManager::mark_partition_idle(InodeId directory, const PartitionState& state) {
  const ShardId own_shard = leader_.get_shard_id();
  Plan plan(own_shard);
  plan.add_check(own_shard, make_unchanged_check(directory, state));
  plan.add_effect(own_shard, MarkPartitionIdle{directory});
  plan.add_effect(get_home_shard(directory), SetIdleCounters{directory, own_shard, state.counters});
  LockHolder locks(leader_.get_locks(), leader_.make_age());
  co_return co_await coordinator_.commit_plan(plan, locks);
}

Task<Result<PartitionState>> PartitionManager::read_partition(InodeId directory,
                                                              size_t bucket_limit) {
  return leader_.get_leadership().evaluate_step(
      [=](storage::View& view) { return load_partition_state(view, directory, bucket_limit); });
}

}  // namespace reelfs::metadata
