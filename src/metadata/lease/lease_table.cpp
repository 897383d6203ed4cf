#include "metadata/lease/lease_table.h"

#include <algorithm>

#include "metadata/shard_leader.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::metadata {
namespace {

// A directory is leased only after one to two such windows without a change.
constexpr Duration kStabilityWindow = 300ms;
constexpr Duration kFirstPenalty = 500ms;
constexpr Duration kMaximumPenalty = 8s;
// A lease that has lasted this long was worth its recall, so the penalty starts again.
constexpr Duration kPenaltyResetAge = kLeaseDuration;
// A leased directory keeps its epoch, and so its clients' cached entries, for this long unused.
constexpr Duration kLeaseRetention = 60s;
constexpr size_t kMaximumLeasedDirectoryCount = 16384;

// Release 0.1.0 reads a path lease's row as that of a content lease, which covers more.
Key make_lease_row_key(LeaseKey key) {
  if (key.scope == LeaseScope::kContent) return {Table::kLeasedDirectory, key.directory.value};
  return {Table::kLeasedDirectory, key.directory.value, static_cast<uint64_t>(key.scope)};
}

LeaseKey parse_lease_row_key(std::string_view row_key) {
  const LeaseKey content_key{InodeId(Key::parse_integer(row_key, 0)), LeaseScope::kContent};
  if (row_key == std::string_view(make_lease_row_key(content_key))) return content_key;
  return {content_key.directory, LeaseScope::kPath};
}

}  // namespace

LeaseTable::PendingChange::PendingChange(LeaseTable& table, LeaseKeyList keys)
    : table_(table), keys_(std::move(keys)) {
  for (const LeaseKey key : keys_) ++table_.pending_change_counts_[key];
}

LeaseTable::PendingChange::~PendingChange() {
  for (const LeaseKey key : keys_) {
    const auto count = table_.pending_change_counts_.find(key);
    if (--count->second == 0) table_.pending_change_counts_.erase(count);
  }
}

Task<Status> LeaseTable::recover_state() {
  CO_ASSIGN_OR_RETURN(const std::vector<storage::Row> rows,
                      co_await leader_.scan_table(Table::kLeasedDirectory));
  const TimePoint expiry = get_loop().get_time() + kLeaseExpiryWait;
  for (const storage::Row& row : rows) {
    record_coverage("lease.inherited");
    LeasedDirectory& state = add_directory(parse_lease_row_key(row.key));
    if (!is_bug_planted("lease.new_leader_skips_wait")) state.inherited_expiry = expiry;
  }
  leader_.spawn_task(remove_unused_state());
  co_return {};
}

Task<Result<std::optional<PartitionLease>>> LeaseTable::grant_lease(LeaseKey key,
                                                                    LeaseBrokerAddress broker) {
  const bool is_home = leader_.get_shard_id() == get_home_shard(key.directory);
  // The inode of a new directory may still be an intent.
  CO_RETURN_IF_ERROR(
      co_await leader_.get_locks().wait_for_intents({make_inode_claim(key.directory)}));
  // A refusal is always safe, so it needs no confirmation.
  if (!is_leasable(key)) co_return std::nullopt;
  co_return co_await leader_.get_leadership().execute_step(
      [&](storage::View& view) -> Result<std::optional<PartitionLease>> {
        PartitionLease lease;
        if (const auto partition = view.get_row<PartitionRow>(make_partition_key(key.directory))) {
          lease.permissions = partition->permissions;
        }
        for (const LayoutEntry& entry : is_home ? load_layout(view, key.directory) : LayoutRow()) {
          if (entry.shard != leader_.get_shard_id()) lease.other_shards.push_back(entry.shard);
        }
        const bool is_marked = view.get_value(make_lease_row_key(key)).has_value();
        if (!is_leasable(key)) return std::nullopt;
        if (!is_marked) view.put_row(make_lease_row_key(key), rpc::Empty());
        LeasedDirectory& state = add_directory(key);
        state.last_grant_time = get_loop().get_time();
        state.brokers[broker] = state.last_grant_time + kLeaseExpiryWait;
        lease.epoch = state.epoch;
        return lease;
      });
}

Status LeaseTable::admit_change(const LeaseKeyList& keys) {
  Status status;
  expire_recent_changes(get_loop().get_time());
  for (const LeaseKey key : keys) {
    current_changes_.insert(key);
    if (!leased_directories_.contains(key)) continue;
    start_recall(key);
    if (!is_bug_planted("lease.change_skips_recall")) status = make_error(ErrorCode::kConflict);
  }
  return status;
}

