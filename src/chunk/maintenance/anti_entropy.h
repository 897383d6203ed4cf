#pragma once

#include "chunk/maintenance/copy_repairer.h"
#include "chunk/maintenance/group_handover.h"

namespace reelfs::chunk {

// Makes this node hold the referenced chunks of its groups, and no chunks of other groups. Every
// member pulls what it lacks, so no node needs to remember which writes another has missed.
class AntiEntropy {
 public:
  AntiEntropy(const MaintenanceContext& context, CopyRepairer& repairer)
      : context_(context), repairer_(repairer), handover_(context) {}

  Task<> run_rounds_forever();
  // Causes a round that starts after this call.
  void schedule_round() { is_round_scheduled_ = true; }
  Task<Result<std::vector<ChunkGroupId>>> find_incomplete_groups(
      FindIncompleteGroupsRequest request);

 private:
  // Returns false if the round must be repeated soon.
  Task<bool> run_round();
  Task<Status> restore_chunks(ChunkList chunks);

  const MaintenanceContext& context_;
  CopyRepairer& repairer_;
  GroupHandover handover_;
  bool is_round_scheduled_ = false;
};

}  // namespace reelfs::chunk
