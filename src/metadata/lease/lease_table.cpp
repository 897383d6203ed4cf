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

Key make_lease_key(InodeId directory) { return {Table::kLeasedDirectory, directory.value}; }

struct ChangedDirectoryCollector {
  void operator()(const SetEntry& effect) const { directories.push_back(effect.entry.directory); }
  void operator()(const AddToLinkCount& effect) const {
    if (const Result<InodeRow> row = load_inode(view, effect.inode)) {
      directories.push_back(get_lease_directory(effect.inode, *row));
    }
  }
  // These change nothing that a client can have read.
  void operator()(const CreateInode& /*effect*/) const {}
  void operator()(const MarkPartitionIdle& /*effect*/) const {}
  void operator()(const SetIdleCounters& /*effect*/) const {}
  void operator()(const auto& effect) const { directories.push_back(effect.directory); }

  storage::View& view;
  DirectoryList& directories;
};

}  // namespace

InodeId get_lease_directory(InodeId inode, const InodeRow& row) {
  return row.type == FileType::kDirectory ? inode : row.parent;
}

DirectoryList list_changed_directories(storage::View& view, const ShardSteps& steps) {
  DirectoryList directories;
  for (const Effect& effect : steps.effects)
    std::visit(ChangedDirectoryCollector{view, directories}, effect);
  return directories;
}

LeaseTable::PendingChange::PendingChange(LeaseTable& table, DirectoryList directories)
    : table_(table), directories_(std::move(directories)) {
  for (const InodeId directory : directories_) ++table_.pending_change_counts_[directory];
}

LeaseTable::PendingChange::~PendingChange() {
  for (const InodeId directory : directories_) {
    const auto count = table_.pending_change_counts_.find(directory);
    if (--count->second == 0) table_.pending_change_counts_.erase(count);
  }
}

Task<Status> LeaseTable::recover_state() {
  CO_ASSIGN_OR_RETURN(const std::vector<storage::Row> rows,
                      co_await leader_.scan_table(Table::kLeasedDirectory));
  const TimePoint expiry = get_loop().get_time() + kLeaseExpiryWait;
  for (const storage::Row& row : rows) {
    record_coverage("lease.inherited");
    LeasedDirectory& state = add_directory(InodeId(Key::parse_integer(row.key, 0)));
    if (!is_bug_planted("lease.new_leader_skips_wait")) state.inherited_expiry = expiry;
  }
  leader_.spawn_task(remove_unused_state());
  co_return {};
}

Task<Result<std::optional<PartitionLease>>> LeaseTable::grant_lease(LeasePartitionRequest request) {
  const InodeId directory = request.directory;
  const bool is_home = leader_.get_shard_id() == get_home_shard(directory);
  // The inode of a new directory may still be an intent.
  CO_RETURN_IF_ERROR(co_await leader_.get_locks().wait_for_intents({make_inode_claim(directory)}));
  // A refusal is always safe, so it needs no confirmation.
  if (!is_leasable(directory)) co_return std::nullopt;
  co_return co_await leader_.get_leadership().execute_step(
      [&](storage::View& view) -> Result<std::optional<PartitionLease>> {
        PartitionLease lease;
        if (const auto partition = view.get_row<PartitionRow>(make_partition_key(directory))) {
          lease.permissions = partition->permissions;
        }
        for (const LayoutEntry& entry : is_home ? load_layout(view, directory) : LayoutRow()) {
          if (entry.shard != leader_.get_shard_id()) lease.other_shards.push_back(entry.shard);
        }
        const bool is_marked = view.get_value(make_lease_key(directory)).has_value();
        if (!is_leasable(directory)) return std::nullopt;
        if (!is_marked) view.put_row(make_lease_key(directory), rpc::Empty());
        LeasedDirectory& state = add_directory(directory);
        state.last_grant_time = get_loop().get_time();
        state.brokers[request.broker] = state.last_grant_time + kLeaseExpiryWait;
        lease.epoch = state.epoch;
        return lease;
      });
}

Status LeaseTable::admit_change(const DirectoryList& directories) {
  Status status;
  expire_recent_changes(get_loop().get_time());
  for (const InodeId directory : directories) {
    current_changes_.insert(directory);
    if (!leased_directories_.contains(directory)) continue;
    start_recall(directory);
    if (!is_bug_planted("lease.change_skips_recall")) status = make_error(ErrorCode::kConflict);
  }
  return status;
}

