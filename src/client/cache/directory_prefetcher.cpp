#include "client/cache/directory_prefetcher.h"

#include <algorithm>
#include <ranges>

#include "client/cache/metadata_cache.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::client {
namespace {

// PrefetchPlanner reads larger directories, on more evidence.
constexpr uint32_t kSmallDirectoryEntryLimit = 128;
// A directory with more subdirectories or symbolic links is a collection, such as a sequence of
// shots. A session uses few of its members, unless it walks the tree.
constexpr size_t kMaximumPrefetchWidth = 8;
constexpr int kMaximumPrefetchDepth = 5;
constexpr size_t kMaximumConcurrentFetchCount = 16;
constexpr size_t kMaximumQueuedFetchCount = 2048;
constexpr size_t kMaximumAttemptedDirectoryCount = 8192;
// One or two absent names usually precede a create or a rename.
constexpr uint32_t kMissSeriesLength = 3;
// The members of a collection that the session has not listed are fetched once it has missed one in
// this many.
constexpr size_t kMaximumMembersPerMiss = 8;
// In think time.
constexpr Duration kMissSeriesWindow = 1s;

template <typename Value>
Task<> discard_prefetch_result(Task<Value> read) {
  static_cast<void>(co_await read);
}

}  // namespace

void DirectoryPrefetcher::record_lookup_miss(const LookupRequest& request,
                                             std::optional<FileType> type) {
  throttle_.record_miss(get_loop().get_time());
  const InodeId directory = request.entry.directory;
  if (type != FileType::kDirectory) {
    // A search for absent names is no evidence that the subdirectories will be used.
    if (type || count_miss(directory, MissKind::kAbsentName) == kMissSeriesLength)
      try_start_fetch({request.credentials, directory, {}, type ? 0 : kMaximumPrefetchDepth});
  } else {
    record_subdirectory_miss({request.credentials, directory});
  }
}

void DirectoryPrefetcher::record_subdirectory_miss(const Target& parent) {
  const uint32_t miss_count = count_miss(parent.directory, MissKind::kSubdirectory);
  if (miss_count < kMissSeriesLength || (throttle_.get_burst_number(get_loop().get_time()) == 0 &&
                                         !should_force_path("client.early_prefetch"))) {
    return;
  }
  if (pending_collections_.contains(parent.directory)) {
    try_queue_collection(parent);
  } else if (cache_.get_values().find_page({.directory = parent.directory}) == nullptr) {
    if (try_start_fetch({parent.credentials, parent.directory, {}, kMaximumPrefetchDepth}))
      pending_collections_.insert(parent.directory);
  } else if (queued_collections_.insert(parent.directory).second) {
    queue_subdirectories(parent, ReadDirectoryRequest::kMaximumEntryCount);
  }
}

void DirectoryPrefetcher::try_queue_collection(const Target& parent) {
  const size_t width_limit =
      kMaximumMembersPerMiss * miss_counts_[{parent.directory, MissKind::kSubdirectory}];
  if (list_entries(parent.directory, FileType::kDirectory, width_limit).empty()) return;
  record_coverage("lease.collection_prefetched");
  pending_collections_.erase(parent.directory);
  queued_collections_.insert(parent.directory);
  const uint64_t burst_number = throttle_.get_burst_number(get_loop().get_time());
  if (std::exchange(speculative_burst_number_, burst_number) != burst_number)
    speculative_queue_.clear();
  queue_subdirectories(
      {.credentials = parent.credentials, .directory = parent.directory, .is_speculative = true},
      width_limit);
}

void DirectoryPrefetcher::record_listing_miss(const ReadDirectoryRequest& request) {
  throttle_.record_miss(get_loop().get_time());
  try_start_fetch({request.credentials, request.directory});
}

void DirectoryPrefetcher::record_hit(InodeId directory) {
  if (unused_directories_.erase(directory) == 0) return;
  record_coverage("lease.prefetched_directory_used");
  throttle_.record_used_prefetch(get_loop().get_time());
  // The caller holds pointers into the cache, which a new fetch may change.
  if (!speculative_queue_.empty() && fetches_.empty()) tasks_.spawn_task(resume_queued_fetches());
}

void DirectoryPrefetcher::forget_directory(InodeId directory) {
  attempted_directories_.erase(directory);
  unused_directories_.erase(directory);
  listing_capabilities_.erase(directory);
  pending_collections_.erase(directory);
}

Task<Capability> DirectoryPrefetcher::take_listing_capability(OpenDirectoryRequest request) {
  const InodeId directory = request.directory;
  needs_listing_capabilities_ = true;
  // The listing that usually follows then shares the round trip.
  if (!co_await wait_for_fetch(directory) &&
      cache_.get_values().find_page({.directory = directory}) == nullptr &&
      try_start_fetch({std::move(request.credentials), directory})) {
    co_await wait_for_fetch(directory);
  }
  const auto entry = listing_capabilities_.extract(directory);
  co_return entry ? entry.mapped() : Capability();
}

Task<bool> DirectoryPrefetcher::wait_for_fetch(InodeId directory) {
  for (std::deque<Target>* queue : {&queue_, &speculative_queue_}) {
    const auto position = std::ranges::find(*queue, directory, &Target::directory);
    if (position == queue->end()) continue;
    Target target = std::move(*position);
    queue->erase(position);
    try_start_fetch(std::move(target));
  }
  if (!fetches_.contains(directory)) co_return false;
  const Fetch fetch = fetches_.at(directory);
  const TimePoint now = get_loop().get_time();
  if (now < fetch.wait_deadline) co_await fetch.completion.wait_for(fetch.wait_deadline - now);
  co_return true;
}

