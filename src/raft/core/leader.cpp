#include "raft/core/leader.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>

#include "base/codec.h"
#include "raft/core/membership.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {
namespace {

// A read round goes to all followers this often, which shows the ones that answer first.
constexpr TickCount kFullRoundTicks = 20;
// A transfer waits this long for an instant without uncommitted entries, whose proposers would not
// learn their outcome.
constexpr TickCount kTransferDrainTicks = 2;
constexpr TickCount kRecentMatchTicks = 4;
constexpr size_t kTypicalVoterCount = 8;

// Read rounds prefer the lowest rank. They share packets with the entries that are sent at once.
constexpr int kReaderRankCount = 4;
int get_reader_rank(const Progress& follower) {
  return (follower.is_batched ? 2 : 0) + (follower.is_slow_reader ? 1 : 0);
}

}  // namespace

Leader::Leader(Member self, HardState& hard_state, LogState& log, Output& output,
               const std::optional<Configuration>& forced_configuration)
    : self_(self),
      hard_state_(hard_state),
      term_(hard_state.term),
      log_(log),
      output_(output),
      first_index_(log.get_last_index().get_next()) {
  if (forced_configuration) {
    propose_configuration(*forced_configuration);
    return;
  }
  update_followers();
  // Most followers are up to date, so the first entry is sent without a probe.
  for (Progress& follower : followers_) follower.is_probing = false;
  propose_entry(EntryType::kNoOp, {});
}

const Progress* Leader::find_follower(Member member) const {
  const auto follower = std::ranges::find(followers_, member, &Progress::member);
  return follower == followers_.end() ? nullptr : &*follower;
}

Progress* Leader::find_mutable_follower(Member member) {
  const auto follower = std::ranges::find(followers_, member, &Progress::member);
  return follower == followers_.end() ? nullptr : &*follower;
}

template <typename Value, typename GetValue>
Value Leader::compute_quorum_value(Value own_value, GetValue get_value) const {
  const auto compute_without = [&](const std::vector<Member>& excluded_voters) {
    absl::InlinedVector<Value, kTypicalVoterCount> values;
    if (std::ranges::count(excluded_voters, self_) == 0) values.push_back(own_value);
    for (const Progress& follower : followers_) {
      if (follower.is_voter && std::ranges::count(excluded_voters, follower.member) == 0) {
        values.push_back(get_value(follower));
      }
    }
    std::ranges::sort(values, std::greater());
    return values[get_quorum_size(values.size()) - 1];
  };
  const Configuration& configuration = log_.get_configuration();
  const Value new_voter_value = compute_without(configuration.outgoing_voters);
  if (!configuration.is_transitional()) return new_voter_value;
  return std::min(new_voter_value, compute_without(configuration.incoming_voters));
}

bool Leader::has_quorum() const {
  return !has_lost_electors() && compute_quorum_value(true, [](const Progress& follower) {
    return follower.unsupported_ticks < kCheckQuorumTicks;
  });
}

LogIndex Leader::get_sent_index() const {
  LogIndex index = log_.get_last_index();
  for (const Progress& follower : followers_) {
    if (follower.silent_ticks < kElectionTicks && !follower.needs_snapshot) {
      index = std::min(index, LogIndex(follower.next_index.value - 1));
    }
  }
  return index;
}

LogIndex Leader::get_compaction_limit() const {
  LogIndex limit = log_.get_last_index();
  for (const Progress& follower : followers_) {
    if (follower.compaction_hold_ticks > 0 && follower.is_reachable()) {
      limit = std::min(limit, follower.match_index);
    }
  }
  return limit;
}

LogIndex Leader::propose_entry(EntryType type, Bytes payload) {
  const LogIndex index = log_.get_last_index().get_next();
  unreleased_byte_count_ += payload.size();
  log_.append_entry({index, term_, type, std::move(payload)});
  if (type != EntryType::kData || unreleased_byte_count_ >= kAppendByteLimit) release_batch();
  return index;
}

