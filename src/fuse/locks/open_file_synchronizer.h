#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "client/file/open_file.h"
#include "client/session/session.h"
#include "fuse/locks/open_file_index.h"
#include "fuse/locks/running_opens.h"
#include "fuse/nodes/node_table.h"
#include "fuse/page_cache/writable_cache_index.h"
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

  // Updates the size and the pages of each file that another client has changed. After an error,
  // which can be kTimeout or kInterrupted, a file can be out of date, so no lock may be granted.
  Task<Status> refresh_other_files(KernelNodeId locked_node,
                                   const client::Interruption* interruption);
  // Waits for an answer of each other shard that such a refresh would need now. It changes nothing
  // in the kernel, and fails only with kInterrupted.
  Task<Status> wait_for_other_shards(KernelNodeId locked_node,
                                     const client::Interruption& interruption);
  // Counts the calls of refresh_other_files, which omits the files whose open has no handle yet.
  // Such an open must call refresh_file if this has changed since its start.
  [[nodiscard]] uint64_t get_refresh_count() const { return refresh_count_; }
  Task<Status> refresh_file(HandleId id);
  // Does that if the thread's getattr of `node` is the end of a create that has overlapped a grant.
  Task<Status> finish_create(KernelNodeId node, pid_t thread_id);
  // Gives the kernel the size that the session has just read. Follows refresh_other_files.
  Task<Status> refresh_size(KernelNodeId node, const client::OpenFile& file);
  // Before a release, waits until the session has buffered the stores to their mappings, or has
  // recorded their loss.
  Task<> collect_other_stores(InodeId locked_inode);
  // A collection opens files of the mount, which makes umount fail with EBUSY. The close of a
  // locked file does not wait for it, so the close of a collected file must.
  Task<> wait_for_collections();

  // It must have every handle until its release is complete.
  [[nodiscard]] OpenFileIndex& get_index() { return index_; }
  [[nodiscard]] WritableCacheIndex& get_writable_cache() { return writable_cache_; }
  [[nodiscard]] RunningOpens& get_running_opens() { return running_opens_; }
  // Must be called when `request`, in the kernel's format, is dispatched.
  void record_request(const char* request);

  // After the reply to an open with O_TRUNC, the kernel takes the inode lock and sets its size to 0
  // again, without a request. That can follow another process's write.
  void record_truncating_open(HandleId id, KernelNodeId node);
  // Must be called for the requests of a handle, which show that its open has returned.
  void record_handle_request(HandleId id);

  void transfer_state(auto& archive);

 private:
  // Each occupies a few threads.
  static constexpr size_t kMaximumActiveRefreshCount = 16;

  [[nodiscard]] std::vector<HandleId> select_handles(KernelNodeId locked_node) const;
  // Afterwards each current file of the index was so at some time during the call.
  Task<> confirm_current_files();
  Task<> refresh_files(KernelNodeId locked_node, Future<Status> result);
  Task<> probe_shards(KernelNodeId locked_node, Future<Status> result);
  // Follows a refresh of `node` to the attributes with `change_counter`.
  void mark_current_if_leased(KernelNodeId node, client::Session& session, uint64_t change_counter);
  void mark_changed(KernelNodeId node);
  void invalidate_truncated_sizes();
  Task<Status> collect_stores(std::vector<KernelNodeId> nodes);

  MountState& state_;
  WritableCacheIndex writable_cache_{state_};
  RunningOpens running_opens_;
  OpenFileIndex index_;
  // Its recalls reach index_.
  SessionId attached_session_;
  Semaphore refresh_permits_{kMaximumActiveRefreshCount};
  uint64_t refresh_count_ = 0;
  // The opens that may not have returned.
  std::map<HandleId, KernelNodeId> truncating_opens_;
  // Concurrent releases share one collection.
  std::set<KernelNodeId> uncollected_nodes_;
  Semaphore collection_mutex_{1};
  std::optional<Future<bool>> newest_collection_;
};

}  // namespace reelfs::fuse
