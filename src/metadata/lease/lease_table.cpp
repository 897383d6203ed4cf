#include "metadata/lease/lease_table.h"

#include <algorithm>

#include "runtime/future.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::metadata {
namespace {

// A key is granted only after one to two such windows without a change.
constexpr Duration kStabilityWindow = 300ms;
constexpr Duration kFirstGrantBackoff = 500ms;
constexpr Duration kMaximumGrantBackoff = 8s;
// A key that is not recalled for this long after its backoff starts again from kFirstGrantBackoff.
constexpr Duration kGrantBackoffRetention = 1s;
constexpr size_t kMaximumGrantedKeyCount = 16384;
// A broker may itself wait for kLeaseExpiryWait.
constexpr Duration kRecallTimeout = kLeaseExpiryWait + 400ms;
// Fencing empties the caches of all clients of a broker, so a recall is retried for this long.
constexpr Duration kFencingDelay = 400ms;
// And for this long after its first failure, which covers a second search for a relay. The first
// can fail because the controller has just reported the broker's node as silent to the relay.
constexpr Duration kRelayRetryDuration = 150ms;
constexpr Duration kRecallRetryDelay = 50ms;
constexpr Duration kFencePollInterval = 25ms;

struct LeasedDirectoryRow {
  // False in a mark of release 0.2.0, whose leases end by themselves.
  bool has_broker_rows = false;
};

// A gateway uses these keys only for a holder, or with a confirmation that follows the read.
bool is_client_key(const LeaseKey& key) {
  return key.scope == LeaseScope::kContent || key.scope == LeaseScope::kPath ||
         key.scope == LeaseScope::kAbsence || is_bug_planted("lease.subtree_key_ends_early");
}

Key make_mark_row_key(const LeaseKey& key) {
  if (key.scope == LeaseScope::kContent) return {Table::kLeasedDirectory, key.directory.value};
  return {Table::kLeasedDirectory, key.directory.value, static_cast<uint64_t>(key.scope)};
}

LeaseKey parse_mark_row_key(std::string_view row_key) {
  LeaseKey mark{InodeId(Key::parse_integer(row_key, 0)), LeaseScope::kContent};
  if (row_key != std::string_view(make_mark_row_key(mark)))
    mark.scope = static_cast<LeaseScope>(Key::parse_integer(row_key, 1));
  return mark;
}

template <typename Request>
Task<> call_broker(ShardRouter& router, ShardId shard, BrokerId broker, Request request,
                   Future<Result<typename Request::Response>> outcome) {
  if (router.get_map().find_node(broker.node) == nullptr) {
    outcome.set_value(make_error(ErrorCode::kUnavailable));
  } else {
    outcome.set_value(co_await router.call_node_or_relay(broker.node, broker.lane, shard,
                                                         std::move(request), kRecallTimeout));
  }
}

}  // namespace

LeaseTable::PendingChange::PendingChange(LeaseTable& table, LeaseKeyList keys)
    : table_(table), keys_(std::move(keys)) {
  for (const LeaseKey& key : keys_) ++table_.pending_change_counts_[key];
}

LeaseTable::PendingChange::~PendingChange() {
  for (const LeaseKey& key : keys_) {
    const auto count = table_.pending_change_counts_.find(key);
    if (--count->second == 0) table_.pending_change_counts_.erase(count);
  }
}

Task<Status> LeaseTable::recover_state() {
  CO_ASSIGN_OR_RETURN(const std::vector<storage::Row> mark_rows,
                      co_await leader_.scan_table(Table::kLeasedDirectory));
  CO_ASSIGN_OR_RETURN(const std::vector<storage::Row> broker_rows,
                      co_await leader_.scan_table(Table::kLeaseBroker));
  Duration minimum_duration{};
  for (const storage::Row& row : mark_rows) {
    record_coverage("lease.inherited");
    inherited_marks_.insert(parse_mark_row_key(row.key));
    if (!storage::decode_row<LeasedDirectoryRow>(row.value).has_broker_rows)
      minimum_duration = kLeaseExpiryWait;
  }
  std::vector<BrokerId> brokers;
  brokers.reserve(broker_rows.size());
  for (const storage::Row& row : broker_rows)
    brokers.push_back(storage::decode_row<BrokerId>(row.value));
  leader_.spawn_task(adopt_inherited_keys(std::move(brokers), minimum_duration));
  co_return {};
}

