#include "chunk/client/replica_writer.h"

#include <algorithm>

#include "chunk/validation.h"
#include "runtime/test_hooks.h"

namespace reelfs::chunk {
namespace {

constexpr Duration kWriteRetryDelay = 20ms;
// Longer than a commit takes, so that the repair finds the chunk referenced.
constexpr Duration kRepairRequestDelay = 500ms;
// A member that lags by this multiple of outstanding_write_bytes is not sent further chunks.
constexpr size_t kLagLimitFactor = 2;

}  // namespace

// The write of one chunk to one group. Its calls continue after the writer stops waiting.
struct ReplicaWriter::Attempt {
  enum class Outcome : uint8_t { kPending, kStored, kFailed, kFull };

  struct Member {
    NodeId node;
    Outcome outcome = Outcome::kPending;
    // Members that were already slow are awaited only until a majority has the chunk.
    bool is_responsive = true;
  };

  [[nodiscard]] size_t count_members(Outcome outcome) const {
    return std::ranges::count(members, outcome, &Member::outcome);
  }
  [[nodiscard]] bool is_complete() const {
    return count_members(Outcome::kStored) == members.size();
  }
  [[nodiscard]] bool has_majority() const {
    return count_members(Outcome::kStored) >= get_majority(members.size());
  }
  [[nodiscard]] bool can_reach_majority() const {
    return count_members(Outcome::kStored) + count_members(Outcome::kPending) >=
           get_majority(members.size());
  }
  [[nodiscard]] bool is_responsive_member_pending() const {
    return std::ranges::any_of(members, [](const Member& member) {
      return member.is_responsive && member.outcome == Outcome::kPending;
    });
  }