bool LeaseTable::is_leasable(LeaseKey key) {
  if (const auto state = leased_directories_.find(key); state != leased_directories_.end()) {
    return !state->second.is_recalling && !pending_change_counts_.contains(key);
  }
  const TimePoint now = get_loop().get_time();
  expire_recent_changes(now);
  const auto penalty = penalties_.find(key);
  return leased_directories_.size() < kMaximumLeasedDirectoryCount &&
         !pending_change_counts_.contains(key) && !current_changes_.contains(key) &&
         !previous_changes_.contains(key) &&
         (penalty == penalties_.end() || penalty->second.end_time <= now);
}

void LeaseTable::expire_recent_changes(TimePoint now) {
  if (now < window_end_) return;
  previous_changes_.swap(current_changes_);
  current_changes_.clear();
  if (now >= window_end_ + kStabilityWindow) previous_changes_.clear();
  window_end_ = now + kStabilityWindow;
}

LeaseTable::LeasedDirectory& LeaseTable::add_directory(LeaseKey key) {
  const auto [state, is_new] = leased_directories_.try_emplace(key);
  if (is_new) {
    const auto [shard, term, counter] = leader_.issue_id();
    state->second.epoch = {shard, term, counter};
    state->second.first_grant_time = state->second.last_grant_time = get_loop().get_time();
    cleanup_.notify_all();
  }
  return state->second;
}

void LeaseTable::start_recall(LeaseKey key) {
  if (!std::exchange(leased_directories_.at(key).is_recalling, true)) {
    leader_.spawn_task(run_recall(key));
  }
}

Task<> LeaseTable::run_recall(LeaseKey key) {
  // Leaves the step that called admit_change.
  co_await sleep_for(Duration());
  const TimePoint start_time = get_loop().get_time();
  const LeasedDirectory state = leased_directories_.at(key);
  std::vector<Task<>> recalls;
  for (const auto& [broker, expiry] : state.brokers) {
    if (expiry > start_time) recalls.push_back(recall_from_broker(key, broker, expiry));
  }
  const bool was_in_use = !recalls.empty();
  co_await wait_for_all(std::move(recalls));
  if (const TimePoint now = get_loop().get_time(); now < state.inherited_expiry) {
    record_coverage("lease.inherited_lease_awaited");
    co_await sleep_for(state.inherited_expiry - now);
  }
  static_cast<void>(
      co_await leader_.get_leadership().evaluate_step([&](storage::View& view) -> Status {
        view.erase_row(make_lease_row_key(key));
        return {};
      }));
  leased_directories_.erase(key);
  if (was_in_use) {
    Penalty& penalty = penalties_[key];
    if (start_time - state.first_grant_time >= kPenaltyResetAge) penalty.duration = {};
    penalty.duration = std::clamp(2 * penalty.duration, kFirstPenalty, kMaximumPenalty);
    penalty.end_time = get_loop().get_time() + penalty.duration;
  }
  wake_waiters();
}

Task<> LeaseTable::recall_from_broker(LeaseKey key, LeaseBrokerAddress broker, TimePoint expiry) {
  ShardRouter& router = leader_.get_router();
  if (broker.node.value < router.get_map().nodes.size()) {
    const auto send_recall = [&]<LeaseScope kScope> {
      return router.call_node(broker.node, broker.lane,
                              RecallLeaseRequest<kScope>{key.directory, broker.incarnation},
                              expiry - get_loop().get_time());
    };
    if (co_await visit_lease_scope(key.scope, send_recall)) {
      record_coverage("lease.recalled");
      co_return;
    }
  }
  record_coverage("lease.broker_expiry_awaited");
  co_await sleep_for(std::max(Duration(), expiry - get_loop().get_time()));
}

Task<> LeaseTable::remove_unused_state() {
  while (true) {
    if (leased_directories_.empty() && penalties_.empty()) co_await cleanup_.wait();
    co_await sleep_for(kLeaseRetention / 4);
    const TimePoint now = get_loop().get_time();
    absl::erase_if(penalties_, [now](const auto& penalty) {
      return penalty.second.end_time + 4 * penalty.second.duration < now;
    });
    std::vector<LeaseKey> unused_keys;
    for (auto& [key, state] : leased_directories_) {
      std::erase_if(state.brokers, [now](const auto& broker) { return broker.second < now; });
      if (state.last_grant_time + kLeaseRetention < now) unused_keys.push_back(key);
    }
    std::ranges::sort(unused_keys);
    for (const LeaseKey key : unused_keys) start_recall(key);
  }
}

}  // namespace reelfs::metadata
