// The requests of administrators that concern snapshots.
#pragma once

#include <optional>
#include <string>

#include "controller/commands/command_log.h"
#include "rpc/method.h"
#include "topology/cluster_map.h"

namespace reelfs::controller {

struct CreateSnapshotRequest {
  static constexpr MethodId kMethod{562};
  using Response = MapVersion;

  std::string name;
  // SnapshotCatalog::last_epoch before the first copy was sent. Without `command`, a later snapshot
  // of this name counts as the request's own.
  SnapshotEpoch known_epoch;
  CommandId command;
};

// A name that does not exist is ignored.
struct ChangeSnapshotsRequest {
  static constexpr MethodId kMethod{563};
  using Response = MapVersion;

  std::string deleted_snapshot;
  // Its snapshots stay.
  std::string removed_schedule;
  // Replaces the schedule of the same name.
  std::optional<SnapshotSchedule> added_schedule;
  CommandId command;
};

}  // namespace reelfs::controller