  std::vector<Member> members;
  Error last_error{ErrorCode::kTimeout};
  bool is_finished = false;
  bool is_accepted = false;
  WaitList progress;
};

Task<Result<ChunkReference>> ReplicaWriter::write_chunk(InodeId inode, WriteEpoch epoch,
                                                        Bytes data) {
  CO_RETURN_IF_ERROR(check_chunk_size(data.size()));
  // The timeout includes the wait for the permit, so that a backlog is refused in time too.
  const TimePoint deadline = get_loop().get_time() + options_.write_timeout;
  const Semaphore::Permit permit = co_await outstanding_bytes_.acquire(data.size());
  co_return co_await write_to_any_group({inode, epoch}, std::move(data), deadline);
}

Task<Result<ChunkReference>> ReplicaWriter::write_to_any_group(ChunkId id, Bytes data,
                                                               TimePoint deadline) {
  WriteExclusions exclusions;
  Error last_error;
  do {
    const std::optional<ChunkGroupId> complete_group = selector_.select_complete_group(exclusions);
    const Result<ChunkGroupId> group =
        complete_group ? *complete_group : selector_.select_degraded_group(exclusions);
    if (has_error(group, ErrorCode::kNoSpace)) co_return make_error(group.error());
    if (!group) {
      last_error = group.error();
      if (get_loop().get_time() < deadline) co_await sleep_for(kWriteRetryDelay);
      continue;
    }

    id.nonce = get_loop().generate_random();
    const ChunkReference chunk{id, *group, static_cast<uint32_t>(data.size())};
    const std::shared_ptr<Attempt> attempt = co_await write_to_group(chunk, data, exclusions);
    if (attempt->is_complete()) co_return chunk;
    // A full member would never get its copy, so a majority is then not enough.
    if (attempt->has_majority() && attempt->count_members(Attempt::Outcome::kFull) == 0 &&
        (get_loop().get_time() >= deadline || !selector_.select_complete_group(exclusions))) {
      accept_majority(*attempt);
      co_return chunk;
    }
    record_coverage("chunk.write_retried");
    last_error = attempt->last_error;
    if (!complete_group) co_await sleep_for(kWriteRetryDelay);
  } while (get_loop().get_time() < deadline);
  co_return make_error(ErrorCode::kUnavailable, "no chunk group stored {} bytes of inode {}: {}",
                       data.size(), id.inode, describe_error(last_error));
}

Task<std::shared_ptr<ReplicaWriter::Attempt>> ReplicaWriter::write_to_group(
    ChunkReference chunk, Bytes data, WriteExclusions& exclusions) {
  const WriteChunkRequest request{chunk, get_group_members(peers_.get_map(), chunk.group),
                                  std::move(data)};
  const auto attempt = std::make_shared<Attempt>();
  for (const NodeId node : request.members) {
    attempt->members.push_back(
        {node, Attempt::Outcome::kPending, selector_.is_responsive(node, exclusions)});
  }
  for (size_t index = 0; index < attempt->members.size(); ++index) {
    Attempt::Member& member = attempt->members[index];
    if (!peers_.get_data_channel(member.node).is_healthy() ||
        selector_.get_state(member.node).outstanding_bytes >
            kLagLimitFactor * options_.outstanding_write_bytes) {
      member.outcome = Attempt::Outcome::kFailed;
    } else {
      background_calls_.spawn_task(call_member(attempt, index, request));
    }
  }
  co_await wait_for_members(*attempt);
  finish_attempt(*attempt, exclusions);
  co_return attempt;
}

Task<> ReplicaWriter::wait_for_members(Attempt& attempt) {
  const TimePoint start_time = get_loop().get_time();
  while (!attempt.has_majority() && attempt.can_reach_majority()) co_await attempt.progress.wait();

  // Under overload all members are slow, so the timeout grows with the majority's latency.
  const TimePoint majority_time = get_loop().get_time();
  const TimePoint deadline =
      majority_time + std::max(options_.straggler_timeout, majority_time - start_time);
  while (attempt.is_responsive_member_pending() && get_loop().get_time() < deadline) {
    co_await attempt.progress.wait_for(deadline - get_loop().get_time());
  }
}

Task<> ReplicaWriter::call_member(std::shared_ptr<Attempt> attempt, size_t member_index,
                                  WriteChunkRequest request) {
  Attempt::Member& member = attempt->members[member_index];
  WriteTargetState& state = selector_.get_state(member.node);
  const size_t size = request.data.size();
  state.outstanding_bytes += size;
  // A separate statement, so that the request is released as soon as it is encoded.
  auto call = peers_.get_data_channel(member.node).call(std::move(request), options_.call_timeout);
  Result<uint64_t> available_bytes = co_await call;
  state.outstanding_bytes -= size;
  if (attempt->is_finished) --state.overdue_call_count;

  const TimePoint avoidance_end_time = get_loop().get_time() + options_.avoidance_period;
  if (available_bytes) {
    member.outcome = Attempt::Outcome::kStored;
    state.available_bytes = *available_bytes;
  } else if (available_bytes.error().code == ErrorCode::kNoSpace) {
    member.outcome = Attempt::Outcome::kFull;
    state.full_end_time = avoidance_end_time;
  } else {
    member.outcome = Attempt::Outcome::kFailed;
    state.avoidance_end_time = avoidance_end_time;
  }
  if (!available_bytes) {
    attempt->last_error = std::move(available_bytes.error());
    if (attempt->is_accepted) request_repair(member.node);
  }
  attempt->progress.notify_all();
}

void ReplicaWriter::finish_attempt(Attempt& attempt, WriteExclusions& exclusions) {
  attempt.is_finished = true;
  for (const Attempt::Member& member : attempt.members) {
    if (member.outcome == Attempt::Outcome::kStored) continue;
    if (member.outcome == Attempt::Outcome::kPending) {
      record_coverage("chunk.slow_member");
      ++selector_.get_state(member.node).overdue_call_count;
    }
    const bool is_full = member.outcome == Attempt::Outcome::kFull;
    (is_full ? exclusions.full_nodes : exclusions.failed_nodes).insert(member.node);
  }
}

void ReplicaWriter::accept_majority(Attempt& attempt) {
  record_coverage("chunk.majority_write");
  attempt.is_accepted = true;
  for (const Attempt::Member& member : attempt.members) {
    if (member.outcome == Attempt::Outcome::kFailed) request_repair(member.node);
  }
}

void ReplicaWriter::request_repair(NodeId node) {
  if (has_undelivered_repair_request_.insert_or_assign(node, true).second) {
    background_calls_.spawn_task(deliver_repair_requests(node));
  }
}

Task<> ReplicaWriter::deliver_repair_requests(NodeId node) {
  bool& has_undelivered_request = has_undelivered_repair_request_[node];
  while (std::exchange(has_undelivered_request, false)) {
    co_await sleep_for(kRepairRequestDelay);
    const Result<rpc::Empty> result = co_await peers_.get_maintenance_channel(node).call(
        ScheduleRepairRequest(), options_.call_timeout);
    // A node that has left all groups is not asked for ever.
    if (!result && !list_groups_of_node(peers_.get_map(), node).empty()) {
      has_undelivered_request = true;
    }
  }
  has_undelivered_repair_request_.erase(node);
}

}  // namespace reelfs::chunk
