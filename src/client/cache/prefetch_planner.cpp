#include "client/cache/prefetch_planner.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::client {
namespace {

// A prefetch costs a lease and a page, so it does not pay for a smaller page or for one lookup.
constexpr size_t kMinimumPrefetchEntryCount = 3;
constexpr uint32_t kMissesAfterListing = 2;
constexpr size_t kMaximumListedPageCount = 128;
// Without a listing, the first entries are read once. That pays only if they are all there are.
constexpr uint32_t kMissesWithoutListing = 8;
constexpr uint32_t kUnlistedEntryLimit = 256;

}  // namespace

void PrefetchPlanner::record_listed_page(ReadDirectoryRequest request, size_t entry_count) {
  const auto leased = leased_directories_.find(request.directory);
  if (entry_count < kMinimumPrefetchEntryCount ||
      (leased != leased_directories_.end() &&
       leased->second.fetched_pages.contains({request.cookie, request.entry_limit}))) {
    return;
  }
  erase_listed_page(request);
  if (listed_pages_.size() == kMaximumListedPageCount) listed_pages_.pop_front();
  request.with_attributes = true;
  listed_pages_.push_back({std::move(request)});
}

std::optional<ReadDirectoryRequest> PrefetchPlanner::record_miss(const LookupRequest& lookup,
                                                                 bool has_lease) {
  const InodeId directory = lookup.entry.directory;
  const auto page = std::ranges::find_if(listed_pages_, [&](const ListedPage& listed) {
    return listed.request.directory == directory;
  });
  if (page != listed_pages_.end()) {
    if (++page->miss_count < kMissesAfterListing) return std::nullopt;
    return page->request;
  }
  if (!has_lease) return std::nullopt;
  LeasedDirectory& leased = leased_directories_[directory];
  if (!leased.fetched_pages.empty() || (++leased.miss_count < kMissesWithoutListing &&
                                        !should_force_path("client.early_prefetch"))) {
    return std::nullopt;
  }
  return ReadDirectoryRequest{.credentials = lookup.credentials,
                              .directory = directory,
                              .entry_limit = kUnlistedEntryLimit,
                              .with_attributes = true};
}

bool PrefetchPlanner::begin_prefetch(const ReadDirectoryRequest& page) {
  erase_listed_page(page);
  return leased_directories_[page.directory]
      .fetched_pages.emplace(page.cookie, page.entry_limit)
      .second;
}

void PrefetchPlanner::erase_listed_page(const ReadDirectoryRequest& page) {
  std::erase_if(listed_pages_, [&](const ListedPage& listed) {
    return listed.request.directory == page.directory && listed.request.cookie == page.cookie;
  });
}

}  // namespace reelfs::client
