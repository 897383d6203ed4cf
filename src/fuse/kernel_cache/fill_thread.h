// The thread whose lookups and getattrs are answered with timeouts. It walks a private clone of the
// mount, which has no submounts and does not make umount fail. A walk that reaches another node
// than intended is harmless, because each reply depends only on its request.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "fuse/relocation/mount_walk.h"
#include "runtime/real/poller.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"

namespace reelfs::fuse {

struct FillName {
  std::string name;
  // The user as which the thread searches the parent. The kernel reads no ACL for the owner.
  UserId user;

  friend auto operator<=>(const FillName&, const FillName&) = default;
};

struct FillPath {
  // Unless it is the root, it is opened by file handle, which ends its entry timeout.
  KernelNodeId start;
  std::vector<FillName> names;
  // The last node also gets a getattr, unless its attributes are cached after its lookup.
  bool fills_attributes = false;
  // If it is set, the last node gets a lookup under its exclusive lock, which must fail.
  std::optional<KernelNodeId> moved_child;

  friend auto operator<=>(const FillPath&, const FillPath&) = default;
};

class FillThread {
 public:
  // `on_progress` runs on the calling event loop, periodically during walk_paths and at its end.
  FillThread(OwnMount mount, std::function<void()> on_progress);
  FillThread(const FillThread&) = delete;
  FillThread& operator=(const FillThread&) = delete;
  // Requires that no walk_paths is running.
  ~FillThread();

  // The first call clones the mount, which makes a concurrent umount fail.
  // Fails with kNotSupported if the process lacks a capability or the kernel a system call. It must
  // not be cancelled, or called concurrently.
  Task<Status> walk_paths(std::vector<FillPath> paths);

  // Leads other threads to the clone, whose use does not make umount fail. Once that is closed, it
  // leads nowhere or to another file.
  [[nodiscard]] std::string format_clone_path() const;
  [[nodiscard]] bool has_clone() const { return clone_descriptor_ >= 0; }
  [[nodiscard]] pid_t get_thread_id() const { return thread_id_; }
  // The next three functions require that the thread waits for a reply.
  // False for the getattr of a permission check, after which the call can wait for a lock.
  [[nodiscard]] bool is_in_statx() const { return is_in_statx_; }
  // Returns FillPath::moved_child during that lookup.
  [[nodiscard]] std::optional<KernelNodeId> find_child_of_locked_directory() const {
    const KernelNodeId id(moved_child_);
    return id == KernelNodeId() ? std::nullopt : std::optional(id);
  }
  void expect_return() { is_return_expected_ = true; }
  [[nodiscard]] bool has_returned() const { return !is_return_expected_; }

 private:
  Status start_thread();
  void receive_reports();
  void run_thread();
  Status open_clone();
  void close_clone();
  void switch_user(UserId user);
  void walk_sorted_paths(const std::vector<FillPath>& paths);

  const OwnMount mount_;
  const std::function<void()> on_progress_;
  // A socket pair for wake-ups, because the thread lacks the descriptors of the event loop.
  FileDescriptor loop_socket_;
  FileDescriptor thread_socket_;
  std::optional<DescriptorWatcher> watcher_;
  WaitList reports_;
  std::mutex mutex_;
  // Both are guarded by mutex_. A wake-up without paths ends the thread.
  std::optional<std::vector<FillPath>> next_paths_;
  std::optional<Status> result_;
  std::atomic<pid_t> thread_id_ = -1;
  std::atomic<int> clone_descriptor_ = -1;
  std::atomic<bool> is_in_statx_ = false;
  std::atomic<uint64_t> moved_child_ = 0;
  std::atomic<bool> is_return_expected_ = false;
  std::thread thread_;

  // These belong to the thread, which has its own descriptor table.
  int socket_ = -1;
  FileDescriptor clone_;
  FileDescriptor mount_table_;
  bool can_open_handles_ = false;
  UserId user_ = kRootUser;
};

}  // namespace reelfs::fuse
