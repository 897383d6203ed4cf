#include "raft/core/core.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {

Core::Core(Member self, Incarnation incarnation, HardState hard_state, LogState log,
           size_t restored_disk_limit)
    : self_(self),
      incarnation_(incarnation),
      restored_disk_limit_(restored_disk_limit),
      random_(incarnation.value),
      hard_state_(hard_state),
      log_(std::move(log)) {
  if (is_bug_planted("raft.trust_restored_disk")) hard_state_.is_verified = true;
  // A live leader makes the other voters refuse, so there is no reason to wait long.
  set_election_timeout(1);
}

Status Core::recover_state(LogIndex applied_index,
                           std::optional<SnapshotMetadata> installed_snapshot) {
  if (installed_snapshot) restore_snapshot(std::move(*installed_snapshot));
  if (applied_index < log_.get_base().index || applied_index > log_.get_last_index()) {
    return make_error(ErrorCode::kCorruptData,
                      "applied_index={} is outside the log: base_index={} last_index={}",
                      applied_index, log_.get_base().index, log_.get_last_index());
  }
  log_.advance_commit_index(applied_index);
  return {};
}

void Core::bootstrap_group(std::vector<Member> voters, bool is_verified) {
  REELFS_CHECK(log_.get_last_index() == LogIndex(), "cannot bootstrap a log with last_index={}",
               log_.get_last_index());
  std::ranges::sort(voters);
  Configuration configuration{.voters = std::move(voters)};
  for (const Member voter : configuration.voters) configuration.target_nodes.push_back(voter.node);
  hard_state_.is_verified |= is_verified;
  // No leader is ever elected in term 1.
  const Term first_term(1);
  if (hard_state_.term < first_term) enter_term(first_term);
  log_.append_entry(
      {LogIndex(1), first_term, EntryType::kConfiguration, Bytes(encode_value(configuration))});
  start_election(Role::kPreCandidate);
}

Status Core::force_recovery(uint64_t minimum_epoch) {
  if (has_live_leader()) {
    return make_error(ErrorCode::kInvalidArgument, "the group has a leader and needs no recovery");
  }
  if (log_.get_configuration().voters.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "this replica has not received any state");
  }
  record_coverage("raft.force_recovery");
  become_only_voter(std::max(get_recovery_epoch(hard_state_.term) + 1, minimum_epoch),
                    log_.get_configuration().target_nodes);
  return {};
}

Status Core::restart_empty(uint64_t recovery_epoch, std::vector<NodeId> target_nodes) {
  if (has_live_leader() || log_.get_last_index() != LogIndex() ||
      recovery_epoch <= get_recovery_epoch(hard_state_.term)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "cannot restart empty in recovery_epoch={}: term={} last_index={} has_leader={}",
        recovery_epoch, hard_state_.term, log_.get_last_index(), has_live_leader());
  }
  become_only_voter(recovery_epoch, std::move(target_nodes));
  return {};
}

void Core::become_only_voter(uint64_t recovery_epoch, std::vector<NodeId> target_nodes) {
  enter_term(Term(recovery_epoch * kTermsPerEpoch));
  hard_state_.vote = self_;
  hard_state_.is_verified = true;
  become_leader(Configuration{.voters = {self_}, .target_nodes = std::move(target_nodes)});
}

void Core::receive_message(Member sender, Message message) {
  if (const auto* notice = std::get_if<RemovalNotice>(&message.body)) {
    handle_removal_notice(*notice);
    return;
  }
  if (std::holds_alternative<MembershipQuery>(message.body)) {
    report_removal(sender);
    return;
  }
  const auto* vote_request = std::get_if<VoteRequest>(&message.body);
  if (message.term > hard_state_.term && (vote_request == nullptr || !vote_request->is_pre_vote)) {
    enter_term(message.term);
  }
  if (vote_request != nullptr) {
    report_removal(sender);
    handle_vote_request(sender, message.term, *vote_request);
  } else if (const auto* vote = std::get_if<VoteResponse>(&message.body)) {
    handle_vote_response(sender, *vote);
  } else if (message.term == hard_state_.term) {
    handle_current_message(sender, std::move(message.body));
  } else if (std::holds_alternative<AppendRequest>(message.body) ||
             std::holds_alternative<ReadRequest>(message.body)) {
    // Only the term matters: it deposes the sender. Round zero confirms nothing.
    send_message(sender, ReadResponse{});
  }
}

void Core::handle_current_message(Member sender, MessageBody body) {
  if (auto* append = std::get_if<AppendRequest>(&body)) {
    follow_leader(sender);
    handle_append_request(sender, std::move(*append));
  } else if (const auto* read = std::get_if<ReadRequest>(&body)) {
    follow_leader(sender);
    if (hard_state_.is_verified) send_message(sender, ReadResponse{read->round});
  } else if (const auto* transfer = std::get_if<TransferRequest>(&body)) {
    handle_transfer_request(*transfer);
  } else if (!leader_) {
    return;
  } else if (const auto* append_response = std::get_if<AppendResponse>(&body)) {
    leader_->handle_append_response(sender, *append_response);
  } else if (const auto* read_response = std::get_if<ReadResponse>(&body)) {
    leader_->handle_read_response(sender, *read_response);
  }
}

