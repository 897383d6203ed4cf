#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/result.h"
#include "raft/core/election.h"
#include "raft/core/log_state.h"
#include "raft/core/output.h"
#include "raft/core/progress.h"

namespace reelfs::raft {

// The leader role for one term. leader.cpp has commitment, reads, membership and transfer;
// replication.cpp has the exchange with each follower; verification.cpp decides when an unverified
// replica starts to count; batching.cpp decides which followers get an entry at once.
class Leader {
 public:
  // Appends the term's first entry: `forced_configuration` if it is given, and otherwise a no-op.
  // Sets hard_state.is_verified when the leader becomes verified.
  Leader(Member self, HardState& hard_state, LogState& log, Output& output,
         const std::optional<Configuration>& forced_configuration = std::nullopt);

  // Called after a joint election. The unverified `electors`, the leader included, become verified
  // when a joint quorum of them for `restored_disk_limit` durably holds the first entry.
  void await_electors(const Electors& electors, size_t restored_disk_limit);

  [[nodiscard]] LogIndex get_first_index() const { return first_index_; }
  [[nodiscard]] const std::vector<Progress>& get_followers() const { return followers_; }
  [[nodiscard]] const Progress* find_follower(Member member) const;
  // False if no quorum has responded for kCheckQuorumTicks.
  [[nodiscard]] bool has_quorum() const;
  // The last entry that no reachable follower still has to be sent.
  [[nodiscard]] LogIndex get_sent_index() const;
  // The last entry that may be compacted without invalidating a snapshot transfer.
  [[nodiscard]] LogIndex get_compaction_limit() const;

  LogIndex propose_entry(EntryType type, Bytes payload);
  // Called when the local log has become durable up to a higher index.
  void advance_commit_index();
  void advance_tick();
  // Produces the messages that are due. Returns true if the leader has handed over and must step
  // down.
  [[nodiscard]] bool send_messages();

  // While this is true, the driver watches the commit index and calls suspend_batching if it is
  // late.
  [[nodiscard]] bool is_withholding_uncommitted_entries() const;
  // Sends every entry to every voter until the next commit.
  void suspend_batching();

  void handle_append_response(Member sender, const AppendResponse& response);
  void handle_read_response(Member sender, const ReadResponse& response);
  // Replaces the response to a heartbeat, when the hosts have found that `member` follows this term
  // with the incarnation and verification state that the leader knows.
  void confirm_follower(Member member);
  // Answers a FetchRequest. `entries` is empty if the read failed.
  void send_fetched_entries(Member member, std::vector<Entry> entries);
  // The follower has stored one more part of a snapshot, so the log keeps the entries that follow.
  void record_snapshot_progress(Member member);
  void record_snapshot_sent(Member member, LogIndex index);

  // Returns a round whose requests have not been sent yet.
  ReadRound request_read_round();
  [[nodiscard]] ReadRound get_confirmed_round() const { return confirmed_round_; }

  Status set_target_nodes(std::vector<NodeId> nodes);
  // Takes the next step toward the target nodes. Called once per tick if the group has not reached
  // them, with the disks of those that are reachable.
  void reconcile_members(std::map<NodeId, DiskId> current_disks);
  Status start_transfer(std::optional<NodeId> node);
  // Starts a transfer if another voter keeps up with the log. If every disk is slow, none does.
  void resign_if_replaceable(const std::vector<Member>& excluded_voters = {});

 private:
  struct Transfer {
    Member successor;
    // The successor must have stored this index, so that it has little left to sync.
    LogIndex index;
    TickCount elapsed_ticks = 0;
  };

  Progress* find_mutable_follower(Member member);
  // Returns the greatest value that a quorum of the voters has reached.
  template <typename Value, typename GetValue>
  Value compute_quorum_value(Value own_value, GetValue get_value) const;
  void update_followers();
  [[nodiscard]] bool is_follower_current(const Progress& follower) const;
  [[nodiscard]] bool can_change_configuration() const;
  void propose_configuration(const Configuration& configuration);
  void send_read_requests();
  void advance_confirmed_round();
  bool try_hand_over();

  void reset_follower(Progress& follower, const AppendResponse& response);
  void record_contact(Progress& follower) const;
  void handle_rejection(Progress& follower, const AppendRejection& rejection);
  [[nodiscard]] LogIndex get_previous_index(const Progress& follower) const;
  void advance_follower_tick(Progress& follower);
  void replicate_to(Progress& follower);
  [[nodiscard]] std::vector<Entry> collect_cached_entries(LogIndex first, LogIndex last) const;
  void send_append_request(Progress& follower, std::vector<Entry> entries);

  [[nodiscard]] bool can_verify(const Progress& follower) const;
  // True if the leader and the electors that satisfy `is_counted` are a joint quorum.
  template <typename Predicate>
  [[nodiscard]] bool has_elector_quorum(Predicate is_counted) const;
  void confirm_joint_election();
  [[nodiscard]] bool has_lost_electors() const;
  void verify_electors();

  [[nodiscard]] bool should_batch_entries() const;
  void choose_batched_followers();
  void release_batch();
  [[nodiscard]] LogIndex get_last_sendable_index(const Progress& follower) const;

  Member self_;
  HardState& hard_state_;
  Term term_;
  LogState& log_;
  Output& output_;
  LogIndex first_index_;
  std::vector<Progress> followers_;
  // Set from a joint election until its electors may become verified. See await_electors.
  std::optional<size_t> restored_elector_limit_;
  LogIndex last_index_at_tick_;
  LogIndex last_index_at_previous_tick_;
  std::optional<Transfer> transfer_;

  // The end of the latest batch, and the size of the entries after it.
  LogIndex released_index_;
  size_t unreleased_byte_count_ = 0;
  ReadRound requested_round_;
  ReadRound sent_round_;
  ReadRound confirmed_round_;
  ReadRound sent_round_at_tick_;
  TickCount ticks_since_full_round_ = 0;
  bool must_resend_round_ = false;
};

}  // namespace reelfs::raft
