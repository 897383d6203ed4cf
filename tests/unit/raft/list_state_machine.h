#pragma once

#include <map>
#include <string>
#include <vector>

#include "raft/state_machine.h"
#include "runtime/disk.h"
#include "runtime/wait_list.h"

namespace reelfs::raft {

// What the replicas of one group have revealed, across all processes.
struct GroupHistory {
  std::vector<std::string> applied_payloads;
  // The highest term whose leader has reported a commit.
  Term acknowledged_term;
  std::map<LogIndex, std::string> acknowledged_payloads;
  std::string violation;
};

// Appends each payload to a list, which it stores in one file of a simulated disk.
class ListStateMachine final : public StateMachine {
 public:
  struct State {
    // One for each index.
    std::vector<std::string> payloads;
    std::optional<SnapshotMetadata> installed_snapshot;
  };
  using Registry = std::map<ShardId, ListStateMachine*>;

  ListStateMachine(Group& group, Disk& disk, GroupHistory& history, Registry& registry);
  ListStateMachine(const ListStateMachine&) = delete;
  ListStateMachine& operator=(const ListStateMachine&) = delete;
  ~ListStateMachine() override { registry_.erase(shard_); }

  static std::string get_path(ShardId shard) { return fmt::format("list{}", shard); }

  Group& get_group() { return group_; }
  [[nodiscard]] const std::vector<std::string>& get_payloads() const { return state_.payloads; }
  void set_snapshot_write_delay(Duration delay) { snapshot_write_delay_ = delay; }
  [[nodiscard]] Duration get_snapshot_write_delay() const { return snapshot_write_delay_; }
  void set_snapshot_chunk_delay(Duration delay) { snapshot_chunk_delay_ = delay; }
  void set_apply_interval(Duration interval) { apply_interval_ = interval; }
  void set_apply_blocked(bool is_blocked) { is_apply_blocked_ = is_blocked; }
  // What a proposer that waits for admission would know.
  [[nodiscard]] bool was_congested_at_last_commit() const { return was_congested_; }
  // Requires get_group().is_leader().
  LogIndex propose_payload(std::string payload);
  // Reports a violation if the leader confirms a read that misses an acknowledged entry.
  Task<Status> check_read();
  void install_state(State state);

  void apply_entry(LogIndex index, const Bytes& payload) override;
  [[nodiscard]] bool can_apply() const override {
    return !is_apply_blocked_ && get_loop().get_time() >= next_apply_time_;
  }
  [[nodiscard]] LogIndex get_durable_index() const override { return durable_index_; }
  void request_flush() override;
  void on_leadership_gained(Term term) override;
  void on_commit(LogIndex index) override;
  void on_leadership_lost() override { proposals_.clear(); }
  Task<Result<std::unique_ptr<SnapshotReader>>> open_snapshot() override;
  Task<Result<std::unique_ptr<SnapshotWriter>>> begin_snapshot(bool is_voter) override;
  [[nodiscard]] std::optional<SnapshotMetadata> get_installed_snapshot() const override {
    return state_.installed_snapshot;
  }

 private:
  Group& group_;
  ShardId shard_;
  Disk& disk_;
  GroupHistory& history_;
  Registry& registry_;
  State state_;
  LogIndex durable_index_;
  Term leadership_term_;
  std::map<LogIndex, std::string> proposals_;
  bool is_apply_blocked_ = false;
  bool was_congested_ = false;
  Duration apply_interval_{};
  TimePoint next_apply_time_ = TimePoint::min();
  Duration snapshot_chunk_delay_ = 500us;
  Duration snapshot_write_delay_{};
};

class ListFactory final : public StateMachineFactory {
 public:
  ListFactory(Disk& disk, std::map<ShardId, GroupHistory>& histories)
      : disk_(disk), histories_(histories) {}

  ListStateMachine* find_state_machine(ShardId shard) {
    return registry_.contains(shard) ? registry_.at(shard) : nullptr;
  }
  std::unique_ptr<StateMachine> open_state_machine(Group& group) override {
    return std::make_unique<ListStateMachine>(group, disk_, histories_[group.get_shard_id()],
                                              registry_);
  }
  Task<Status> destroy_state(ShardId shard) override;

 private:
  Disk& disk_;
  std::map<ShardId, GroupHistory>& histories_;
  ListStateMachine::Registry registry_;
};

}  // namespace reelfs::raft