GrantOutcome LeaseTable::grant_key(storage::View& view, const LeaseKey& key,
                                   const BrokerId& broker) {
  // The deletion of a snapshot recalls nothing.
  if (is_snapshot_inode(key.directory)) return GrantOutcome::kRefused;
  const auto state = granted_keys_.find(key);
  if ((state != granted_keys_.end() && state->second.is_recalling) || is_changing(key) ||
      (!key.name.empty() && is_changing(make_mark(key)))) {
    if (state == granted_keys_.end() || !is_bug_planted("lease.grant_during_recall"))
      return GrantOutcome::kRefused;
  }
  const Key broker_key(Table::kLeaseBroker, broker.incarnation.value);
  const bool is_broker_listed = view.get_value(broker_key).has_value();
  if (!view.get_value(make_mark_row_key(key)))
    view.put_row(make_mark_row_key(key), LeasedDirectoryRow{true});
  if (!is_broker_listed) view.put_row(broker_key, broker);
  if (state == granted_keys_.end() &&
      (granted_keys_.size() >= kMaximumGrantedKeyCount || should_force_path("lease.evict_key"))) {
    evict_key();
  }
  granted_keys_[key].brokers.insert(broker.incarnation);
  brokers_.try_emplace(broker.incarnation, broker);
  return GrantOutcome::kGranted;
}

GrantOutcome LeaseTable::grant_miss(storage::View& view, const EntryName& name,
                                    const KeyRequest& request) {
  const LeaseKey key = make_entry_lease_key(name, std::nullopt, request.options.leases_absence);
  if (request.options.leases_miss || request.options.leases_absence || granted_keys_.contains(key))
    return grant_key(view, key, request.broker);
  return is_changing(key) ? GrantOutcome::kRefused : GrantOutcome::kNotRequested;
}

GrantOutcome LeaseTable::grant_inode(storage::View& view, const Attributes& attributes,
                                     const KeyRequest& request) {
  const LeaseKey key = make_inode_lease_key(attributes, request.options.directory_scope);
  // An inode without links is reclaimed, and an active partition changes, without a recall here.
  if (attributes.link_count == 0 ||
      (attributes.has_partial_times && key.scope == LeaseScope::kContent)) {
    return GrantOutcome::kRefused;
  }
  return grant_key(view, key, request.broker);
}

Status LeaseTable::admit_change(const LeaseKeyList& keys) {
  bool must_wait = false;
  expire_recent_changes(get_loop().get_time());
  for (const LeaseKey& key : keys) {
    // A directory that has just received its name is about to be used, and rarely moves again soon.
    if (key.name.empty() || granted_keys_.contains(key)) current_changes_.insert(key);
    if (inherited_marks_.contains(make_mark(key)) &&
        !is_bug_planted("lease.new_leader_skips_wait")) {
      record_coverage("lease.inherited_lease_awaited");
      must_wait = true;
    }
    std::vector<LeaseKey> recalled_keys;
    for (auto state = granted_keys_.lower_bound(key);
         state != granted_keys_.end() && (state->first == key || make_mark(state->first) == key);
         ++state) {
      if (!std::exchange(state->second.is_recalling, true)) recalled_keys.push_back(state->first);
      must_wait |= !is_bug_planted("lease.change_skips_recall");
    }
    if (recalled_keys.empty()) continue;
    start_recall(std::move(recalled_keys));
    extend_grant_backoff(key);
  }
  if (must_wait) return make_error(ErrorCode::kConflict);
  return {};
}

void LeaseTable::resume_grants_after_split(const ParticipantPlan& steps) {
  for (const LeaseKey& key : list_split_leases(steps)) {
    current_changes_.erase(key);
    previous_changes_.erase(key);
    grant_backoffs_.erase(key);
  }
}

bool LeaseTable::is_changing(const LeaseKey& key) {
  const TimePoint now = get_loop().get_time();
  expire_recent_changes(now);
  const auto backoff = grant_backoffs_.find(key);
  const bool has_changed = current_changes_.contains(key) || previous_changes_.contains(key) ||
                           (backoff != grant_backoffs_.end() && now < backoff->second.end_time);
  return pending_change_counts_.contains(key) ||
         (has_changed && !should_force_path("lease.grant_after_change"));
}

bool LeaseTable::is_mark_used(const LeaseKey& mark) const {
  const auto state = granted_keys_.lower_bound(mark);
  return (state != granted_keys_.end() && make_mark(state->first) == mark) ||
         inherited_marks_.contains(mark);
}

void LeaseTable::expire_recent_changes(TimePoint now) {
  if (now < window_end_) return;
  previous_changes_.swap(current_changes_);
  current_changes_.clear();
  if (now >= window_end_ + kStabilityWindow) previous_changes_.clear();
  window_end_ = now + kStabilityWindow;
  absl::erase_if(grant_backoffs_, [now](const auto& backoff) {
    return backoff.second.end_time + kGrantBackoffRetention < now;
  });
}

