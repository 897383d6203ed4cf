#include "runtime/real/socket_acceptor.h"

#include <spdlog/spdlog.h>

#include "runtime/real/real_event_loop.h"

namespace reelfs {
namespace {

// The loop's other work gets a turn after this many connections.
constexpr size_t kAcceptBatchSize = 64;
constexpr Duration kAcceptRetryDelay = 100ms;

}  // namespace

SocketAcceptor::SocketAcceptor(FileDescriptor listener)
    : listener_(std::move(listener)),
      watcher_(RealEventLoop::get_current().get_poller(), listener_.get_value()) {}

Task<AcceptedSocket> SocketAcceptor::wait_for_socket() {
  while (true) {
    if (remaining_batch_count_ == 0) {
      watcher_.wait_until_readable([this] { readiness_.notify_all(); });
      co_await readiness_.wait();
      remaining_batch_count_ = kAcceptBatchSize;
    }
    --remaining_batch_count_;
    Result<AcceptedSocket> accepted = accept_socket(listener_);
    if (accepted && accepted->descriptor.is_open()) co_return std::move(*accepted);
    remaining_batch_count_ = 0;
    if (!accepted) {
      spdlog::warn("{}", describe_error(accepted.error()));
      co_await sleep_for(kAcceptRetryDelay);
    }
  }
}

}  // namespace reelfs
