#pragma once

#include "runtime/real/poller.h"
#include "runtime/real/tcp_socket.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"

namespace reelfs {

// Accepts the connections of a listening socket on the calling event loop.
class SocketAcceptor {
 public:
  explicit SocketAcceptor(FileDescriptor listener);

  // Logs an error, such as EMFILE, and retries. One task at a time may call it.
  Task<AcceptedSocket> wait_for_socket();

 private:
  FileDescriptor listener_;
  DescriptorWatcher watcher_;
  WaitList readiness_;
  size_t remaining_batch_count_ = 0;
};

}  // namespace reelfs
