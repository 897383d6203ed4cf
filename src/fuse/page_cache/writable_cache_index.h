// Neither mmap nor a store to a cached page sends a request, so the release of a lock must write
// back each cached file that can be mapped for writing. But a file without pages can get one only
// by a request. So a release among many files evicts the unused pages of the idle ones, and later
// releases omit each file that was then seen without a page.
//
// See journal/bugs/mount-locks/unlock-opens-every-file.md.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <vector>

#include "fuse/nodes/node_table.h"
#include "runtime/task.h"

namespace reelfs::fuse {

struct MountState;

// The nodes that have a handle with O_RDWR, and may have a page.
class WritableCacheIndex {
 public:
  // For each node, File::version before it was seen without a page.
  using EmptyNodes = std::map<KernelNodeId, uint64_t>;

  explicit WritableCacheIndex(MountState& state) : state_(state) {}

  // Must be called for each request that fills a page of `node`, and for each new writable handle.
  void record_pages(KernelNodeId node);
  // Must follow the release of each handle of `node`.
  void record_release(KernelNodeId node);
  [[nodiscard]] const absl::btree_set<KernelNodeId>& get_nodes() const { return cached_nodes_; }

  // Counts one release for each of `nodes`. It evicts no page that is dirty, mapped or pinned.
  Task<EmptyNodes> evict_idle_pages(std::vector<KernelNodeId> nodes);
  // Requires that the write-backs of the evicted pages have been collected.
  void remove_nodes(const EmptyNodes& nodes);

 private:
  struct File {
    // Changes with each call of record_pages.
    uint64_t version = 0;
    // The releases since that call or the last eviction.
    uint64_t release_count = 0;
    uint32_t eviction_count = 0;
  };

  // Counts the release, and returns true if the pages of `node` are due for an eviction.
  bool count_release(KernelNodeId node);

  MountState& state_;
  absl::flat_hash_map<KernelNodeId, File> files_;
  absl::btree_set<KernelNodeId> cached_nodes_;
  uint64_t last_version_ = 0;
};

}  // namespace reelfs::fuse
