#pragma once

#include <map>
#include <string>
#include <tuple>

#include "gateway/gateway.h"
#include "nfs/back_channels.h"

namespace reelfs::nfs {

// Tells the clients of one lane when a lock that they wait for has become available.
class LockWaiters {
 public:
  LockWaiters(gateway::Gateway& gateway, BackChannels& back_channels)
      : gateway_(gateway), back_channels_(back_channels) {}

  // Sends the encoded `notification` once. Replaces the owner's previous wait for the range.
  void add_waiter(const NfsSessionId& session, InodeId inode, const FileLock& lock,
                  std::string notification);

 private:
  // Ends with the first and the last byte.
  using WaiterKey = std::tuple<NfsSessionId, InodeId, LockOwnerId, LockType, uint64_t, uint64_t>;

  struct Waiter {
    FileLock lock;
    std::string notification;
    TimePoint deadline;
  };

  Task<> wait_for_release(WaiterKey key);

  gateway::Gateway& gateway_;
  BackChannels& back_channels_;
  std::map<WaiterKey, Waiter> waiters_;
  TaskScope tasks_;
};

}  // namespace reelfs::nfs
