#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/node_hash_map.h>

#include <span>

#include "protocol/data_operations.h"
#include "protocol/pending_write.h"
#include "rpc/channel.h"
#include "runtime/adaptive_timeout.h"
#include "runtime/future.h"
#include "runtime/semaphore.h"
#include "runtime/task_scope.h"

namespace reelfs::client {

// Limits the file data in flight on each connection. A server answers a request even after its
// caller has cancelled it, so without a limit the hedges on a congested network displace all
// useful traffic. A call that waits here costs nothing when it is cancelled. See
// journal/performance/hot-reads.md.
class TransferLimiter {
 public:
  static constexpr size_t kWindowBytes = size_t{8} << 20;

  // Like Channel::call. Once the request is sent, `transfer_size` counts against the window of
  // `channel` until the call ends, even if the returned task is cancelled. `timeout` counts only
  // time without progress.
  template <typename Request, typename Response = typename Request::Response>
  Task<Result<Response>> call(rpc::Channel& channel, Request request, size_t transfer_size,
                              Duration timeout) {
    const bool must_wait = is_window_full(channel);
    Window& window = windows_[&channel];
    const size_t backlog_bytes = window.pending_bytes += transfer_size;
    const absl::Cleanup subtract_bytes = [&] { window.pending_bytes -= transfer_size; };
    const TimePoint start_time = get_loop().get_time();
    // One large upload is sent while the gateway stores the previous one.
    Semaphore::Permit permit =
        co_await window.bytes.acquire(std::min(transfer_size, kWindowBytes / 2));
    if (must_wait && !channel.is_healthy()) {
      co_return make_error(ErrorCode::kUnavailable, "the connection failed before the request");
    }
    const Future<Result<Response>> reply;
    const auto transfer = std::make_shared<Transfer>(
        channel, window, make_pending_write_key(request), std::move(permit));
    transfers_.spawn_task(complete_transfer(channel.call(std::move(request), Duration::max()),
                                            transfer, timeout, reply));
    const absl::Cleanup abandon_transfer = [&] {
      transfer->is_abandoned = true;
      transfer->change.notify_all();
    };
    Result<Response> result = co_await reply.take_value();
    if (result && transfer_size > kMaximumTransferSize) {
      window.sample_time = get_loop().get_time();
      window.time_per_byte = TimePerByte(window.sample_time - start_time) / backlog_bytes;
    }
    co_return result;
  }

  // Returns the index of the channel on which a large upload would probably finish first.
  size_t select_upload_channel(std::span<const rpc::Channel* const> channels, size_t transfer_size);

  // True if a transfer on `channel` may have to wait.
  bool is_window_full(const rpc::Channel& channel) {
    return windows_[&channel].bytes.get_available_count() < kMaximumTransferSize;
  }

 private:
  using TimePerByte = std::chrono::duration<double>;

  struct Window {
    Semaphore bytes{kWindowBytes};
    // Of the calls that are waiting or sent.
    size_t pending_bytes = 0;
    // Of the latest large upload, which finished at sample_time.
    std::optional<TimePerByte> time_per_byte;
    TimePoint sample_time;
    AdaptiveTimeout timeout;
  };

  // A request that has been sent.
  struct Transfer {
    rpc::Channel& channel;
    Window& window;
    std::optional<PendingWriteKey> write_key;
    Semaphore::Permit permit;
    bool is_abandoned = false;
    WaitList change;
  };

  template <typename Reply>
  static Task<> complete_transfer(Task<Reply> call, std::shared_ptr<Transfer> transfer,
                                  Duration timeout, Future<Reply> reply) {
    const TimePoint start_time = get_loop().get_time();
    const Future<Reply> outcome;
    TaskScope tasks;
    tasks.spawn_task(forward_reply(std::move(call), outcome));
    tasks.spawn_task(fail_after(wait_for_stall(*transfer, timeout), outcome));
    if (transfer->write_key) tasks.spawn_task(report_abandonment(*transfer, timeout));
    Reply result = co_await outcome.take_value();
    if (result) transfer->window.timeout.record_success(get_loop().get_time() - start_time);
    transfer->permit.release_units();
    reply.set_value(std::move(result));
  }
  template <typename Reply>
  static Task<> forward_reply(Task<Reply> call, Future<Reply> outcome) {
    outcome.set_value(co_await call);
  }
  template <typename Reply>
  static Task<> fail_after(Task<> stall, Future<Reply> outcome) {
    co_await stall;
    outcome.set_value(make_error(ErrorCode::kTimeout));
  }
  // A write makes progress while it is being sent, and while it keeps its position in the gateway's
  // queue. The gateway fails it if the disks make none.
  static Task<> wait_for_stall(Transfer& transfer, Duration minimum_timeout);
  static Task<> report_abandonment(Transfer& transfer, Duration timeout);

  // Never iterated.
  absl::node_hash_map<const rpc::Channel*, Window> windows_;
  TaskScope transfers_;
};

}  // namespace reelfs::client
