#pragma once

#include <string>

#include "base/hash.h"
#include "runtime/disk.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"
#include "runtime/worker_pool.h"

namespace reelfs {

// Everything that a server or client needs from its environment, real or simulated. The process
// owns the loops and pools. They are stopped before the objects that use them are destroyed, and
// are destroyed after those objects.
class Process {
 public:
  virtual ~Process() = default;

  // Returns a running loop. Use post_from_any_thread to run the first callback on it.
  virtual EventLoop& create_loop(const std::string& name) = 0;
  virtual WorkerPool& create_worker_pool(const std::string& name, size_t thread_count) = 0;
  // A pool for the calls to `disk`, which has threads only while it has work.
  virtual WorkerPool& create_disk_pool(Disk& disk, const std::string& name,
                                       size_t thread_count) = 0;
  // The directory `path` of a data disk, which need not exist. Does not block.
  virtual std::shared_ptr<Disk> create_disk(const std::string& path) = 0;
  virtual Network& get_network() = 0;
  // The server's data directory.
  virtual Disk& get_data_disk() = 0;
  // A directory outside the data directory. It survives a process restart; a reboot clears it.
  virtual Disk& get_volatile_disk() = 0;
  virtual HashKey generate_secret() = 0;
  // Ends the process after an unrecoverable local failure, such as a failed fdatasync. In the
  // simulation this returns, and no further callback of the process runs.
  virtual void exit_with_error(const std::string& message) = 0;
};

}  // namespace reelfs
