#pragma once

#include <absl/container/node_hash_map.h>

#include "protocol/data_operations.h"
#include "rpc/channel.h"
#include "runtime/future.h"
#include "runtime/semaphore.h"
#include "runtime/task_scope.h"

namespace reelfs::client {

// Limits the file data in flight on each connection. A server answers a request even after its
// caller has cancelled it, so without a limit the hedges on a congested network displace all
// useful traffic. A call that waits here costs nothing when it is cancelled. See
// journal/hot-reads.md.
class TransferLimiter {
 public:
  static constexpr size_t kWindowBytes = size_t{8} << 20;

  // Like Channel::call. Once the request is sent, `transfer_size` counts against the window of
  // `channel` until the call ends, even if the returned task is cancelled.
  template <typename Request, typename Response = typename Request::Response>
  Task<Result<Response>> call(rpc::Channel& channel, Request request, size_t transfer_size,
                              Duration timeout) {
    const bool must_wait = is_window_full(channel);
    Semaphore::Permit permit = co_await get_window(channel).acquire(transfer_size);
    if (must_wait && !channel.is_healthy()) {
      co_return make_error(ErrorCode::kUnavailable, "the connection failed before the request");
    }
    const Future<Result<Response>> reply;
    transfers_.spawn_task(
        complete_transfer(channel.call(std::move(request), timeout), std::move(permit), reply));
    co_return co_await reply.take_value();
  }

  // True if a transfer on `channel` may have to wait.
  bool is_window_full(const rpc::Channel& channel) {
    return get_window(channel).get_available_count() < kMaximumTransferSize;
  }

 private:
  Semaphore& get_window(const rpc::Channel& channel) {
    return windows_.try_emplace(&channel, kWindowBytes).first->second;
  }

  template <typename Reply>
  static Task<> complete_transfer(Task<Reply> call, Semaphore::Permit /*permit*/,
                                  Future<Reply> reply) {
    reply.set_value(co_await call);
  }

  // Never iterated.
  absl::node_hash_map<const rpc::Channel*, Semaphore> windows_;
  TaskScope transfers_;
};

}  // namespace reelfs::client
