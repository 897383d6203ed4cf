#pragma once

#include <map>
#include <set>

#include "chunk/maintenance/copy_repairer.h"
#include "chunk/maintenance/group_comparison.h"
#include "chunk/maintenance/group_handover.h"
#include "runtime/backoff.h"
#include "topology/repair_priority.h"

namespace reelfs::chunk {

// Makes this disk hold the referenced chunks of its groups, and no chunks of other groups. Every
// member pulls what it lacks, so no node needs to remember which writes another has missed. The
// groups are handled in the order of RepairPriority, and a more urgent one interrupts the copying.
class AntiEntropy {
 public:
  AntiEntropy(const MaintenanceContext& context, CopyRepairer& repairer)
      : context_(context), repairer_(repairer), handover_(context) {}

  Task<> run_rounds_forever();
  // Causes a comparison of all groups that starts after this call, and includes uncommitted chunks.
  void schedule_round() { is_round_scheduled_ = true; }
  void schedule_groups(std::set<ChunkGroupId> groups) {
    erase_foreign_groups(groups);
    queued_groups_.merge(groups);
  }
  Task<Result<std::vector<ChunkGroupId>>> find_incomplete_groups(
      FindIncompleteGroupsRequest request);

 private:
  enum class RestoreFailure : uint8_t { kTransient, kUnrecoverable };

  // Queues the groups that have changed, and those whose period or retry delay has passed.
  void update_queue();
  void erase_foreign_groups(std::set<ChunkGroupId>& groups) const;
  [[nodiscard]] RepairPriority get_priority(ChunkGroupId group) const;
  // True if a faulty peer may have the last copy of a chunk of `group`.
  [[nodiscard]] bool depends_on_faulty_peer(ChunkGroupId group) const;
  // Returns the most urgent priority in the queue.
  [[nodiscard]] RepairPriority find_queue_priority() const;
  // Takes the most urgent groups from the queue, and restores the chunks that they lack.
  Task<> repair_next_groups();
  // True if the repair of another member has made the group that is being copied less urgent than
  // the rest of its batch.
  [[nodiscard]] bool has_lost_priority() const;
  // True once the groups of repair_next_groups must give way to others.
  bool check_preemption();
  Task<Status> restore_chunks(ChunkList chunks);

  const MaintenanceContext& context_;
  CopyRepairer& repairer_;
  GroupHandover handover_;
  // The groups and fragment groups of this disk, with their entries in map_version_.
  std::map<ChunkGroupId, ChunkGroupInfo> own_groups_;
  std::optional<MapVersion> map_version_;
  std::vector<NodeInfo> nodes_;
  // Each is a subset of own_groups_.
  std::set<ChunkGroupId> queued_groups_;
  std::set<ChunkGroupId> failed_groups_;
  // Those that are being copied, or have not been compared since their entry changed.
  std::set<ChunkGroupId> unfinished_groups_;
  // Those that have been compared with every holder since the store was opened. Of their
  // acknowledged chunks, this disk lacks only some that a majority of the others has.
  std::set<ChunkGroupId> verified_groups_;
  // Unlike verified_groups_, omits the holders that were absent.
  ComparedPeers compared_peers_;
  // These groups wait for their retry delay, and those with unrecoverable chunks also for all other
  // groups. They are the most urgent ones, and would otherwise stop every repair that can finish.
  std::map<ChunkGroupId, RestoreFailure> restore_failures_;
  bool is_round_scheduled_ = true;
  TimePoint retry_time_ = TimePoint::min();
  Backoff retry_backoff_{context_.options.repair_retry_delay, context_.options.repair_period};

  // The state of repair_next_groups.
  struct ActiveRepair {
    RepairPriority priority = RepairPriority::kRebalance;
    // Set from the first missing chunk on.
    std::optional<ChunkGroupId> copying_group;
    TimePoint preemption_check_time;
    bool is_preempted = false;
    bool has_missed_write = false;
    std::set<ChunkGroupId> unrestored_groups;
  } active_;
};

}  // namespace reelfs::chunk
