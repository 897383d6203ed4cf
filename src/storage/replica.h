#pragma once

#include <map>
#include <memory>

#include "raft/state_machine.h"
#include "storage/leadership.h"
#include "storage/shard_store.h"

namespace reelfs::storage {

class Replica;

// What a replica reports to the set that contains it.
class ReplicaOwner {
 public:
  virtual ~ReplicaOwner() = default;

  virtual void on_leadership_changed(const std::shared_ptr<Leadership>& leadership) = 0;
  virtual void on_flush_requested() = 0;
  virtual void on_replica_closed(ShardId shard) = 0;
};

// The Raft state machine of one shard.
class Replica final : public raft::StateMachine {
 public:
  using PendingDigest = Future<Result<RowDigest>>;

  Replica(ReplicaOwner& owner, LaneContext& lane, raft::Group& group, ShardState state);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;
  ~Replica() override;

  [[nodiscard]] ShardStore& get_store() { return store_; }
  // Returns nullptr unless the replica leads.
  [[nodiscard]] const std::shared_ptr<Leadership>& get_leadership() const { return leadership_; }
  // Returns the digest for the marker entry at `index`, if it is among the last few applied.
  [[nodiscard]] std::optional<PendingDigest> find_digest(LogIndex index) const;

  void apply_entry(LogIndex index, const Bytes& payload) override;
  [[nodiscard]] bool can_apply() const override { return !lane_.is_write_back_cache_full(); }
  [[nodiscard]] bool is_divergent() const override { return store_.get_state().is_divergent; }
  [[nodiscard]] LogIndex get_durable_index() const override { return store_.get_durable_index(); }
  void request_flush() override { owner_.on_flush_requested(); }
  void on_leadership_gained(Term term) override;
  void on_commit(LogIndex index) override;
  void on_leadership_lost() override;
  Task<Result<std::unique_ptr<raft::SnapshotReader>>> open_snapshot() override;
  Task<Result<std::unique_ptr<raft::SnapshotWriter>>> begin_snapshot(bool is_voter) override {
    return store_.begin_snapshot(is_voter);
  }
  [[nodiscard]] std::optional<raft::SnapshotMetadata> get_installed_snapshot() const override {
    return store_.get_state().installed_snapshot;
  }

 private:
  void start_digest(LogIndex index);
  Task<> compute_digest(Future<ShardImage> image, PendingDigest digest);

  ReplicaOwner& owner_;
  LaneContext& lane_;
  raft::Group& group_;
  ShardId shard_;
  ShardStore store_;
  std::shared_ptr<Leadership> leadership_;
  std::map<LogIndex, PendingDigest> digests_;
  TaskScope digest_tasks_;
};

}  // namespace reelfs::storage