void Leader::advance_commit_index() {
  confirm_joint_election();
  const LogIndex own_index = hard_state_.is_verified ? log_.get_acknowledged_index() : LogIndex();
  LogIndex index = compute_quorum_value(own_index, [](const Progress& follower) {
    return follower.is_verified ? follower.match_index : LogIndex();
  });
  if (is_bug_planted("raft.commit_without_majority")) index = log_.get_durable_index();
  // An entry of an earlier term may be replaced although a majority stores it.
  if (index < first_index_ || index <= log_.get_commit_index()) return;
  const LogIndex previous_commit_index = log_.get_commit_index();
  log_.advance_commit_index(index);
  choose_batched_followers();
  // The first entry was proposed after the electors restarted, and has committed without them.
  if (restored_elector_limit_) verify_electors();
  for (Progress& follower : followers_) {
    if (can_verify(follower) && follower.verification_index > previous_commit_index) {
      follower.needs_heartbeat = true;
    }
  }
}

void Leader::advance_tick() {
  for (Progress& follower : followers_) advance_follower_tick(follower);
  last_index_at_previous_tick_ = std::exchange(last_index_at_tick_, log_.get_last_index());
  must_resend_round_ = confirmed_round_ < sent_round_at_tick_;
  sent_round_at_tick_ = sent_round_;
  ++ticks_since_full_round_;
  release_batch();
  if (!should_batch_entries()) suspend_batching();
  if (transfer_ && ++transfer_->elapsed_ticks > kTransferTicks) transfer_.reset();
}

bool Leader::send_messages() {
  for (Progress& follower : followers_) replicate_to(follower);
  send_read_requests();
  return transfer_ && try_hand_over();
}

ReadRound Leader::request_read_round() {
  requested_round_ = sent_round_.get_next();
  return requested_round_;
}

// A round goes to just a quorum if enough followers have answered all earlier rounds. A silent
// follower is thus left out from its second round on, and a later round confirms the first.
void Leader::send_read_requests() {
  // Further reads share the next round, which bounds the packet rate under load.
  const uint64_t round_limit =
      log_.get_configuration().voters.size() <= kMaximumUnbatchedVoterCount ? 2 : 1;
  const bool can_start_round =
      requested_round_ > sent_round_ && sent_round_.value - confirmed_round_.value < round_limit;
  const bool is_resend = std::exchange(must_resend_round_, false);
  if (!is_resend && !can_start_round) return;
  sent_round_ = requested_round_;
  // A follower that declines to lead may be about to pause.
  const auto is_responsive = [](const Progress& follower) {
    return follower.is_voter && follower.can_lead && follower.is_reachable() &&
           follower.has_answered_reads();
  };
  auto needed_count =
      static_cast<ptrdiff_t>(get_quorum_size(log_.get_configuration().voters.size()) - 1);
  const bool asks_all = is_resend || log_.get_configuration().is_transitional() ||
                        ticks_since_full_round_ >= kFullRoundTicks ||
                        std::ranges::count_if(followers_, is_responsive) < needed_count;
  if (asks_all) ticks_since_full_round_ = 0;
  for (int rank = 0; rank < kReaderRankCount; ++rank) {
    for (Progress& follower : followers_) {
      if (get_reader_rank(follower) != rank) continue;
      if (asks_all ? !follower.is_voter : !is_responsive(follower) || needed_count-- <= 0) continue;
      follower.sent_read_round = sent_round_;
      output_.messages.push_back({follower.member, {term_, ReadRequest{sent_round_}}});
    }
  }
  advance_confirmed_round();
}

void Leader::handle_read_response(Member sender, const ReadResponse& response) {
  Progress* follower = find_mutable_follower(sender);
  if (follower == nullptr || response.round > sent_round_) return;
  follower->is_slow_reader = response.round <= confirmed_round_;
  follower->read_round = std::max(follower->read_round, response.round);
  advance_confirmed_round();
}

void Leader::advance_confirmed_round() {
  if (!hard_state_.is_verified) return;
  const ReadRound round = compute_quorum_value(
      sent_round_, [](const Progress& follower) { return follower.read_round; });
  confirmed_round_ = std::max(confirmed_round_, round);
}

// A removed member is dropped before it can be sent its removal. It therefore never has the best
// log while its own configuration forbids it to campaign.
void Leader::update_followers() {
  const Configuration& configuration = log_.get_configuration();
  std::erase_if(followers_, [&](const Progress& follower) {
    return !configuration.has_member(follower.member);
  });
  for (const std::vector<Member>* members : {&configuration.voters, &configuration.learners}) {
    for (const Member member : *members) {
      if (member == self_ || find_follower(member) != nullptr) continue;
      Progress& follower = followers_.emplace_back();
      follower.member = member;
      follower.start_probing(log_.get_last_index());
      follower.needs_heartbeat = true;
    }
  }
  for (Progress& follower : followers_)
    follower.is_voter = configuration.has_voter(follower.member);
}

