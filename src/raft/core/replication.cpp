// The part of Leader that keeps one follower's log equal to its own.
#include <algorithm>

#include "raft/core/leader.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {

void Leader::handle_append_response(Member sender, const AppendResponse& response) {
  Progress* follower = find_mutable_follower(sender);
  if (follower == nullptr || response.received_index > log_.get_last_index()) return;
  if (follower->incarnation != response.incarnation) reset_follower(*follower, response);
  follower->is_verified |= response.is_verified;
  follower->can_lead = response.can_lead;
  follower->commit_index = std::max(follower->commit_index, response.commit_index);
  follower->record_match(response.durable_index);
  record_contact(*follower);

  if (response.rejection) {
    handle_rejection(*follower, *response.rejection);
  } else if (follower->is_probing && response.received_index >= log_.get_base().index) {
    follower->is_probing = false;
    follower->needs_snapshot = false;
    follower->next_index = follower->match_index.get_next();
  }
  if (!follower->is_probing) {
    follower->next_index = std::max(follower->next_index, response.received_index.get_next());
  }
  advance_commit_index();
}

// A new incarnation may have lost entries that the previous one acknowledged.
void Leader::reset_follower(Progress& follower, const AppendResponse& response) {
  follower.incarnation = response.incarnation;
  follower.is_verified = false;
  follower.is_elector = false;
  follower.match_index = {};
  follower.commit_index = {};
  follower.verification_index = {};
  if (!response.is_verified) {
    // An entry proposed now is later than everything that the follower may have forgotten.
    follower.verification_index = propose_entry(EntryType::kNoOp, {});
  }
}

void Leader::confirm_follower(Member member) {
  if (Progress* follower = find_mutable_follower(member)) record_contact(*follower);
}

void Leader::record_contact(Progress& follower) const {
  follower.has_responded = true;
  follower.silent_ticks = 0;
  if (follower.is_verified || follower.is_elector || can_verify(follower)) {
    follower.unsupported_ticks = 0;
  }
}

void Leader::handle_rejection(Progress& follower, const AppendRejection& rejection) {
  const bool is_stale = follower.is_probing ? rejection.index != get_previous_index(follower)
                                            : rejection.index <= follower.match_index;
  if (is_stale) return;
  const std::optional<LogPosition> common = log_.find_position_within(rejection.hint);
  if (common) {
    follower.start_probing(std::max(common->index, follower.match_index));
    follower.needs_heartbeat = true;
    return;
  }
  follower.start_probing(log_.get_base().index);
  if (!follower.needs_snapshot) follower.compaction_hold_ticks = kCompactionHoldTicks;
  follower.needs_snapshot = true;
}

void Leader::record_snapshot_progress(Member member) {
  Progress* follower = find_mutable_follower(member);
  if (follower != nullptr) follower->compaction_hold_ticks = kCompactionHoldTicks;
}

void Leader::record_snapshot_sent(Member member, LogIndex index) {
  Progress* follower = find_mutable_follower(member);
  if (follower == nullptr || !follower->needs_snapshot) return;
  follower->needs_snapshot = false;
  follower->start_probing(index);
  follower->needs_heartbeat = true;
}

LogIndex Leader::get_previous_index(const Progress& follower) const {
  return std::max(LogIndex(follower.next_index.value - 1), log_.get_base().index);
}

void Leader::advance_follower_tick(Progress& follower) {
  ++follower.silent_ticks;
  ++follower.unsupported_ticks;
  ++follower.ticks_since_request;
  ++follower.ticks_since_match;
  if (follower.match_index >= last_index_at_tick_) follower.compaction_hold_ticks = 0;
  if (follower.compaction_hold_ticks > 0) --follower.compaction_hold_ticks;
  if (follower.silent_ticks == kElectionTicks) {
    follower.start_probing(get_previous_index(follower));
  }
  const bool is_idle = !follower.is_probing && follower.is_verified && follower.can_lead &&
                       follower.match_index == log_.get_last_index() &&
                       follower.commit_index >= log_.get_commit_index() &&
                       follower.silent_ticks < kIdleHeartbeatTicks;
  if (!is_idle && follower.ticks_since_request >= kHeartbeatTicks) follower.needs_heartbeat = true;
  // A follower with a slow disk answers only heartbeats.
  if (follower.silent_ticks == kIdleHeartbeatTicks) follower.needs_heartbeat = true;
}

void Leader::replicate_to(Progress& follower) {
  if (!follower.is_probing && follower.next_index <= log_.get_base().index) {
    follower.start_probing(log_.get_base().index);
    follower.needs_heartbeat = true;
  }
  const LogIndex last = get_last_sendable_index(follower);
  while (!follower.is_probing && !follower.is_fetching && follower.next_index <= last &&
         follower.in_flight_byte_count < kInFlightByteLimit) {
    const LogIndex first_cached_index = log_.get_first_cached_index();
    if (follower.next_index >= first_cached_index) {
      send_append_request(follower, collect_cached_entries(follower.next_index, last));
    } else {
      follower.is_fetching = true;
      output_.fetches.push_back({follower.member, follower.next_index,
                                 std::min(last, LogIndex(first_cached_index.value - 1))});
    }
  }
  if (std::exchange(follower.needs_heartbeat, false)) send_append_request(follower, {});
}

std::vector<Entry> Leader::collect_cached_entries(LogIndex first, LogIndex last) const {
  const size_t byte_limit = should_force_path("raft.single_entry_append") ? 1 : kAppendByteLimit;
  std::vector<Entry> entries;
  size_t byte_count = 0;
  for (LogIndex index = first; index <= last && byte_count < byte_limit; index = index.get_next()) {
    entries.push_back(log_.get_cached_entry(index));
    byte_count += get_entry_size(entries.back());
  }
  return entries;
}

void Leader::send_fetched_entries(Member member, std::vector<Entry> entries) {
  Progress* follower = find_mutable_follower(member);
  if (follower == nullptr) return;
  follower->is_fetching = false;
  if (follower->is_probing || entries.empty() || entries.front().index != follower->next_index ||
      follower->next_index <= log_.get_base().index) {
    return;
  }
  record_coverage("raft.send_fetched_entries");
  send_append_request(*follower, std::move(entries));
}

void Leader::send_append_request(Progress& follower, std::vector<Entry> entries) {
  AppendRequest request{.previous = log_.get_position(get_previous_index(follower)),
                        .entries = std::move(entries),
                        .commit_index = log_.get_commit_index()};
  if (follower.incarnation && can_verify(follower)) {
    request.verification = Verification{*follower.incarnation, follower.verification_index};
  }
  if (!request.entries.empty()) {
    size_t byte_count = 0;
    for (const Entry& entry : request.entries) byte_count += get_entry_size(entry);
    follower.in_flight.push_back({request.entries.back().index, byte_count});
    follower.in_flight_byte_count += byte_count;
    follower.next_index = request.entries.back().index.get_next();
  }
  follower.ticks_since_request = 0;
  output_.messages.push_back({follower.member, {term_, std::move(request)}});
}

}  // namespace reelfs::raft
