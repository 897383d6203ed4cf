#include "runtime/real/network/socket_acceptor.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include "runtime/real/real_event_loop.h"

namespace reelfs {
namespace {

// The loop's other work gets a turn after this many connections.
constexpr size_t kAcceptBatchSize = 64;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kRefusalWarningInterval = 10s;

tcp_info read_tcp_info(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t length = sizeof(info);
  getsockopt(socket.get_value(), IPPROTO_TCP, TCP_INFO, &info, &length);
  return info;
}

}  // namespace

SocketAcceptor::SocketAcceptor(FileDescriptor listener, std::optional<Duration> backlog_timeout,
                               DescriptorShare share)
    : listener_(std::move(listener)),
      backlog_timeout_(backlog_timeout),
      share_(share),
      watcher_(RealEventLoop::get_current().get_poller(), listener_.get_value()) {}

bool SocketAcceptor::is_overdue(const FileDescriptor& socket) const {
  if (!backlog_timeout_) return false;
  const tcp_info info = read_tcp_info(socket);
  // For a listener, tcpi_unacked is the length of its backlog.
  return info.tcpi_state != TCP_ESTABLISHED ||
         (std::chrono::milliseconds(info.tcpi_last_data_recv) > *backlog_timeout_ &&
          read_tcp_info(listener_).tcpi_unacked >= kAcceptBatchSize);
}

bool SocketAcceptor::check_descriptor_share(const FileDescriptor& socket) {
  if (!exceeds_share(socket, share_)) return true;
  if (get_loop().get_time() >= next_warning_time_) {
    next_warning_time_ = get_loop().get_time() + kRefusalWarningInterval;
    spdlog::warn("connections to {} are closed, because {} descriptors are open; raise ulimit -n",
                 get_local_address(listener_), socket.get_value());
  }
  return false;
}

Task<AcceptedSocket> SocketAcceptor::wait_for_socket() {
  while (true) {
    if (remaining_batch_count_ == 0) {
      watcher_.wait_until_readable([this] { readiness_.notify_all(); });
      co_await readiness_.wait();
      remaining_batch_count_ = kAcceptBatchSize;
    }
    --remaining_batch_count_;
    Result<AcceptedSocket> accepted = accept_socket(listener_);
    if (accepted && accepted->descriptor.is_open()) {
      if (is_overdue(accepted->descriptor) || !check_descriptor_share(accepted->descriptor))
        continue;
      co_return std::move(*accepted);
    }
    remaining_batch_count_ = 0;
    if (!accepted) {
      spdlog::warn("{}", describe_error(accepted.error()));
      co_await sleep_for(kAcceptRetryDelay);
    }
  }
}

}  // namespace reelfs
