#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <span>

#include "base/time.h"
#include "controller/health/node_status.h"
#include "raft/log/space_reserve.h"
#include "topology/write_limit.h"

namespace reelfs::server {

// Derives a node's WriteLimit from the space of its metadata disk and from the controller's limit.
// The rate is proportional to the remaining space, so writes slow down to the speed of compaction
// and reclamation before they take the space that those need.
class WriteLimiter {
 public:
  explicit WriteLimiter(TimePoint now) : sample_time_(now), above_margin_time_(now) {}

  // The node's shards share the rate.
  void record_replicas(std::span<const controller::ReplicaStatus> replicas, TimePoint now);
  void record_space(const raft::SpaceMeasurement& space, TimePoint now);
  // It protects the followers on other nodes, and expires if the controller does not renew it.
  void record_cluster_limit(const WriteLimit& limit, TimePoint now);

  // Returns what the node reports instead of the chunk store's `available_bytes`. That is zero from
  // when the disk is full until it has a margin, which deletions use before they free any space.
  [[nodiscard]] uint64_t update_reported_bytes(uint64_t available_bytes);

  // The limit that this node's disk needs.
  [[nodiscard]] const WriteLimit& get_own_limit() const { return own_limit_; }
  // The limit for the shards that this node leads.
  [[nodiscard]] WriteLimit get_effective_limit(TimePoint now) const;

 private:
  struct ReplicaActivity {
    LogIndex last_index;
    TimePoint change_time;
  };

  void update_write_forecast(uint64_t written_bytes, TimePoint now);
  void update_margin_budget(const raft::SpaceMeasurement& space);

  std::map<ShardId, ReplicaActivity> replicas_;
  // What the log is expected to write during an evacuation, and the sample that last updated it.
  double forecast_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  TimePoint sample_time_;
  WriteLimit own_limit_;
  // When the disk last had its margin.
  TimePoint above_margin_time_;
  // SpaceMeasurement::written_bytes at that time. Without it, no budget applies.
  std::optional<uint64_t> above_margin_written_bytes_ = 0;
  bool had_margin_ = true;
  bool is_margin_budget_spent_ = false;
  uint64_t recovery_margin_bytes_ = 0;
  bool is_disk_full_ = false;
  WriteLimit cluster_limit_;
  TimePoint cluster_limit_expiry_time_;
};

}  // namespace reelfs::server