void LeaseTable::extend_grant_backoff(const LeaseKey& key) {
  GrantBackoff& backoff = grant_backoffs_[key];
  const TimePoint now = get_loop().get_time();
  backoff.duration = std::clamp(2 * backoff.duration, kFirstGrantBackoff, kMaximumGrantBackoff);
  backoff.end_time = now + backoff.duration;
}

// Hits do not reach the leader, so it evicts keys in turn, whatever their use.
void LeaseTable::evict_key() {
  auto state = granted_keys_.upper_bound(last_evicted_key_);
  if (state == granted_keys_.end()) state = granted_keys_.begin();
  if (state == granted_keys_.end()) return;
  last_evicted_key_ = state->first;
  if (!std::exchange(state->second.is_recalling, true)) start_recall({state->first});
}

void LeaseTable::start_recall(std::vector<LeaseKey> keys) {
  ++started_recall_count_;
  if (leader_.get_router().get_map().feature_version >= kFeatureVersion5) {
    leader_.spawn_task(run_recall(std::move(keys)));
  } else {
    for (LeaseKey& key : keys) leader_.spawn_task(run_recall({std::move(key)}));
  }
}

Task<> LeaseTable::run_recall(std::vector<LeaseKey> keys) {
  // Leaves the step that called start_recall.
  co_await sleep_for(Duration());
  const LeaseKey mark = make_mark(keys.front());
  const bool includes_named_keys = keys.size() > 1;
  absl::flat_hash_set<BrokerIncarnation> visited_brokers;
  std::vector<Task<>> recalls;
  for (const LeaseKey& key : keys) {
    for (const BrokerIncarnation incarnation : granted_keys_.at(key).brokers) {
      if (!visited_brokers.insert(incarnation).second) continue;
      if (const auto broker = brokers_.find(incarnation); broker != brokers_.end()) {
        recalls.push_back(recall_from_broker(broker->second, includes_named_keys ? mark : key,
                                             includes_named_keys));
      }
    }
  }
  co_await wait_for_all(std::move(recalls));
  for (const LeaseKey& key : keys) granted_keys_.erase(key);
  wake_waiters();
  static_cast<void>(
      co_await leader_.get_leadership().evaluate_step([&](storage::View& view) -> Status {
        if (!is_mark_used(mark)) view.erase_row(make_mark_row_key(mark));
        return {};
      }));
}

Task<> LeaseTable::recall_from_broker(BrokerId broker, LeaseKey key, bool includes_named_keys) {
  if (is_client_key(key) && drained_brokers_.contains(broker.incarnation)) co_return;
  co_await call_or_fence_broker(
      broker, RecallKeyRequest{broker.incarnation, key, includes_named_keys}, is_client_key(key));
}

template <typename Request>
Task<typename Request::Response> LeaseTable::call_or_fence_broker(BrokerId broker, Request request,
                                                                  bool awaits_only_holders) {
  using Response = typename Request::Response;
  ShardRouter& router = leader_.get_router();
  TimePoint fencing_time = get_loop().get_time() + kFencingDelay;
  Future<Result<Response>> outcome;
  TaskScope calls;
  calls.spawn_task(call_broker(router, leader_.get_shard_id(), broker, request, outcome));
  // A move recalls from several shards in turn, whose waits for a silent broker would add up.
  while (!co_await outcome.wait_for(kFencePollInterval)) {
    if (get_loop().get_time() >= fencing_time ||
        !router.is_lane_reachable(broker.node, broker.lane))
      break;
  }
  FenceBrokerRequest fence{
      .broker = broker,
      .awaits_only_holders =
          awaits_only_holders && router.get_map().feature_version >= kFeatureVersion5};
  std::optional<Duration> remaining_time;
  bool has_failed = false;
  bool has_restarted = false;
  while (!remaining_time) {
    // The leases of a silent broker can end before the call fails.
    fence.is_forced = false;
    const bool has_returned = outcome.is_ready();
    if (has_returned) {
      Result<Response> response = outcome.take_ready_value();
      if (response) {
        record_coverage("lease.recalled");
        co_return std::move(*response);
      }
      if (!std::exchange(has_failed, true))
        fencing_time = std::max(fencing_time, get_loop().get_time() + kRelayRetryDuration);
      has_restarted = has_error(response, ErrorCode::kNotFound);
      fence.is_forced = has_restarted || get_loop().get_time() >= fencing_time;
    }
    remaining_time = (co_await router.call_leader(broker.registry_shard, fence, kLeaseDuration))
                         .value_or(std::nullopt);
    if (is_bug_planted("lease.fence_skips_wait")) remaining_time = Duration();
    if (has_returned && !remaining_time)
      calls.spawn_task(call_broker(router, leader_.get_shard_id(), broker, request, outcome = {}));
    if (!remaining_time) co_await sleep_for(kFencePollInterval);
  }
  // The holders of a restarted broker saw its exit earlier, so polls would only add to a backlog.
  if (has_restarted) {
    co_await sleep_for(*remaining_time);
  } else {
    co_await wait_for_fenced_leases(fence, *remaining_time);
  }
  record_coverage("lease.broker_fenced");
  if (!fence.awaits_only_holders) {
    brokers_.erase(broker.incarnation);
    co_await erase_unused_broker_row(broker.incarnation);
  } else if (drained_brokers_.insert(broker.incarnation).second) {
    leader_.spawn_task(forget_drained_broker(broker));
  }
  co_return Response();
}

