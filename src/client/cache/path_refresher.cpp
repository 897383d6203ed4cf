#include "client/cache/path_refresher.h"

#include <algorithm>

#include "client/cache/metadata_cache.h"
#include "runtime/backoff.h"
#include "runtime/test_hooks.h"

namespace reelfs::client {
namespace {

constexpr size_t kMaximumOutputDirectoryCount = 8;
constexpr Duration kOutputDirectoryRetention = 10min;
// After the last publish. Longer frames gain little, and each idle second costs two renewals.
constexpr Duration kIdleRenewalPeriod = 10min;
// SessionLease::use_lease renews in the second half of a lease.
constexpr Duration kIdleRenewalMargin = kLeaseDuration / 4;
// After the expiry. It outlasts an election; during a longer failure, idle sessions add no load.
constexpr Duration kIdleRenewalTimeout = 2s;
// A recall precedes its move, and may have another cause.
constexpr int kParentCheckCount = 4;
constexpr Duration kFirstParentCheckDelay = 80ms;
constexpr Duration kMaximumParentCheckDelay = 640ms;

}  // namespace

void PathRefresher::record_create(InodeId directory, const Credentials& credentials) {
  std::erase_if(output_directories_,
                [directory](const OutputDirectory& output) { return output.inode == directory; });
  if (output_directories_.size() == kMaximumOutputDirectoryCount)
    output_directories_.erase(output_directories_.begin());
  output_directories_.push_back({directory, credentials, get_loop().get_time()});
}

void PathRefresher::record_rename(InodeId source_directory) {
  if (!is_output_directory(source_directory)) return;
  renewal_end_time_ = get_loop().get_time() + kIdleRenewalPeriod;
  if (renewals_.is_empty()) renewals_.spawn_task(keep_lease_valid());
}

Task<> PathRefresher::keep_lease_valid() {
  SessionLease& lease = cache_.get_lease();
  while (get_loop().get_time() <
         std::min(renewal_end_time_, lease.get_expiry() + kIdleRenewalTimeout)) {
    lease.use_lease();
    const Duration remaining_time = lease.get_expiry() - get_loop().get_time();
    co_await sleep_for(std::max(remaining_time - kIdleRenewalMargin, kIdleRenewalMargin / 2));
  }
}

bool PathRefresher::is_output_directory(InodeId directory) const {
  return std::ranges::count(output_directories_, directory, &OutputDirectory::inode) > 0;
}

void PathRefresher::start_refreshes(std::span<const LeaseKey> keys) {
  std::erase_if(output_directories_, [now = get_loop().get_time()](const OutputDirectory& output) {
    return output.create_time + kOutputDirectoryRetention < now;
  });
  for (const LeaseKey& key : keys) {
    if (key.scope != LeaseScope::kPath || key.name.empty()) continue;
    const EntryName name{key.directory, key.name};
    const auto cached = cache_.get_values().find_lookup(name, LeaseScope::kPath);
    if (!cached || !cached->attributes) continue;
    const auto output =
        std::ranges::find(output_directories_, cached->attributes->inode, &OutputDirectory::inode);
    if (output == output_directories_.end()) continue;
    refreshes_.spawn_task(
        refresh_names(output->inode, {.credentials = output->credentials, .entry = name}));
  }
}

Task<> PathRefresher::refresh_names(InodeId directory, LookupRequest old_lookup) {
  Backoff backoff(kFirstParentCheckDelay, kMaximumParentCheckDelay);
  LookupRequest new_lookup = old_lookup;
  for (int count = 0; new_lookup.entry.directory == old_lookup.entry.directory; ++count) {
    if (count == kParentCheckCount) co_return;
    co_await sleep_for(backoff.take_jittered_delay());
    const auto attributes = co_await client_.call(route_, GetAttributesRequest{directory});
    if (!attributes || attributes->link_count == 0) co_return;
    new_lookup.entry.directory = attributes->parent;
  }
  record_coverage("lease.path_refreshed");
  // After a failure, the next walk asks the cluster.
  static_cast<void>(
      co_await cache_.lookup_entry(std::move(new_lookup), LookupDetail::kDirectoryPermissions));
  co_await cache_.lease_entry(std::move(old_lookup),
                              {.directory_scope = LeaseScope::kPath, .leases_absence = true});
}

}  // namespace reelfs::client
