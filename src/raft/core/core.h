#pragma once

#include <deque>
#include <map>
#include <optional>
#include <random>
#include <vector>

#include "raft/core/leader.h"
#include "raft/status.h"

namespace reelfs::raft {

// The Raft protocol for one replica, without I/O. Messages, ticks and completed writes enter; after
// any of them the driver calls prepare_output, stores the returned write and consumes get_output().
// It may send those messages at once: the ones that depend on a write appear after complete_write.
//
// core.cpp has the terms and the output, campaign.cpp the elections, and follower.cpp the follower.
class Core {
 public:
  // The incarnation also seeds the random timeouts. See HostOptions for `restored_disk_limit`.
  Core(Member self, Incarnation incarnation, HardState hard_state, LogState log,
       size_t restored_disk_limit);
  Core(const Core&) = delete;
  Core& operator=(const Core&) = delete;

  // Reconciles a recovered log with its state machine. Fails with kCorruptData if the log does not
  // continue from `applied_index`.
  Status recover_state(LogIndex applied_index, std::optional<SnapshotMetadata> installed_snapshot);
  // Stores the first entry of a new group and campaigns. Requires an empty log.
  // See Host::start_group for `is_verified`.
  void bootstrap_group(std::vector<Member> voters, bool is_verified = false);
  // See Group::force_recovery.
  Status force_recovery(uint64_t minimum_epoch);
  // See Host::restart_empty_group.
  Status restart_empty(uint64_t recovery_epoch, std::vector<NodeId> target_nodes);

  void receive_message(Member sender, Message message);
  void advance_tick();
  // Replaces a heartbeat, when the hosts have found that the leader still leads this term.
  void confirm_leader();
  // Campaigns at once, because the connection to the leader has closed.
  void suspect_leader();
  // A replica that cannot lead does not campaign, and hands its leadership to one that can.
  void set_can_lead(bool can_lead) {
    must_respond_ |= std::exchange(can_lead_, can_lead) != can_lead;
  }
  // A follower that ignores entries still answers, but reports no gap, so nothing is resent.
  void set_ignores_entries(bool ignores_entries) { ignores_entries_ = ignores_entries; }
  void record_long_downtime() { had_long_downtime_ = true; }
  // True if a verified replica has had no leader since a downtime above kMaximumShortDowntime. A
  // forced recovery may have replaced a majority of such voters, so they need a joint quorum.
  [[nodiscard]] bool had_long_downtime() const {
    return had_long_downtime_ && hard_state_.is_verified;
  }
  // Ends the leadership without a successor.
  void step_down() { become_follower(std::nullopt); }

  // The caller sets LogWrite::shard, and reports the writes' completion in order.
  [[nodiscard]] std::optional<LogWrite> prepare_output();
  Output& get_output() { return output_; }
  void complete_write();

  // Drops the entries up to `index`, whose effects are durable in the state machine.
  void compact_log(LogIndex index);
  // Called after the state machine has durably installed `snapshot`.
  void restore_snapshot(SnapshotMetadata snapshot);
  // Frees the cached entries that neither the state machine nor a follower needs.
  void release_entries(LogIndex applied_index);

  [[nodiscard]] Incarnation get_incarnation() const { return incarnation_; }
  [[nodiscard]] const HardState& get_hard_state() const { return hard_state_; }
  [[nodiscard]] Term get_term() const { return hard_state_.term; }
  [[nodiscard]] Role get_role() const { return role_; }
  [[nodiscard]] std::optional<Member> get_leader_member() const { return leader_member_; }
  // Returns nullptr unless the replica leads.
  Leader* get_leader() { return leader_ ? &*leader_ : nullptr; }
  [[nodiscard]] const Leader* get_leader() const { return leader_ ? &*leader_ : nullptr; }
  [[nodiscard]] const LogState& get_log() const { return log_; }
  [[nodiscard]] bool has_completed_write() const { return completed_write_count_ > 0; }
  [[nodiscard]] bool has_unsynced_changes() const {
    return has_unsubmitted_changes() || completed_write_count_ != submitted_write_count_;
  }
  // Once set, the driver replaces the replica with a tombstone at this position.
  [[nodiscard]] std::optional<LogPosition> get_removal() const { return removal_; }
  // Leaves GroupStatus::shard and applied_index to the driver.
  [[nodiscard]] GroupStatus get_status() const;
  [[nodiscard]] bool is_durable_on_all_voters(LogIndex index) const;