uint32_t DirectoryPrefetcher::count_miss(InodeId directory, MissKind kind) {
  const TimePoint now = throttle_.get_think_time(get_loop().get_time());
  if (now >= miss_counts_expiry_) {
    miss_counts_.clear();
    queued_collections_.clear();
    miss_counts_expiry_ = now + kMissSeriesWindow;
  }
  return ++miss_counts_[{directory, kind}];
}

bool DirectoryPrefetcher::try_start_fetch(Target target) {
  const InodeId directory = target.directory;
  const TimePoint now = get_loop().get_time();
  if (attempted_directories_.contains(directory) || fetches_.contains(directory) ||
      !cache_.may_prefetch_entries(directory) ||
      !(throttle_.try_admit_prefetch(now) || should_force_path("client.early_prefetch"))) {
    return false;
  }
  if (attempted_directories_.size() >= kMaximumAttemptedDirectoryCount) {
    attempted_directories_.clear();
    unused_directories_.clear();
    listing_capabilities_.clear();
    pending_collections_.clear();
  }
  attempted_directories_.insert(directory);
  fetches_[directory].wait_deadline = now + throttle_.get_fetch_timeout();
  tasks_.spawn_task(fetch_directory(std::move(target)));
  return true;
}

void DirectoryPrefetcher::start_queued_fetches() {
  if (throttle_.get_burst_number(get_loop().get_time()) != speculative_burst_number_)
    speculative_queue_.clear();
  while (fetches_.size() < kMaximumConcurrentFetchCount) {
    auto& queue = queue_.empty() && throttle_.has_spare_credits() ? speculative_queue_ : queue_;
    if (queue.empty()) return;
    Target target = std::move(queue.front());
    queue.pop_front();
    try_start_fetch(std::move(target));
  }
}

Task<> DirectoryPrefetcher::resume_queued_fetches() {
  co_await sleep_for(Duration());
  start_queued_fetches();
}

Task<> DirectoryPrefetcher::fetch_directory(Target target) {
  std::vector<Task<>> reads;
  if (target.entry) {
    reads.push_back(cache_.lease_entry({target.credentials, *target.entry},
                                       {.directory_scope = LeaseScope::kPath}));
  }
  reads.push_back(discard_prefetch_result(cache_.get_attributes(target.directory)));
  reads.push_back(fetch_entries(target));
  if (needs_listing_capabilities_) reads.push_back(fetch_listing_capability(target));
  co_await wait_for_all(std::move(reads));
  fetches_.extract(target.directory).mapped().completion.set_value(true);
  start_queued_fetches();
  co_await fetch_symlink_targets(target.directory);
}

Task<> DirectoryPrefetcher::fetch_entries(const Target& target) {
  const InodeId directory = target.directory;
  const auto page = co_await cache_.read_directory({.credentials = target.credentials,
                                                    .directory = directory,
                                                    .entry_limit = kSmallDirectoryEntryLimit,
                                                    .with_attributes = true});
  if (!page || !page->is_last_page) co_return;
  // Without a grant, no recall would permit another attempt.
  if (cache_.get_values().find_page({.directory = directory}) == nullptr)
    co_return forget_directory(directory);
  unused_directories_.insert(directory);
  if (pending_collections_.contains(directory)) try_queue_collection(target);
  if (target.depth < kMaximumPrefetchDepth) queue_subdirectories(target, kMaximumPrefetchWidth);
}

Task<> DirectoryPrefetcher::fetch_listing_capability(const Target& target) {
  const auto response = co_await cache_.open_directory({target.credentials, target.directory});
  if (response && attempted_directories_.contains(target.directory))
    listing_capabilities_[target.directory] = response->listing_capability;
}

void DirectoryPrefetcher::queue_subdirectories(const Target& parent, size_t width_limit) {
  auto entries = list_entries(parent.directory, FileType::kDirectory, width_limit);
  std::deque<Target>& queue = parent.is_speculative ? speculative_queue_ : queue_;
  for (DirectoryEntry& entry : std::views::reverse(entries)) {
    queue.insert(
        parent.is_speculative ? queue.end() : queue.begin(),
        {parent.credentials, entry.inode, EntryName{parent.directory, std::move(entry.name)},
         parent.depth + 1, parent.is_speculative});
  }
  if (queue.size() > kMaximumQueuedFetchCount) queue.resize(kMaximumQueuedFetchCount);
  start_queued_fetches();
}

Task<> DirectoryPrefetcher::fetch_symlink_targets(InodeId directory) {
  std::vector<Task<>> reads;
  for (const auto& entry : list_entries(directory, FileType::kSymlink, kMaximumPrefetchWidth))
    reads.push_back(discard_prefetch_result(cache_.read_symlink(entry.inode)));
  return wait_for_all(std::move(reads));
}

std::vector<DirectoryEntry> DirectoryPrefetcher::list_entries(InodeId directory, FileType type,
                                                              size_t count_limit) const {
  const CachedPage* page = cache_.get_values().find_page({.directory = directory});
  if (page == nullptr) return {};
  std::vector<DirectoryEntry> entries;
  for (const DirectoryEntry& entry : page->response.entries) {
    if (entry.type != type) continue;
    if (entries.size() == count_limit) return {};
    entries.push_back(entry);
  }
  return entries;
}

}  // namespace reelfs::client
