#pragma once

#include <deque>
#include <optional>

#include "raft/core/limits.h"
#include "raft/core/messages.h"

namespace reelfs::raft {

// What a leader knows about one other member.
struct Progress {
  struct InFlightRequest {
    LogIndex last_index;
    size_t byte_count = 0;
  };

  // Stops the pipeline until the follower confirms that its log reaches `previous_index`.
  void start_probing(LogIndex previous_index) {
    is_probing = true;
    next_index = previous_index.get_next();
    in_flight.clear();
    in_flight_byte_count = 0;
  }
  void record_match(LogIndex index) {
    if (index > match_index) ticks_since_match = 0;
    match_index = std::max(match_index, index);
    while (!in_flight.empty() && in_flight.front().last_index <= match_index) {
      in_flight_byte_count -= in_flight.front().byte_count;
      in_flight.pop_front();
    }
  }
  [[nodiscard]] bool has_answered_reads() const { return read_round >= sent_read_round; }
  [[nodiscard]] bool is_reachable() const { return has_responded && silent_ticks < kElectionTicks; }
  [[nodiscard]] bool can_succeed_leader() const {
    return is_voter && is_verified && can_lead && is_reachable();
  }

  Member member;
  bool is_voter = false;

  // Everything that the follower reported describes this incarnation.
  std::optional<Incarnation> incarnation;
  bool is_verified = false;
  bool can_lead = false;
  LogIndex match_index;
  LogIndex commit_index;
  // The entry that an unverified follower must hold. It must first commit without the follower,
  // unless that is an elector of a confirmed joint election.
  LogIndex verification_index;
  bool is_elector = false;

  LogIndex next_index;
  // It gets only the entries up to Leader::released_index_.
  bool is_batched = false;
  bool is_probing = false;
  bool is_fetching = false;
  bool needs_heartbeat = false;
  bool needs_snapshot = false;
  // Positive from the need for a snapshot until the follower has caught up.
  TickCount compaction_hold_ticks = 0;
  std::deque<InFlightRequest> in_flight;
  size_t in_flight_byte_count = 0;

  // The latest round that was sent to the follower, and the latest that it confirmed.
  ReadRound sent_read_round;
  ReadRound read_round;
  // Its latest confirmation came after the round already had a quorum.
  bool is_slow_reader = false;

  bool has_responded = false;
  TickCount silent_ticks = 0;
  // Since the follower last responded while it was verified or certain to become so.
  TickCount unsupported_ticks = 0;
  TickCount ticks_since_request = 0;
  // Since match_index last advanced.
  TickCount ticks_since_match = 0;
};

}  // namespace reelfs::raft
