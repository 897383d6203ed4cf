#include "chunk/client/member_writer.h"

#include "runtime/backoff.h"
#include "runtime/future.h"
#include "runtime/task_scope.h"

namespace reelfs::chunk {
namespace {

constexpr int kProgressChecksPerTimeout = 4;
constexpr Duration kMinimumResendDelay = 20ms;
constexpr Duration kMaximumResendDelay = 500ms;

}  // namespace

struct MemberWriter::Transfer {
  StoredChunk destination;
  rpc::Channel& channel;
  TargetState& state;
  uint64_t sequence = 0;
  // True during the pause after a refusal, and if there was one since the last poll.
  bool is_paused = false;
  bool was_refused = false;
  std::optional<uint64_t> finished_count;
  Future<Result<uint64_t>> result;
};

Task<Result<uint64_t>> MemberWriter::write_chunk(StoredChunk destination,
                                                 RequestSource get_request) {
  Transfer transfer{destination, peers_.get_data_channel(destination.target.node),
                    states_[destination.target], ++last_sequence_};
  TaskScope tasks;
  tasks.spawn_task(send_until_queued(transfer, get_request));
  tasks.spawn_task(fail_without_progress(transfer));
  co_return co_await transfer.result.take_value();
}

// A new chunk in place of the refused one would waste what the other members have stored.
Task<> MemberWriter::send_until_queued(Transfer& transfer, const RequestSource& get_request) {
  const TimePoint start_time = get_loop().get_time();
  Result<uint64_t> result = make_error(ErrorCode::kUnavailable);
  Backoff backoff(kMinimumResendDelay, kMaximumResendDelay);
  while (std::optional<WriteChunkRequest> request = get_request()) {
    // A separate statement, so that the request is released as soon as it is encoded.
    auto call = transfer.channel.call(std::move(*request), Duration::max());
    result = co_await call;
    if (!has_error(result, ErrorCode::kUnavailable) ||
        result.error().detail != WriteChunkRequest::kQueueFullDetail) {
      break;
    }
    transfer.is_paused = true;
    co_await sleep_for(backoff.take_jittered_delay());
    transfer.is_paused = false;
    transfer.was_refused = true;
  }
  if (result) {
    transfer.state.answered_sequence = transfer.sequence;
    transfer.state.answer_time = get_loop().get_time();
    transfer.state.stall_timeout.record_success(transfer.state.answer_time - start_time);
  }
  transfer.result.set_value(std::move(result));
}

Task<> MemberWriter::fail_without_progress(Transfer& transfer) {
  TargetState& state = transfer.state;
  const Duration timeout = state.stall_timeout.get_value(stall_timeout_);
  const Duration interval = stall_timeout_ / kProgressChecksPerTimeout;
  for (TimePoint deadline = get_loop().get_time() + timeout; get_loop().get_time() < deadline;) {
    const TimePoint check_time = get_loop().get_time();
    co_await sleep_for(std::min(interval, deadline - check_time));
    if ((state.answer_time >= check_time && state.answered_sequence < transfer.sequence) ||
        co_await poll_progress(transfer, interval)) {
      deadline = get_loop().get_time() + timeout;
    }
  }
  state.stall_timeout.record_expiry(timeout);
  transfer.result.set_value(make_error(
      ErrorCode::kTimeout, "disk {} of node {} has made no progress for {} ms",
      transfer.destination.target.disk, transfer.destination.target.node, timeout / 1ms));
}

Task<bool> MemberWriter::poll_progress(Transfer& transfer, Duration timeout) {
  const TimePoint start_time = get_loop().get_time();
  const Result<WriteProgress> progress = co_await transfer.channel.call(
      GetWriteProgressRequest{transfer.destination.chunk, transfer.destination.target.disk},
      timeout);
  // On a slow link, the request waits behind the data.
  if (!progress) co_return transfer.channel.get_send_progress_time() > start_time;
  const bool awaits_room = std::exchange(transfer.was_refused, false) || transfer.is_paused;
  const auto previous_count = std::exchange(transfer.finished_count, progress->finished_count);
  co_return (progress->is_pending || awaits_room) &&
      previous_count&& previous_count != progress->finished_count;
}

}  // namespace reelfs::chunk
