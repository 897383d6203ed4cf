#include "gateway/access/export_cache.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::gateway {
namespace {

// About 9 MiB for each lane.
constexpr size_t kMaximumExportCacheEntryCount = 400'000;
constexpr size_t kMaximumRecentNonDirectoryCount = 1 << 14;
// A request does not wait for the election of the broker's registry shard; it searches instead.
constexpr Duration kExportConfirmationTimeout = 100ms;
constexpr Duration kExportCacheRetryDelay = 500ms;
// The own clock may have lost the tolerance, which a fence does not wait for.
constexpr Duration kMaximumConfirmationAge = kLeaseDuration - rpc::kClockAgreementTolerance;
// After the last native request. It exceeds the render time of most frames.
constexpr Duration kConfirmationRenewalPeriod = 30min;

}  // namespace

std::shared_ptr<ExportCache::Table> ExportCache::find_table(const ExportSet& exports) {
  if (router_.get_map().feature_version < kFeatureVersion5) return nullptr;
  if (!broker_.is_registered()) {
    broker_.request_confirmation();
    return nullptr;
  }
  ExportRootList roots = exports.list_roots();
  bool has_all_keys = true;
  for (const InodeId root : roots) {
    // Nothing moves across these.
    if (root == kRootInode || is_snapshot_inode(root)) continue;
    if (broker_.holds_key({root, LeaseScope::kSubtree})) continue;
    has_all_keys = false;
    if (requested_roots_.insert(root).second) key_requests_.spawn_task(request_key(root));
  }
  if (!has_all_keys) return nullptr;
  clear_after_recovery();
  if (stored_count_ >= kMaximumExportCacheEntryCount) {
    tables_.clear();
    stored_count_ = 0;
  }
  const auto [table, is_new] = tables_.try_emplace(std::move(roots));
  if (is_new) {
    table->second = std::make_shared<Table>();
    table_creation_time_ = get_loop().get_time();
    stored_count_ += table->first.size();
  }
  return table->second;
}

Task<bool> ExportCache::confirm_table(const ExportSet& exports, const Table& table,
                                      TimePoint earliest_confirmation) {
  if (broker_.get_confirmation_start_time() > earliest_confirmation) co_return true;
  if (get_loop().get_time() < next_wait_time_) co_return false;
  if (!co_await broker_.confirm_values(kExportConfirmationTimeout)) {
    next_wait_time_ = get_loop().get_time() + kExportCacheRetryDelay;
    co_return false;
  }
  record_coverage("export_cache.confirmation_awaited");
  co_return find_table(exports).get() == &table;
}

TimePoint ExportCache::use_recent_confirmation(TimePoint clock_agreement_time) {
  const TimePoint now = get_loop().get_time();
  renewal_end_time_ = now + kConfirmationRenewalPeriod;
  if (renewals_.is_empty() && router_.get_map().feature_version >= kFeatureVersion5)
    renewals_.spawn_task(renew_confirmations());
  if (is_bug_planted("export_cache.ignores_expiry")) return clock_agreement_time;
  const TimePoint expired_start_time = now - kMaximumConfirmationAge;
  if (is_bug_planted("export_cache.trusts_own_clock")) return expired_start_time;
  return std::max(expired_start_time, clock_agreement_time);
}

void ExportCache::store_entry(Table& table, InodeId directory, InodeId root) {
  if (table.emplace(directory, root).second) ++stored_count_;
}

std::optional<InodeId> ExportCache::derive_root(const ExportSet& exports, const Table& table,
                                                const ParentPointers::Pointer& pointer) const {
  if (pointer.read_start_time <= table_creation_time_ &&
      !is_bug_planted("export_cache.pointer_outlasts_key")) {
    return std::nullopt;
  }
  if (exports.is_export_root(pointer.parent)) return pointer.parent;
  const auto entry = table.find(pointer.parent);
  return entry != table.end() ? std::optional(entry->second) : std::nullopt;
}

void ExportCache::record_non_directory(InodeId inode) {
  clear_after_recovery();
  if (recent_non_directories_.size() >= kMaximumRecentNonDirectoryCount)
    recent_non_directories_.clear();
  recent_non_directories_.insert(inode);
}

bool ExportCache::is_recent_non_directory(InodeId inode) {
  clear_after_recovery();
  return recent_non_directories_.contains(inode);
}

void ExportCache::clear_after_recovery() {
  const uint64_t recovery_nonce = router_.get_map().recovery_nonce;
  if (std::exchange(recovery_nonce_, recovery_nonce) == recovery_nonce) return;
  tables_.clear();
  stored_count_ = 0;
  recent_non_directories_.clear();
}

Task<> ExportCache::request_key(InodeId root) {
  const LeaseBroker::ReadStart start = broker_.begin_read();
  const ShardId shard = get_home_shard(root);
  const Result<metadata::GrantOutcome> outcome =
      co_await router_.call_leader(shard, metadata::LeaseSubtreeRequest{root, start.broker});
  if (!is_bug_planted("export_cache.entries_outlast_key")) {
    absl::erase_if(tables_,
                   [root](const auto& table) { return std::ranges::count(table.first, root) > 0; });
  }
  if (outcome != metadata::GrantOutcome::kGranted ||
      !broker_.accept_grant(start, {root, LeaseScope::kSubtree}, {&shard, 1})) {
    co_await sleep_for(kExportCacheRetryDelay);
  }
  requested_roots_.erase(root);
}

// On a busy lane, the renewals of clients' leases and their requests have already done both.
Task<> ExportCache::renew_confirmations() {
  constexpr Duration kInterval = kMaximumConfirmationAge / 2;
  while (get_loop().get_time() < renewal_end_time_) {
    const TimePoint now = get_loop().get_time();
    const TimePoint due_time = broker_.get_confirmation_start_time() + kInterval;
    if (now >= due_time) broker_.request_confirmation();
    map_lease_.check_validity();
    co_await sleep_for(now >= due_time ? kInterval : due_time - now);
  }
}

}  // namespace reelfs::gateway