Task<> LeaseTable::wait_for_fenced_leases(FenceBrokerRequest fence, Duration remaining_time) {
  TimePoint end_time = get_loop().get_time() + remaining_time;
  while (fence.awaits_only_holders && get_loop().get_time() + 2 * kFencePollInterval < end_time) {
    const Duration timeout = end_time - get_loop().get_time() - kFencePollInterval;
    co_await sleep_for(kFencePollInterval);
    const auto time =
        co_await leader_.get_router().call_leader(fence.broker.registry_shard, fence, timeout);
    if (time && *time) end_time = std::min(end_time, get_loop().get_time() + **time);
  }
  co_await sleep_for(std::max(end_time - get_loop().get_time(), Duration()));
}

Task<> LeaseTable::forget_drained_broker(BrokerId broker) {
  // No confirmation can follow the fence. The last one is usually much earlier.
  TimePoint end_time = get_loop().get_time() + kLeaseExpiryWait;
  const auto time = co_await leader_.get_router().call_leader(
      broker.registry_shard, FenceBrokerRequest{broker}, kLeaseDuration);
  if (time && *time) end_time = std::min(end_time, get_loop().get_time() + **time);
  co_await sleep_for(std::max(end_time - get_loop().get_time(), Duration()));
  drained_brokers_.erase(broker.incarnation);
  brokers_.erase(broker.incarnation);
  co_await erase_unused_broker_row(broker.incarnation);
}

Task<> LeaseTable::adopt_keys_of_broker(BrokerId broker) {
  const std::vector<LeaseKey> keys = co_await call_or_fence_broker(
      broker, ListHeldKeysRequest{broker.incarnation, leader_.get_shard_id()},
      /*awaits_only_holders=*/true);
  for (const LeaseKey& key : keys) {
    record_coverage("lease.key_adopted");
    brokers_.try_emplace(broker.incarnation, broker);
    if (GrantedKey& state = granted_keys_[key]; !state.is_recalling) {
      state.brokers.insert(broker.incarnation);
    } else {
      // That recall may not include this broker.
      co_await recall_from_broker(broker, key);
    }
  }
}

Task<> LeaseTable::adopt_inherited_keys(std::vector<BrokerId> brokers, Duration minimum_duration) {
  const TimePoint end_time = get_loop().get_time() + minimum_duration;
  std::vector<Task<>> adoptions;
  adoptions.reserve(brokers.size());
  for (const BrokerId& broker : brokers) adoptions.push_back(adopt_keys_of_broker(broker));
  co_await wait_for_all(std::move(adoptions));
  co_await sleep_for(std::max(end_time - get_loop().get_time(), Duration()));
  const absl::btree_set<LeaseKey> marks = inherited_marks_;
  absl::erase_if(inherited_marks_, is_client_key);
  wake_waiters();
  for (const BrokerId& broker : brokers) {
    while (drained_brokers_.contains(broker.incarnation)) co_await sleep_for(kRecallRetryDelay);
  }
  inherited_marks_.clear();
  wake_waiters();
  for (const BrokerId& broker : brokers) co_await erase_unused_broker_row(broker.incarnation);
  for (const LeaseKey& mark : marks) {
    // Each step is confirmed, so that thousands of them do not delay other commits.
    static_cast<void>(
        co_await leader_.get_leadership().execute_step([&](storage::View& view) -> Status {
          if (!is_mark_used(mark)) {
            view.erase_row(make_mark_row_key(mark));
          } else if (minimum_duration > Duration()) {
            view.put_row(make_mark_row_key(mark), LeasedDirectoryRow{true});
          }
          return {};
        }));
  }
}

Task<> LeaseTable::erase_unused_broker_row(BrokerIncarnation broker) {
  static_cast<void>(
      co_await leader_.get_leadership().evaluate_step([&](storage::View& view) -> Status {
        if (!brokers_.contains(broker)) view.erase_row(Key(Table::kLeaseBroker, broker.value));
        return {};
      }));
}

}  // namespace reelfs::metadata