bool LeaseTable::is_leasable(InodeId directory) {
  if (const auto state = leased_directories_.find(directory); state != leased_directories_.end()) {
    return !state->second.is_recalling && !pending_change_counts_.contains(directory);
  }
  const TimePoint now = get_loop().get_time();
  expire_recent_changes(now);
  const auto penalty = penalties_.find(directory);
  return leased_directories_.size() < kMaximumLeasedDirectoryCount &&
         !pending_change_counts_.contains(directory) && !current_changes_.contains(directory) &&
         !previous_changes_.contains(directory) &&
         (penalty == penalties_.end() || penalty->second.end_time <= now);
}

void LeaseTable::expire_recent_changes(TimePoint now) {
  if (now < window_end_) return;
  previous_changes_.swap(current_changes_);
  current_changes_.clear();
  if (now >= window_end_ + kStabilityWindow) previous_changes_.clear();
  window_end_ = now + kStabilityWindow;
}

LeaseTable::LeasedDirectory& LeaseTable::add_directory(InodeId directory) {
  const auto [state, is_new] = leased_directories_.try_emplace(directory);
  if (is_new) {
    const auto [shard, term, counter] = leader_.issue_id();
    state->second.epoch = {shard, term, counter};
    state->second.first_grant_time = state->second.last_grant_time = get_loop().get_time();
    cleanup_.notify_all();
  }
  return state->second;
}

void LeaseTable::start_recall(InodeId directory) {
  if (!std::exchange(leased_directories_.at(directory).is_recalling, true)) {
    leader_.spawn_task(run_recall(directory));
  }
}

Task<> LeaseTable::run_recall(InodeId directory) {
  // Leaves the step that called admit_change.
  co_await sleep_for(Duration());
  const TimePoint start_time = get_loop().get_time();
  const LeasedDirectory state = leased_directories_.at(directory);
  std::vector<Task<>> recalls;
  for (const auto& [broker, expiry] : state.brokers) {
    if (expiry > start_time) recalls.push_back(recall_from_broker(directory, broker, expiry));
  }
  const bool was_in_use = !recalls.empty();
  co_await wait_for_all(std::move(recalls));
  if (const TimePoint now = get_loop().get_time(); now < state.inherited_expiry) {
    record_coverage("lease.inherited_lease_awaited");
    co_await sleep_for(state.inherited_expiry - now);
  }
  static_cast<void>(
      co_await leader_.get_leadership().evaluate_step([&](storage::View& view) -> Status {
        view.erase_row(make_lease_key(directory));
        return {};
      }));
  leased_directories_.erase(directory);
  if (was_in_use) {
    Penalty& penalty = penalties_[directory];
    if (start_time - state.first_grant_time >= kPenaltyResetAge) penalty.duration = {};
    penalty.duration = std::clamp(2 * penalty.duration, kFirstPenalty, kMaximumPenalty);
    penalty.end_time = get_loop().get_time() + penalty.duration;
  }
  wake_waiters();
}

Task<> LeaseTable::recall_from_broker(InodeId directory, LeaseBrokerAddress broker,
                                      TimePoint expiry) {
  const ShardRouter& router = leader_.get_router();
  if (broker.node.value < router.get_map().nodes.size()) {
    rpc::Channel& channel =
        router.get_endpoint().get_channel(router.get_map().nodes[broker.node.value].address,
                                          broker.lane, rpc::TrafficClass::kMetadata);
    if (co_await channel.call(RecallLeaseRequest{directory, broker.incarnation},
                              expiry - get_loop().get_time())) {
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
    std::vector<InodeId> unused_directories;
    for (auto& [directory, state] : leased_directories_) {
      std::erase_if(state.brokers, [now](const auto& broker) { return broker.second < now; });
      if (state.last_grant_time + kLeaseRetention < now) unused_directories.push_back(directory);
    }
    std::ranges::sort(unused_directories);
    for (const InodeId directory : unused_directories) start_recall(directory);
  }
}

}  // namespace reelfs::metadata
