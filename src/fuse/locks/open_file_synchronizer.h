#pragma once

#include <memory>
#include <optional>
#include <set>

#include "fuse/nodes/node_table.h"
#include "runtime/future.h"
#include "runtime/semaphore.h"

namespace reelfs::fuse {

struct MountState;
struct SessionFile;
using SessionFilePointer = std::shared_ptr<SessionFile>;

// No call says which files a lock protects, so its grant and its release apply to all open files of
// the mount. See journal/design/lock-covers-other-files.md.
class OpenFileSynchronizer {
 public:
  explicit OpenFileSynchronizer(MountState& state) : state_(state) {}

  // After a grant, updates the size and the pages of each file that another client has changed.
  Task<> refresh_other_files(KernelNodeId locked_node);
  // Before a release, waits until the session has buffered the stores to their mappings.
  Task<> collect_other_stores(InodeId locked_inode);
  // A collection opens files of the mount, which makes umount fail with EBUSY. The close of a
  // locked file does not wait for it, so the close of a collected file must.
  Task<> wait_for_collections();

  void transfer_state(auto& archive);

 private:
  Task<> refresh_file(HandleId id);
  // Returns the file that has seen them, or nullptr if the read fails or exceeds its timeout.
  Task<SessionFilePointer> try_read_attributes(KernelNodeId node, HandleId id);
  Task<> mark_unavailable_until(KernelNodeId node, Future<SessionFilePointer> result);

  MountState& state_;
  // Each has an unanswered attribute read that has exceeded its timeout.
  std::set<KernelNodeId> unavailable_nodes_;
  // Concurrent releases share one collection.
  std::set<KernelNodeId> uncollected_nodes_;
  Semaphore collection_mutex_{1};
  std::optional<Future<bool>> newest_collection_;
};

}  // namespace reelfs::fuse
