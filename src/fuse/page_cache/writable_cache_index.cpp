#include "fuse/page_cache/writable_cache_index.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "fuse/page_cache/write_back.h"
#include "runtime/wait_for_all.h"

namespace reelfs::fuse {
namespace {

// Up to this number of files, a release takes less time than its request to the cluster.
constexpr size_t kMaximumRetainedFileCount = 16;
// An eviction needs one more idle release for each part of this size, and twice as many after each
// earlier eviction. So a file that is in use is rarely read again.
constexpr uint64_t kEvictedBytesPerRelease = uint64_t{4} << 20;
constexpr uint32_t kMaximumEvictionExponent = 12;
// Limits the time of the check that needs no cachestat.
constexpr size_t kRetrievedPagesPerFile = 16;
constexpr size_t kMaximumRetrievedPageCount = kRetrievedPagesPerFile * kMaximumRetainedFileCount;
// Of Linux 6.5, on every architecture except Alpha and MIPS.
constexpr int kCachestatSystemCall = 451;

// Returns 0 only if cachestat has then counted no page. mincore would omit a page that is being
// read.
int evict_unused_pages(int descriptor) {
  if (posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED) != 0) return -1;
  const std::array<uint64_t, 2> whole_file = {};
  // The first one counts the cached pages.
  std::array<uint64_t, 5> counts = {};
  if (syscall(kCachestatSystemCall, descriptor, whole_file.data(), counts.data(), 0) != 0)
    return -1;
  return counts[0] == 0 ? 0 : -1;
}

uint64_t get_cached_end(MountState& state, KernelNodeId node) {
  return state.nodes.get_node(node).page_cache.find_cached_part(kWholeFile).end;
}

// True if each of the first `page_count` pages was absent at some time during the call.
Task<bool> are_pages_absent(MountState& state, KernelNodeId id, size_t page_count) {
  std::vector<Task<Result<std::string>>> retrievals;
  retrievals.reserve(page_count);
  for (size_t index = 0; index < page_count; ++index)
    retrievals.push_back(state.kernel.retrieve_pages(id, index * get_page_size(), 1));
  const auto contents = co_await wait_for_all(std::move(retrievals));
  // A retrieval omits the pages beyond the kernel's size, which a short read lowers.
  const KernelNode* node = state.nodes.find_node(id);
  co_return node != nullptr && !node->file_size.has_ever_shrunk() &&
      std::ranges::all_of(contents,
                          [](const auto& content) { return content && content->empty(); });
}

}  // namespace

void WritableCacheIndex::record_pages(KernelNodeId node) {
  if (!may_have_dirty_pages(state_, node)) return;
  File& file = files_[node];
  file.version = ++last_version_;
  file.release_count = 0;
  cached_nodes_.insert(node);
}

void WritableCacheIndex::record_release(KernelNodeId node) {
  if (has_read_write_handle(state_, node)) return;
  files_.erase(node);
  cached_nodes_.erase(node);
}

bool WritableCacheIndex::count_release(KernelNodeId node) {
  if (!cached_nodes_.contains(node)) return false;
  File& file = files_.at(node);
  const uint64_t part_count = 1 + get_cached_end(state_, node) / kEvictedBytesPerRelease;
  return ++file.release_count >= part_count
                                     << std::min(file.eviction_count, kMaximumEvictionExponent);
}

Task<WritableCacheIndex::EmptyNodes> WritableCacheIndex::evict_idle_pages(
    std::vector<KernelNodeId> nodes) {
  EmptyNodes empty_nodes;
  if (nodes.size() <= kMaximumRetainedFileCount) co_return empty_nodes;
  size_t retrieval_budget = nodes.size() * kRetrievedPagesPerFile;
  std::erase_if(nodes, [this](KernelNodeId node) { return !count_release(node); });
  if (nodes.empty()) co_return empty_nodes;
  for (const KernelNodeId node : nodes) empty_nodes[node] = files_.at(node).version;
  absl::btree_set<KernelNodeId> postponed_nodes;
  for (const KernelNodeId node : co_await try_call_with_files(state_, nodes, evict_unused_pages)) {
    bool is_empty = false;
    if (files_.contains(node)) {
      const size_t page_count =
          (get_cached_end(state_, node) + get_page_size() - 1) / get_page_size();
      if (page_count <= std::min(retrieval_budget, kMaximumRetrievedPageCount)) {
        retrieval_budget -= page_count;
        is_empty = co_await are_pages_absent(state_, node, page_count);
      } else if (page_count <= kMaximumRetrievedPageCount) {
        postponed_nodes.insert(node);
      }
    }
    if (!is_empty) empty_nodes.erase(node);
  }
  for (const KernelNodeId node : nodes) {
    const auto file = files_.find(node);
    if (file == files_.end() || postponed_nodes.contains(node)) continue;
    file->second.release_count = 0;
    ++file->second.eviction_count;
  }
  co_return empty_nodes;
}

void WritableCacheIndex::remove_nodes(const EmptyNodes& nodes) {
  for (const auto& [node, version] : nodes) {
    const auto file = files_.find(node);
    if (file != files_.end() && file->second.version == version) cached_nodes_.erase(node);
  }
}

}  // namespace reelfs::fuse