// Without a committed entry of this term, a change could combine with an uncommitted change of an
// earlier leader into two disjoint quorums.
bool Leader::can_change_configuration() const {
  return log_.get_commit_index() >= std::max(first_index_, log_.get_configuration_index());
}

void Leader::propose_configuration(const Configuration& configuration) {
  propose_entry(EntryType::kConfiguration, Bytes(encode_value(configuration)));
  update_followers();
}

Status Leader::set_target_nodes(std::vector<NodeId> nodes) {
  std::ranges::sort(nodes);
  if (nodes.empty() || std::ranges::adjacent_find(nodes) != nodes.end()) {
    return make_error(ErrorCode::kInvalidArgument, "target nodes must be distinct and not empty");
  }
  Configuration configuration = log_.get_configuration();
  if (configuration.target_nodes == nodes) return {};
  if (!can_change_configuration()) {
    return make_error(ErrorCode::kUnavailable, "an earlier configuration is not committed yet");
  }
  configuration.target_nodes = std::move(nodes);
  propose_configuration(configuration);
  return {};
}

// Under load, a follower whose syncs take longer than a tick always lacks the entries of the last
// tick. It is current if it has just completed a sync, and flow control withholds nothing from it.
bool Leader::is_follower_current(const Progress& follower) const {
  if (follower.match_index >= last_index_at_previous_tick_) return true;
  return !follower.is_probing && follower.ticks_since_match <= kRecentMatchTicks &&
         follower.next_index >
             std::min(last_index_at_previous_tick_, get_last_sendable_index(follower));
}

void Leader::reconcile_members(std::map<NodeId, DiskId> current_disks) {
  if (!can_change_configuration() || transfer_) return;
  MembershipView view{self_, std::move(current_disks), {self_}};
  for (const Progress& follower : followers_) {
    if (follower.is_reachable() && follower.is_verified &&
        follower.match_index >= log_.get_configuration_index() && is_follower_current(follower)) {
      view.healthy_members.push_back(follower.member);
    }
  }
  const MembershipStep step = plan_membership_step(log_.get_configuration(), view);
  if (step.configuration) {
    record_coverage("raft.change_members");
    propose_configuration(*step.configuration);
  } else if (step.successor && !find_follower(*step.successor)->can_lead) {
    // An outgoing voter would transfer the leadership back.
    resign_if_replaceable(log_.get_configuration().outgoing_voters);
  } else if (step.successor) {
    transfer_ = Transfer{*step.successor, log_.get_last_index()};
  }
}

Status Leader::start_transfer(std::optional<NodeId> node) {
  if (node == self_.node || (transfer_ && (!node || node == transfer_->successor.node))) return {};
  const Progress* successor = nullptr;
  for (const Progress& follower : followers_) {
    if (!follower.can_succeed_leader() || (node && follower.member.node != *node)) continue;
    if (successor == nullptr || follower.match_index > successor->match_index) {
      successor = &follower;
    }
  }
  if (successor == nullptr) {
    return make_error(ErrorCode::kUnavailable, "no requested voter is reachable and verified");
  }
  transfer_ = Transfer{successor->member, log_.get_last_index()};
  return {};
}

void Leader::resign_if_replaceable(const std::vector<Member>& excluded_voters) {
  for (const Progress& follower : followers_) {
    if (std::ranges::count(excluded_voters, follower.member) > 0) continue;
    if (!transfer_ && follower.can_succeed_leader() && is_follower_current(follower)) {
      transfer_ = Transfer{follower.member, log_.get_last_index()};
    }
  }
}

// Proposals are never blocked. The request follows the remaining entries on the same connection, so
// the successor has the whole log when it campaigns.
bool Leader::try_hand_over() {
  const Progress* successor = find_follower(transfer_->successor);
  const LogIndex last_index = log_.get_last_index();
  if (successor == nullptr || !successor->can_succeed_leader() || successor->is_probing ||
      successor->match_index < transfer_->index || successor->next_index <= last_index ||
      (log_.get_commit_index() < last_index && transfer_->elapsed_ticks < kTransferDrainTicks)) {
    return false;
  }
  record_coverage("raft.transfer_leadership");
  output_.messages.push_back(
      {successor->member, {term_, TransferRequest{log_.get_last_position()}}});
  return true;
}

}  // namespace reelfs::raft
