// The part of Core that accepts a leader's entries.
#include <algorithm>

#include "base/check.h"
#include "raft/core/core.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {

void Core::follow_leader(Member leader) {
  REELFS_CHECK(!leader_, "node={} and node={} both lead term={}", self_.node, leader.node,
               hard_state_.term);
  confirm_leader();
  if (leader_member_ == leader) return;
  become_follower(leader);
  last_leader_member_ = leader;
  reset_campaign_history();
}

void Core::handle_append_request(Member sender, AppendRequest request) {
  const LogPosition previous = request.previous;
  if (ignores_entries_ && previous.index > log_.get_last_index()) {
    log_.advance_commit_index(std::min(request.commit_index, received_index_));
    must_respond_ = true;
    return;
  }
  if (previous.index >= log_.get_base().index && !log_.contains(previous)) {
    if (previous.index <= log_.get_commit_index()) {
      handle_committed_conflict(previous.index);
      return;
    }
    AppendResponse response = make_append_response();
    response.rejection = {previous.index,
                          log_.find_position_within(previous).value_or(log_.get_base())};
    send_message(sender, response);
    return;
  }
  // The cache exceeds its own limit only by entries that are not durable.
  if (ignores_entries_ || log_.get_cached_byte_count() > kUnsyncedByteLimit)
    request.entries.clear();

  const LogIndex last_index(previous.index.value + request.entries.size());
  const bool has_entries = !request.entries.empty();
  if (!store_entries(std::move(request.entries))) return;
  received_index_ = std::max(received_index_, last_index);
  log_.advance_commit_index(std::min(request.commit_index, received_index_));
  if (request.verification) accept_verification(*request.verification, sender);
  // New entries are acknowledged once, when they are durable.
  if (!has_entries || last_index <= log_.get_durable_index()) must_respond_ = true;
}

bool Core::store_entries(std::vector<Entry> entries) {
  for (Entry& entry : entries) {
    if (entry.index < log_.get_base().index || log_.contains({entry.term, entry.index})) continue;
    if (entry.index <= log_.get_commit_index()) {
      handle_committed_conflict(entry.index);
      return false;
    }
    log_.append_entry(std::move(entry));
  }
  return true;
}

// Only a forced recovery discards committed entries. The replica is then rebuilt from nothing.
void Core::handle_committed_conflict(LogIndex index) {
  const Term own_term = log_.get_position(index).term;
  REELFS_CHECK(own_term.value / kTermsPerEpoch < hard_state_.term.value / kTermsPerEpoch,
               "the leader of term={} contradicts the committed entry index={} term={}",
               hard_state_.term, index, own_term);
  record_coverage("raft.rebuild_after_forced_recovery");
  removal_ = LogPosition();
}

void Core::accept_verification(const Verification& verification, Member leader) {
  if (hard_state_.is_verified || verification.incarnation != incarnation_ ||
      received_index_ < verification.index) {
    return;
  }
  record_coverage("raft.verify_replica");
  hard_state_.is_verified = true;
  verification_write_count_ = submitted_write_count_ + 1;
  // The replica may have forgotten a vote in this term, so it casts no other.
  hard_state_.vote = leader;
}

// The leader promotes a learner that reports the verified flag, so a crash must not lose it.
AppendResponse Core::make_append_response() const {
  const bool is_flag_durable = completed_write_count_ >= verification_write_count_;
  return {.incarnation = incarnation_,
          .is_verified = hard_state_.is_verified && is_flag_durable,
          .can_lead = can_lead_,
          .received_index = received_index_,
          .durable_index = std::min(received_index_, log_.get_acknowledged_index()),
          .commit_index = log_.get_commit_index()};
}

void Core::send_due_acknowledgement() {
  if (!leader_member_) return;
  const AppendResponse response = make_append_response();
  if (!std::exchange(must_respond_, false) && response.durable_index <= acknowledged_index_) return;
  acknowledged_index_ = response.durable_index;
  send_message(*leader_member_, response);
}

}  // namespace reelfs::raft
