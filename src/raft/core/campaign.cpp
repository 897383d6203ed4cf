// The part of Core that elects a leader.
#include <algorithm>

#include "raft/core/core.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {
namespace {

// Each failed election doubles the random part of the timeouts, up to this many times, so that
// candidates stop colliding however long a vote takes to sync.
constexpr uint64_t kMaximumJitterDoublings = 5;

}  // namespace

bool Core::can_campaign() const {
  const Configuration& configuration = log_.get_configuration();
  return configuration.has_voter(self_) && log_.get_last_position() >= hard_state_.vote_floor &&
         (can_lead_ || configuration.voters.size() == 1);
}

bool Core::has_live_leader() const {
  return leader_ || (leader_member_ && elapsed_ticks_ < kLeaderStickinessTicks);
}

void Core::set_election_timeout(TickCount minimum_ticks) {
  elapsed_ticks_ = 0;
  election_timeout_ticks_ = minimum_ticks + draw_jitter();
}

TickCount Core::draw_jitter() {
  const uint64_t failed_term_count = std::max<uint64_t>(leaderless_term_count_, 1) - 1;
  return random_() % (kElectionJitterTicks << std::min(failed_term_count, kMaximumJitterDoublings));
}

void Core::confirm_leader() {
  if (leader_member_) set_election_timeout(kElectionTicks);
}

void Core::suspect_leader() {
  if (leader_ || !leader_member_) return;
  record_coverage("raft.suspect_leader");
  become_follower(std::nullopt);
  if (can_campaign()) start_election(Role::kPreCandidate);
}

void Core::advance_election_tick() {
  if (++elapsed_ticks_ < election_timeout_ticks_) {
    // The first round repeats often: the other voters may notice the failure a tick later.
    const bool is_due = failed_round_count_ == 0 || elapsed_ticks_ % kIdleHeartbeatTicks == 0;
    if (election_ && is_due) request_votes(*election_);
    return;
  }
  if (election_) {
    awaited_voters_ = election_->list_silent_voters();
    ++failed_round_count_;
  }
  become_follower(std::nullopt);
  if (can_campaign()) {
    start_election(Role::kPreCandidate);
  } else if (!can_lead_ && log_.get_configuration().has_voter(self_)) {
    awaited_voters_.clear();
    set_election_timeout(1);
  } else {
    query_membership();
  }
}

void Core::query_membership() {
  const Configuration& configuration = log_.get_configuration();
  for (const Member voter : configuration.voters) send_message(voter, MembershipQuery{});
  if (last_leader_member_ && !configuration.has_voter(*last_leader_member_)) {
    send_message(*last_leader_member_, MembershipQuery{});
  }
  set_election_timeout(kMembershipQueryTicks);
}

// The pre-vote also shows that an earlier incarnation of this replica, whose term a rollback
// erased, never led the next term.
void Core::start_election(Role role) {
  std::optional<Electors> pre_vote_electors;
  if (role == Role::kCandidate) {
    pre_vote_electors = election_ ? election_->list_electors() : Electors();
    enter_term(hard_state_.term.get_next());
    hard_state_.vote = self_;
    vote_write_count_ = submitted_write_count_ + 1;
  }
  role_ = role;
  leader_member_.reset();
  set_election_timeout(kElectionTicks);
  const ElectionId id(incarnation_.value + random_());
  Election& election =
      election_.emplace(id, log_.get_configuration(), self_, std::move(pre_vote_electors));
  election.record_vote(self_, {.election = id,
                               .is_granted = true,
                               .incarnation = incarnation_,
                               .is_verified = hard_state_.is_verified,
                               .had_long_downtime = had_long_downtime()});
  request_votes(election);
  conclude_election();
}

// A leader that fails before its first commit does not restart the wait for an absent voter.
void Core::count_leaderless_tick() {
  ++leaderless_ticks_;
  if (has_live_leader() && log_.contains({hard_state_.term, log_.get_commit_index()})) {
    leaderless_ticks_ = 0;
    refusal_ticks_.clear();
    had_long_downtime_ = false;
  }
}

bool Core::has_joint_quorum(const Election& election) const {
  if (election.lacks_only_replaced_disk()) return true;
  if (!election.has_elector_quorum(restored_disk_limit_)) return false;
  return std::ranges::all_of(election.list_missing_grants(), [this](Member voter) {
    if (is_bug_planted("raft.await_every_voter")) return false;
    const auto refusal = refusal_ticks_.find(voter);
    const TickCount silent_ticks =
        leaderless_ticks_ - (refusal == refusal_ticks_.end() ? 0 : refusal->second);
    return silent_ticks >= kAbsentVoterTicks || should_force_path("raft.skip_absent_voter_wait");
  });
}

void Core::conclude_election() {
  if (!election_) return;
  if (!election_->has_current_majority(restored_disk_limit_) && !has_joint_quorum(*election_))
    return;
  if (role_ == Role::kPreCandidate) {
    // The term shows a forced recovery that the log lacks, so its voters have been replaced. They
    // would otherwise outrank the survivor. The pre-votes continue, to report the awaited voters.
    if (get_recovery_epoch(hard_state_.term) > get_recovery_epoch(log_.get_last_position().term))
      return;
    start_election(Role::kCandidate);
  } else if (completed_write_count_ >= vote_write_count_) {
    // A sole voter that led before its term was durable could lead that term twice.
    become_leader(std::nullopt);
  }
}

