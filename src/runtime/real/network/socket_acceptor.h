#pragma once

#include <optional>

#include "runtime/real/descriptor_limit.h"
#include "runtime/real/network/tcp_socket.h"
#include "runtime/real/poller.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"

namespace reelfs {

// Accepts the connections of a listening socket on the calling event loop.
class SocketAcceptor {
 public:
  // While the listen backlog is long, a connection that has waited in it for longer than
  // `backlog_timeout` is closed instead of returned. So is one that exceeds `share`, and, if that
  // timeout is set, one that the peer has closed.
  explicit SocketAcceptor(FileDescriptor listener, std::optional<Duration> backlog_timeout = {},
                          DescriptorShare share = DescriptorShare::kConnection);

  // Logs an error, such as EMFILE, and retries. One task at a time may call it.
  Task<AcceptedSocket> wait_for_socket();

 private:
  [[nodiscard]] bool is_overdue(const FileDescriptor& socket) const;
  bool check_descriptor_share(const FileDescriptor& socket);

  FileDescriptor listener_;
  std::optional<Duration> backlog_timeout_;
  DescriptorShare share_;
  TimePoint next_warning_time_ = TimePoint::min();
  DescriptorWatcher watcher_;
  WaitList readiness_;
  size_t remaining_batch_count_ = 0;
};

}  // namespace reelfs