 private:
  struct HeldMessage {
    uint64_t required_write_count = 0;
    OutgoingMessage message;
  };

  void handle_current_message(Member sender, MessageBody body);
  void send_message(Member recipient, MessageBody body);
  void send_after_sync(Member recipient, MessageBody body);
  [[nodiscard]] bool has_unsubmitted_changes() const;
  void enter_term(Term term);
  void become_follower(std::optional<Member> leader);
  void report_removal(Member member);
  void handle_removal_notice(const RemovalNotice& notice);

  [[nodiscard]] bool can_campaign() const;
  [[nodiscard]] bool has_live_leader() const;
  void set_election_timeout(TickCount minimum_ticks);
  TickCount draw_jitter();
  void advance_election_tick();
  void query_membership();
  void start_election(Role role);
  void count_leaderless_tick();
  [[nodiscard]] bool has_joint_quorum(const Election& election) const;
  void conclude_election();
  void request_votes(const Election& election);
  void handle_vote_request(Member sender, Term term, const VoteRequest& request);
  [[nodiscard]] bool should_withhold_refusal(Term term, const VoteRequest& request) const;
  void expedite_campaign();
  void yield_to_candidate(const VoteRequest& request);
  void reset_campaign_history();
  void handle_vote_response(Member sender, const VoteResponse& response);
  void handle_transfer_request(const TransferRequest& request);
  void become_only_voter(uint64_t recovery_epoch, std::vector<NodeId> target_nodes);
  void become_leader(const std::optional<Configuration>& forced_configuration);

  void follow_leader(Member leader);
  void handle_append_request(Member sender, AppendRequest request);
  // Returns false if the entries contradict a committed entry.
  bool store_entries(std::vector<Entry> entries);
  void handle_committed_conflict(LogIndex index);
  void accept_verification(const Verification& verification, Member leader);
  [[nodiscard]] AppendResponse make_append_response() const;
  void send_due_acknowledgement();

  Member self_;
  Incarnation incarnation_;
  size_t restored_disk_limit_;
  std::minstd_rand random_;
  HardState hard_state_;
  // Empty until the first write, which therefore creates the group in the shared log.
  std::optional<HardState> submitted_hard_state_;
  LogState log_;
  Output output_;
  std::deque<HeldMessage> held_messages_;
  uint64_t submitted_write_count_ = 0;
  uint64_t completed_write_count_ = 0;
  bool can_lead_ = true;
  bool ignores_entries_ = false;
  bool had_long_downtime_ = false;
  std::optional<LogPosition> removal_;

  Role role_ = Role::kFollower;
  std::optional<Member> leader_member_;
  std::optional<Member> last_leader_member_;
  std::optional<Leader> leader_;

  // The log matches the leader of this term up to received_index_.
  LogIndex received_index_;
  LogIndex acknowledged_index_;
  bool must_respond_ = false;
  // The write that stores the verified flag of a follower.
  uint64_t verification_write_count_ = 0;

  std::optional<Election> election_;
  // The write that holds the vote of a candidate for itself.
  uint64_t vote_write_count_ = 0;
  // Since the leader was last heard, or the election timeout was set.
  TickCount elapsed_ticks_ = 0;
  TickCount election_timeout_ticks_ = 0;
  // Counted since the replica last had a leader.
  uint64_t failed_round_count_ = 0;
  uint64_t leaderless_term_count_ = 0;
  bool has_yielded_ = false;
  std::vector<Member> awaited_voters_;
  // Since the replica last had a leader that had committed an entry.
  TickCount leaderless_ticks_ = 0;
  // The value of leaderless_ticks_ when each voter last refused its vote.
  std::map<Member, TickCount> refusal_ticks_;
};

}  // namespace reelfs::raft