void Core::request_votes(const Election& election) {
  const VoteRequest request{election.get_id(), role_ == Role::kPreCandidate,
                            log_.get_last_position()};
  for (const Member voter : election.list_missing_grants()) {
    if (request.is_pre_vote) {
      send_message(voter, request);
    } else {
      send_after_sync(voter, request);
    }
  }
}

// A replica votes whatever its own configuration says, because that may be out of date.
void Core::handle_vote_request(Member sender, Term term, const VoteRequest& request) {
  if (request.is_pre_vote && leader_member_ == sender && term >= hard_state_.term) {
    become_follower(std::nullopt);
  }
  const bool is_log_current =
      request.last_position >= std::max(log_.get_last_position(), hard_state_.vote_floor);
  const bool is_free = request.is_pre_vote
                           ? !has_live_leader()
                           : hard_state_.vote == Member() || hard_state_.vote == sender;
  const VoteResponse response{.election = request.election,
                              .is_granted = term >= hard_state_.term && is_log_current && is_free,
                              .incarnation = incarnation_,
                              .is_verified = hard_state_.is_verified,
                              .had_long_downtime = had_long_downtime()};
  if (!response.is_granted && should_withhold_refusal(term, request)) return;
  if (response.is_granted && !request.is_pre_vote) {
    if (!leader_member_) become_follower(std::nullopt);
    hard_state_.vote = sender;
    send_after_sync(sender, response);
    return;
  }
  // A joint election needs the vote of each pre-vote's elector, which a hung disk cannot store.
  if (response.is_granted && !can_lead_) {
    send_after_sync(sender, response);
  } else {
    send_message(sender, response);
  }
  if (request.last_position < log_.get_last_position()) {
    expedite_campaign();
  } else if (response.is_granted) {
    yield_to_candidate(request);
  }
}

// A refusal restarts the candidate's wait for absent voters. A replica that cannot campaign itself
// therefore appears absent, unless it knows a later term, a leader or a committed entry that the
// candidate lacks.
bool Core::should_withhold_refusal(Term term, const VoteRequest& request) const {
  return !can_lead_ && !has_live_leader() && term >= hard_state_.term &&
         request.last_position >=
             std::max(log_.get_position(log_.get_commit_index()), hard_state_.vote_floor);
}

// Called when a candidate with a worse log has asked: it cannot win, and this replica may.
void Core::expedite_campaign() {
  const bool awaits_candidate = hard_state_.vote != Member() && !leader_member_;
  if (role_ == Role::kPreCandidate) {
    request_votes(*election_);
  } else if (role_ == Role::kFollower && !has_live_leader() && !awaits_candidate &&
             can_campaign()) {
    // Waiting for a tick bounds the election rate.
    election_timeout_ticks_ = elapsed_ticks_ + 1;
  }
}

// The followers of a killed leader start their pre-votes at the same instant, and would then split
// the vote. A replica yields once per term, because the other candidate may be unable to win.
void Core::yield_to_candidate(const VoteRequest& request) {
  if (role_ != Role::kPreCandidate || has_yielded_ ||
      (request.last_position == log_.get_last_position() &&
       request.election < election_->get_id())) {
    return;
  }
  has_yielded_ = true;
  become_follower(std::nullopt);
  set_election_timeout(kHeartbeatTicks);
}

void Core::reset_campaign_history() {
  failed_round_count_ = 0;
  leaderless_term_count_ = 0;
  has_yielded_ = false;
  awaited_voters_.clear();
}

void Core::handle_vote_response(Member sender, const VoteResponse& response) {
  if (!election_ || election_->get_id() != response.election) return;
  const bool is_first_answer = !election_->has_answer(sender);
  if (!response.is_granted) refusal_ticks_[sender] = leaderless_ticks_;
  election_->record_vote(sender, response);
  if (role_ == Role::kCandidate && !response.is_granted && is_first_answer) {
    record_coverage("raft.split_vote");
    election_timeout_ticks_ = std::min(election_timeout_ticks_, elapsed_ticks_ + 1 + draw_jitter());
  }
  conclude_election();
}

void Core::handle_transfer_request(const TransferRequest& request) {
  if (leader_ || !can_campaign()) return;
  const bool skips_pre_vote =
      hard_state_.is_verified && log_.get_last_position() == request.last_position;
  start_election(skips_pre_vote ? Role::kCandidate : Role::kPreCandidate);
}

void Core::become_leader(const std::optional<Configuration>& forced_configuration) {
  role_ = Role::kLeader;
  leader_member_ = self_;
  reset_campaign_history();
  Leader& leader = leader_.emplace(self_, hard_state_, log_, output_, forced_configuration);
  if (election_ && !election_->has_verified_majority()) {
    const Electors electors = election_->list_electors();
    const size_t voter_count = election_->get_voter_count();
    record_coverage(electors.size() == voter_count ? "raft.unanimous_election"
                                                   : "raft.elect_without_absent_voter");
    // Otherwise Election::lacks_only_replaced_disk has decided, for which a majority suffices.
    const bool has_full_quorum = election_->has_elector_quorum(restored_disk_limit_);
    leader.await_electors(electors, has_full_quorum ? restored_disk_limit_ : 0);
  }
  election_.reset();
}

}  // namespace reelfs::raft
