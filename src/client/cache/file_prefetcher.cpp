#include "client/cache/file_prefetcher.h"

#include <algorithm>

#include "client/cache/metadata_cache.h"
#include "runtime/test_hooks.h"

namespace reelfs::client {
namespace {

constexpr size_t kMaximumListedDirectoryCount = 512;
constexpr size_t kMaximumQueuedFileCount = 1024;
constexpr size_t kMaximumConcurrentFileFetchCount = 16;
constexpr size_t kMaximumTrackedExtensionCount = 64;
// A program uses few of the files of a larger directory, unless it has opened one of them.
constexpr size_t kMaximumFileCountOfUnusedDirectory = 8;
// Like a congestion window, the read-ahead doubles while it is used.
constexpr int kCreditsPerOpenMiss = 64;
constexpr int kCreditsPerUsedCredit = 2;

// Ignores version numbers, so that of libz.so.1.2 is "so".
std::string_view find_extension(std::string_view name) {
  for (size_t index = name.rfind('.'); index != std::string_view::npos; index = name.rfind('.')) {
    if (name.find_first_not_of("0123456789", index + 1) != std::string_view::npos)
      return name.substr(index + 1);
    name = name.substr(0, index);
  }
  return {};
}

}  // namespace

void FilePrefetcher::record_listing(InodeId directory) {
  if (listed_directories_.size() == kMaximumListedDirectoryCount) listed_directories_.pop_front();
  listed_directories_.push_back(directory);
  if (!refresh_burst()) return;
  for (const auto& [extension, usage] : burst_.extensions) {
    if (usage.directories.size() >= 2) queue_listed_files(directory, extension);
  }
  start_queued_fetches();
}

void FilePrefetcher::record_open_miss(const OpenRequest& request, const Attributes& attributes) {
  if (attributes.size > kMaximumFileSize) return;
  throttle_.record_miss(get_loop().get_time());
  record_open(request, attributes, kCreditsPerOpenMiss);
}

std::optional<Bytes> FilePrefetcher::record_open_hit(const OpenRequest& request,
                                                     const Attributes& attributes) {
  const auto entry = fetches_.extract(attributes.inode);
  if (!entry) return std::nullopt;
  record_coverage("lease.prefetched_file_used");
  Fetch& fetch = *entry.mapped();
  unused_cost_ -= fetch.cost;
  throttle_.extend_burst(get_loop().get_time());
  std::optional<Bytes> content = std::exchange(fetch.content, std::nullopt);
  if (fetch.change_counter != attributes.change_counter) content.reset();
  record_open(request, attributes, kCreditsPerUsedCredit * fetch.cost);
  return content;
}

Task<> FilePrefetcher::wait_for_fetch(InodeId file) {
  if (!fetches_.contains(file)) co_return;
  const std::shared_ptr<Fetch> fetch = fetches_.at(file);
  const TimePoint now = get_loop().get_time();
  if (now < fetch->wait_deadline) co_await fetch->completion.wait_for(fetch->wait_deadline - now);
}

bool FilePrefetcher::refresh_burst() {
  const uint64_t number = throttle_.get_burst_number(get_loop().get_time());
  if (std::exchange(burst_number_, number) != number) burst_ = {};
  return number != 0 || should_force_path("client.early_prefetch");
}

void FilePrefetcher::record_open(const OpenRequest& request, const Attributes& attributes,
                                 int credits) {
  const CachedPage* page = cache_.get_values().find_page({.directory = attributes.parent});
  if (!refresh_burst() || page == nullptr || request.access_mask != kAccessRead) return;
  const auto& entries = page->response.entries;
  const auto entry = std::ranges::find(entries, attributes.inode, &DirectoryEntry::inode);
  if (entry == entries.end()) return;
  const std::string extension(find_extension(entry->name));
  if (burst_.extensions.size() == kMaximumTrackedExtensionCount) burst_.extensions.clear();
  ExtensionUsage& usage = burst_.extensions[extension];
  const bool is_new_directory = usage.directories.insert(attributes.parent).second;
  if (++usage.open_count == 1) return;
  if (is_new_directory || usage.open_count == 2) queue_siblings(attributes, extension);
  if (is_new_directory && usage.directories.size() == 2) {
    for (const InodeId directory : listed_directories_) queue_listed_files(directory, extension);
  }
  if (usage.directories.size() > kMaximumListedDirectoryCount)
    usage.directories = {attributes.parent};
  burst_.last_open = request;
  burst_.credits = std::min(burst_.credits + credits, kMaximumUnusedCost);
  start_queued_fetches();
}

// A program that copies a directory continues in the order of the listing.
void FilePrefetcher::queue_siblings(const Attributes& file, std::string_view extension) {
  std::vector<InodeId> files = list_files(file.parent, extension);
  std::ranges::rotate(files, std::ranges::find(files, file.inode));
  std::deque<InodeId>& queue = burst_.sibling_queue;
  queue.insert(queue.begin(), files.begin(), files.end());
  if (queue.size() > kMaximumQueuedFileCount) queue.resize(kMaximumQueuedFileCount);
}

void FilePrefetcher::queue_listed_files(InodeId directory, std::string_view extension) {
  std::deque<InodeId>& queue = burst_.speculative_queue;
  if (queue.size() + kMaximumFileCountOfUnusedDirectory > kMaximumQueuedFileCount) return;
  const std::vector<InodeId> files = list_files(directory, extension);
  if (files.size() <= kMaximumFileCountOfUnusedDirectory)
    queue.insert(queue.end(), files.begin(), files.end());
}

std::vector<InodeId> FilePrefetcher::list_files(InodeId directory,
                                                std::string_view extension) const {
  const CachedPage* page = cache_.get_values().find_page({.directory = directory});
  if (page == nullptr) return {};
  std::vector<InodeId> files;
  for (const DirectoryEntry& entry : page->response.entries) {
    if (entry.type == FileType::kRegular && find_extension(entry.name) == extension)
      files.push_back(entry.inode);
  }
  return files;
}

void FilePrefetcher::start_queued_fetches() {
  while (running_count_ < kMaximumConcurrentFileFetchCount) {
    const bool is_speculative = burst_.sibling_queue.empty();
    std::deque<InodeId>& queue = is_speculative ? burst_.speculative_queue : burst_.sibling_queue;
    if (queue.empty()) return;
    const InodeId file = queue.front();
    const CachedInode* cached = cache_.get_values().find_inode(file, LeaseScope::kContent);
    // This open has no OpenRequest::found_entry.
    if (cached == nullptr || cached->token || cached->attributes.size > kMaximumFileSize ||
        cached->attributes.link_count > kMaximumUnhintedLinkCount || fetches_.contains(file)) {
      queue.pop_front();
      continue;
    }
    const Attributes attributes = cached->attributes;
    const int cost = 1 + static_cast<int>(attributes.size / kBytesPerCredit);
    const int cost_limit = is_speculative ? kMaximumUnusedCost / 2 : kMaximumUnusedCost;
    if (cost > burst_.credits || unused_cost_ + cost > cost_limit) return;
    queue.pop_front();
    if (!cache_.may_prefetch_entries(attributes.parent)) continue;
    burst_.credits -= cost;
    unused_cost_ += cost;
    ++running_count_;
    const auto fetch = fetches_[file] = std::make_shared<Fetch>(Fetch{
        .cost = cost, .wait_deadline = get_loop().get_time() + throttle_.get_fetch_timeout()});
    // The capability table may have dropped it.
    client_.get_capabilities().record_capabilities(attributes);
    tasks_.spawn_task(fetch_file(
        {burst_.last_open.session, burst_.last_open.credentials, file, kAccessRead}, fetch));
  }
}

Task<> FilePrefetcher::fetch_file(OpenRequest request, std::shared_ptr<Fetch> fetch) {
  co_await read_content(request, *fetch);
  fetch->completion.set_value(true);
  --running_count_;
  if (refresh_burst()) start_queued_fetches();
  co_await sleep_for(kRetention);
  const auto entry = fetches_.find(request.inode);
  if (entry == fetches_.end() || entry->second != fetch) co_return;
  unused_cost_ -= fetch->cost;
  fetches_.erase(entry);
}

// After a failure, the caller's own requests decide.
Task<> FilePrefetcher::read_content(const OpenRequest& request, Fetch& fetch) {
  const Result<OpenResponse> opened = co_await cache_.open_and_store_file(request);
  if (!opened || opened->content || opened->attributes.size > kMaximumFileSize) co_return;
  const auto size = static_cast<uint32_t>(opened->attributes.size);
  Result<ReadResponse> read = co_await client_.call(
      route_, ReadRequest{request.credentials, request.inode, opened->token, 0, size});
  // An open that has stopped waiting has removed the fetch.
  if (!read || read->data.size() != size || !fetches_.contains(request.inode)) co_return;
  fetch.change_counter = opened->attributes.change_counter;
  fetch.content = Bytes::copy_from(read->data.get_view());
}

}  // namespace reelfs::client
