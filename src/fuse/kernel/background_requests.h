// The kernel sends read-ahead, write-back and release requests without making their caller wait.
// Beyond a limit it holds them in a second queue, which other requests overtake.
#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>

#include "fuse/kernel/kernel_connection.h"

namespace reelfs::fuse {

// Beyond this number of background requests, the kernel omits optional ones.
inline constexpr unsigned kCongestionThreshold = 192;

// Returns the highest limit that the kernel grants to any daemon, by default 334 per GiB of memory.
[[nodiscard]] unsigned get_background_request_limit();

// Orders an operation after the background requests that the kernel created before it.
class BackgroundRequests {
 public:
  // Exists while a request is served. It must be constructed during the request's dispatch.
  class Registration : public boost::intrusive::list_base_hook<> {
   public:
    explicit Registration(BackgroundRequests& requests);
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration();

   private:
    friend class BackgroundRequests;

    BackgroundRequests& requests_;
    uint64_t sequence_ = 0;
    // KernelNodeId() unless the request is a write-back.
    KernelNodeId written_node_;
  };

  explicit BackgroundRequests(KernelConnection& kernel) : kernel_(kernel) {}

  // Waits until every request that is in one of the kernel's queues now has been dispatched.
  // `file` is that of KernelConnection::wait_for_device_queue.
  Task<Status> wait_for_queued_requests(KernelNodeId file);
  // Waits until the write-backs to `node` that have been dispatched are answered.
  Task<> wait_for_writes(KernelNodeId node);

 private:
  KernelConnection& kernel_;
  // In the order of their dispatch.
  boost::intrusive::list<Registration> unanswered_requests_;
  uint64_t dispatched_count_ = 0;
  WaitList reply_waiters_;
};

}  // namespace reelfs::fuse
