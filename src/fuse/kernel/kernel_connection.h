#pragma once

#include <fuse_lowlevel.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "fuse/kernel/bound_root.h"
#include "fuse/kernel/overflow_pool.h"
#include "fuse/nodes/node_table.h"
#include "runtime/future.h"
#include "runtime/process.h"
#include "runtime/real/poller.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"
#include "runtime/worker_pool.h"

namespace reelfs::fuse {

struct MountState;

// Returns st_dev of `path`, or of `directory` itself if `path` is empty. It sends no request to a
// FUSE daemon whose mount point that is.
[[nodiscard]] std::optional<dev_t> find_device_number(int directory, const std::string& path);
// Returns the kernel's size of a file, without a getattr.
[[nodiscard]] std::optional<uint64_t> find_cached_size(const std::string& path);

// A mounted FUSE device, served on the calling event loop: a request is read, sent to the cluster
// and, unless it is a large read, answered without a handoff between threads. Destroying it
// unmounts.
class KernelConnection {
 public:
  KernelConnection(MountState& state, Process& process);
  KernelConnection(const KernelConnection&) = delete;
  KernelConnection& operator=(const KernelConnection&) = delete;
  // Requires that every request is answered and wait_for_workers has returned.
  ~KernelConnection();

  // `on_unmount` is called when the kernel ends the connection.
  Status mount_device(const std::string& mount_point, const std::vector<std::string>& flags,
                      fuse_lowlevel_ops operations, Callback on_unmount);
  // Must follow mount_device, on another thread. The mount may be invisible until then.
  Status attach_mount(const std::string& mount_point);
  [[nodiscard]] KernelNodeId get_kernel_id(KernelNodeId id) const {
    return bound_root_.get_kernel_id(id);
  }
  [[nodiscard]] BoundRoot& get_bound_root() { return bound_root_; }
  // Continues the connection of another daemon, which has answered `initialization_request`. It
  // reads no request before watch_device.
  Status adopt_device(int descriptor, std::string_view initialization_request,
                      fuse_lowlevel_ops operations, Callback on_unmount);
  void watch_device();
  // Leaves the connection and the mount to another daemon. Requires is_idle.
  void abandon_device();
  [[nodiscard]] int get_descriptor() const { return fuse_session_fd(session_); }
  [[nodiscard]] const std::string& get_initialization_request() const {
    return initialization_request_;
  }
  // Dispatches a request that was read earlier. It must not be called during a dispatch.
  void dispatch_saved_request(std::string_view request);
  // True if no worker is in the kernel, and no answer of the kernel is awaited.
  [[nodiscard]] bool is_idle() const { return pending_work_count_ == 0 && retrievals_.empty(); }
  [[nodiscard]] uint64_t get_finished_work_count() const { return finished_work_count_; }
  // True after an unmount or an abort. Requires that mount_device has succeeded. Thread-safe.
  [[nodiscard]] bool has_ended() const;
  // Keeps the destructor from unmounting whatever is at the mount point now.
  void disown_mount_point() { owns_mount_point_ = false; }

  // Returns the state of the mount to which a callback's user data belongs.
  static MountState& get_state(void* user_data) {
    return static_cast<KernelConnection*>(user_data)->state_;
  }
  // Returns the request being dispatched, in the kernel's format.
  [[nodiscard]] const char* get_request() const { return buffer_.get(); }
  // Returns `data`, which is part of the request being dispatched, without a copy.
  [[nodiscard]] Bytes share_request_data(std::string_view data) const { return {buffer_, data}; }

  // Makes the kernel drop the node's attributes, and ignore those in the replies to earlier
  // requests. It does not block. Returns false if the kernel does not have the node.
  bool invalidate_attributes(KernelNodeId node) {
    return fuse_lowlevel_notify_inval_inode(session_, get_kernel_id(node).value, /*off=*/-1, 0) ==
           0;
  }
  // Removes the dentries of `names`, those below them, and their mounts. It waits for the locks of
  // their parents.
  Future<bool> invalidate_names(std::vector<KernelName> names);
  // Looks up `path` in this mount, and returns the kernel's size of the file without a getattr.
  // With `sends_setattr` it first makes the kernel send one, for which the mount changes nothing.
  Task<std::optional<uint64_t>> read_cached_size(std::string path, bool sends_setattr);
  // Makes the kernel forget the nodes that nothing uses, and drop their pages. `device` is the
  // mount's st_dev.
  Task<Status> evict_unused_nodes(dev_t device);
  // Returns the result of `function`, which makes system calls on directories of this mount.
  // Each call has its own thread, because others can be waiting for the kernel's rename mutex.
  // Returns EAGAIN if no thread can be started.
  Task<int> call_own_mount(std::function<int()> function);
  // Answers a read from another thread, because the kernel copies `data` within the call.
  Future<bool> reply_in_background(fuse_req_t handle, Bytes data);
  // Runs `work`, which can block in the kernel until the event loop has answered other requests.
  // Sets and returns `completion`.
  Future<bool> start_work(WorkerPool& pool, Callback work, Future<bool> completion = {});
  [[nodiscard]] fuse_session* get_session() const { return session_; }
  Task<> wait_for_workers();
  // Waits until the requests that could be read from the device now have been dispatched. `file`
  // is any regular file. Returns kStaleInode if the kernel does not have it.
  Task<Status> wait_for_device_queue(KernelNodeId file);
  // The same wait. Returns the cached bytes of that range, up to the first absent page.
  Task<Result<std::string>> retrieve_pages(KernelNodeId file, uint64_t offset, size_t length);

 private:
  static ssize_t write_reply(int descriptor, iovec* buffers, int buffer_count, void* user_data);

  void create_session(const std::vector<std::string>& arguments, fuse_lowlevel_ops operations);
  Status attach_device(int descriptor, Callback on_unmount);
  void finish_work();
  void read_requests();
  void reserve_buffer();
  void dispatch_buffer(size_t request_size);
  void record_initialization(size_t request_size);

  MountState& state_;
  // Each pool's work can wait in the kernel for that of the next one.
  OverflowPool lookup_pool_;
  WorkerPool& expiry_pool_;
  WorkerPool& reply_pool_;
  fuse_session* session_ = nullptr;
  BoundRoot bound_root_;
  bool owns_mount_point_ = true;
  bool is_adopted_ = false;
  std::optional<DescriptorWatcher> watcher_;
  Callback on_unmount_;
  std::shared_ptr<char[]> buffer_;
  std::string initialization_request_;
  uint64_t initialization_request_id_ = 0;
  uint64_t offered_flags_ = 0;
  size_t pending_work_count_ = 0;
  uint64_t finished_work_count_ = 0;
  WaitList work_waiters_;
  // The kernel answers them in order.
  std::deque<Future<std::string>> retrievals_;
};

}  // namespace reelfs::fuse
