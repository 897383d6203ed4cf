#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "client/client.h"
#include "fuse/kernel_cache/kernel_cache_mode.h"
#include "fuse/restart/handover_channel.h"
#include "runtime/real/real_process.h"

namespace reelfs::fuse {

struct MountOptions {
  std::string mount_point;
  // For starting the next daemon.
  DaemonCommand command;
  client::ClientOptions client;
  // Flags such as "ro", which the kernel enforces. The defaults are rw, exec, nosuid and nodev.
  std::vector<std::string> kernel_flags;
  bool runs_in_foreground = false;
  // How many unused inodes the kernel may cache, with their pages; see node_eviction.h.
  size_t cached_inode_limit = 250'000;
  KernelCacheMode kernel_cache_mode = KernelCacheMode::kChecked;
  // How long to try to reach the cluster before the mount fails.
  Duration connect_timeout = 30s;
};

using ProcessFactory = std::function<Result<std::unique_ptr<RealProcess>>()>;

// Mounts the file system. Without runs_in_foreground it forks a daemon and returns when that has
// mounted or failed, so the caller must not have started a thread; `create_process` is called in
// the daemon. With it, it returns after the unmount. umount, SIGTERM and SIGINT end the mount and
// close its session.
Status run_mount(const MountOptions& options, const ProcessFactory& create_process);

// Continues the mount of `predecessor` in this process, and returns when that ends.
Status resume_mount(const MountOptions& options, const ProcessFactory& create_process,
                    Predecessor& predecessor);

}  // namespace reelfs::fuse
