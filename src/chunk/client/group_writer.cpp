#include "chunk/client/group_writer.h"

#include <algorithm>
#include <utility>

#include "chunk/erasure/stripe_durability.h"
#include "runtime/test_hooks.h"

namespace reelfs::chunk {
namespace {

using Outcome = WriteAttempt::Outcome;

// Longer than a client delays the commit of an upload, so that the repair finds the chunk
// referenced.
constexpr Duration kRepairRequestDelay = 1250ms;
// A member that lags by this multiple of outstanding_write_bytes is not sent further chunks.
constexpr size_t kLagLimitFactor = 2;
// If a majority takes this long, the disks are overloaded, and a second write would add to that.
constexpr Duration kOverloadLatency = 1s;

}  // namespace

Task<std::shared_ptr<WriteAttempt>> GroupWriter::write_to_group(
    ChunkReference chunk, std::span<const Bytes> contents, const std::optional<ChunkLabel>& label,
    WriteQuorum quorum, WriteExclusions& exclusions) {
  const ChunkGroupInfo group = peers_.get_map().chunk_groups.at(chunk.group.value);
  const auto attempt = std::make_shared<WriteAttempt>();
  attempt->chunk = chunk;
  for (const StorageTarget target : list_member_targets(peers_.get_map(), chunk.group)) {
    attempt->members.push_back(
        {target, Outcome::kUnsent, selector_.is_responsive(target, exclusions)});
  }
  size_t working_count = 0;
  bool has_full_member = false;
  for (size_t index = 0; index < attempt->members.size(); ++index) {
    WriteAttempt::Member& member = attempt->members[index];
    const WriteTargetState& state = selector_.get_state(member.target);
    if (!peers_.get_data_channel(member.target.node).is_healthy() ||
        state.outstanding_bytes > kLagLimitFactor * options_.outstanding_write_bytes) {
      member.outcome = Outcome::kFailed;
      continue;
    }
    member.request = {.chunk = is_stripe(chunk) ? get_fragment(chunk, index) : chunk,
                      .members = group.members,
                      .data = contents[is_stripe(chunk) ? index : 0],
                      .disk = member.target.disk,
                      .member_disks = group.member_disks,
                      .label = label};
    if (!state.has_last_write_failed) ++working_count;
    has_full_member |= state.was_full;
  }
  bool can_succeed = true;
  if (has_full_member) can_succeed = co_await probe_full_members(attempt);
  if (can_succeed && working_count < get_majority(attempt->members.size()))
    can_succeed = co_await probe_failed_members(attempt);
  if (can_succeed) {
    for (size_t index = 0; index < attempt->members.size(); ++index) start_call(attempt, index);
    co_await wait_for_members(*attempt, quorum);
  }
  finish_attempt(*attempt, exclusions);
  co_return attempt;
}

Task<bool> GroupWriter::probe_full_members(std::shared_ptr<WriteAttempt> attempt) {
  record_coverage("chunk.full_members_probed");
  for (size_t index = 0; index < attempt->members.size(); ++index) {
    if (selector_.get_state(attempt->members[index].target).was_full) start_call(attempt, index);
  }
  const TimePoint deadline = get_loop().get_time() + options_.straggler_timeout;
  while (attempt->count_members(Outcome::kPending) > 0 && get_loop().get_time() < deadline)
    co_await attempt->progress.wait_for(deadline - get_loop().get_time());
  co_return attempt->count_members(Outcome::kFull) == 0;
}

Task<bool> GroupWriter::probe_failed_members(std::shared_ptr<WriteAttempt> attempt) {
  record_coverage("chunk.failed_members_probed");
  for (size_t index = 0; index < attempt->members.size(); ++index) {
    if (selector_.get_state(attempt->members[index].target).has_last_write_failed)
      start_call(attempt, index);
  }
  while (attempt->count_members(Outcome::kStored) + attempt->count_members(Outcome::kUnsent) <
         get_majority(attempt->members.size())) {
    if (attempt->count_members(Outcome::kPending) == 0) co_return false;
    co_await attempt->progress.wait();
  }
  co_return true;
}

void GroupWriter::start_call(const std::shared_ptr<WriteAttempt>& attempt, size_t member_index) {
  Outcome& outcome = attempt->members[member_index].outcome;
  if (outcome != Outcome::kUnsent) return;
  outcome = Outcome::kPending;
  background_calls_.spawn_task(call_member(attempt, member_index));
}

bool GroupWriter::is_durable(const WriteAttempt& attempt, bool counts_pending_members) const {
  const auto is_holder = [&](const WriteAttempt::Member& member) {
    return member.outcome == Outcome::kStored ||
           (counts_pending_members && member.outcome == Outcome::kPending);
  };
  if (!is_stripe(attempt.chunk)) {
    return std::cmp_greater_equal(std::ranges::count_if(attempt.members, is_holder),
                                  get_majority(attempt.members.size()));
  }
  std::vector<NodeId> holders;
  for (const WriteAttempt::Member& member : attempt.members) {
    if (is_holder(member)) holders.push_back(member.target.node);
  }
  return is_stripe_durable(peers_.get_map(), holders, attempt.chunk.data_fragment_count);
}

bool GroupWriter::is_acceptable(const WriteAttempt& attempt) const {
  // A full member would never get its part.
  return is_durable(attempt) && attempt.count_members(Outcome::kFull) == 0;
}

Task<> GroupWriter::wait_for_members(WriteAttempt& attempt, WriteQuorum quorum) {
  const size_t awaited_count = quorum == WriteQuorum::kAllMembers
                                   ? attempt.members.size()
                                   : get_majority(attempt.members.size());
  const TimePoint start_time = get_loop().get_time();
  while (attempt.count_members(Outcome::kStored) < awaited_count &&
         attempt.count_members(Outcome::kStored) + attempt.count_members(Outcome::kPending) >=
             awaited_count) {
    co_await attempt.progress.wait();
  }

  // Under overload all members are slow, so the timeout grows with the majority's latency.
  const TimePoint majority_time = get_loop().get_time();
  const TimePoint deadline =
      majority_time + std::max(options_.straggler_timeout, majority_time - start_time);
  const auto is_awaited = [&](const WriteAttempt::Member& member) {
    return member.outcome == Outcome::kPending && (member.is_responsive || !is_durable(attempt));
  };
  while (std::ranges::any_of(attempt.members, is_awaited) && get_loop().get_time() < deadline) {
    co_await attempt.progress.wait_for(deadline - get_loop().get_time());
  }
  // A stripe needs more than a majority. MemberWriter fails each member that makes no progress.
  while (quorum == WriteQuorum::kDurable && majority_time - start_time >= kOverloadLatency &&
         !is_durable(attempt) && is_durable(attempt, /*counts_pending_members=*/true)) {
    co_await attempt.progress.wait();
  }
}

Task<> GroupWriter::call_member(std::shared_ptr<WriteAttempt> attempt, size_t member_index) {
  WriteAttempt::Member& member = attempt->members[member_index];
  WriteTargetState& state = selector_.get_state(member.target);
  const ChunkReference chunk = member.request.value().chunk;
  const size_t size = chunk.size;
  state.outstanding_bytes += size;
  Result<uint64_t> available_bytes = co_await member_writer_.write_chunk(
      {chunk, member.target}, [&member] { return member.request; });
  state.outstanding_bytes -= size;
  state.has_last_write_failed = !available_bytes.has_value();
  state.was_full = has_error(available_bytes, ErrorCode::kNoSpace);
  if (attempt->is_finished) --state.overdue_call_count;

  const TimePoint avoidance_end_time = get_loop().get_time() + options_.avoidance_period;
  if (available_bytes) {
    member.outcome = Outcome::kStored;
    state.available_bytes = *available_bytes;
  } else if (state.was_full) {
    member.outcome = Outcome::kFull;
    state.full_end_time = avoidance_end_time;
  } else {
    member.outcome = Outcome::kFailed;
    state.avoidance_end_time = avoidance_end_time;
  }
  if (!available_bytes) {
    attempt->last_error = std::move(available_bytes.error());
    if (attempt->is_accepted) request_repair(member.target);
  }
  attempt->progress.notify_all();
}

void GroupWriter::finish_attempt(WriteAttempt& attempt, WriteExclusions& exclusions) {
  attempt.is_finished = true;
  for (WriteAttempt::Member& member : attempt.members) {
    member.request.reset();
    if (member.outcome == Outcome::kStored || member.outcome == Outcome::kUnsent) continue;
    if (member.outcome == Outcome::kPending) {
      record_coverage("chunk.slow_member");
      ++selector_.get_state(member.target).overdue_call_count;
    }
    const bool is_full = member.outcome == Outcome::kFull;
    (is_full ? exclusions.full_targets : exclusions.failed_targets).insert(member.target);
  }
}

void GroupWriter::accept_attempt(WriteAttempt& attempt) {
  attempt.is_accepted = true;
  for (const WriteAttempt::Member& member : attempt.members) {
    if (member.outcome == Outcome::kFailed) request_repair(member.target);
  }
}

void GroupWriter::request_repair(StorageTarget target) {
  if (has_undelivered_repair_request_.insert_or_assign(target, true).second) {
    background_calls_.spawn_task(deliver_repair_requests(target));
  }
}

Task<> GroupWriter::deliver_repair_requests(StorageTarget target) {
  bool& has_undelivered_request = has_undelivered_repair_request_[target];
  while (std::exchange(has_undelivered_request, false)) {
    co_await sleep_for(kRepairRequestDelay);
    const Result<rpc::Empty> result =
        co_await peers_.get_maintenance_channel(target.node)
            .call(ScheduleRepairRequest{.disk = target.disk}, options_.call_timeout);
    // A disk that has left all groups is not asked for ever.
    if (!result && !list_groups_of_target(peers_.get_map(), target).empty()) {
      has_undelivered_request = true;
    }
  }
  has_undelivered_repair_request_.erase(target);
}

}  // namespace reelfs::chunk