void Core::advance_tick() {
  count_leaderless_tick();
  if (!leader_) {
    advance_election_tick();
    return;
  }
  leader_->advance_tick();
  if (!leader_->has_quorum()) {
    record_coverage("raft.lose_quorum");
    become_follower(std::nullopt);
    set_election_timeout(1);
  } else if (!can_lead_) {
    leader_->resign_if_replaceable();
  }
}

std::optional<LogWrite> Core::prepare_output() {
  if (!leader_) {
    send_due_acknowledgement();
  } else if (leader_->send_messages()) {
    become_follower(std::nullopt);
  }
  if (!has_unsubmitted_changes()) return std::nullopt;
  LogWrite write = log_.begin_write();
  if (submitted_hard_state_ != hard_state_) write.hard_state = hard_state_;
  submitted_hard_state_ = hard_state_;
  ++submitted_write_count_;
  return write;
}

void Core::complete_write() {
  log_.complete_write();
  if (++completed_write_count_ == verification_write_count_) must_respond_ = true;
  while (!held_messages_.empty() &&
         held_messages_.front().required_write_count <= completed_write_count_) {
    output_.messages.push_back(std::move(held_messages_.front().message));
    held_messages_.pop_front();
  }
  if (leader_) leader_->advance_commit_index();
  conclude_election();
}

bool Core::has_unsubmitted_changes() const {
  return submitted_hard_state_ != hard_state_ || log_.has_unsubmitted_changes();
}

void Core::send_message(Member recipient, MessageBody body) {
  output_.messages.push_back({recipient, {hard_state_.term, std::move(body)}});
}

void Core::send_after_sync(Member recipient, MessageBody body) {
  const uint64_t required_count = submitted_write_count_ + (has_unsubmitted_changes() ? 1 : 0);
  if (required_count == completed_write_count_) {
    send_message(recipient, std::move(body));
    return;
  }
  // Only the newest message matters, which bounds the queue while the disk is stalled.
  std::erase_if(held_messages_,
                [&](const HeldMessage& held) { return held.message.recipient == recipient; });
  held_messages_.push_back({required_count, {recipient, {hard_state_.term, std::move(body)}}});
}

void Core::compact_log(LogIndex index) {
  if (index <= log_.get_base().index) return;
  REELFS_CHECK(index <= log_.get_commit_index(), "cannot compact index={} above commit_index={}",
               index, log_.get_commit_index());
  log_.set_base(log_.describe_prefix(index));
}

void Core::restore_snapshot(SnapshotMetadata snapshot) {
  if (snapshot.position.term > hard_state_.term) enter_term(snapshot.position.term);
  if (!log_.contains(snapshot.position) && snapshot.position.index > log_.get_base().index) {
    if (role_ != Role::kFollower) become_follower(std::nullopt);
    received_index_ = std::min(received_index_, log_.get_base().index);
  }
  log_.set_base(std::move(snapshot));
}

void Core::release_entries(LogIndex applied_index) {
  log_.evict_entries(leader_ ? std::min(applied_index, leader_->get_sent_index()) : applied_index);
}

void Core::enter_term(Term term) {
  hard_state_.term = term;
  hard_state_.vote = {};
  received_index_ = {};
  acknowledged_index_ = {};
  ++leaderless_term_count_;
  has_yielded_ = false;
  become_follower(std::nullopt);
}

void Core::become_follower(std::optional<Member> leader) {
  role_ = Role::kFollower;
  leader_.reset();
  election_.reset();
  output_.fetches.clear();
  leader_member_ = leader;
  must_respond_ = false;
  set_election_timeout(kElectionTicks);
}

void Core::report_removal(Member member) {
  const LogIndex commit_index = log_.get_commit_index();
  if (commit_index == LogIndex() || log_.get_configuration().has_member(member) ||
      log_.get_configuration_at(commit_index).has_member(member)) {
    return;
  }
  send_message(member, RemovalNotice{log_.get_position(commit_index)});
}

// A replica that holds anything after the position has been added again. One that holds nothing
// after it stores only entries that are committed without it, so the group loses nothing.
void Core::handle_removal_notice(const RemovalNotice& notice) {
  if (has_live_leader() || log_.get_last_position() > notice.committed_position) return;
  removal_ = notice.committed_position;
}

bool Core::is_durable_on_all_voters(LogIndex index) const {
  return leader_ && log_.get_durable_index() >= index &&
         std::ranges::all_of(leader_->get_followers(), [&](const Progress& follower) {
           return !follower.is_voter || follower.match_index >= index;
         });
}

GroupStatus Core::get_status() const {
  GroupStatus status{.self = self_,
                     .role = role_,
                     .term = hard_state_.term,
                     .is_verified = hard_state_.is_verified,
                     .configuration = log_.get_configuration(),
                     .configuration_index = log_.get_configuration_index(),
                     .base_index = log_.get_base().index,
                     .last_position = log_.get_last_position(),
                     .commit_index = log_.get_commit_index(),
                     .awaited_voters = awaited_voters_,
                     .had_long_downtime = had_long_downtime()};
  if (leader_member_) status.leader = leader_member_->node;
  if (!leader_) return status;
  for (const Progress& follower : leader_->get_followers()) {
    status.followers.push_back({follower.member, follower.match_index, follower.is_reachable(),
                                follower.is_verified, follower.needs_snapshot});
  }
  return status;
}

}  // namespace reelfs::raft
